"""Five replicas, between which only some links work."""

import alliance
import mishaps as rig
from alliance import free_port
from cluster import wait_for


def test_a_study_goes_on_while_four_replicas_reach_only_the_fifth(tmp_path, monkeypatch):
    for module in alliance, rig:
        monkeypatch.setattr(module, "NODES", (1, 2, 3, 4, 5))
    with rig.Mishaps(tmp_path) as mishaps:
        fronts = {node: free_port() for node in (1, 2, 3, 4)}
        relays = [mishaps.enter_context(rig.Relay(fronts[node], mishaps.ports[node])) for node in fronts]
        for node in fronts:
            path = mishaps.folder / f"node-{node}/cluster.toml"
            text = path.read_text().replace("pinned = false", "pinned = true")
            for other in fronts.keys() - {node}:
                text = text.replace(f":{mishaps.ports[other]}", f":{fronts[other]}")
            path.write_text(text)
        # A much smaller model's shares and sums would go through the log.
        mishaps.begin(parameters=5_000_000)
        mishaps.advance(1)
        for relay in relays:
            relay.point_at(None)
        wait_for(lambda: mishaps.status()["leader"] == 5, "the fifth to lead")
        goal = mishaps.allow(3)
        assert rig.within(180, lambda: mishaps.status()["version"] == goal), mishaps.status()
