"""Open bugs with replicas and their disks. `journal/bug-NAME.md` has the cause of each."""

import shutil

import test_disks
from alliance import NODES
from cluster import wait_for
from known_issue import known_issue, promise
from mishaps import Mishaps, hashes, within
from test_disks import cut_log_short, save_without_node_3

# The wait for a wrong answer. It comes within seconds today, so only a system that is mended waits this out.
WRONG_ANSWER_S = 120
running = test_disks.running


def promise_that_node_2_withdraws_nothing(mishaps: Mishaps, saved: dict[int, str]) -> None:
    """It may also refuse to answer, or stop."""
    outcome = within(
        WRONG_ANSWER_S, lambda: mishaps.ask_afresh(2, "model list") or mishaps.has_exited("node-2")
    )
    listed = outcome if isinstance(outcome, list) else None
    promise(
        not listed or hashes(listed) == saved,
        f"versions {list(saved)} were saved, and it lists {hashes(listed or [])}",
    )


@known_issue("empty-folder-beside-old-disk")
def test_starting_a_silent_replica_empty_beside_an_old_disk_loses_no_version(running):
    running.end("node-2")
    running.copy("data-2", "old")
    running.start_node(2)
    running.operate("cluster wait")
    saved = save_without_node_3(running)
    running.lose(1, 2)
    shutil.move(running.folder / "old", running.folder / "data-2")
    running.thaw(3)
    running.start_node(2)
    running.start_node(1)
    promise_that_node_2_withdraws_nothing(running, saved)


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
