"""Disks that fill up, and the ways to make room, with real processes."""

import contextlib
import json
import os
import subprocess
import time

import numpy as np
import pytest

import wardround
from alliance import NODES
from cluster import wait_for
from mishaps import TRAINER, Mishaps, lose_memory, within

MIB = 2**20
PARAMETERS = 1_200_000
UPLOAD = 4 * PARAMETERS
needs_small_disks = pytest.mark.skipif(
    subprocess.run("unshare -rm mount -t tmpfs none /tmp", shell=True).returncode != 0,
    reason="a small disk needs a mount namespace",
)


def mount_disks(mishaps: Mishaps, mib: int, option: str = "rw") -> None:
    """Each disk lives in the namespace of a process that outlasts the nodes."""
    for node in NODES:
        (mishaps.folder / f"mount-{node}").mkdir()
        mount = f"mount -t tmpfs -o size={mib}m,{option} none mount-{node}"
        line = f"{mount} && mkdir mount-{node}/data && exec sleep 3600"
        holder = mishaps.start(f"disk-{node}", ["unshare", "-rm", "sh", "-c", line])
        (mishaps.folder / f"disk-{node}").symlink_to(f"/proc/{holder.pid}/cwd/mount-{node}")
        (mishaps.folder / f"data-{node}").symlink_to(f"disk-{node}/data")
        wait_for((mishaps.folder / f"data-{node}").exists, "the disk")


def fill(mishaps: Mishaps, node: int) -> None:
    with open(mishaps.folder / f"disk-{node}/filler", "ab", 0) as filler, contextlib.suppress(OSError):
        while True:
            filler.write(bytes(MIB))


def leave_room(mishaps: Mishaps, node: int, uploads: float) -> None:
    """Leaves the node room for so many uploads, beside what no round may take."""
    with open(mishaps.folder / f"disk-{node}/filler", "ab") as filler:
        disk = os.fstatvfs(filler.fileno())
        length = filler.tell() + disk.f_bavail * disk.f_frsize - 256 * MIB - int(uploads * UPLOAD)
        filler.truncate(length)
        os.posix_fallocate(filler.fileno(), 0, length)


def begin_with_16_bits(mishaps: Mishaps, uploads: float) -> None:
    """Starts a study, after whose first model each node has room for so many uploads."""
    mount_disks(mishaps, 450)
    mishaps.start_nodes()
    mishaps.enrol()
    mishaps.write_study(rounds=5)
    wardround.save_model({"w": np.zeros(PARAMETERS, np.float16)}, mishaps.folder / "first.safetensors")
    mishaps.run("study sign study.toml --root root --out charter.json")
    reserves = [mishaps.folder / f"data-{node}/reserve" for node in NODES]
    wait_for(lambda: all(it.exists() and it.stat().st_size == 64 * MIB for it in reserves), "the reserves")
    for node in NODES:
        leave_room(mishaps, node, uploads + 0.5)
    # Each node measures its disk once a second, and remembers three figures.
    time.sleep(4)
    mishaps.operate("study start study.toml --charter charter.json")


def keep(mishaps: Mishaps, terms: str) -> None:
    mishaps.run(f"study sign-keep charter.json {terms} --root root --out rule.json")
    mishaps.operate("study keep rule.json")


def wait_until_stored(mishaps: Mishaps, *versions: int) -> None:
    wanted = {hash for version, hash in mishaps.versions().items() if version in versions}
    folders = [mishaps.folder / f"data-{node}/models" for node in NODES]
    wait_for(lambda: all(set(os.listdir(it)) == wanted for it in folders), f"only {versions} to be stored")


@needs_small_disks
def test_a_study_pauses_before_it_fills_the_disks_and_goes_on_after_archiving_or_deleting(mishaps):
    mount_disks(mishaps, 332)
    for store in ("archive", "second"):
        (mishaps.folder / store).mkdir()
    mishaps.node_options = "--archive archive --second-archive second"
    mishaps.start_nodes()
    mishaps.enrol()
    mishaps.write_study(150_000, rounds=30)
    mishaps.run("study sign study.toml --root root --out charter.json")
    wait_for(lambda: len(list(mishaps.folder.glob("data-?/reserve"))) == 3, "the reserves")
    said = mishaps.attempt("study start study.toml --charter charter.json --kit operator", check=True).stdout
    assert "needs about 290." in said and "The study pauses when" in said
    mishaps.start_agents("a", "b", "c")

    def pause_beyond(version: int) -> int:
        """Near the limit, a study also waits for the moment in which its last round's files are deleted."""

        def paused_at() -> int | None:
            status = mishaps.status()
            return status["version"] if status["room_wait"] and status["version"] > version else None

        def lasting_pause() -> int | None:
            if first := paused_at():
                # Each node measures its disk once a second, and remembers three figures.
                time.sleep(4)
            return first if first == paused_at() else None

        return wait_for(lasting_pause, "a pause")

    first = pause_beyond(3)
    assert "paused for lack of room" in mishaps.attempt("status --kit operator", check=True).stdout
    mishaps.operate("model get --version 1 --out got")
    mishaps.operate("cluster archive --before 4")
    pause_beyond(first + 1)
    keep(mishaps, "--last 2")
    mishaps.finish()
    assert not any(mishaps.has_exited(f"node-{node}") for node in NODES)
    assert {line["reason"] for line in mishaps.audit("aborted")} <= {"recalibrate"}
    mishaps.operate("model get --version 1 --out got")


@needs_small_disks
def test_an_operator_can_work_after_something_else_has_filled_every_disk(mishaps):
    mount_disks(mishaps, 330)
    mishaps.begin()
    mishaps.advance(4)
    wait_until_stored(mishaps, *range(5))
    mishaps.end(*(f"node-{node}" for node in NODES))
    # This node has given up its reserve before.
    (mishaps.folder / "data-3/reserve").unlink()
    for node in NODES:
        fill(mishaps, node)
    mishaps.start_nodes()
    mishaps.allow(2)
    wait_for(lambda: (mishaps.status()["room_wait"] or {}).get("nodes") == [1, 2], "the pause")
    mishaps.operate("model get --version 1 --out got")
    mishaps.operate("cluster backup backup")
    keep(mishaps, "--last 2")
    wait_for(lambda: len(os.listdir(mishaps.folder / "data-1/models")) == 2, "the deletion")
    time.sleep(2)
    assert mishaps.status()["version"] == 4 and "starts by itself" in mishaps.log("node-3")
    for node in NODES:
        (mishaps.folder / f"disk-{node}/filler").unlink()
    mishaps.wait_for_version(6)
    wait_until_stored(mishaps, 5, 6)
    assert not any(mishaps.has_exited(f"node-{node}") for node in NODES)


@needs_small_disks
def test_disks_that_fill_under_a_running_study_stop_each_node_once_at_most(mishaps):
    mount_disks(mishaps, 330)
    mishaps.begin()
    mishaps.advance(1)
    wait_for(lambda: len(list(mishaps.folder.glob("data-?/reserve"))) == 3, "the reserves")
    mishaps.operate("study resume")
    stopped = set()

    def look() -> dict:
        for node in NODES:
            if mishaps.has_exited(f"node-{node}"):
                assert node not in stopped, mishaps.log(f"node-{node}")
                stopped.add(node)
                mishaps.start_node(node)
        run = mishaps.attempt("--json status --kit operator --timeout 1s")
        return {} if run.returncode else json.loads(run.stdout)

    def goes_on() -> None:
        goal = wait_for(look, "a status")["version"] + 5
        wait_for(lambda: look().get("version", 0) >= goal, f"version {goal}")

    fill(mishaps, mishaps.status()["leader"])
    goes_on()
    for node in NODES:
        if not (mishaps.folder / f"disk-{node}/filler").exists():
            fill(mishaps, node)
    wait_for(lambda: (look().get("room_wait") or {}).get("nodes") == [1, 2, 3], "the pause")
    mishaps.operate("model get --out got")
    for node in NODES:
        (mishaps.folder / f"disk-{node}/filler").unlink()
    goes_on()


@needs_small_disks
def test_the_first_round_of_a_16_bit_model_asks_for_the_room_that_it_takes(mishaps):
    begin_with_16_bits(mishaps, 5.5)
    mishaps.start_agents("a", "b", "c")
    status = wait_for(lambda: ((it := mishaps.status())["room_wait"] or it["round"]) and it, "a pause")
    assert status["round"] == 0
    # Three uploads, three more for the work on their sum, and a version of half that length.
    uploads = (status["room_wait"]["needed_bytes"] - 256 * MIB) / UPLOAD
    assert 6.5 <= uploads < 7
    for node in NODES:
        leave_room(mishaps, node, uploads + 0.1)
    mishaps.wait_for_version(1)
    assert not any(mishaps.has_exited(f"node-{node}") for node in NODES)


@needs_small_disks
def test_a_node_steps_aside_when_its_disk_is_filled_but_not_for_its_own_rounds_uploads(mishaps):
    begin_with_16_bits(mishaps, 1)
    mishaps.write("hold-c")
    mishaps.start_agents("a", "b", "c")
    # The nodes read the model meanwhile, and then know what a round needs.
    time.sleep(4)
    needed = wait_for(lambda: mishaps.status()["room_wait"], "a pause")["needed_bytes"]
    leave_room(mishaps, 1, (needed - 256 * MIB) / UPLOAD + 0.2)
    wait_for(lambda: mishaps.status()["room_wait"]["nodes"] == [2, 3], "node 1 to see its room")
    for node in (2, 3):
        (mishaps.folder / f"disk-{node}/filler").unlink()
    wait_for(lambda: len(mishaps.audit("accepted")) == 2, "two uploads")
    time.sleep(6)
    assert os.listdir(mishaps.folder / "data-1/batches")
    assert "nearly full" not in mishaps.log("node-1")
    leave_room(mishaps, 1, 1)
    wait_for(lambda: "nearly full" in mishaps.log("node-1"), "node 1 to step aside")


def test_deleted_versions_are_named_as_such_and_missed_by_no_refill_or_backup(mishaps):
    mishaps.begin()
    mishaps.advance(3)
    refused = mishaps.attempt("study sign-keep charter.json --last 1 --root root --out rule.json")
    assert "at least the last 2" in refused.stderr
    keep(mishaps, "--last 2 --every 4")
    mishaps.advance(4)
    mishaps.lose(2)
    mishaps.start_node(2)
    mishaps.operate("cluster wait")
    wait_until_stored(mishaps, 0, 4, 6, 7)
    assert [it["version"] for it in mishaps.operate("model list") if it["deleted"]] == [1, 2, 3, 5]
    assert "version 3 was deleted" in mishaps.attempt("model get --version 3 --out got --kit operator").stderr
    assert mishaps.operate("cluster backup backup")["versions"] == 4
    mishaps.restore()
    wait_until_stored(mishaps, 0, 4, 6, 7)

    mishaps.run("study sign-delete charter.json --at-version 7 --root root --out delete.json")
    assert "has not finished" in mishaps.attempt("study delete delete.json --kit operator").stderr
    mishaps.operate("study stop --now")
    assert "nothing was deleted" in mishaps.attempt("study keep delete.json --kit operator").stderr
    mishaps.operate("study delete delete.json")
    wait_until_stored(mishaps, 7)
    mishaps.run("study sign-delete charter.json --at-version 7 --all --root root --out delete.json")
    mishaps.operate("study delete delete.json")
    wait_until_stored(mishaps)
    mishaps.end(*(f"node-{node}" for node in NODES))
    mishaps.start_nodes()
    mishaps.operate("cluster wait")
    assert "version 7 was deleted" in mishaps.attempt("model get --out got --kit operator").stderr
    mishaps.write("audit.jsonl", mishaps.attempt("audit export --kit operator", check=True).stdout)
    mishaps.run("audit verify audit.jsonl --kit operator")
    assert not any("no sound copy" in mishaps.log(f"node-{node}") for node in NODES)


@needs_small_disks
def test_a_replica_too_full_for_the_newest_model_hands_the_lead_over(mishaps):
    mount_disks(mishaps, 450)
    mishaps.begin()
    mishaps.end("node-1")
    mishaps.advance(1)
    (mishaps.folder / "data-1/reserve").unlink(missing_ok=True)
    fill(mishaps, 1)
    filler = mishaps.folder / "disk-1/filler"
    os.truncate(filler, filler.stat().st_size - 20 * MIB)
    mishaps.start_node(1)
    wait_for(lambda: "no sound copy of version 1" in mishaps.log("node-1"), "node 1 to have joined")
    # Node 3 misses an entry, so only node 1 can follow node 2.
    mishaps.end("node-3")
    mishaps.enrol_sites(["late"])
    mishaps.end("node-2")
    mishaps.start_node(3)
    wait_for(lambda: "node 3 has caught up" in mishaps.log("node-3").partition("has caught up")[2], "node 3")
    mishaps.start_node(2)
    mishaps.advance(1)


@needs_small_disks
def test_after_a_power_cut_no_replica_must_copy_deleted_versions_before_it_votes(mishaps):
    mount_disks(mishaps, 450)
    mishaps.begin()
    mishaps.advance(1)
    keep(mishaps, "--last 2")
    deleted = mishaps.versions()[1]
    wait_for((mishaps.folder / "data-3/models" / deleted).exists, "node 3 to have version 1")
    mishaps.end("node-3")
    mishaps.advance(4)
    newest = {hash for version, hash in mishaps.versions().items() if version >= 4}

    def has_compacted_and_deleted(node: int) -> bool:
        files = set(os.listdir(mishaps.folder / f"data-{node}/models"))
        log = (mishaps.folder / f"data-{node}/log/log.wal").stat()
        return files >= newest and deleted not in files and time.time() > log.st_mtime + 3

    wait_for(lambda: all(map(has_compacted_and_deleted, (1, 2))), "the others to come to rest")
    mishaps.end("node-1", "node-2")
    for node in NODES:
        lose_memory(mishaps.folder / f"data-{node}")
    for node in 1, 2:
        fill(mishaps, node)
        filler = mishaps.folder / f"disk-{node}/filler"
        os.truncate(filler, filler.stat().st_size - 20 * MIB)
    mishaps.start_nodes()
    mishaps.enrol_sites(["late"])


@needs_small_disks
def test_a_leader_that_can_create_no_file_steps_aside(mishaps):
    mount_disks(mishaps, 450, "nr_inodes=500")
    # The leader then makes each version first, so its followers cannot save one by being quicker.
    mishaps.node_options = "--validate true"
    mishaps.begin()
    mishaps.advance(1)
    mishaps.write("hold-a")
    goal = mishaps.allow(2)
    wait_for(lambda: mishaps.status()["accepted"] == 2, "the other two uploads")
    # The last round's compaction needs a file too, and would stop the leader.
    time.sleep(3)
    leader = mishaps.status()["leader"]
    with contextlib.suppress(OSError):
        for number in range(500):
            (mishaps.folder / f"disk-{leader}/other-{number}").touch()
    (mishaps.folder / "hold-a").unlink()
    mishaps.wait_for_version(goal)
    assert mishaps.status()["leader"] != leader


@needs_small_disks
def test_a_study_pauses_before_it_has_used_up_the_inodes(mishaps):
    mount_disks(mishaps, 2000, "nr_inodes=80")
    for store in "archive", "second":
        (mishaps.folder / store).mkdir()
    mishaps.node_options = "--archive archive --second-archive second"
    mishaps.write("train.py", TRAINER.replace("    print(", "    time.sleep(0.3)\n    print("))
    mishaps.begin()
    mishaps.allow(200)

    def has_a_node_stopped() -> bool:
        return any(mishaps.has_exited(f"node-{node}") for node in NODES)

    def paused_at() -> int | None:
        status = mishaps.ask_afresh(1, "status")
        return status and status["room_wait"] and status["version"]

    version = wait_for(lambda: has_a_node_stopped() or paused_at(), "the pause")
    assert not within(5, has_a_node_stopped)
    mishaps.operate(f"cluster archive --before {version}")
    mishaps.wait_for_version(version + 5)
    assert not has_a_node_stopped()


@needs_small_disks
def test_a_node_runs_after_something_else_has_taken_its_last_inode(mishaps):
    mount_disks(mishaps, 450, "nr_inodes=500")
    mishaps.start_nodes()
    mishaps.operate("cluster wait")
    mishaps.end("node-1")
    with contextlib.suppress(OSError):
        for number in range(500):
            (mishaps.folder / f"disk-1/other-{number}").touch()
    mishaps.start_node(1)
    wait_for(lambda: mishaps.has_exited("node-1") or mishaps.ask_afresh(1, "status"), "an outcome")
    assert not mishaps.has_exited("node-1"), mishaps.log("node-1")[-300:]


@needs_small_disks
def test_a_study_outlasts_something_that_keeps_taking_every_disks_inodes(mishaps):
    def take_inodes() -> None:
        for node in NODES:
            with contextlib.suppress(OSError):
                for number in range(500):
                    (mishaps.folder / f"disk-{node}/other-{number}").touch()

    mount_disks(mishaps, 450, "nr_inodes=500")
    mishaps.write("train.py", TRAINER.replace("    print(", "    time.sleep(0.3)\n    print("))
    mishaps.begin()
    mishaps.allow(900)
    mishaps.wait_for_version(2)
    within(5, take_inodes)
    mishaps.end("node-1")
    mishaps.start_node(1)
    within(5, take_inodes)
    assert not any(mishaps.has_exited(f"node-{node}") for node in NODES)
    mishaps.operate("roster revoke former --role reader")

    for node in NODES:
        for other in (mishaps.folder / f"disk-{node}").glob("other-*"):
            other.unlink()
    mishaps.wait_for_version(mishaps.status()["version"] + 3)
    assert not any(mishaps.has_exited(f"node-{node}") for node in NODES)
