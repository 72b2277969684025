"""Open bugs with replicas and their disks. `journal/bug-NAME.md` has the cause of each."""

import re
import shutil
import signal

import pytest

from agent import ROOT
from alliance import NODES, SITES, command, free_port
from cluster import wait_for
from known_issue import known_issue, promise
from mishaps import Mishaps, flip_a_bit, hashes, within

# The wait for a wrong answer. It comes within seconds today, so only a system that is mended waits this out.
WRONG_ANSWER_S = 120


def save_without_node_3(mishaps: Mishaps) -> dict[int, str]:
    """Node 3 is left frozen. It had all that was saved before."""
    mishaps.operate("study pause --replica 3")
    mishaps.freeze(3)
    mishaps.advance(1)
    mishaps.end(*SITES)
    return mishaps.versions()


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


@pytest.fixture
def running(mishaps: Mishaps) -> Mishaps:
    mishaps.put_nodes_behind_relays()
    mishaps.begin()
    mishaps.advance(1)
    mishaps.operate("cluster wait")
    return mishaps


@known_issue("two-processes-one-id")
def test_a_node_that_is_started_on_its_new_machine_before_the_old_one_stops_loses_no_version(running):
    port, old = free_port(), running.processes["node-2"]
    running.copy("node-2", "moved")
    running.start("node-2", command(f"node --kit moved --data data-moved --listen 127.0.0.1:{port}"))
    log = running.folder / "data-moved/log/log.wal"
    # Its first record, which follows a page of its own, is written once it has heard the other two.
    wait_for(lambda: log.exists() and log.read_bytes()[4096:].strip(b"\0"), "it to pass the gate")
    if not within(3, lambda: old.poll() is not None):
        saved = save_without_node_3(running)
        old.kill()
        running.end("node-1")
        running.relays[2].point_at(port)
        running.thaw(3)
        promise_that_node_2_withdraws_nothing(running, saved)


@known_issue("runbook-loses-versions")
def test_trusting_a_disk_that_is_empty_loses_no_version(running):
    saved = save_without_node_3(running)
    running.end("node-1")
    running.lose(2)
    running.thaw(3)
    running.start_node(2, "--trust-disk")
    promise_that_node_2_withdraws_nothing(running, saved)


@known_issue("runbook-loses-versions")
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


@known_issue("runbook-loses-versions")
def test_two_replicas_with_damaged_logs_do_not_follow_one_that_lags(running):
    saved = save_without_node_3(running)
    running.end("node-1", "node-2")
    running.thaw(3)
    for node in (1, 2):
        cut_log_short(running, node)
        running.start_node(node)
    promise_that_node_2_withdraws_nothing(running, saved)


@known_issue("runbook-loses-versions")
def test_a_wrong_bit_in_the_last_record_after_a_clean_stop_is_not_taken_for_a_torn_write(mishaps):
    mishaps.start_nodes()
    mishaps.enrol_sites(["a"])
    mishaps.operate("cluster wait")
    mishaps.end("node-2", by=signal.SIGTERM)
    flip_a_bit(mishaps.folder / "data-2/log/log.wal")
    mishaps.start_node(2)
    mishaps.operate("cluster wait")
    promise("damaged" in mishaps.log("node-2"), "the node dropped a record that it had confirmed, in silence")


@known_issue("runbook-loses-versions")
def test_the_runbook_tries_a_surviving_disk_before_a_backup():
    section = (ROOT / "docs/runbook.md").read_text().partition("## NoLeader")[2].partition("\n## ")[0]
    before, link, _ = section.partition("(operations.md#restore)")
    assert link
    promise(
        re.search("surviv", before), "it says to restore a backup, although one disk may hold every version"
    )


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


def cut_log_short(mishaps: Mishaps, node: int) -> None:
    path = mishaps.folder / f"data-{node}/log/log.wal"
    path.write_bytes(path.read_bytes()[:4096])
