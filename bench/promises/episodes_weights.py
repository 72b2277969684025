"""Episodes in which unequal hospitals meet faults, lost sums and a restore."""

import time

from episodes import abort_an_opened_round, episode, go_back, storm, while_the_leader_dies
from stage import Stage
from trials import Trial


@episode
def zeros_after_going_back(stage: Stage) -> None:
    """After going back, nobody moves for some steps. The first step that moves then lacks a site."""
    stage.begin(3, [Trial("mean", 7, 4, repeats_itself=True)])
    newest = stage.pause("mean")
    go_back(stage, "mean", newest - 1, newest)
    stage.hold("mean", *range(7), how="still")
    stage.steer("mean", "resume", kind="resumed")
    stage.expect_progress("with steps of zeros")
    stage.pause("mean")
    stage.release("mean", *range(7), how="still")
    stage.kill_sites(6)
    stage.steer("mean", "resume", kind="resumed")
    stage.expect_progress("without one site")


@episode
def unequal_sites_go_back(stage: Stage) -> None:
    """Each repeated step must do without three sites. Only the light ones leave a sum that can be opened."""
    stage.begin(3, [Trial("mean", 8, 4, light_sites=4)])
    storm(stage, 3)
    go_back(stage, "mean", 0, stage.pause("mean"))
    stage.steer("mean", "resume", kind="resumed")
    for _ in range(3):
        stage.expect_progress("while steps are repeated")
        while_the_leader_dies(stage, lambda: None)


@episode
def large_site_leaves_a_retry(stage: Stage) -> None:
    """A large site leaves as its sum is lost. Light sites cannot hide it, and nor may a lower cap follow."""
    stage.begin(3, [Trial("mean", 10, 4, light_sites=3, repeats_itself=True)])
    abort_an_opened_round(stage, "mean", [9])
    while_the_leader_dies(stage, lambda: None, loses_disk=True)
    stage.expect_progress("with large sites to spare")
    stage.kill_sites(6, 7, 8)
    stage.expect_progress("with three large sites")
    abort_an_opened_round(stage, "mean", [5])
    while_the_leader_dies(stage, lambda: None)
    time.sleep(15)
    stage.start_sites(5)
    stage.expect_progress("after the large site has returned")
