"""Replicas start on empty folders, and their kits show that the other disks lack something."""

import json
import shutil
import signal
import time

import pytest

from alliance import NODES, SITES
from cluster import TIMEOUT_S, wait_for
from mishaps import hashes, lose_memory, within
from test_disks import who_waits

NAMES = [f"node-{node}" for node in NODES]


def test_a_saved_version_outlasts_a_start_without_two_volumes(mishaps):
    start_without_two_volumes(mishaps)
    waiting = wait_for(lambda: who_waits(mishaps) or mishaps.ask_afresh(3, "model list"), "an outcome")
    assert "advice" in waiting, "the cluster has started from the third disk"
    wait_for(lambda: "kit of node 1 and node 2" in who_waits(mishaps)["advice"], "`status` to name both kits")
    assert 2 in versions_with_the_volumes_back(mishaps)


@pytest.mark.parametrize("kits", ["writable", "unwritable"])
def test_an_operator_can_give_up_what_only_the_lost_disks_had(mishaps, kits):
    if kits == "unwritable":
        make_unwritable(mishaps, NODES)
    start_without_two_volumes(mishaps)
    mishaps.end("node-1", "node-2", "node-3")
    mishaps.accept_loss(1, 2)
    mishaps.start_nodes()
    assert max(hashes(wait_for(lambda: mishaps.ask_afresh(1, "model list"), "the cluster"))) == 1
    assert not (mishaps.folder / "data-1/accept-loss").exists(), "it must serve for one start only"


@pytest.mark.parametrize("unwritable", [NODES, [1, 2]], ids=["all", "two"])
def test_it_outlasts_that_start_even_if_the_kits_cannot_be_written(mishaps, unwritable):
    make_unwritable(mishaps, unwritable)
    start_without_two_volumes(mishaps)
    waiting = wait_for(lambda: who_waits(mishaps) or mishaps.ask_afresh(3, "model list"), "an outcome")
    assert "advice" in waiting, "the cluster has started from the third disk"
    way_on = "`accept-loss` in the data folder of node 1 and node 2"
    wait_for(lambda: way_on in who_waits(mishaps)["advice"], "`status` to say what ends the wait")
    assert 2 in versions_with_the_volumes_back(mishaps), "version 2 was given up, though no disk was lost"


def test_a_backup_is_restored_with_no_further_step_if_the_kits_cannot_be_written(mishaps):
    make_unwritable(mishaps, NODES)
    mishaps.begin()
    mishaps.advance(1)
    mishaps.operate("cluster backup backup")
    mishaps.restore()
    assert 1 in mishaps.versions()


def test_with_no_volume_mounted_the_nodes_found_no_second_cluster(mishaps):
    mishaps.start_nodes()
    mishaps.enrol_sites(SITES)
    mishaps.end(*NAMES)
    for node in NODES:
        (mishaps.folder / f"data-{node}").rename(mishaps.folder / f"volume-{node}")
    mishaps.start_nodes()
    waiting = wait_for(lambda: who_waits(mishaps) or mishaps.ask_afresh(1, "status"), "an outcome")
    assert "has served a cluster whose data is not in these folders" in waiting.get("advice", "")
    for node in NODES:
        mishaps.lose(node)
        (mishaps.folder / f"volume-{node}").rename(mishaps.folder / f"data-{node}")
        mishaps.start_node(node)
    mishaps.operate("cluster wait")
    assert [line["site"] for line in mishaps.audit("enrolled")] == list(SITES)


def test_a_forced_start_is_undone_as_the_runbook_says_even_after_it_has_logged_something(mishaps):
    start_without_two_volumes(mishaps)
    mishaps.end(*NAMES)
    mishaps.accept_loss(1, 2)
    mishaps.start_nodes()
    mishaps.forget_versions("operator")
    mishaps.operate("cluster wait")
    mishaps.enrol_sites(["late"])
    assert 2 not in mishaps.versions()

    mishaps.lose(*NODES)
    for node in 1, 2:
        (mishaps.folder / f"volume-{node}").rename(mishaps.folder / f"data-{node}")
        mishaps.start_node(node, "--trust-disk")
    mishaps.start_node(3)
    mishaps.operate("cluster wait")
    assert 2 in mishaps.versions()


def make_unwritable(mishaps, nodes) -> None:
    for node in nodes:
        (mishaps.folder / f"node-{node}/milestone.json").mkdir()


def start_without_two_volumes(mishaps) -> None:
    mishaps.begin()
    mishaps.advance(1)
    wait_for((mishaps.folder / "data-3/models" / mishaps.versions()[1]).exists, "node 3 to have version 1")
    mishaps.end("node-3")
    mishaps.advance(1)
    mishaps.end("node-1", "node-2", *SITES)
    for node in 1, 2:
        (mishaps.folder / f"data-{node}").rename(mishaps.folder / f"volume-{node}")
    mishaps.start_nodes()


def versions_with_the_volumes_back(mishaps) -> dict:
    mishaps.lose(1, 2)
    for node in 1, 2:
        (mishaps.folder / f"volume-{node}").rename(mishaps.folder / f"data-{node}")
        mishaps.start_node(node)
    listed = wait_for(lambda: mishaps.has_exited("node-1") or mishaps.ask_afresh(1, "model list"), "node 1")
    return {} if listed is True else hashes(listed)


def test_old_disks_that_an_operator_accepts_begin_a_history_of_their_own(mishaps):
    """Otherwise new entries get the ids of those that were given up, and `mend-logs` could join the two."""
    mishaps.start_nodes()
    mishaps.operate("cluster wait")
    mishaps.end(*NAMES)
    for node in NODES:
        mishaps.copy(f"data-{node}", f"old-{node}")
    mishaps.start_nodes()
    mishaps.enrol_sites(SITES)
    given_up = mishaps.status()["term"]
    mishaps.end(*NAMES)
    for node in NODES:
        mishaps.copy(f"old-{node}", f"data-{node}")
    mishaps.accept_loss(*NODES)
    mishaps.start_nodes()
    mishaps.operate("cluster wait")
    assert mishaps.status()["term"] // 1_000_000 > given_up // 1_000_000


def test_renewed_kits_guard_the_log_before_it_has_another_line(mishaps):
    mishaps.begin(rounds=2)
    mishaps.advance(2)
    # The nodes compact their logs meanwhile, and so replay no entry that wrote a line.
    time.sleep(10)
    for node in NODES:
        mishaps.end(f"node-{node}", by=signal.SIGTERM)
        shutil.rmtree(mishaps.folder / f"node-{node}")
        mishaps.run(f"alliance issue node {node} --root root --out node-{node}")
        mishaps.start_node(node)
        mishaps.operate("cluster wait")
    mishaps.end(*NAMES)
    for node in NODES:
        lose_memory(mishaps.folder / f"data-{node}")
    mishaps.lose(*NODES)
    mishaps.start_nodes()
    waiting = wait_for(lambda: who_waits(mishaps) or mishaps.ask_afresh(1, "status"), "an outcome")
    assert "has served a cluster whose data is not in these folders" in waiting.get("advice", "")


def test_a_renewed_kit_notes_a_snapshot_although_its_node_applies_no_entry(mishaps):
    """The entry with which a node joins may be in a snapshot. Here its peers cannot send it any."""
    mishaps.put_nodes_behind_relays()
    mishaps.begin(rounds=2)
    mishaps.advance(2)
    # The nodes compact their logs meanwhile.
    time.sleep(10)
    mishaps.end("node-3")
    shutil.rmtree(mishaps.folder / "node-3")
    mishaps.run("alliance issue node 3 --root root --out node-3")
    mishaps.relays[3].point_at(None)
    mishaps.start_node(3)
    milestone = mishaps.folder / "node-3/milestone.json"
    wait_for(milestone.exists, "node 3 to start its log")
    assert within(20, lambda: json.loads(milestone.read_text())["index"]), "the kit guards nothing"


def test_machines_that_are_put_back_whole_begin_a_history_of_their_own(mishaps):
    folders = NAMES + [f"data-{node}" for node in NODES]
    mishaps.start_nodes()
    mishaps.operate("cluster wait")
    mishaps.end(*NAMES)
    for folder in folders:
        mishaps.copy(folder, f"old-{folder}")
    mishaps.start_nodes()
    mishaps.enrol_sites(SITES)
    given_up = mishaps.status()["term"]
    mishaps.end(*NAMES)
    for folder in folders:
        lose_memory(mishaps.folder / folder)
        mishaps.copy(f"old-{folder}", folder)
    mishaps.start_nodes()
    mishaps.operate("cluster wait")
    assert mishaps.status()["term"] // 1_000_000 > given_up // 1_000_000


def outcome_of_a_start_without_volumes(mishaps, are_kits_put_back: bool) -> dict:
    for name in NAMES:
        mishaps.copy(name, f"fresh-{name}")
    mishaps.start_nodes()
    mishaps.enrol_sites(SITES)
    mishaps.end(*NAMES)
    for node in NODES:
        lose_memory(mishaps.folder / f"data-{node}")
        if are_kits_put_back:
            mishaps.copy(f"fresh-node-{node}", f"node-{node}")
    mishaps.lose(*NODES)
    mishaps.start_nodes()
    return wait_for(lambda: who_waits(mishaps) or mishaps.ask_afresh(1, "status"), "an outcome")


def test_nodes_whose_kits_were_never_writable_found_no_second_cluster(mishaps):
    make_unwritable(mishaps, NODES)
    assert "advice" in outcome_of_a_start_without_volumes(mishaps, are_kits_put_back=False)
    wait_for(lambda: "only an operator founds" in who_waits(mishaps)["advice"], "`status` to say why")


def test_nodes_whose_kits_are_put_back_to_before_the_first_start_found_no_second_cluster(mishaps):
    mishaps.run("alliance issue operator unused --root root --out unused")
    outcome = outcome_of_a_start_without_volumes(mishaps, are_kits_put_back=True)
    assert "advice" in outcome, "a second cluster serves, without the enrolled sites"
    mishaps.run("alliance issue operator later --root root --out later")
    for kit in "operator", "unused", "later":
        run = mishaps.attempt(f"roster add a.admission --kit {kit} --timeout 2s")
        assert run.returncode != 0 and "mount their volumes" in run.stderr, run.stderr
    assert [mark.name for mark in mishaps.folder.glob("data-*/cluster-*")] == ["cluster-undecided"] * 3


def test_any_operator_founds_a_cluster_by_the_command_at_any_node_and_nobody_else_does(mishaps):
    for role in "operator", "auditor":
        mishaps.run(f"alliance issue {role} other-{role} --root root --out other-{role}")
    mishaps.start_nodes()
    for line in "cluster found --kit other-auditor", "cluster wait --kit other-operator":
        wait_for(
            lambda it=line: "run `wardround cluster found`" in mishaps.attempt(f"{it} --timeout 2s").stderr,
            "the nodes to ask for an operator",
        )
    mishaps.run(f"cluster found --kit other-operator --replica 3 --timeout {TIMEOUT_S}s")
    mishaps.operate("cluster found")
    assert len(mishaps.audit("founded")) == 1
    assert not list(mishaps.folder.glob("*/founding-ticket")), "a cluster has answered, so the ticket must go"


def test_a_forced_start_waits_until_its_farewell_at_a_silent_replica_has_expired(mishaps):
    mishaps.start_nodes()
    mishaps.operate("cluster wait")
    mishaps.end("node-2", by=signal.SIGTERM)
    lose_memory(mishaps.folder / "data-2")
    [note] = mishaps.folder.glob("data-2/log/farewell-*")
    _, holder, stopped_at = note.name.split("-")
    mishaps.end(f"node-{holder}")
    # This leaves 40 s of the 16 minutes.
    note.rename(note.with_name(f"farewell-{holder}-{int(stopped_at) - 16 * 60 + 40}"))
    mishaps.start_node(2, "--trust-disk")
    wait_for(lambda: mishaps.ask_afresh(2, "status"), "node 2 to serve")
    assert time.time() > int(stopped_at) + 40
    assert "the trusted disk waits" in mishaps.log("node-2")
