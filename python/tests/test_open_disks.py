"""Open bugs with replicas and their disks. `journal/bug-NAME.md` has the cause of each."""

from alliance import NODES, SITES
from cluster import wait_for
from known_issue import known_issue, promise
from mishaps import hashes, within
from test_disks import cut_log_short
from test_lost_versions import damage_every_copy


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


@known_issue("lost-model-unexplained")
def test_status_names_the_file_of_a_newest_version_that_is_damaged_on_every_node(mishaps):
    mishaps.begin()
    mishaps.advance(1)
    file = mishaps.versions()[1]
    damage_every_copy(mishaps, 1)
    mishaps.allow(1)
    wait_for(lambda: any("is damaged" in mishaps.log(f"node-{node}") for node in NODES), "a node to notice")
    is_named = within(15, lambda: file in mishaps.attempt("status --kit operator").stdout)
    promise(is_named, "the study waits, and `status` does not say for what")


@known_issue("unmounted-volumes")
def test_a_saved_version_outlasts_a_start_without_two_volumes(mishaps):
    mishaps.begin()
    mishaps.advance(1)
    wait_for((mishaps.folder / "data-3/models" / mishaps.versions()[1]).exists, "node 3 to have version 1")
    mishaps.end("node-3")
    mishaps.advance(1)
    mishaps.end("node-1", "node-2", *SITES)
    for node in 1, 2:
        (mishaps.folder / f"data-{node}").rename(mishaps.folder / f"volume-{node}")
    mishaps.start_nodes()
    wait_for(lambda: mishaps.ask_afresh(3, "model list"), "the cluster to start from the third disk")
    mishaps.lose(1, 2)
    for node in 1, 2:
        (mishaps.folder / f"volume-{node}").rename(mishaps.folder / f"data-{node}")
        mishaps.start_node(node)
    listed = wait_for(lambda: mishaps.has_exited("node-1") or mishaps.ask_afresh(1, "model list"), "node 1")
    promise(listed is not True and 2 in hashes(listed), "version 2 was given up, though no disk was lost")
