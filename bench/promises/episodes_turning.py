"""Episodes for large models in narrow words: samples, wrong forecasts, queues, and replicas' own steps."""

import time
from collections.abc import Callable
from dataclasses import replace

from episodes import ADAM, episode, while_the_leader_dies
from episodes_proofs import send_false_words
from episodes_saving import MANY_VALUES, a_new_file, a_receipt, note_own_copies, the_opening
from episodes_teams import teams
from stage import Stage
from trials import Trial

#: A round of these studies takes several seconds on a few cores.
LIMIT_S = 120


def lose_the_leader(stage: Stage, leader: int) -> None:
    stage.kill(leader)
    stage.wipe(leader)
    stage.start(leader)


def lose_all_power(stage: Stage, _: int) -> None:
    stage.cut_power(*stage.nodes)
    stage.start(*stage.nodes)


def restart_a_site(stage: Stage, _: int) -> None:
    stage.kill_sites(site := stage.draws.randrange(stage.sites))
    stage.start_sites(site)


def strike_at(stage: Stage, moment: Callable[[], object]) -> None:
    for strike in (lose_the_leader, lose_all_power, restart_a_site):
        stage.settle()
        leader = stage.leader()
        moment()
        strike(stage, leader)
        stage.expect_progress(f"after `{strike.__name__}`", LIMIT_S)


def begin_large(stage: Stage, trial: Trial) -> None:
    stage.unvalidated = {1, 2, 3}
    stage.begin(3, [trial], before_start=stage.use_disk_images, limit_s=LIMIT_S)


def swinging(values: int) -> Trial:
    return Trial("mean", 6, 3, 60, has_teams=True, values=values, swing=6, training_s=2)


@episode
def faults_after_samples(stage: Stage) -> None:
    """The steps swing, so versions begin with samples. Faults come between that attempt and the next."""
    begin_large(stage, swinging(4_300_000))

    def samples_are_in() -> None:
        known = len(stage.lines("measured"))
        stage.until("samples come", lambda: stage.lines("measured")[known:], LIMIT_S)

    strike_at(stage, samples_are_in)


@episode
def faults_after_a_misfit(stage: Stage) -> None:
    """A smaller model does not wait for samples. Faults come as its forecast turns out wrong."""
    begin_large(stage, replace(swinging(1_600_000), optimizer=ADAM, swing=40))
    strike_at(stage, lambda: stage.next_line("recalibrated", cause="misfit"))


@episode
def faults_at_a_large_peak(stage: Stage) -> None:
    """Two teams send ring rows under FedAdam. Faults come as the nodes write the first of them."""
    begin_large(stage, replace(teams(6, 3, values=4_300_000), box_s=60))
    strike_at(stage, lambda: a_new_file("batches")(stage, "adam"))


@episode
def queued_teams(stage: Stage) -> None:
    """Seven teams take turns, and are added up in memory. Faults come as the first have their receipts."""
    scarce = {
        "WARDROUND_UPLOAD_MEMORY_MIB": "96",
        "WARDROUND_LOG": "info,wardround_coordinator::intake=debug",
    }
    stage.environments = dict.fromkeys([1, 2, 3], scarce)
    begin_large(stage, replace(teams(21, 12, values=6_200_000), box_s=120))
    strike_at(stage, lambda: stage.next_line("accepted"))
    said = "".join(log.read_text() for log in stage.record.folder.glob("node-*.log"))
    stage.expect("record.is_whole", "in one accumulator" in said, True, "the uploads queued")


@episode
def false_narrow_words(stage: Stage) -> None:
    """Patched agents spoil ring rows. The leader loses its disk as the check fails."""
    stage.switched = {"s6", "s7"}
    stage.begin(3, [Trial("mean", 8, 4, 30, ADAM, values=1_600_000)])
    parcel = send_false_words(stage, 7)
    number = parcel.upload["round"]
    parcel.let_go()
    stage.until("the round ends", lambda: stage.lines("aborted", "saved", round=number))
    while_the_leader_dies(stage, lambda: None, loses_disk=True)
    stage.expect_progress("after false words")


@episode
def own_optimizer_states(stage: Stage) -> None:
    """Each replica misses steps of FedAdam, or loses them. It must then make versions with only one other."""
    stage.unvalidated = {1, 2, 3}
    stage.begin(3, [Trial("adam", 4, 4, 60, ADAM, training_s=1, values=MANY_VALUES, has_teams=True)])
    for node in stage.nodes:
        stage.copy_disk(node)
    harms = [lambda _: None, stage.put_back, stage.wipe]
    for node, harm, moment in zip(stage.nodes, harms, [the_opening, a_receipt, the_opening], strict=True):
        stage.settle()
        moment(stage, "adam")
        stage.kill(node)
        harm(node)
        stage.expect_progress(f"without node {node}", LIMIT_S)
        stage.start(node)
        stage.settle()
        stage.kill(other := node % 3 + 1)
        stage.expect_progress(f"with node {node} and without node {other}", LIMIT_S)
        stage.start(other)
        time.sleep(1)
    note_own_copies(stage, "adam")
