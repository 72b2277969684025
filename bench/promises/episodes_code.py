"""Episodes in which signed code meets revisions, lost disks, a restore and files that have changed."""

import contextlib
import json
from dataclasses import replace
from pathlib import Path

from episodes import accept_restore, approve, back_up, episode, restore_backup, revise, storm
from episodes_again import restart
from episodes_teams import lose_a_revision, teams
from record import now
from stage import GaveUp, Stage
from trials import PATIENT


def expect_cause(stage: Stage, site: int, cause: str | None) -> None:
    """`status` shows this word for the site, or nothing if it is sound, and never what its trainer said."""

    def shown() -> str | None:
        failing = stage.status("adam")["failing_sites"]
        own = [kind for it in failing if it["site"] == f"s{site}" for kind in it["failure"].values()]
        return own[0]["cause"] if own else None

    with contextlib.suppress(GaveUp):
        stage.until("the cause is shown", lambda: shown() == cause)
    status = json.dumps(stage.status("adam"))
    stage.expect("failures.are_shown", [shown(), PATIENT.decode() in status], [cause, False], status)


def fetch_and_approve(stage: Stage, edition: int, *sites: int) -> None:
    """These hospitals have no file, and get the revision and its code from the nodes."""
    digest = stage.until("the revision takes effect", lambda: stage.lines("revised"))[-1]["terms"]
    for site in sites:
        stage.record.add("approvals", study="adam", site=site, edition=edition, t=now())
        reply = stage.call("approve", "--study", "adam", "--digest", digest, "--kit", f"s{site}")
        stage.expect("code.outlasts_disks", reply.returncode, 0, reply.stderr.decode()[-300:])


def until_counted(stage: Stage, site: int) -> None:
    known = len(stage.lines("saved"))
    stage.until(
        "it is counted", lambda: any(f"s{site}" in it["sites"] for it in stage.lines("saved")[known:]), 90
    )


@episode
def code_and_lost_disks(stage: Stage) -> None:
    """New code is handed in. Each replica loses its disk in turn, before the last team fetches it."""
    trial = teams(6, 3, has_code=True)
    stage.begin(3, [trial])
    revised = replace(trial, edition=1)
    stage.hold("adam", *range(6), how="unapproved")
    revise(stage, revised, loses_the_leader=True)
    approve(stage, revised, 0, 1, 2)
    for node in stage.nodes:
        stage.settle()
        stage.kill(node)
        stage.wipe(node)
        stage.start(node)
        stage.expect_progress("with the team that has approved")
    fetch_and_approve(stage, 1, 3, 4, 5)
    until_counted(stage, 5)
    stage.release("adam", *range(6), how="unapproved")
    storm(stage, 1)


@episode
def code_and_a_restore(stage: Stage) -> None:
    """One team fetches the code from a restored cluster."""
    trial = teams(6, 3, has_code=True)
    stage.begin(3, [trial])
    stage.hold("adam", *range(6), how="unapproved")
    revise(stage, first := replace(trial, edition=1))
    approve(stage, first, 0, 1, 2)
    stage.until("the revision takes effect", lambda: stage.lines("revised"))
    stage.expect_progress("with the team that has approved")
    back_up(stage, "backup")
    stage.expect_progress("after the backup")
    restore_backup(stage, [])
    accept_restore(stage, *range(6))
    fetch_and_approve(stage, 1, 3, 4, 5)
    until_counted(stage, 5)
    stage.release("adam", *range(6), how="unapproved")
    storm(stage, 1)


@episode
def code_lost_in_a_restore(stage: Stage) -> None:
    """The backup is older than the code that the hospitals run."""
    lose_a_revision(stage, teams(6, 3, has_code=True))


def change_a_file(stage: Stage, site: int, folder: str, pattern: str, added: str = "") -> None:
    """Changes the file that has the edition, or adds one beside it. The hospital then mends that."""
    stage.pause("adam")
    stage.hold("adam", site, how="changed")
    stage.record.add("stops", site=site, cause="not what the charter names", t0=now(), t1=now() + 120)
    [file] = [it for it in Path(folder).rglob(pattern) if it.is_file() and b"EDITION = 0" in it.read_bytes()]
    signed, is_archive = file.read_bytes(), pattern == "*"
    file.with_name(added or file.name).write_bytes(signed.replace(b"EDITION = 0", b"EDITION = 7"))
    if is_archive:
        restart(stage, site)
    stage.steer("adam", "resume", kind="resumed")
    stage.expect_progress("without that hospital")
    expect_cause(stage, site, "changed_code")
    stage.kill(*stage.nodes)
    stage.start(*stage.nodes)
    stage.expect_progress("after all nodes have restarted")
    expect_cause(stage, site, "changed_code")
    # The agent unpacks the files anew when it starts.
    if is_archive:
        file.write_bytes(signed)
    restart(stage, site)
    until_counted(stage, site)
    stage.release("adam", site, how="changed")
    expect_cause(stage, site, None)


@episode
def changed_code(stage: Stage) -> None:
    """One hospital's unpacked file changes, and then another's archive. Then a trainer keeps failing."""
    stage.begin(3, [teams(6, 3, has_code=True)])
    change_a_file(stage, 5, "state-adam-5", "edition.py")
    change_a_file(stage, 0, "s0/signed-code", "*")
    stage.hold("adam", 4, how="fail")
    storm(stage, 1)
    expect_cause(stage, 4, "trainer_failed")
    stage.release("adam", 4, how="fail")


@episode
def added_code(stage: Stage) -> None:
    """A file that nobody has signed appears among one hospital's unpacked ones."""
    stage.begin(3, [teams(6, 3, has_code=True)])
    change_a_file(stage, 5, "state-adam-5", "edition.py", added="colorsys.py")
