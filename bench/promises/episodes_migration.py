"""Episodes in which a cluster of an earlier release crashes under load, and follows `docs/upgrading.md`."""

import shutil
import time
from pathlib import Path

from blake3 import blake3
from episodes import ADAM, approve, archive_before, back_up, episode, restore_backup, revise, rotate, storm
from stage import Stage
from trials import Trial


def begin_with_the_old_release(stage: Stage, replicas: int, trials: list[Trial]) -> str:
    """Returns the new program."""
    new_program, stage.program = stage.program, str(stage.old_program)
    stage.began_old = True
    stage.begin(replicas, trials)
    return new_program


def folders(*nodes: int) -> list[str]:
    return [option for node in nodes for option in (f"--kit=node-{node}", f"--data=data-{node}")]


def migrate_amid_kills(stage: Stage, *options: object) -> None:
    """The command is killed ever later, and repeated, until it has had the time to finish."""
    limit_s = stage.draws.uniform(0.01, 0.03)
    while stage.call("migrate", *options, limit_s=limit_s).returncode == 124 and limit_s < 60:
        stage.record.add("killed-migrations", after_s=limit_s)
        limit_s *= stage.draws.uniform(1.1, 1.4)
    stage.run("migrate", *options)


def start_the_wrong_release(stage: Stage, program: str, node: int) -> None:
    def contents() -> dict[Path, str]:
        files = [path for path in Path(f"data-{node}").rglob("*") if path.is_file()]
        return {path: blake3(path.read_bytes()).hexdigest() for path in files}

    before, reply = contents(), stage.call("node", *folders(node), limit_s=20, program=program)
    said = reply.stderr.decode()[-300:]
    stage.record.add("wrong-releases", code=reply.returncode, said=said, has_changed=contents() != before)


def upgrade_sites(stage: Stage, *sites: int) -> None:
    stage.kill_sites(*sites)
    stage.start_sites(*sites)


def revise_all(stage: Stage) -> None:
    """A study that counted whoever delivered waits for a revision."""
    for trial in stage.trials.values():
        stage.hold(trial.name, *range(trial.sites), how="unapproved")
        revise(stage, trial)
        approve(stage, trial, *range(trial.sites))
        time.sleep(3)
        stage.release(trial.name, *range(trial.sites), how="unapproved")


@episode
def upgrade(stage: Stage) -> None:
    """The changelog's steps from release 0.5.0, whose nodes die with one sum open and one round half full."""
    loose = Trial("adam", 6, 3, 20, ADAM, has_teams=True)
    whole = Trial("whole", 4, 4, 20, has_other_tensors=True, has_teams=True)
    changing = Trial("changing", 5, 4, 20)
    new_program = begin_with_the_old_release(stage, 3, [loose, whole, changing])
    back_up(stage, "backup")
    stage.settle()
    stage.kill(stage.followers()[0])
    stage.expect_progress("while a replica falls behind")
    leader = stage.leader()
    with stage.gate("adam"):
        stage.next_line("accepted", study="whole")
        stage.kill(*stage.nodes)
    stage.program = new_program
    stage.start(*stage.nodes)
    time.sleep(stage.draws.uniform(0.5, 3))
    stage.kill(*stage.nodes)
    start_the_wrong_release(stage, str(stage.old_program), leader)
    stage.start(*stage.nodes)
    stage.settle()
    upgrade_sites(stage, *range(stage.sites))
    stage.ended = {"adam", "changing"}
    stage.expect_progress("after the upgrade, in a study that always needed the same sites")
    since = stage.lines("upgraded")[-1]["seq"]
    for study in sorted(stage.ended):
        rounds = [line["round"] for line in stage.lines("invited", study=study) if line["seq"] > since]
        said = stage.run("status", "--study", study, "--kit", "operator").decode()
        stage.expect("upgrade.waits_for_a_revision", [rounds, "revis" in said], [[], True], said)
    for trial in (loose, changing):
        stage.hold(trial.name, *range(trial.sites), how="unapproved")
        revise(stage, trial, loses_the_leader=trial.has_teams)
        approve(stage, trial, *range(trial.sites))
        time.sleep(3)
        stage.release(trial.name, *range(trial.sites), how="unapproved")
    stage.ended.clear()
    stage.expect_progress("after the revisions")
    storm(stage, 2)
    back_up(stage, "backup-after")


@episode
def migration(stage: Stage) -> None:
    """All three replicas lose power in mid-round. One has missed versions, a revocation and a new key.

    The study must go on while the last leader, whose log is the longest, has lost its disk.
    """
    momentum = {"name": "FedAvgM", "learning_rate": 0.5, "momentum": 0.8}
    trials = [Trial("adam", 7, 4, optimizer=ADAM), Trial("momentum", 5, 4, optimizer=momentum)]
    trials.append(Trial("tensors", 5, 4, has_other_tensors=True))
    new_program = begin_with_the_old_release(stage, 3, trials)
    storm(stage, 3)
    archive_before(stage, "adam", 3)
    back_up(stage, "backup")
    stage.settle()
    stage.kill(stage.followers()[0])
    stage.operate("roster", "revoke", "s6", logs={"kind": "revoked", "site": "s6"})
    rotate(stage, 2)
    stage.operate("cluster", "rotate-key", "2.json", logs={"kind": "key_rotated"}, tries=3)
    Path("amended.toml").write_text(stage.trials["adam"].text(is_old=True, learning_rate=0.02))
    stage.operate("study", "amend", "amended.toml", logs={"kind": "amended", "study": "adam"})
    stage.expect_progress("while a replica falls behind")
    leader = stage.leader()
    with stage.gate("adam"):
        stage.next_line(stage.draws.choice(["accepted", "sealed", "saved", "saved"]), study="momentum")
        stage.cut_power(*stage.nodes)

    start_the_wrong_release(stage, new_program, leader)
    stage.program = new_program
    for node in stage.nodes:
        migrate_amid_kills(stage, *folders(node), "--out", f"{node}.report")
    for node in stage.nodes:
        migrate_amid_kills(stage, *folders(node), "--with", *[f"{peer}.report" for peer in stage.nodes])
    start_the_wrong_release(stage, str(stage.old_program), leader)
    stage.old_disks.clear()
    stage.start(*stage.nodes)
    stage.settle()
    upgrade_sites(stage, *range(stage.sites))
    revise_all(stage)
    stage.kill(leader)
    stage.wipe(leader)
    stage.expect_progress("after the migration, without the last leader")
    stage.start(leader)
    storm(stage, 4)
    back_up(stage, "backup-after")


@episode
def migration_with_a_lost_leader(stage: Stage) -> None:
    """Five replicas die just as a version is saved. The leader's disk is gone, and another replica lags."""
    new_program = begin_with_the_old_release(
        stage, 5, [Trial("adam", 6, 4, optimizer=ADAM), Trial("mean", 6, 4)]
    )
    storm(stage, 2)
    stage.settle()
    stage.kill(stage.followers()[0])
    stage.expect_progress("while a replica falls behind")
    leader = stage.leader()
    stage.next_line("saved", study="adam")
    stage.cut_power(*stage.nodes)
    stage.kill_sites(*range(stage.sites))
    stage.wipe(leader)

    stage.program, others = new_program, sorted(set(stage.nodes) - {leader})
    migrate_amid_kills(stage, *folders(*others), "--lost", leader)
    stage.old_disks.clear()
    stage.start(*others, options=["--trust-disk"])
    stage.start_sites(*range(stage.sites))
    revise_all(stage)
    stage.expect_progress("after the migration, without the lost replica")
    shutil.copy(f"data-{others[0]}/migration", "migration")
    Path(f"data-{leader}").mkdir()
    migrate_amid_kills(stage, *folders(leader), "--with", "migration")
    stage.start(leader)
    storm(stage, 3)


@episode
def migration_of_an_opened_sum(stage: Stage) -> None:
    """One site of a sum that the migration aborts is slow to upgrade. A retry without it would reveal it."""
    trial = Trial("small", 5, 4, repeats_itself=True, has_teams=True)
    new_program = begin_with_the_old_release(stage, 3, [trial])
    with stage.gate("small"):
        stage.kill(*stage.nodes)
        stage.kill_sites(*range(5))
    stage.program = new_program
    migrate_amid_kills(stage, *folders(*stage.nodes))
    stage.start(*stage.nodes)
    stage.start_sites(*range(4))
    revise_all(stage)
    time.sleep(25)
    stage.start_sites(4)
    stage.expect_progress("after the last site has upgraded")
    storm(stage, 2)


@episode
def migration_of_a_backup(stage: Stage) -> None:
    """The old cluster is lost just after its backup, which the new release restores."""
    new_program = begin_with_the_old_release(stage, 3, [Trial("adam", 6, 4, optimizer=ADAM)])
    storm(stage, 2)
    stage.operate("roster", "revoke", "s5", logs={"kind": "revoked", "site": "s5"})
    stage.pause("adam")
    stage.kill_sites(*range(6))
    back_up(stage, "backup")
    stage.kill(*stage.nodes)
    stage.program = new_program
    stage.old_disks.clear()
    restore_backup(stage, [], lambda: revise_all(stage))
    stage.start_sites(*range(6))
    stage.expect_progress("after the restore")
    storm(stage, 2)
