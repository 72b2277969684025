"""Episodes in which aggregators take uploads: twenty sites, and uploads of over 4 MiB."""

import contextlib
import shutil
import time
from dataclasses import replace
from pathlib import Path

from body import with_a_flip
from episodes import ADAM, Parcel, abort_an_opened_round, episode
from episodes_proofs import cheat, deliver
from episodes_teams import vanish
from stage import Stage
from trials import Trial

AGGREGATORS = (7, 8, 9)


def begin(stage: Stage, trial: Trial) -> None:
    def add_them() -> None:
        """The sites' kits then name them from the start."""
        stage.add_aggregators(*AGGREGATORS)
        shutil.copy("operator/cluster.toml", "root")

    stage.begin(3, [trial], before_sites=add_them)


def held_by(node: int) -> int:
    """The bytes of the uploads and sums in its folder."""
    total = 0
    for file in Path(f"data-{node}/batches").rglob("*"):
        with contextlib.suppress(FileNotFoundError):
            total += file.stat().st_size * file.is_file()
    return total


def strike(stage: Stage, moment: str, fault: str) -> None:
    stage.settle()
    leader, number = stage.leader(), stage.next_line("cohort_formed")["round"]
    held = stage.until("an aggregator has an upload", lambda: sum(map(held_by, AGGREGATORS)))
    if moment == "upload":
        time.sleep(stage.draws.uniform(0, 0.5))
    elif moment == "receipts":
        count = stage.draws.randint(5, 15)
        stage.until("receipts go out", lambda: len(stage.lines("accepted", round=number)) >= count)
    else:
        stage.until("the round is sealed", lambda: stage.lines("sealed", round=number))
    struck = [*AGGREGATORS, leader] if fault == "disks" else [max(AGGREGATORS, key=held_by)]
    {"freeze": stage.freeze, "stop": stage.stop}.get(fault, stage.kill)(*struck)
    stage.record.add("struck-aggregators", study="adam", round=number, at=moment, fault=fault, bytes=held)
    for node in struck if fault == "disks" else []:
        stage.wipe(node)
    if fault in ("restart", "stop"):
        stage.start(*struck)
    stage.until("the round ends", lambda: stage.lines("saved", "aborted", round=number))
    if fault in ("disks", "freeze"):
        (stage.thaw if fault == "freeze" else stage.start)(*struck)


@episode
def aggregators_in_uploads(stage: Stage) -> None:
    """Aggregators that hold uploads restart, freeze, or lose their disks together with the leader."""
    begin(stage, Trial("adam", 20, 14, 90, ADAM, values=1_600_000))
    strikes = [("upload", "restart"), ("upload", "stop"), ("upload", "freeze"), ("receipts", "restart")]
    for moment, fault in [*strikes, *((moment, "disks") for moment in ("upload", "receipts", "seal"))]:
        strike(stage, moment, fault)
    stage.expect_progress("at the end")


@episode
def aggregators_with_teams(stage: Stage) -> None:
    """Aggregators that hold whole teams' uploads fail. Then a site vanishes, and an opened sum is lost."""
    begin(stage, Trial("adam", 21, 12, 90, ADAM, values=1_600_000, has_teams=True))
    for moment, fault in [("upload", "restart"), ("receipts", "disks"), ("upload", "disks")]:
        strike(stage, moment, fault)
    vanish(stage, 20, after=19)
    abort_an_opened_round(stage, "adam", [0])
    stage.expect_progress("without two teams", limit_s=150)


@episode
def cheats_behind_aggregators(stage: Stage) -> None:
    """Patched agents give an aggregator a false proof, and words that differ from their commitments."""
    stage.switched = {"s19", "s20"}
    begin(stage, Trial("mean", 21, 14, 90, values=2_200_000))
    parcel = Parcel(stage, 20)
    proof = with_a_flip(parcel.body.proof, stage.draws.randrange(len(parcel.body.proof)))
    false = replace(parcel.body, proof=proof).signed_by(parcel.kit)
    deliver(parcel, "a false proof, at an aggregator", false, AGGREGATORS[0])
    cheat(parcel, "a false proof", stage.followers()[0], proof=proof)
    parcel.let_go()
    parcel.until_saved()
    parcel = Parcel(stage, 19)
    at = stage.draws.randrange(len(parcel.body.words) // 2)
    cheat(parcel, "false words", AGGREGATORS[1], words=with_a_flip(parcel.body.words, at))
    parcel.let_go()
    stage.until("the round ends", lambda: stage.lines("aborted", "saved", round=parcel.upload["round"]))
    stage.expect_progress("after false words")
