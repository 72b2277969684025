"""A node is started on its new machine while its old process still runs."""

import pytest

from alliance import NODES, SITES, command, free_port
from cluster import wait_for
from mishaps import Mishaps, hashes


@pytest.mark.parametrize("leads", [False, True])
def test_a_node_that_is_started_on_its_new_machine_before_the_old_one_stops_loses_no_version(
    mishaps: Mishaps, leads: bool
):
    mishaps.put_nodes_behind_relays()
    mishaps.begin()
    mishaps.advance(1)
    mishaps.operate("cluster wait")
    leader = wait_for(lambda: mishaps.status()["leader"], "a leader")
    moved = leader if leads else next(node for node in NODES if node != leader)
    port = free_port()
    mishaps.copy(f"node-{moved}", "moved")
    mishaps.start("moved", command(f"node --kit moved --data data-moved --listen 127.0.0.1:{port}"))

    wait_for(lambda: mishaps.has_exited(f"node-{moved}"), "the old process to stop")
    assert "another process has started as this node" in mishaps.log(f"node-{moved}")
    mishaps.advance(1)
    mishaps.end(*SITES)
    saved = mishaps.versions()

    mishaps.relays[moved].point_at(port)
    mishaps.operate("cluster wait")
    mishaps.end(next(f"node-{node}" for node in NODES if node != moved))
    assert hashes(wait_for(lambda: mishaps.ask_afresh(moved, "model list"), "the new process")) == saved
