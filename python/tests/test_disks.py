"""Replicas whose disks are old, empty or damaged."""

import json
import re
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from agent import ROOT
from alliance import NODES, SITES, command, free_port
from cluster import TIMEOUT_S, wait_for
from mishaps import Mishaps, flip_a_bit, hashes, lose_memory

DAMAGED = ("node-1", "node-2")


def save_without_node_3(mishaps: Mishaps) -> dict[int, str]:
    """Node 3 is left frozen. It had all that was saved before."""
    mishaps.operate("study pause --replica 3")
    mishaps.freeze(3)
    mishaps.advance(1)
    mishaps.end(*SITES)
    return mishaps.versions()


@pytest.fixture
def running(mishaps: Mishaps) -> Mishaps:
    mishaps.put_nodes_behind_relays()
    mishaps.begin()
    mishaps.advance(1)
    mishaps.operate("cluster wait")
    return mishaps


def test_a_process_that_was_frozen_while_all_the_others_restarted_loses_no_version(running):
    running.freeze(2)
    running.end("node-1", "node-3")
    port = free_port()
    running.copy("node-2", "moved")
    running.start("moved", command(f"node --kit moved --data data-moved --listen 127.0.0.1:{port}"))
    running.relays[2].point_at(port)
    running.start_node(1)
    running.start_node(3)
    running.operate("cluster wait")
    saved = save_without_node_3(running)
    running.end("moved", "node-1")
    running.thaw(2)
    running.thaw(3)
    # A list may be stale until the process hears of its successor. A model is sent only with a majority.
    get = "model get --out newest.safetensors"
    outcome = wait_for(lambda: running.ask_afresh(2, get) or running.has_exited("node-2"), "node 2")
    assert outcome is True or hashes(running.ask_afresh(2, "model list")) == saved
    wait_for(lambda: running.has_exited("node-2"), "the old process to stop")
    assert "another process has started as this node" in running.log("node-2")


def test_trusting_a_disk_that_is_empty_loses_no_version(running):
    saved = save_without_node_3(running)
    running.end("node-1")
    running.lose(2)
    running.thaw(3)
    running.start_node(2, "--trust-disk")
    outcome = wait_for(lambda: running.ask_afresh(2, "model list") or running.has_exited("node-2"), "node 2")
    assert outcome is True, f"versions {list(saved)} were saved, and it lists {outcome}"
    assert "this disk cannot be trusted" in running.log("node-2")


def test_a_data_folder_that_keeps_only_its_hidden_files_can_be_refilled_or_restored(mishaps):
    def empty(*nodes: int) -> None:
        mishaps.end(*(f"node-{node}" for node in nodes))
        for node in nodes:
            subprocess.run(f"rm -r data-{node}/*", shell=True, cwd=mishaps.folder, check=True)
            assert any((mishaps.folder / f"data-{node}").iterdir())

    mishaps.begin()
    mishaps.advance(1)
    saved = mishaps.versions()
    mishaps.operate("cluster backup backup")
    empty(3)
    mishaps.start_node(3)
    assert hashes(wait_for(lambda: mishaps.ask_afresh(3, "model list"), "node 3")) == saved

    empty(*NODES)
    mishaps.run("cluster restore backup --kit node-1 --data data-1")
    mishaps.start_nodes()
    mishaps.operate("cluster wait")
    assert mishaps.versions() == saved


@pytest.mark.parametrize("loses_power", [False, True])
def test_starting_a_silent_replica_empty_beside_an_old_disk_loses_no_version(running, loses_power):
    running.end("node-2")
    running.copy("data-2", "old")
    running.start_node(2)
    running.operate("cluster wait")
    saved = save_without_node_3(running)
    running.end("node-1")
    running.copy("data-1", "lost")
    running.lose(1, 2)
    shutil.move(running.folder / "old", running.folder / "data-2")
    if loses_power:
        lose_memory(running.folder / "data-2")
    running.thaw(3)
    running.start_node(2)
    running.start_node(1)
    wait_for(
        lambda: "it has lost its log" in running.log("node-2") or running.ask_afresh(2, "model list"),
        "node 2",
    )
    assert not running.ask_afresh(2, "model list")
    waiting = wait_for(lambda: who_waits(running), "status to say so")
    assert (waiting["restarted"], waiting["silent"]) == ([2], [1])

    # The lost disk is found again.
    running.lose(1)
    shutil.move(running.folder / "lost", running.folder / "data-1")
    running.start_node(1)
    assert hashes(wait_for(lambda: running.ask_afresh(2, "model list"), "node 2")) == saved


@pytest.mark.parametrize("harm", ["cut short", "missing"])
def test_two_replicas_with_damaged_logs_do_not_follow_one_that_lags(running, harm):
    saved = save_without_node_3(running)
    running.end(*DAMAGED)
    running.thaw(3)
    for node in (1, 2):
        if harm == "missing":
            shutil.rmtree(running.folder / f"data-{node}/log")
        else:
            cut_log_short(running, node)
        running.start_node(node)
    wait_for(
        lambda: any(map(running.has_exited, DAMAGED)) or running.ask_afresh(2, "model list"), "an outcome"
    )
    assert any("have lost their logs" in running.log(name) for name in DAMAGED)
    assert not any("nothing that it confirmed is lost" in running.log(name) for name in DAMAGED)
    # A service manager would start them again.
    stopped = list(filter(running.has_exited, DAMAGED))
    for name in stopped:
        running.start_node(int(name[-1]))
    wait_for(
        lambda: any(map(running.has_exited, DAMAGED)) or running.ask_afresh(2, "model list"), "an outcome"
    )
    assert not running.ask_afresh(2, "model list")
    kept = {path.name.partition(".")[0] for path in running.folder.glob("data-[12]/models/*")}
    assert kept >= set(saved.values())


@pytest.mark.parametrize("harm", ["the audit logs are missing too", "one log is partly refilled"])
def test_two_replicas_that_have_lost_logs_do_not_follow_one_that_lags(running, harm):
    running.end("node-2")
    running.copy("data-2", "old")
    running.start_node(2)
    running.operate("cluster wait")
    saved = save_without_node_3(running)
    running.end("node-1", "node-2")
    for node in (1, 2):
        shutil.rmtree(running.folder / f"data-{node}/log")
        if harm == "the audit logs are missing too":
            shutil.rmtree(running.folder / f"data-{node}/audit")
    if harm == "one log is partly refilled":
        shutil.copytree(running.folder / "old/log", running.folder / "data-2/log")
        (running.folder / "data-2/log/log.wal.lost").touch()
    running.thaw(3)
    running.start_node(2)
    running.start_node(1)
    wait_for(
        lambda: any(map(running.has_exited, DAMAGED)) or running.ask_afresh(2, "model list"), "an outcome"
    )
    assert any("have lost their logs" in running.log(name) for name in DAMAGED)
    assert not running.ask_afresh(2, "model list")
    kept = {path.name.partition(".")[0] for path in running.folder.glob("data-[12]/models/*")}
    assert kept >= set(saved.values())


def test_a_wrong_bit_in_the_last_record_after_a_clean_stop_is_not_taken_for_a_torn_write(mishaps):
    mishaps.start_nodes()
    mishaps.enrol_sites(["a"])
    mishaps.operate("cluster wait")
    # A stop may cut a write short, so the file is taken as it is between two writes.
    paths = log_files(mishaps, 2)
    at_rest = wait_for(lambda: log_if_all_is_marked(paths[0]), "the mark to cover the last record")
    mishaps.end("node-2", by=signal.SIGTERM)
    for path in paths:
        path.write_bytes(at_rest[: end_of_records(at_rest)])
        flip_a_bit(path)
        path.write_bytes(path.read_bytes() + at_rest[end_of_records(at_rest) :])
    mishaps.start_node(2)
    mishaps.operate("cluster wait")
    assert "damaged" in mishaps.log("node-2"), "the node dropped a record that it had confirmed, in silence"


@pytest.mark.parametrize("survivor_restarts", [False, True])
def test_the_runbook_tries_a_surviving_disk_before_a_backup(mishaps, survivor_restarts):
    section = (ROOT / "docs/runbook.md").read_text().partition("## NoLeader")[2].partition("\n## ")[0]
    before, link, _ = section.partition("(operations.md#restore)")
    lines = re.findall(r"^ +((?:mv|wardround) .*)$", before, re.MULTILINE)
    assert link and lines, "it says to restore a backup, although one disk may hold every version"

    mishaps.begin()
    mishaps.advance(2)
    saved = mishaps.versions()
    mishaps.operate("study pause --replica 3")
    models = mishaps.folder / "data-3/models"
    wait_for(
        lambda: {path.name.partition(".")[0] for path in models.iterdir()} >= set(saved.values()), "files"
    )
    mishaps.end(*DAMAGED)
    for node in (1, 2):
        cut_log_short(mishaps, node)
    if survivor_restarts:
        mishaps.end("node-3")
        mishaps.start_node(3)

    for line in lines:
        program, _, rest = line.partition(" ")
        if program == "mv":
            subprocess.run(line.split(), cwd=mishaps.folder, check=True)
        elif rest.startswith("node "):
            mishaps.start(rest.split()[2], command(rest))
        else:
            mishaps.attempt(f"{rest} --timeout {TIMEOUT_S}s", check=True)
    assert mishaps.versions() == saved
    mishaps.operate("study resume")
    mishaps.wait_for_version(max(saved) + 1)


def who_waits(mishaps: Mishaps) -> dict | None:
    run = mishaps.attempt("--json status --kit operator --timeout 1s")
    return json.loads(run.stdout or "{}").get("waits_for_operator")


def log_files(mishaps: Mishaps, node: int) -> list[Path]:
    """A node keeps its log twice."""
    return [mishaps.folder / f"data-{node}/log" / name for name in ("log.wal", "log.wal.copy")]


def end_of_records(contents: bytes) -> int:
    """The first page has a checksum, a length, a format, its kind, and this as a varint."""
    end = place = 0
    for byte in contents[42:]:
        end, place = end | (byte & 0x7F) << place, place + 7
        if byte < 0x80:
            break
    return end


def log_if_all_is_marked(path: Path) -> bytes | None:
    """The mark is then both in the first page and in the one after the last record."""
    contents = path.read_bytes()
    return contents if contents[end_of_records(contents) :].startswith(contents[:4096]) else None


def cut_log_short(mishaps: Mishaps, node: int) -> None:
    for path in log_files(mishaps, node):
        path.write_bytes(path.read_bytes()[:4096])


def test_replicas_whose_logs_are_all_damaged_serve_nothing_and_a_backup_brings_them_back(mishaps):
    mishaps.start_nodes()
    mishaps.enrol_sites(["a"])
    mishaps.operate("cluster wait")
    mishaps.operate("cluster backup backup")
    names = [f"node-{node}" for node in NODES]
    mishaps.end(*names)
    for node in NODES:
        cut_log_short(mishaps, node)
        mishaps.start_node(node)
    wait_for(lambda: any(map(mishaps.has_exited, names)), "a replica to stop")
    assert not any(mishaps.ask_afresh(node, "status") for node in NODES)
    mishaps.restore()
    assert [line["site"] for line in mishaps.audit("enrolled")] == ["a"]
