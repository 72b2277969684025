"""Episodes with sites that blur their updates, and with differential privacy."""

import time

from episodes import episode, storm, while_the_leader_dies
from record import now
from stage import Stage
from trials import Trial


@episode
def blurring(stage: Stage) -> None:
    """Two sites of five send only signs. Opened sums are aborted, and those sites reboot before a retry."""
    sizes = {"small": 20_000, "wide": 400_000}
    trials = [Trial(name, 5, 5, 30, repeats_itself=True, values=sizes[name], sign_sites=2) for name in sizes]
    stage.begin(3, trials)
    for study, other in [("small", "wide"), ("wide", "small")]:
        stage.pause(other)
        for reboots in (False, True):
            with stage.gate(study) as held:
                stage.kill_sites(*[0, 1] * reboots)
                stage.steer(study, "abort-round", held, kind="aborted", round=held)
                stage.start_sites(*[0, 1] * reboots)
            stage.next_line("saved", study=study)
        stage.steer(other, "resume", kind="resumed")
    storm(stage, 4)


def silence_a_holder(stage: Stage, site: int, after: str, fault: str) -> None:
    """Its link is slow, so that it is cut before the site hears of the line `after`."""
    links = {(f"s{site}", stage.port + node) for node in stage.nodes}
    stage.settle()
    number = stage.next_line("cohort_formed")["round"]
    stage.switch.delays = dict.fromkeys(links, 0.15)
    stage.until("its moment comes", lambda: stage.lines(after, round=number))
    stage.switch.cuts |= links
    stage.switch.delays = {}
    stage.note("cut", ("noised", site))
    time.sleep(3)
    if fault == "power":
        stage.cut_power(*stage.nodes)
        stage.start(*stage.nodes)
    else:
        while_the_leader_dies(stage, lambda: None, loses_disk=True)
    stage.settle()
    time.sleep(3)
    stage.record.add("silences", study="noised", round=number, is_aborted=fault == "abort", t1=now())
    if fault == "abort":
        stage.steer("noised", "abort-round", number, kind="aborted", round=number)
    elif fault == "reboot":
        stage.kill_sites(site)
        stage.switch.drop(f"s{site}")
        stage.start_sites(site)
    stage.note("heal", ("noised", site))
    stage.switch.cuts.clear()
    stage.expect_progress("after the holder has returned")


@episode
def silent_holder(stage: Stage) -> None:
    """A noised round of three needs every holder. One is silent at the seal or the opening, as nodes fail."""
    stage.switched = {"s2"}
    stage.begin(3, [Trial("noised", 3, 3, box_s=4, has_noise=True)], before_start=stage.use_disk_images)
    for after, fault in [
        *[("sealed", "power"), ("opened", "power"), ("sealed", "reboot")],
        *[("opened", "reboot"), ("sealed", "abort"), ("opened", "abort")],
    ]:
        silence_a_holder(stage, 2, after, fault)
