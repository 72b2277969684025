"""Episodes in which teams and revisions meet dropouts, failing nodes, going back and a restore."""

import time
from dataclasses import replace

from episodes import (
    ADAM,
    abort_an_opened_round,
    accept_restore,
    approve,
    back_up,
    episode,
    expect_a_named_wait,
    go_back,
    restore_backup,
    revise,
    storm,
    while_the_leader_dies,
)
from episodes_sites import revoke
from record import now
from stage import Stage
from trials import Trial


def teams(sites: int, quorum: int, **more: object) -> Trial:
    return Trial("adam", sites, quorum, box_s=20, optimizer=ADAM, has_teams=True, **more)


def vanish(stage: Stage, site: int, after: int) -> None:
    """The site joins a round, and dies once its mate has had the time to deliver."""
    with stage.gate("adam") as last:
        stage.hold("adam", site)

    def has_trained() -> bool:
        return any(it["site"] == after and it["round"] > last for it in stage.record.rows("submissions"))

    stage.until("its mate has trained", has_trained)
    time.sleep(1.5)
    stage.kill_sites(site)
    stage.release("adam", site)


@episode
def one_dropout(stage: Stage) -> None:
    """A site vanishes after its mates have delivered, and the leader loses its disk. It is the shortest."""
    stage.begin(3, [teams(6, 3)])
    vanish(stage, 5, after=4)
    while_the_leader_dies(stage, lambda: None, loses_disk=True)
    stage.expect_progress("without one team")


@episode
def teams_and_dropouts(stage: Stage) -> None:
    """Sites leave before their uploads, with an opened sum and while the study goes back. One is revoked."""
    stage.begin(3, [teams(12, 6, repeats_itself=True)])
    vanish(stage, 11, after=10)
    storm(stage, 1)
    expect_a_named_wait(stage, "adam", 11)
    stage.start_sites(11)
    abort_an_opened_round(stage, "adam", [0])
    while_the_leader_dies(stage, lambda: None, loses_disk=True)
    stage.expect_progress("after a lost sum")
    newest = stage.pause("adam")
    stage.start_sites(0)
    stage.kill_sites(7)
    while_the_leader_dies(stage, lambda: go_back(stage, "adam", 1, newest))
    stage.steer("adam", "resume", kind="resumed")
    stage.expect_progress("after going back")
    stage.start_sites(7)
    stage.expect_progress("with all teams")
    stage.hold("adam", 1)
    stage.next_line("accepted", site="s4")
    while_the_leader_dies(stage, lambda: revoke(stage, 4))
    stage.release("adam", 1)
    storm(stage, 2)


@episode
def parked_uploads(stage: Stage) -> None:
    """Large uploads wait at the nodes for a slow mate, while those nodes fail. Then a mate never comes."""
    stage.begin(3, [replace(teams(12, 6, values=1_200_000), box_s=60)])
    for strike in (stage.kill, stage.cut_power):
        with stage.gate("adam") as last:
            stage.hold("adam", 2, 11)
        stage.until("a team is accepted", lambda last=last: stage.lines("accepted", round=last + 1))
        time.sleep(2)
        stage.settle()
        struck = [stage.leader()] if strike == stage.kill else stage.nodes
        strike(*struck)
        if strike == stage.kill:
            stage.wipe(*struck)
        stage.start(*struck)
        stage.release("adam", 2, 11)
        stage.record.add("punctual", study="adam", round=last + 1)
        stage.expect_progress("after parked uploads were lost", limit_s=90)
    vanish(stage, 11, after=10)
    stage.expect_progress("without one team", limit_s=150)


@episode
def teams_and_a_restore(stage: Stage) -> None:
    """Three latecomers become a team after the backup. After the restore, they wait for a revision."""
    stage.begin(3, [teams(10, 3, repeats_itself=True)], absent=[6, 7, 8, 9])
    back_up(stage, "backup")
    stage.start_sites(6, 7, 8)
    stage.until("they are counted", lambda: "s8" in stage.lines("saved")[-1]["sites"], limit_s=90)
    stage.expect_progress("with the latecomers")
    stage.kill_sites(8)
    restore_backup(stage, [])
    stage.start_sites(9)
    accept_restore(stage, *range(8))
    for _ in range(3):
        stage.expect_progress("after the restore")
    stage.start_sites(8)
    accept_restore(stage, 8)
    stage.expect_progress("with all four latecomers online")
    said = stage.run("status", "--kit", "operator").decode()
    seen = [len(stage.lines("teams_formed")), "--renew-teams" in said]
    stage.expect("teams.wait_after_a_restore", seen, [1, True], said)
    renewed = replace(stage.trials["adam"], edition=1)
    stage.hold("adam", *range(10), how="unapproved")
    revise(stage, renewed, "--renew-teams", loses_the_leader=True)
    approve(stage, renewed, *range(10))
    stage.until("they are counted", lambda: "s9" in stage.lines("saved")[-1]["sites"], limit_s=90)
    stage.release("adam", *range(10), how="unapproved")
    storm(stage, 2)


def revise_and_approve(stage: Stage, trial: Trial, first: list[int], later: list[int]) -> None:
    """A site that has not approved is noted as held, and so is owed no place."""
    stage.hold("adam", *first, *later, how="unapproved")
    revise(stage, trial, loses_the_leader=True)
    for sites in (first, later):
        approve(stage, trial, *sites)
        stage.expect_progress("with the hospitals that have approved")
        stage.release("adam", *sites, how="unapproved")
        stage.expect_progress("with the hospitals that have approved")


@episode
def revisions(stage: Stage) -> None:
    """A setting changes, a hospital leaves and another joins, while leaders lose their disks."""
    trial = teams(10, 3, unnamed=[9], repeats_itself=True)
    stage.begin(3, [trial], absent=[9])
    revise_and_approve(stage, replace(trial, edition=1), [0, 1, 2, 3, 4, 5, 6], [7, 8])
    stage.hold("adam", 8, how="removed")
    stage.record.add("stops", site=8, cause="does not name this site", t0=now(), t1=now() + 120)
    second = replace(trial, edition=2, unnamed=[8])
    stage.hold("adam", *range(8), 9, how="unapproved")
    revise(stage, second, loses_the_leader=True)
    approve(stage, second, *range(7))
    # Site 7 is the leaver's mate, and site 9 the newcomer. Nothing may expose them before they agree.
    time.sleep(10)
    stage.kill(*stage.nodes)
    approve(stage, second, 7, 9)
    stage.start(*stage.nodes)
    stage.start_sites(9)
    stage.until("the newcomer is counted", lambda: "s9" in stage.lines("saved")[-1]["sites"], limit_s=90)
    stage.release("adam", *range(8), 9, how="unapproved")
    storm(stage, 2)


@episode
def revision_of_weights(stage: Stage) -> None:
    """The root lowers `max_samples`, which changes two teams of three. One site is slow to agree."""
    trial = Trial("mean", 9, 3, box_s=20, has_teams=True)
    stage.begin(3, [trial])
    lowered = replace(trial, edition=1, max_samples=1000)
    stage.hold("mean", *range(9), how="unapproved")
    revise(stage, lowered, loses_the_leader=True)
    approve(stage, lowered, *range(8))
    stage.expect_progress("under the old weights")
    stage.settle()
    stage.cut_power(*stage.nodes)
    approve(stage, lowered, 8)
    stage.start(*stage.nodes)
    stage.until("the revision takes effect", lambda: stage.lines("revised"))
    stage.expect_progress("under the new weights")
    stage.release("mean", *range(9), how="unapproved")
    abort_an_opened_round(stage, "mean", [8])
    storm(stage, 2)


def lose_a_revision(stage: Stage, trial: Trial) -> None:
    stage.begin(3, [trial])
    back_up(stage, "backup")
    revise_and_approve(stage, replace(trial, edition=1), [0, 1, 2], [3, 4, 5])

    def repeat_the_revision() -> None:
        accept_restore(stage, *range(6))
        stage.operate("study", "revise", "adam.json", logs={"kind": "revision_proposed"})

    restore_backup(stage, [], repeat_the_revision)
    stage.expect_progress("after the restore")
    storm(stage, 1)


@episode
def revision_and_a_restore(stage: Stage) -> None:
    """The cluster is restored from a backup that is older than a revision."""
    lose_a_revision(stage, teams(6, 3))


@episode
def clip_and_votes(stage: Stage) -> None:
    """One site's updates are -30 times as large as the others'. A team misses some votes on the best."""
    optimizer = {"name": "FedAvgM", "momentum": 0.5, "nesterov": True}
    losses, best = [0.9, 0.8, 0.85, 0.7, 0.75, 0.3, 0.65, 0.2, 0.6], {"metric": "loss", "patience": 1000}
    trial = replace(teams(9, 6, outlier=2, outlier_times=-30, best=best, losses=losses), optimizer=optimizer)
    stage.begin(3, [trial])
    stage.kill_sites(8)
    storm(stage, 1)
    stage.start_sites(8)
    storm(stage, 2)
    stage.pause("adam")
    stage.settle()
    stage.note_best("adam")


@episode
def half_precision(stage: Stage) -> None:
    """A float16 model, whose mean updates are well below one step of that format, meets faults."""
    stage.begin(3, [Trial("half", 6, 3, box_s=20, has_teams=True, is_half=True)])
    storm(stage, 4)
