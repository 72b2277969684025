"""Episodes in which unequal hospitals meet faults, lost sums, a restore and a migration."""

import time

from episodes import ADAM, abort_an_opened_round, episode, go_back, storm, while_the_leader_dies
from episodes_migration import begin_with_the_old_release, folders, migrate_amid_kills, upgrade_sites
from stage import Stage
from trials import Trial


@episode
def cap_falls_amid_faults(stage: Stage) -> None:
    """Two of three large sites deal and then hang. Power fails as the cap falls. The study then goes back."""
    stage.begin(3, [Trial("adam", 8, 4, box_s=3, light_sites=5, optimizer=ADAM)])
    stage.expect_progress("under the charter's cap")
    stage.hold_round_open("adam", 5, 6)
    stage.kill_sites(5, 6)
    stage.until("the cap falls", lambda: stage.lines("cap_lowered"))
    stage.cut_power(*stage.nodes)
    stage.start(*stage.nodes)
    stage.expect_progress("with one large site")
    storm(stage, 3)
    stage.release("adam", 5, 6)
    stage.start_sites(5, 6)
    storm(stage, 2)
    go_back(stage, "adam", 1, stage.pause("adam"))
    stage.steer("adam", "resume", kind="resumed")
    for _ in range(4):
        stage.expect_progress("while steps are repeated, each under its first cap")


@episode
def cap_falls_in_vain(stage: Stage) -> None:
    """A large site joins six light ones, and its trainer fails. The low cap would show the middling site."""
    stage.begin(3, [Trial("mean", 7, 4, light_sites=6, middling_site=5)], absent=[6])
    stage.hold("mean", 6, how="skip")
    stage.start_sites(6)
    stage.until("the cap goes back", lambda: stage.lines("cap_restored"))
    while_the_leader_dies(stage, lambda: None)
    stage.expect_progress("under the charter's cap")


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


@episode
def migration_of_unequal_sites(stage: Stage) -> None:
    """A study of the old release loses two of its three large sites. It needs the root's permit for a cap."""
    new_program = begin_with_the_old_release(stage, 3, [Trial("mean", 8, 4, light_sites=5)])
    stage.hold_round_open("mean", 5, 6)
    stage.cut_power(*stage.nodes)
    stage.kill_sites(5, 6)
    stage.program = new_program
    migrate_amid_kills(stage, *folders(*stage.nodes))
    stage.start(*stage.nodes)
    upgrade_sites(stage, 0, 1, 2, 3, 4, 7)
    time.sleep(15)
    stage.offline("study", "sign-cap", "mean.json", "--least", 3, "--out", "permit.json")
    while_the_leader_dies(stage, lambda: stage.steer("mean", "allow-cap", "permit.json", kind="cap_allowed"))
    stage.expect_progress("with the permit")
    storm(stage, 2)
