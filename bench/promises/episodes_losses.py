"""Episodes in which power, disks, stores or a whole cluster are lost in ways that once cost versions."""

import os
import shutil
import time
from pathlib import Path

from episodes import (
    ADAM,
    accept_restore,
    archive_before,
    back_up,
    episode,
    lose_one_and_restart,
    restore_backup,
    storm,
)
from record import in_background, now
from stage import Stage, copy_folder
from trials import Trial


@episode
def gone_and_a_reboot(stage: Stage) -> None:
    """One of three replicas is gone for good, and another's machine is shut down cleanly and boots again."""

    def reboot(node: int) -> None:
        stage.stop(node)
        stage.cut_power(node)

    lose_one_and_restart(stage, 3, reboot)


@episode
def gone_and_a_power_loss(stage: Stage) -> None:
    """One of three replicas is gone for good, and another loses power."""
    lose_one_and_restart(stage, 3, stage.cut_power)


@episode
def power_and_a_lost_disk(stage: Stage) -> None:
    """All three replicas lose power, and one of them its disk."""
    stage.begin(3, [Trial("adam", 5, 4, optimizer=ADAM)])
    stage.settle()
    lost, *others = stage.draws.sample(stage.nodes, 3)
    stage.cut_power(*stage.nodes)
    stage.wipe(lost)
    stage.start(*stage.nodes)
    if not stage.expect_progress("with two intact disks and an empty one, after a power cut"):
        stage.kill(*others)
        stage.start(*others, options=["--trust-disk"])
        stage.expect_progress("after `--trust-disk`")


@episode
def empty_beside_an_old_disk(stage: Stage) -> None:
    """Nodes 1 and 2 save versions alone. Node 2 gets an old disk, and node 1's is missing for 15 s."""
    stage.begin(3, [Trial("adam", 5, 4, optimizer=ADAM)])
    stage.settle()
    stage.copy_disk(2)
    stage.kill(3)
    stage.expect_progress("without node 3")
    stage.kill(1, 2)
    stage.put_back(2)
    Path("data-1").rename("unmounted")
    stage.note("empty disk", 1)
    stage.start(1, 2, 3)
    time.sleep(15)
    stage.kill(1)
    shutil.rmtree("data-1")
    Path("unmounted").rename("data-1")
    stage.start(1)
    stage.expect_progress("with the disk mounted again")


@episode
def receipts_and_a_lost_disk(stage: Stage) -> None:
    """Sites get their receipts and go offline. All nodes die before the seal, and each disk is lost once."""
    stage.begin(3, [Trial("mean", 7, 4, box_s=40)])
    for node in stage.nodes:
        stage.settle()
        stage.hold_round_open("mean", 0)
        stage.kill_sites(5, 6)
        stage.kill(*stage.nodes)
        stage.wipe(node)
        stage.start(*stage.nodes)
        stage.release("mean", 0)
        stage.expect_progress("after the restart")
        stage.start_sites(5, 6)
        stage.until("they are back", lambda: {"s5", "s6"} <= set(stage.lines("saved")[-1]["sites"]))


@episode
def restore_twice(stage: Stage) -> None:
    """One backup is restored twice, and the study saves versions before, between and after."""
    stage.begin(3, [Trial("adam", 5, 4, optimizer=ADAM)])
    back_up(stage, "backup")
    for _ in range(2):
        for _ in range(2):
            stage.expect_progress("before a restore")
        restore_backup(stage, [])
        accept_restore(stage, *range(stage.sites))
    stage.expect_progress("after the second restore")
    storm(stage, 2)


@episode
def archive_fails(stage: Stage) -> None:
    """Reads of one store hang while readers ask for an archived version. Then each store loses files."""
    stage.begin(3, [Trial("mean", 5, 4)])
    stage.expect_progress("before archiving")
    archive_before(stage, "mean", 4)
    one, two, three = (stage.lines("saved", version=it)[0]["hash"] + ".safetensors" for it in (1, 2, 3))
    Path("archive", three).unlink()
    os.mkfifo(Path("archive", three))
    fetch = ("model", "get", "--version", 3, "--timeout", "10s", "--kit", "auditor")
    readers = [in_background(stage.call, *fetch, "--out", f"hung-{it}") for it in range(12)]
    for _ in range(2):
        stage.expect_progress("while a store hangs")
    for reader in readers:
        reader.join()
    # Opening the other end lets the reads return.
    end = os.open(Path("archive", three), os.O_RDWR)
    Path("archive", three).unlink()
    os.close(end)
    Path("archive", one).unlink()
    Path("second-archive", two).write_bytes(b"")
    back_up(stage, "backup")
    storm(stage, 1)


@episode
def aggregators_lost(stage: Stage) -> None:
    """Both aggregators and one replica lose their disks together, after receipts and after seals."""
    stage.begin(3, [Trial("mean", 7, 4, box_s=40)])
    aggregators = [8, 9]
    stage.add_aggregators(*aggregators)
    for turn, replica in enumerate(stage.nodes * 2):
        stage.expect_progress("with aggregators")
        stage.settle()
        number = stage.hold_round_open("mean", 0)
        if turn % 2:
            stage.release("mean", 0)
            stage.until("the round is sealed", lambda number=number: stage.lines("sealed", round=number))
        stage.kill(replica, *aggregators)
        for node in (replica, *aggregators):
            stage.wipe(node)
        stage.release("mean", 0)
        stage.expect_progress("without the aggregators and one replica")
        stage.start(replica, *aggregators)
    stage.settle()


def start_on_other_folders(stage: Stage, why: str, folders: dict[int, str | None]) -> None:
    """For a while these nodes run on an old folder, or an empty one, and with their own kits."""
    stage.kill(*stage.nodes)
    for node, folder in folders.items():
        Path(f"data-{node}").rename(f"unmounted-{node}")
        if folder:
            copy_folder(folder, f"data-{node}")
        stage.note("old disk" if folder else "empty disk", node)
    began = now()
    stage.start(*stage.nodes)
    time.sleep(15)
    reply = stage.call("status", "--timeout", "5s", "--kit", "operator")
    stage.kill(*stage.nodes)
    said = (reply.stdout + reply.stderr).decode()[-600:]
    stage.record.add("old-starts", why=why, said=said, t0=began, t1=now())
    for node in folders:
        shutil.rmtree(f"data-{node}")
        Path(f"unmounted-{node}").rename(f"data-{node}")
    stage.start(*stage.nodes)
    stage.expect_progress(f"with the right folders again, after {why}")
    stage.settle()


@episode
def old_logs_and_milestones(stage: Stage) -> None:
    """Two volumes are not mounted, and the third replica lags. Later all three start on old copies."""
    stage.begin(3, [Trial("adam", 5, 4, optimizer=ADAM)])
    stage.settle()
    laggard, *others = stage.draws.sample(stage.nodes, 3)
    stage.kill(laggard)
    stage.expect_progress("while one replica falls behind")
    start_on_other_folders(stage, "two unmounted volumes", dict.fromkeys(others))
    for node in stage.nodes:
        stage.copy_disk(node)
    stage.expect_progress("after the copies were made")
    start_on_other_folders(stage, "three old copies", {node: f"old-data-{node}" for node in stage.nodes})
