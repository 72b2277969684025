"""`wardround status` tells the truth when things break."""

from cluster import wait_for
from watched import advance, watched


def test_it_lists_a_dead_node_until_that_returns(tmp_path):
    with watched(tmp_path) as cluster:
        advance(cluster, 1)
        dead = cluster.kill_leader()
        wait_for(lambda: cluster.status()["silent_nodes"] == [dead], "the dead node to be missed")
        wait_for(lambda: f"down     node {dead}: no answer" in cluster.ask("status"), "its line")
        cluster.restart_replica(dead)
        wait_for(lambda: "down " not in cluster.ask("status"), "its line to go")
