"""Episodes in which updates are sent again, beside restarts, inquests, going back and revisions."""

import time
from dataclasses import replace

from episodes import abort_an_opened_round, approve, episode, go_back, revise, storm, while_the_leader_dies
from episodes_proofs import send_false_words
from stage import Stage
from trials import Trial


def mean(sites: int, quorum: int, **more: object) -> Trial:
    """Without an optimizer, the checker can also work out the sums that were never saved."""
    return Trial("mean", sites, quorum, box_s=40, has_teams=True, **more)


def restart(stage: Stage, *sites: int) -> None:
    stage.kill_sites(*sites)
    stage.start_sites(*sites)


def hold_in_training(stage: Stage, *sites: int) -> int:
    """Returns the number of a round whose cohort has formed, while these sites' trainers are at work."""
    with stage.gate("mean") as last:
        stage.hold("mean", *sites)

    def are_at_work() -> bool:
        return set(sites) <= {it["site"] for it in stage.record.rows("tasks") if it["round"] > last}

    stage.until("they train", are_at_work)
    return stage.until("the cohort forms", lambda: stage.lines("cohort_formed", round=last + 1))[0]["round"]


def lose_sums(stage: Stage, count: int, restarting: dict[int, int] | None = None) -> None:
    """So many sums in a row are opened and aborted. `restarting` has a site for some of the turns."""
    with stage.gate("mean") as held:
        for turn in range(count):
            restart(stage, *[site for at, site in (restarting or {}).items() if at == turn])
            stage.steer("mean", "abort-round", held, kind="aborted", round=held)
            if turn + 1 < count:
                held = stage.next_held("mean", after=held)


def lose_sums_and_sites(stage: Stage, trial: Trial) -> None:
    stage.begin(3, [trial])
    lose_sums(stage, 5)
    stage.expect_progress("after five lost sums")
    lose_sums(stage, 3, restarting={0: 1, 1: trial.sites - 1})
    while_the_leader_dies(stage, lambda: None, loses_disk=True)
    stage.expect_progress("after lost sums whose sites have restarted")
    hold_in_training(stage, 0, 2)
    stage.settle()
    restart(stage, 2)
    stage.cut_power(*stage.nodes)
    stage.start(*stage.nodes)
    time.sleep(5)
    stage.release("mean", 0, 2)
    stage.expect_progress("after a restart in training, and a power cut")


@episode
def again_in_one_team(stage: Stage) -> None:
    """Sums are lost again and again. Sites restart after a seal, and in training as all nodes lose power."""
    lose_sums_and_sites(stage, mean(4, 4))


@episode
def again_in_teams(stage: Stage) -> None:
    """The same with three teams, of which one is enough."""
    lose_sums_and_sites(stage, mean(9, 3))


@episode
def again_with_changing_sites(stage: Stage) -> None:
    """The same in a study that counts whoever delivers."""
    lose_sums_and_sites(stage, replace(mean(6, 4), has_teams=False))


@episode
def again_with_noise(stage: Stage) -> None:
    """With differential privacy, each attempt is charged and has all its noise."""
    stage.begin(3, [Trial("mean", 5, 4, has_noise=True)])
    lose_sums(stage, 3, restarting={1: 4})
    while_the_leader_dies(stage, lambda: None, loses_disk=True)
    stage.expect_progress("after three lost sums")


@episode
def back_into_the_round(stage: Stage) -> None:
    """A site that the round could do without restarts early in its training, once as the leader dies."""
    stage.begin(3, [replace(mean(6, 3), box_s=90)])
    for site, loses_the_leader in [(5, False), (1, True)]:
        number = hold_in_training(stage, *range(6))
        stage.kill_sites(site)
        if loses_the_leader:
            while_the_leader_dies(stage, lambda: None, loses_disk=True)
        stage.start_sites(site)
        stage.until("it is let back in", lambda number=number: stage.lines("cohort_formed", round=number + 1))
        known = len(stage.lines("saved"))
        stage.release("mean", *range(6))
        saved = stage.until("the version is saved", lambda known=known: stage.lines("saved")[known:])[0]
        stage.expect("restarts.get_back_in", len(saved["sites"]), 6, f"site {site} in round {number}")
        stage.expect_progress("after its return")


@episode
def again_with_an_inquest(stage: Stage) -> None:
    """False words spoil an opened sum. As the inquest opens, a site restarts and all nodes lose power."""
    stage.switched = {"s11"}
    stage.begin(3, [replace(mean(12, 6), box_s=15)])
    stage.settle()
    parcel = send_false_words(stage, 11)
    parcel.let_go()
    stage.until("the round ends", lambda: stage.lines("aborted", "saved", round=parcel.upload["round"]))
    restart(stage, 4)
    stage.cut_power(*stage.nodes)
    stage.start(*stage.nodes)
    stage.expect_progress("after false words")
    storm(stage, 1)


@episode
def again_and_going_back(stage: Stage) -> None:
    """The study goes back while the sites keep the updates of a lost sum, once to the very same model."""
    stage.begin(3, [mean(6, 3)])
    for steps in (1, 2):
        with stage.gate("mean") as held:
            stage.steer("mean", "pause", kind="paused")
            stage.steer("mean", "abort-round", held, kind="aborted", round=held)
        newest = stage.lines("saved", "restored")[-1]["version"]
        while_the_leader_dies(stage, lambda it=newest: go_back(stage, "mean", it - 1, it), loses_disk=True)
        if steps == 2:
            go_back(stage, "mean", newest, newest + 1)
        stage.steer("mean", "resume", kind="resumed")
        abort_an_opened_round(stage, "mean", [])
        stage.expect_progress("after going back")


@episode
def again_and_a_revision(stage: Stage) -> None:
    """A revision takes effect between a lost sum and the next attempt. One team approves only later."""
    trial = mean(9, 3)
    stage.begin(3, [trial])
    revised = replace(trial, edition=1)
    with stage.gate("mean") as held:
        stage.hold("mean", *range(9), how="unapproved")
        revise(stage, revised)
        approve(stage, revised, *range(6))
        stage.steer("mean", "abort-round", held, kind="aborted", round=held)
    while_the_leader_dies(stage, lambda: None, loses_disk=True)
    with stage.gate("mean") as held:
        approve(stage, revised, 6, 7, 8)
        time.sleep(2)
        stage.steer("mean", "abort-round", held, kind="aborted", round=held)
    stage.expect_progress("under the revision")
    stage.release("mean", *range(9), how="unapproved")
    storm(stage, 1)


@episode
def thin_links(stage: Stage) -> None:
    """Each link between replicas carries 20 Mbit/s. Leaders lose their disks, and a sum is lost."""
    stage.switched = {"n1", "n2", "n3"}
    stage.begin(3, [replace(mean(6, 3, values=1_200_000), box_s=60)])
    stage.switch.rates = {(f"n{a}", stage.port + b): 2.5e6 for a in stage.nodes for b in stage.nodes}
    for kind in ("accepted", "sealed"):
        stage.settle()
        leader = stage.leader()
        stage.next_line(kind)
        stage.kill(leader)
        stage.wipe(leader)
        stage.start(leader)
        stage.expect_progress(f"after a lost disk at a line `{kind}`", limit_s=90)
    abort_an_opened_round(stage, "mean", [])
    stage.expect_progress("after a lost sum", limit_s=90)
    stage.settle()
    stage.switch.rates = {}
