"""Episodes in which several replicas have damaged logs, or every copy of one old version is damaged."""

import itertools
import shutil
import time
from collections.abc import Callable
from pathlib import Path

from disks import PAGE_BYTES
from episodes import ADAM, episode, storm, while_the_leader_dies
from record import now
from stage import NO_LOG_TO_COPY, Stage
from trials import Trial

LOG_FILES = ("log.wal", "log.wal.copy")
#: Changes the contents of a log's file at a place.
Harm = Callable[[bytearray, int], None]


def flip_a_bit(contents: bytearray, at: int) -> None:
    contents[at] ^= 1


def erase_a_page(contents: bytearray, at: int) -> None:
    page = at - at % PAGE_BYTES
    contents[page : page + PAGE_BYTES] = bytes(PAGE_BYTES)


def enrol_spare(stage: Stage, nodes: list[int]) -> bytes:
    """Makes an entry that can be found in these nodes' logs by the name that it returns."""
    name = f"spare-{len(stage.lines('enrolled'))}-site"
    stage.admit(name)
    stage.operate("roster", "add", f"{name}.admission", logs={"kind": "enrolled", "site": name})
    files = [Path(f"data-{node}/log/log.wal") for node in nodes]
    stage.until("they have stored it", lambda: all(name.encode() in file.read_bytes() for file in files))
    # Until a later write, damage to a record could pass for a write that a crash has cut short.
    time.sleep(1)
    return name.encode()


def damage_logs(stage: Stage, harm: Harm, files: str, has_a_laggard: bool) -> None:
    """Each entry keeps a good copy on some replica. If the nodes stop, the operator follows the runbook."""
    stage.settle()
    nodes = stage.draws.sample(stage.nodes, 3)
    if has_a_laggard:
        stage.kill(nodes.pop())
        stage.expect_progress("while one replica falls behind")
    stage.pause("adam")
    time.sleep(1)
    names = [enrol_spare(stage, nodes) for _ in nodes]
    stage.kill(*nodes)
    for node in stage.nodes:
        stage.copy_disk(node)
    for node, name in zip(nodes, names, strict=True):
        for file in Path(f"data-{node}/log").glob(files):
            contents = bytearray(file.read_bytes())
            if "damaged" not in file.name and name in contents:
                # The first record holds the snapshot, and so the versions that the laggard has missed.
                harm(
                    contents, PAGE_BYTES + 100 if has_a_laggard and node == nodes[0] else contents.index(name)
                )
                file.write_bytes(contents)
    start_or_mend(stage, harm=harm.__name__, files=files, has_a_laggard=has_a_laggard)


def start_or_mend(stage: Stage, **case: object) -> None:
    """Starts the stopped replicas. If they do not all come back, the operator mends their logs."""

    def comes_back() -> bool:
        stage.start(*stage.nodes)
        is_back = not stage.call("cluster", "wait", "--timeout", "20s", "--kit", "operator").returncode
        if not is_back:
            stage.kill(*stage.nodes)
        return is_back

    began, said = now(), None
    if not (is_back := comes_back()):
        said = stage.call("cluster", "mend-logs", *[f"data-{node}" for node in stage.nodes]).stderr.decode()
        is_back = comes_back()
    stage.record.add("stops", site=None, cause=NO_LOG_TO_COPY, t0=began, t1=now())
    stage.record.add("mendings", **case, is_back=is_back, said=said and said[-200:])
    if not is_back:
        # No real operator has these sound copies. They let the episode go on to its next case.
        for node in stage.nodes:
            stage.put_back(node)
        stage.start(*stage.nodes, options=["--trust-disk"])
        stage.settle()
    stage.steer("adam", "resume", kind="resumed")
    stage.expect_progress("after the damage")


def damage_logs_in_turn(stage: Stage, files: str) -> None:
    stage.begin(3, [Trial("adam", 5, 4, optimizer=ADAM)])
    for has_a_laggard in (False, True):
        for harm in (flip_a_bit, erase_a_page):
            damage_logs(stage, harm, files, has_a_laggard)
    storm(stage, 1)


@episode
def damaged_logs(stage: Stage) -> None:
    """One file of each replica's log is damaged, each in another record. Then two are, and the third lags."""
    damage_logs_in_turn(stage, "log.wal")


@episode
def damaged_logs_in_every_file(stage: Stage) -> None:
    """The same, but a replica that keeps its log in several files has the damage in all of them."""
    damage_logs_in_turn(stage, "log.wal*")


@episode
def old_log_file(stage: Stage) -> None:
    """Two replicas save versions alone. On both, `log.wal` then goes back in time, and no other file does."""
    stage.begin(3, [Trial("adam", 5, 4, optimizer=ADAM)])
    stage.pause("adam")
    stage.settle()
    time.sleep(1)
    laggard, *others = stage.draws.sample(stage.nodes, 3)
    stage.kill(laggard)
    for node in others:
        stage.copy_disk(node)
    stage.steer("adam", "resume", kind="resumed")
    stage.expect_progress("while one replica falls behind")
    stage.pause("adam")
    stage.kill(*others)
    for node in others:
        shutil.copy(f"old-data-{node}/log/log.wal", f"data-{node}/log")
    stage.start(*stage.nodes)
    stage.settle()
    stage.steer("adam", "resume", kind="resumed")
    stage.expect_progress("after the old files")


def harm_file(file: Path, harm: Harm, place: int | bytes) -> None:
    contents = bytearray(file.read_bytes())
    harm(contents, place if isinstance(place, int) else contents.index(place))
    file.write_bytes(contents)


def stop_and_copy(stage: Stage) -> None:
    stage.kill(*stage.nodes)
    for node in stage.nodes:
        stage.copy_disk(node)


@episode
def old_file_beside_a_damaged_one(stage: Stage) -> None:
    """Two replicas save versions alone. On both, one file of the log goes back and the other is damaged."""
    stage.begin(3, [Trial("adam", 5, 4, optimizer=ADAM)])
    for old, current in (LOG_FILES, reversed(LOG_FILES)):
        for loses_its_mark in (False, True):
            stage.pause("adam")
            stage.settle()
            time.sleep(1)
            laggard, *others = stage.draws.sample(stage.nodes, 3)
            stage.kill(laggard)
            earlier = {node: Path(f"data-{node}/log/{old}").read_bytes() for node in others}
            stage.steer("adam", "resume", kind="resumed")
            stage.expect_progress("while one replica falls behind")
            stage.pause("adam")
            time.sleep(1)
            names = [enrol_spare(stage, others) for _ in range(3)]
            stop_and_copy(stage)
            for node, name in zip(others, names, strict=False):
                Path(f"data-{node}/log/{old}").write_bytes(earlier[node])
                harm = (erase_a_page, 0) if loses_its_mark else (flip_a_bit, name)
                harm_file(Path(f"data-{node}/log/{current}"), *harm)
            start_or_mend(stage, old=old, loses_its_mark=loses_its_mark)


@episode
def one_damaged_file_left(stage: Stage) -> None:
    """Every replica loses one file of its log, and the first page and a different record of the other."""
    stage.begin(3, [Trial("adam", 5, 4, optimizer=ADAM)])
    for lost, left in (LOG_FILES, reversed(LOG_FILES)):
        stage.settle()
        stage.pause("adam")
        time.sleep(1)
        names = [enrol_spare(stage, stage.nodes) for _ in range(4)]
        stop_and_copy(stage)
        for node, name in zip(stage.draws.sample(stage.nodes, 3), names, strict=False):
            Path(f"data-{node}/log/{lost}").unlink()
            for place in (0, name):
                harm_file(Path(f"data-{node}/log/{left}"), erase_a_page, place)
        start_or_mend(stage, lost=lost)


@episode
def lost_snapshots(stage: Stage) -> None:
    """Two replicas lose every copy of their snapshot. The third has an earlier one, and then a later one."""
    stage.begin(3, [Trial("adam", 5, 4, optimizer=ADAM)])

    def lose_snapshots(nodes: list[int], left: str) -> None:
        stop_and_copy(stage)
        for node, name in itertools.product(nodes, LOG_FILES):
            harm_file(Path(f"data-{node}/log/{name}"), erase_a_page, PAGE_BYTES)
        start_or_mend(stage, snapshot_left=left)

    stage.settle()
    laggard, *others = stage.draws.sample(stage.nodes, 3)
    files = [Path(f"data-{laggard}/log/{name}") for name in LOG_FILES]
    with stage.gate("adam"):
        stage.steer("adam", "pause", kind="paused")
        time.sleep(1)
        for file in files:
            Path(file.name).hardlink_to(file)
    # A purge moves the log to new files. The laggard is left as if it had crashed just before.
    stage.until("it purges its log", lambda: not any(file.samefile(file.name) for file in files))
    stage.kill(laggard)
    for file in files:
        Path(file.name).replace(file)
    enrol_spare(stage, others)
    lose_snapshots(others, "earlier")

    stage.pause("adam")
    stage.settle()
    time.sleep(1)
    stage.kill(laggard)
    stage.steer("adam", "resume", kind="resumed")
    stage.expect_progress("while one replica falls behind")
    stage.pause("adam")
    enrol_spare(stage, others)
    lose_snapshots([laggard, others[0]], "later")
    storm(stage, 1)


@episode
def archive_past_a_lost_version(stage: Stage) -> None:
    """Version 2 is damaged on every replica, and is in no backup. The operator archives past it."""
    stage.begin(3, [Trial("mean", 5, 4)])
    for _ in range(2):
        stage.expect_progress("before the damage")
    digest = stage.lines("saved", version=2)[0]["hash"]
    stage.kill(*stage.nodes)
    rescued = stage.record.folder / f"rotted-{digest}"
    stage.run("model", "rescue", "--data", "data-1", "--hash", digest, "--out", rescued)
    for node in stage.nodes:
        file = Path(f"data-{node}/models/{digest}")
        flip_a_bit(contents := bytearray(file.read_bytes()), 1000)
        file.write_bytes(contents)
    stage.record.add("destroyed", study="mean", version=2)
    stage.start(*stage.nodes)
    stage.expect_progress("after the damage")
    order = ("cluster", "archive", "--before", 5, "--except", 2, "--study", "mean")
    logs = {"kind": "archived", "study": "mean", "before": 5}
    while_the_leader_dies(stage, lambda: stage.operate(*order, logs=logs, tries=3), loses_disk=True)
    storm(stage, 2)
