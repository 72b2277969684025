"""Open bugs with replicas and their disks. `journal/bugs/NAME.md` has the cause of each."""

from alliance import NODES
from cluster import wait_for
from known_issue import known_issue, promise
from test_disks import cut_log_short


@known_issue("every-copy-lost")
def test_a_cluster_goes_on_after_every_replicas_log_was_damaged(mishaps):
    mishaps.start_nodes()
    mishaps.enrol_sites(["a"])
    mishaps.operate("cluster wait")
    names = [f"node-{node}" for node in NODES]
    mishaps.end(*names)
    for node in NODES:
        cut_log_short(mishaps, node)
        mishaps.start_node(node)
    wait_for(lambda: any(map(mishaps.has_exited, names)) or mishaps.ask_afresh(1, "status"), "an outcome")
    promise(
        not any(map(mishaps.has_exited, names)), "the replicas stop, and only a backup can bring them back"
    )
    assert mishaps.audit("enrolled")
