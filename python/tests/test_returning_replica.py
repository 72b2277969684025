"""A replica that returns on its own disk takes part before it has copied the versions that it missed."""

import signal
import time

from cluster import wait_for

MISSED = 12


def test_a_returning_replica_votes_and_serves_while_it_copies(mishaps):
    mishaps.put_nodes_behind_relays()
    mishaps.begin(parameters=250_000)
    models = mishaps.folder / "data-3/models"
    wait_for((models / mishaps.versions()[0]).exists, "node 3 to have the first model")
    mishaps.end("node-3", by=signal.SIGTERM)
    mishaps.advance(MISSED)
    versions, leader = mishaps.versions(), mishaps.status()["leader"]

    def lacking() -> list[int]:
        return [version for version, file in versions.items() if not (models / file).exists()]

    # Each version now takes ten seconds to copy.
    for node in (1, 2):
        mishaps.relays[node].reply_bytes_per_s = 100_000
    mishaps.start_node(3)
    wait_for(lambda: list(models.glob("*.*")) or len(lacking()) < MISSED, "node 3 to begin copying")
    mishaps.end(f"node-{leader}")
    died = time.monotonic()
    mishaps.operate("study pause")
    print(f"an order was taken {time.monotonic() - died:.1f} s after the leader died")
    assert lacking()
    wait_for(lambda: mishaps.ask_afresh(3, "status"), "node 3 to serve")
    print(f"node 3 served after {time.monotonic() - died:.1f} s")
    assert not any(node["ready"] for node in mishaps.status()["nodes"] if node["id"] == 3)
    assert lacking() and MISSED not in lacking()

    for node in (1, 2):
        mishaps.relays[node].reply_bytes_per_s = float("inf")
    mishaps.advance(1)
    wait_for(lambda: any(node["ready"] for node in mishaps.status()["nodes"] if node["id"] == 3), "node 3")
    assert not lacking()
