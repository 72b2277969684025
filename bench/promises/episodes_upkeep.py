"""Episodes about stopping, founding, followed backups, suspended rules, and what a hospital's agent keeps."""

import json
import shutil
import subprocess
import time
from dataclasses import replace
from pathlib import Path

from blake3 import blake3
from episodes import accept_restore, back_up, episode, go_back, restore_backup, storm, while_the_leader_dies
from episodes_saving import keep_only, keep_validated_models
from episodes_teams import teams
from record import Row, in_background, now, read_rows
from stage import Stage
from trials import Trial


def several(*names: str) -> list[Trial]:
    return [Trial(name, 4, 4, box_s=30, has_teams=True) for name in names]


@episode
def stopping(stage: Stage) -> None:
    """Two studies are stopped in mid-round as the leader dies, one of them with `--now`."""
    stage.begin(3, several("gently", "now"))
    stage.hold("now", 0)
    numbers = {study: stage.hold_round_open(study, 0) for study in stage.trials}
    # This command waits for the round.
    waiting = in_background(lambda: stage.steer("gently", "stop", kind="stopped"))
    stage.until("the order is logged", lambda: stage.lines("stopped"))
    while_the_leader_dies(stage, lambda: None, loses_disk=True)
    while_the_leader_dies(stage, lambda: stage.steer("now", "stop", "--now", kind="stopped"))
    stage.kill(*stage.nodes)
    stage.start(*stage.nodes)
    for study in stage.trials:
        stage.release(study, 0)
    waiting.join()
    stage.until("both have ended", lambda: len(stage.lines("study_finished")) == 2)
    time.sleep(3)
    for study, end in [("gently", "saved"), ("now", "aborted")]:
        last = stage.lines("invited", "saved", "aborted", study=study)[-1]
        stage.expect("stop.spares_the_round", [last["kind"], last["round"]], [end, numbers[study]], study)


def try_the_backup(stage: Stage, began: float) -> Row:
    """Restores the folder as a killed follower has left it, apart from the cluster."""
    for folder in ("spare-kit", "spare-data"):
        shutil.rmtree(folder, ignore_errors=True)
    shutil.copytree("node-1", "spare-kit")
    made = json.loads(
        stage.run("cluster", "restore", "backup", "--kit=spare-kit", "--data=spare-data", "--json")
    )
    stage.run("audit", "verify", "backup/audit.jsonl", "--kit", "auditor")
    # The backup's file goes on beyond its state. The restore adds its own line there.
    kinds = [line["kind"] for line in read_rows(Path("spare-data/audit/audit.jsonl"))]
    made["audit_lines"] = kinds.index("cluster_restored")
    lines = Path("backup/audit.jsonl").read_bytes().splitlines(keepends=True)[: made["audit_lines"]]
    models = {path.name: blake3(path.read_bytes()).hexdigest() for path in Path("backup/models").iterdir()}
    stage.record.add(
        "backups", **made, hash=blake3(b"".join(lines)).hexdigest(), models=models, t0=began, t1=now()
    )
    return dict(made)


@episode
def followed_backup(stage: Stage) -> None:
    """`cluster backup --follow` is killed again and again while nodes fail. Its last state is restored."""
    stage.begin(3, [teams(6, 3)])
    command = [stage.program, "cluster", "backup", "backup", "--follow", "--kit", "operator"]
    for is_last in [False] * 4 + [True]:
        began, known = now(), len(stage.lines("backed_up"))
        with (stage.record.folder / "follower.log").open("a") as log:
            follower = subprocess.Popen(command, stdout=log, stderr=log)
        try:
            stage.until("it has made a backup", lambda known=known: stage.lines("backed_up")[known:])
            storm(stage, 1)
            newest = stage.pause("adam") if is_last else stage.next_line("saved")["version"]
            time.sleep(15 if is_last else stage.draws.uniform(0, 1))
            stage.expect("backups.follow", follower.poll(), None, "it waits out any outage")
        finally:
            follower.kill()
            follower.wait()
        made = try_the_backup(stage, began)
    stage.expect("backups.follow", made["newest"]["adam"], newest, "it has the newest version")
    restore_backup(stage, [])
    accept_restore(stage, *range(6))
    stage.expect_progress("after the restore")


@episode
def founding(stage: Stage) -> None:
    """Nodes with new kits and empty folders found nothing, at first or in place of a running cluster."""

    def keep_the_kits() -> None:
        for node in stage.nodes:
            shutil.copytree(f"node-{node}", f"new-node-{node}")

    def ask(*kits: str) -> None:
        codes = [stage.call("cluster", "wait", "--kit", kit, "--timeout", "8s", limit_s=15) for kit in kits]
        seen = [any(not reply.returncode for reply in codes), stage.lines("founded")]
        stage.expect("founding.takes_an_operator", seen, [False, []], f"asked by {kits}")

    def swap(away: str, back: str) -> None:
        stage.kill(*stage.nodes)
        for folder in (f"{kind}-{node}" for kind in ("node", "data") for node in stage.nodes):
            Path(folder).rename(f"{away}-{folder}")
            if Path(f"{back}-{folder}").exists():
                Path(f"{back}-{folder}").rename(folder)
        stage.start(*stage.nodes)

    stage.begin(3, several("mean"), before_start=keep_the_kits, before_sites=lambda: ask("auditor"))
    swap("true", "new")
    ask("auditor", "operator")
    swap("empty", "true")
    stage.expect_progress("with the right folders")


@episode
def deleting_after_a_loss(stage: Stage) -> None:
    """After a forced start and after a general power cut, a rule deletes nothing until it is given again."""

    def force_a_start() -> None:
        stage.cut_power(*stage.nodes)
        for node in (1, 2):
            stage.wipe(node)
            Path(f"data-{node}").mkdir()
            Path(f"data-{node}/accept-loss").touch()

    Path("validated").mkdir()
    stage.begin(3, several("mean"))
    try:
        keep_only(stage, "mean", last=2, every=100, keep=1)
        for strike in (force_a_start, lambda: stage.cut_power(*stage.nodes)):
            stage.next_line("deleted")
            stage.pause("mean")
            stage.settle()
            time.sleep(2)
            known = len(stage.lines("deleted"))
            strike()
            stage.start(*stage.nodes)
            stage.settle()
            stage.steer("mean", "resume", kind="resumed")
            for _ in range(2):
                stage.expect_progress("with a suspended rule")
            said = stage.run("status", "--kit", "operator").decode()
            seen = [stage.lines("deleted")[known:], "study keep" in said]
            stage.expect("deletion.waits_after_a_loss", seen, [[], True], said)
            stage.record.add("keep-rules", last=2, every=100, keep=1)
            stage.steer("mean", "keep", "keep-2.json", kind="deletion_allowed")
        stage.next_line("deleted")
        # A version that is saved after the copies are gathered could be deleted before the checker has it.
        stage.pause("mean")
    finally:
        keep_validated_models(stage)


@episode
def one_agent_for_all(stage: Stage) -> None:
    """Each hospital runs three studies with `--all`. Agents restart, nodes fail, and one study ends."""
    stage.hosts = set(range(4))
    stage.begin(3, several("first", "second", "third"))
    for site in (0, 3):
        stage.next_line("accepted", site=f"s{site}")
        stage.kill_sites(site)
        stage.start_sites(site)
        storm(stage, 1)
    stage.ended = {"third"}
    stage.steer("third", "stop", kind="stopped")
    stage.until("it has ended", lambda: stage.lines("study_finished"))
    storm(stage, 1)
    running = sum(isinstance(key, tuple) for key in list(stage.processes))
    stage.expect("agents.outlast_a_study", running, 4, "after one study's end")


@episode
def lost_local_tensors(stage: Stage) -> None:
    """A hospital loses its local tensors and puts them back. Another loses its folder, and gives them up."""
    stage.begin(3, [teams(6, 3, has_other_tensors=True, dates_local=True)])

    def lose(site: int, pattern: str) -> list[Path]:
        stage.hold("adam", site, how="lacking")
        stage.pause("adam")
        stage.kill_sites(site)
        Path(f"lost-{site}").mkdir()
        files = [it.rename(Path(f"lost-{site}", it.name)) for it in Path(f"state-adam-{site}").glob(pattern)]
        stage.start_sites(site)
        stage.steer("adam", "resume", kind="resumed")
        storm(stage, 1)
        return files

    def expect_return(site: int) -> None:
        stage.until("it is counted", lambda: f"s{site}" in stage.lines("saved")[-1]["sites"], limit_s=90)
        stage.release("adam", site, how="lacking")

    for file in lose(5, "local-*"):
        shutil.copy(file, "state-adam-5")
    expect_return(5)
    go_back(stage, "adam", 2, stage.pause("adam"))
    stage.steer("adam", "resume", kind="resumed")
    storm(stage, 1)
    lose(0, "*")
    last = [line for line in stage.lines("saved") if "s0" in line["sites"]][-1]
    stage.record.add("given-up", site=0, version=last["version"], t=now())
    stage.run("enrol", "accept-loss", "--state", "state-adam-0")
    expect_return(0)
    stage.expect_progress("with both hospitals")


@episode
def finished_studies(stage: Stage) -> None:
    """Studies end, and go on the shelf beside the log. They outlast lost power, lost disks and a restore."""
    ending = [replace(trial, padding=30_000) for trial in several("first", "second", "third")]
    stage.begin(3, [teams(4, 4), *ending], before_start=stage.use_disk_images)
    for trial in ending:
        stage.ended.add(trial.name)
        while_the_leader_dies(stage, lambda name=trial.name: stage.steer(name, "stop", kind="stopped"))

    def note_ends(when: str) -> None:
        stage.settle()
        for trial in ending:
            status, last = stage.status(trial.name), stage.lines("saved", study=trial.name)[-1]
            seen = [status["finished"], status["version"]]
            stage.expect("studies.stay_finished", seen, [True, last["version"]], f"{trial.name} {when}")

    def has_shelves() -> bool:
        return all(any(Path(f"data-{node}/log").glob("log.wal.shelf-*")) for node in stage.nodes)

    stage.until("every replica has a shelf", has_shelves)
    for loses_disk in (False, True):
        stage.cut_power(*stage.nodes)
        stage.start(*stage.nodes)
        note_ends("after a loss of power")
        while_the_leader_dies(stage, lambda: None, loses_disk)
        stage.expect_progress("beside finished studies")
    stage.pause("adam")
    back_up(stage, "backup")
    restore_backup(stage, [])
    stage.expect_progress("after the restore")
    note_ends("after the restore")
    stage.until("every replica has a shelf", has_shelves)
    stage.cut_power(*stage.nodes)
    stage.start(*stage.nodes)
    note_ends("at the end")
