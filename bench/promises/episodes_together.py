"""Episodes in which large models, one agent for all studies and mandates meet the other features."""

import json
import time
from dataclasses import replace
from datetime import UTC, datetime

from episodes import (
    abort_an_opened_round,
    approve,
    episode,
    go_back,
    revise,
    storm,
    while_the_leader_dies,
)
from episodes_again import hold_in_training, lose_sums, mean, restart
from episodes_mandate import MANDATE, appoint, draft, expect_refusal
from episodes_proofs import send_false_words
from episodes_teams import lose_a_revision, teams, vanish
from record import now, sleep_until
from stage import Stage
from trials import Trial

#: Enough for turned pieces and ring rows.
VALUES = 1_600_000


def lose_all_power(stage: Stage) -> None:
    stage.settle()
    stage.cut_power(*stage.nodes)
    stage.start(*stage.nodes)


@episode
def large_dropouts(stage: Stage) -> None:
    """The heaviest team vanishes with its uploads half in, and then another. Both come back amid faults."""
    stage.begin(3, [teams(9, 3, values=VALUES)], before_start=stage.use_disk_images)
    vanish(stage, 8, after=7)
    while_the_leader_dies(stage, lambda: None, loses_disk=True)
    stage.expect_progress("without one team")
    abort_an_opened_round(stage, "adam", [4])
    stage.expect_progress("with only the lightest team")
    stage.start_sites(4, 8)
    lose_all_power(stage)
    stage.expect_progress("with all teams")


@episode
def large_sent_again(stage: Stage) -> None:
    """Sums are lost, sites restart after a seal and in training, and the study then goes back."""
    stage.begin(3, [mean(6, 3, values=VALUES)])
    lose_sums(stage, 3, restarting={1: 5})
    stage.expect_progress("after lost sums")
    hold_in_training(stage, 0, 2)
    restart(stage, 2)
    lose_all_power(stage)
    stage.release("mean", 0, 2)
    stage.expect_progress("after a restart in training")
    newest = stage.pause("mean")
    while_the_leader_dies(stage, lambda: go_back(stage, "mean", 1, newest), loses_disk=True)
    stage.steer("mean", "resume", kind="resumed")
    abort_an_opened_round(stage, "mean", [1])
    stage.expect_progress("after going back")


@episode
def large_revision_and_a_restore(stage: Stage) -> None:
    """FedAdam and the forecast go on from a backup that is older than a revision of the signed code."""
    lose_a_revision(stage, teams(6, 3, values=VALUES, has_code=True))


@episode
def large_false_words(stage: Stage) -> None:
    """A cheat in a team spoils its ring rows. An honest site restarts before the wide attempt."""
    stage.switched = {"s8"}
    stage.begin(3, [replace(mean(9, 6, values=VALUES), box_s=20)])
    parcel = send_false_words(stage, 8)
    parcel.let_go()
    stage.until("the round ends", lambda: stage.lines("aborted", "saved", round=parcel.upload["round"]))
    restart(stage, 4)
    lose_all_power(stage)
    stage.expect_progress("after false words", limit_s=90)


@episode
def large_half_precision(stage: Stage) -> None:
    """A float16 model in turned pieces loses a team, and then a sum."""
    stage.begin(3, [Trial("half", 6, 3, 40, has_teams=True, is_half=True, values=VALUES)])
    abort_an_opened_round(stage, "half", [5])
    storm(stage, 1)


@episode
def large_with_noise(stage: Stage) -> None:
    """Noised ring rows lose two sums, a restarted site and the leader's disk."""
    stage.begin(3, [Trial("mean", 5, 4, 20, has_noise=True, values=VALUES)], limit_s=90)
    lose_sums(stage, 2, restarting={1: 4})
    while_the_leader_dies(stage, lambda: None, loses_disk=True)
    stage.expect_progress("after two lost sums", limit_s=90)


@episode
def large_beside_small_with_one_agent(stage: Stage) -> None:
    """Agents with `--all` run a large study and a small one with signed code, which is revised."""
    stage.hosts = set(range(6))
    small = replace(mean(6, 3, has_code=True), name="small")
    stage.begin(3, [mean(6, 3, values=VALUES), small])
    stage.next_line("accepted", study="mean", site="s5")
    restart(stage, 5)
    stage.expect_progress("after an agent's restart")
    revised = replace(small, edition=1)
    stage.hold("small", *range(6), how="unapproved")
    revise(stage, revised, loses_the_leader=True)
    approve(stage, revised, *range(6))
    stage.until("the revision takes effect", lambda: stage.lines("revised"))
    stage.expect_progress("under the revision")
    stage.release("small", *range(6), how="unapproved")
    abort_an_opened_round(stage, "mean", [])
    storm(stage, 1)


def start_as_the_lead(stage: Stage, trial: Trial) -> str:
    """Returns the digest that hospitals approve."""
    trial.save(stage.record)
    started = json.loads(stage.run("study", "start", draft(stage, trial), "--json", "--kit", "lena"))
    stage.trials = stage.trials | {trial.name: trial}
    return str(started["digest"])


def begin_under_a_mandate(stage: Stage, mandate: str) -> Trial:
    """Every hospital has one agent, which runs on while it approves."""
    stage.hosts, led = set(range(6)), Trial("lena-mean", 6, 3, 20, has_teams=True, has_code=True)
    stage.begin(3, [teams(6, 3)])
    appoint(stage, led, mandate)
    digest = start_as_the_lead(stage, led)
    for site in range(6):
        stage.run("approve", "--study", led.name, "--digest", digest, "--kit", f"s{site}")
    stage.expect_progress("under the mandate")
    return led


@episode
def mandate_with_one_agent(stage: Stage) -> None:
    """Hospitals join her second study by themselves, but not a third with other code."""
    led = begin_under_a_mandate(stage, MANDATE.replace("6000", "16000"))
    while_the_leader_dies(stage, lambda: start_as_the_lead(stage, replace(led, name="lena-more")), True)
    stage.expect_progress("in a study that nobody had to approve")
    other = replace(led, name="lena-other", edition=1)
    start_as_the_lead(stage, other)
    del stage.trials[other.name]
    restart(stage, 0, 5)
    storm(stage, 1)
    expect_refusal(stage, "rounds", "study", "start", draft(stage, replace(led, name="lena-last")))
    tasks = [task for task in stage.record.rows("tasks") if task["study"] == other.name]
    stage.expect("mandates.hold", tasks, [], "code that no hospital has approved")


@episode
def mandate_expires(stage: Stage) -> None:
    """Her mandate ends while all nodes are without power."""
    end = int(now()) + 75
    moment = datetime.fromtimestamp(end, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
    led = begin_under_a_mandate(stage, MANDATE.replace("90 days", moment))
    stage.settle()
    sleep_until(end - 1)
    stage.cut_power(*stage.nodes)
    time.sleep(3)
    stage.ended = {led.name}
    stage.start(*stage.nodes)
    stage.expect_progress("after its end")
    lines = stage.lines("invited", "saved", "mandate_ended", study=led.name)
    later = [line["kind"] for line in lines if line["at"] / 1000 >= end]
    stage.expect("mandates.hold", later, ["mandate_ended"], "her study's end")
    expect_refusal(stage, "expire", "study", "start", draft(stage, replace(led, name="lena-more")))
    stage.run("model", "get", "--study", led.name, "--out", "hers", "--kit", "lena")
