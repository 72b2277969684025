"""A version that the audit log calls deleted is not served, and leaves the disks."""

import time

from alliance import NODES, command
from archives import use_two_folders
from cluster import TIMEOUT_S, wait_for
from mishaps import Mishaps, damage_contents


def delete_all(mishaps: Mishaps) -> None:
    mishaps.operate("study stop --now")
    terms = f"--at-version {mishaps.status()['version']} --all"
    mishaps.run(f"study sign-delete charter.json {terms} --root root --out delete.json")
    mishaps.operate("study delete delete.json")
    wait_for(lambda: not list(mishaps.folder.glob("data-*/models/*")), "the nodes to remove every model")


def test_a_first_model_that_no_round_has_trained_on_leaves_the_disks(mishaps):
    mishaps.begin()
    delete_all(mishaps)


def test_a_model_that_came_back_from_the_archive_leaves_the_disks(mishaps):
    use_two_folders(mishaps)
    mishaps.run("study sign-restore charter.json --from-version 1 --at-version 2 --root root --out back.json")
    mishaps.operate("study restore back.json")
    delete_all(mishaps)


def test_a_damaged_model_leaves_the_disks(mishaps):
    mishaps.begin()
    mishaps.advance(2)
    files = [mishaps.folder / f"data-{node}/models/{mishaps.versions()[1]}" for node in NODES]
    wait_for(lambda: all(file.exists() for file in files), "every node to have version 1")
    mishaps.end(*(f"node-{node}" for node in NODES))
    for file in files:
        damage_contents(file)
    mishaps.start_nodes()
    wait_for(lambda: all("is damaged" in mishaps.log(f"node-{it}") for it in NODES), "the nodes to notice")
    delete_all(mishaps)


def test_a_replica_that_lags_sends_no_deleted_version(mishaps):
    mishaps.put_nodes_behind_relays()
    mishaps.begin()
    mishaps.advance(3)
    node = min(set(NODES) - {mishaps.status()["leader"]})
    wait_for(lambda: mishaps.ask_afresh(node, "model get --version 3 --out model"), "the node to catch up")
    relay = mishaps.relays[node]
    mishaps.copy("operator", "direct")
    addresses = mishaps.folder / "direct/cluster.toml"
    addresses.write_text(addresses.read_text().replace(f":{mishaps.ports[node]}", f":{relay.behind}"))
    mishaps.run("study sign-keep charter.json --last 2 --root root --out rule.json")

    relay.point_at(None)
    mishaps.operate("study keep rule.json")
    line = f"model get --version 1 --out got --kit direct --replica {node} --timeout 300s"
    reader = mishaps.start("reader", command(line))
    # On a busy machine the request may come only after this, and is then refused in any case.
    time.sleep(0.5)
    relay.point_at(relay.behind)
    assert reader.wait(TIMEOUT_S) != 0 and "deleted" in mishaps.log("reader")
