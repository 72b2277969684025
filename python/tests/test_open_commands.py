"""Open bugs that single commands show. `journal/bug-NAME.md` has the cause of each."""

import os
from pathlib import Path

import pytest

from known_issue import known_issue, promise
from test_confinement import HAS_NAMESPACES, UNPRIVILEGED
from test_consent import approve, approved


@known_issue("old-studies-look-like-runs")
def test_approving_a_series_leaves_two_old_approvals_whose_names_end_in_small_numbers(alliance):
    alliance.admit("a")
    old = {"covid-19", "covid-20"}
    for name in sorted(old):
        approve(alliance, name, as_release_0_4=True)
    assert set(approved(alliance)) == old
    approve(alliance, "covid", runs=2)
    promise(old <= set(approved(alliance)), f"only {approved(alliance)} are approved")


@known_issue("last-old-run-stays-approved")
def test_approving_a_shorter_series_ends_the_only_run_that_is_left_of_an_old_one(alliance):
    alliance.admit("a")
    approve(alliance, "sepsis", as_release_0_4=True, runs=3)
    for run in (1, 2):
        alliance.run(f"approve --withdraw sepsis-{run} --kit a")
    assert approved(alliance) == ["sepsis-3"]
    approve(alliance, "sepsis", runs=2)
    promise("sepsis-3" not in approved(alliance), "the old series' third run is still approved")


@pytest.mark.skipif(not HAS_NAMESPACES, reason="this system forbids namespaces")
@known_issue("ssh-inside-a-script")
def test_a_launcher_that_is_a_script_sees_who_owns_a_file(alliance):
    """`ssh` includes only the user's own files and root's. If root runs this test, user 1 plays root."""
    alliance.admit("a")
    (work := alliance.folder / "work").mkdir()
    file = Path("/etc/passwd")
    if os.geteuid() == 0:
        (file := work / "included.conf").touch()
        os.chown(file, 1, 1)
    script = alliance.folder / "launch.sh"
    script.write_text(f"#!/bin/sh\nstat -c %u {file} > work/owner\n")
    script.chmod(0o755)
    alliance.attempt("doctor --kit a --timeout 1s -- ./launch.sh", under=UNPRIVILEGED)
    seen = int((work / "owner").read_text())
    promise(seen == file.stat().st_uid, f"the file seems to belong to user {seen}")
