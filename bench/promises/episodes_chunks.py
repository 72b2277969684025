"""Episodes with a model of many chunks, most of which are a frozen base that all its versions share."""

import contextlib
import os
import time
from collections.abc import Callable
from pathlib import Path

from blake3 import blake3
from episodes import ADAM, archive_before, back_up, episode, restore_backup, storm
from episodes_migration import (
    begin_with_the_old_release,
    folders,
    migrate_amid_kills,
    revise_all,
    upgrade_sites,
)
from episodes_proofs import send_a_false_proof
from record import now
from stage import Stage
from trials import Trial

CHUNK_BYTES = 1 << 18


def large(name: str, sites: int) -> Trial:
    return Trial(name, sites, 4, 30, ADAM, has_other_tensors=True, values=400_000, frozen_values=2_000_000)


def damage_the_base(stage: Stage, study: str) -> None:
    """Every replica loses a bit of another chunk, in each file that holds that chunk."""
    frozen = stage.trials[study].first_model()["frozen"].tobytes()
    for node, chunk in zip(stage.nodes, stage.draws.sample(range(2, 28), len(stage.nodes)), strict=True):
        wanted, flips = frozen[chunk * CHUNK_BYTES :][:16], 0
        for path in Path(f"data-{node}/models").iterdir():
            with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
                if (at := file.read().find(wanted)) >= 0:
                    flips += os.pwrite(file.fileno(), bytes([wanted[0] ^ 1]), at)
        stage.record.add("damages", node=node, chunk=chunk, flips=flips, t=now())


def note_the_disks(stage: Stage, study: str) -> None:
    """Reads the oldest and the newest version through each node, and then from that node's own folder."""
    stage.settle()
    stage.pause(study)
    saved = stage.lines("saved", study=study)
    archived = max([line["before"] for line in stage.lines("archived", study=study)], default=0)
    kept = [line for line in saved if line["version"] >= archived]
    for node in stage.nodes:
        for line in (kept[0], kept[-1]):
            stage.until("the node has the file", Path(f"data-{node}/models/{line['hash']}").exists)
            options = ["--study", study, "--version", line["version"], "--replica", node]
            stage.run("model", "get", *options, "--out", "fetched", "--kit", "operator")
            (file := Path("rescued")).unlink(missing_ok=True)
            reply = stage.call(
                "model", "rescue", f"--data=data-{node}", "--hash", line["hash"], "--out", file
            )
            found = blake3(file.read_bytes()).hexdigest() if file.exists() else reply.stderr.decode()[-200:]
            stage.record.add("rescues", node=node, hash=line["hash"], found=found)
        used = sum(file.stat().st_blocks * 512 for file in Path(f"data-{node}/models").iterdir())
        stage.record.add("footprints", node=node, study=study, versions=len(saved), bytes=used)
    stage.steer(study, "resume", kind="resumed")


def until_the_upload_peak(stage: Stage, study: str) -> None:
    """All sites finish together. It returns while their words are on their way."""
    sites = range(stage.trials[study].sites)
    with stage.gate(study):
        stage.hold(study, *sites)
    stage.hold_round_open(study, *sites)
    time.sleep(1)
    sent = stage.switch.carried.total() + 2 * stage.trials[study].values
    stage.release(study, *sites)
    spin(lambda: stage.switch.carried.total() > sent)


def until_the_save(stage: Stage, study: str) -> None:
    """It returns once a first replica, or a second, has begun to write the new version."""

    def files() -> list[set[str]]:
        return [set(os.listdir(f"data-{node}/models")) for node in stage.nodes]

    with stage.gate(study):
        before, writers = files(), stage.draws.choice([1, 2])
    spin(lambda: sum(bool(names - old) for names, old in zip(files(), before, strict=True)) >= writers)


def spin(has_come: Callable[[], bool]) -> None:
    end = now() + 20
    while not has_come() and now() < end:
        time.sleep(0.0005)


def strike_at(stage: Stage, until: Callable[[Stage, str], None]) -> None:
    stage.switched = {f"s{site}" for site in range(6)}
    stage.begin(3, [large("mean", 6)])
    for kind in ("leader", "follower's disk", "all", "all and the leader's disk", "power"):
        stage.settle()
        node = stage.followers()[0] if kind.startswith("follower") else stage.leader()
        struck = [node] if kind in ("leader", "follower's disk") else stage.nodes
        if kind in ("leader", "all and the leader's disk"):
            with stage.gate("mean"):
                damage_the_base(stage, "mean")
        until(stage, "mean")
        (stage.cut_power if kind == "power" else stage.kill)(*struck)
        if kind.endswith("disk"):
            stage.wipe(node)
        if len(struck) == 1:
            stage.expect_progress(f"while a minority suffers `{kind}`")
        stage.start(*struck)
        stage.expect_progress(f"after `{kind}`")
    note_the_disks(stage, "mean")


@episode
def chunks_at_the_upload_peak(stage: Stage) -> None:
    """Nodes die and lose disks while all sites upload. Twice, every copy of the base is damaged first."""
    strike_at(stage, until_the_upload_peak)


@episode
def chunks_during_the_save(stage: Stage) -> None:
    """The same while the new version is being written."""
    strike_at(stage, until_the_save)


@episode
def chunks_in_a_backup(stage: Stage) -> None:
    """With every base damaged, the first versions are archived. A backup is then made and restored."""
    stage.begin(3, [large("adam", 5)])
    stage.expect_progress("before the damage")
    stage.pause("adam")
    stage.settle()
    time.sleep(2)
    damage_the_base(stage, "adam")
    archive_before(stage, "adam", 3)
    stage.kill_sites(*range(5))
    back_up(stage, "backup")
    restore_backup(stage, [])
    stage.start_sites(*range(5))
    stage.expect_progress("after the restore")
    storm(stage, 2)
    note_the_disks(stage, "adam")


@episode
def migration_to_chunks_and_proofs(stage: Stage) -> None:
    """A study with a frozen base crashes in mid-round. Once migrated, it meets a false proof and damage."""
    stage.switched = {"s6"}
    new_program = begin_with_the_old_release(stage, 3, [large("mean", 7)])
    stage.expect_progress("under the old release")
    stage.hold_round_open("mean", 0)
    stage.cut_power(*stage.nodes)
    stage.release("mean", 0)
    stage.program = new_program
    migrate_amid_kills(stage, *folders(*stage.nodes))
    stage.start(*stage.nodes)
    upgrade_sites(stage, *range(stage.sites))
    revise_all(stage)
    stage.expect_progress("after the migration")
    stage.until("all are counted", lambda: len(stage.lines("saved")[-1]["sites"]) == stage.sites)
    send_a_false_proof(stage, 6, "commitments")
    with stage.gate("mean"):
        damage_the_base(stage, "mean")
    storm(stage, 3)
    note_the_disks(stage, "mean")
