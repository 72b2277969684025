"""Open bugs that single commands show. `journal/bug-NAME.md` has the cause of each."""

import os
from pathlib import Path

import pytest

from known_issue import known_issue, promise
from test_confinement import HAS_NAMESPACES, UNPRIVILEGED
from test_consent import approve, approved


@known_issue("misspelled-safeguard")
@pytest.mark.parametrize(
    ("key", "misspelled", "value"),
    [("privacy", "privcy", "{ epsilon = 3.0, delta = 1e-6 }"), ("readers", "raeders", '["stroke-team"]')],
    ids=["privacy", "readers"],
)
def test_a_misspelled_safeguard_below_the_settings_is_not_signed(alliance, key, misspelled, value):
    def sign_with(name: str):
        alliance.write_study()
        file = alliance.folder / "study.toml"
        lines = [line for line in file.read_text().splitlines() if not line.startswith("settings")]
        above = "\n".join(lines).partition("[settings]")[0]
        file.write_text(f"{above}\n[settings]\n{name} = {value}\n")
        return alliance.attempt(f"study sign study.toml --root root --out {name}.json")

    assert sign_with("recipe").returncode == 0
    refused = sign_with(key)
    assert refused.returncode == 1 and key in refused.stderr
    promise(sign_with(misspelled).returncode == 1, f"the study was signed without `{key}`")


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
