"""Episodes in which unequal hospitals meet faults, lost sums and a restore."""

from episodes import episode, go_back, storm, while_the_leader_dies
from stage import Stage
from trials import Trial


@episode
def zeros_after_going_back(stage: Stage) -> None:
    """After going back, nobody moves for some steps. The first step that moves then lacks a site."""
    stage.begin(3, [Trial("mean", 9, 4, repeats_itself=True, has_teams=True)])
    newest = stage.pause("mean")
    go_back(stage, "mean", newest - 1, newest)
    stage.hold("mean", *range(9), how="still")
    stage.steer("mean", "resume", kind="resumed")
    stage.expect_progress("with steps of zeros")
    stage.pause("mean")
    stage.release("mean", *range(9), how="still")
    stage.kill_sites(6)
    stage.steer("mean", "resume", kind="resumed")
    stage.expect_progress("without one site")


@episode
def unequal_sites_go_back(stage: Stage) -> None:
    """Four light sites and four large ones repeat their steps while leaders die."""
    stage.begin(3, [Trial("mean", 8, 4, light_sites=4, has_teams=True)])
    storm(stage, 3)
    go_back(stage, "mean", 0, stage.pause("mean"))
    stage.steer("mean", "resume", kind="resumed")
    for _ in range(3):
        stage.expect_progress("while steps are repeated")
        while_the_leader_dies(stage, lambda: None)
