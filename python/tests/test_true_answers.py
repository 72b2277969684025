"""A command says what is so, about the study that was meant, and what it read of its input."""

import json

from alliance import SITES
from cluster import wait_for


def test_no_order_that_changes_nothing_is_reported_as_done(mishaps):
    mishaps.start_nodes()
    mishaps.enrol_sites(SITES)
    mishaps.start_study()
    mishaps.operate("roster revoke c")
    for line, why in [("roster reinstate c", "is revoked"), ("study abort-round 1", "has not begun")]:
        run = mishaps.attempt(f"{line} --kit operator")
        assert run.returncode == 1 and why in run.stderr


def test_the_offline_sites_are_those_of_the_study_that_is_named(mishaps):
    mishaps.begin()
    mishaps.write_study(name="later")
    mishaps.run("study sign study.toml --root root --out later.json")
    mishaps.operate("study start study.toml --charter later.json")
    assert "choose one with --study" in mishaps.attempt("roster list --offline --kit operator").stderr
    wait_for(lambda: not mishaps.operate("roster list --offline --study test"), "all its sites to be online")
    assert (
        len(mishaps.operate("roster list --offline --study later"))
        == len(mishaps.operate("roster list"))
        == 3
    )


def test_a_kit_remembers_the_versions_that_metrics_has_shown(mishaps):
    mishaps.run("alliance issue auditor auditor --root root --out auditor")
    mishaps.begin()
    mishaps.advance(2)
    wait_for(lambda: len(mishaps.attempt("metrics --kit auditor").stdout.splitlines()) == 2, "both rows")
    assert int((mishaps.folder / "auditor/seen-version-test").read_text()) == 2


def test_signing_says_how_many_hospitals_it_has_read_in_the_samples(alliance):
    alliance.write_study()
    sign = "study sign study.toml --root root --out charter.json --samples"
    assert "5 hospitals, with 4 to 800 samples" in alliance.attempt(f"{sign} '18,250, 4,100, 800'").stdout
    assert "commas only between hospitals" in alliance.attempt(f"{sign} 18,050,800,600").stderr


def test_a_roster_from_windows_is_read_or_refused_for_its_encoding(alliance):
    alliance.start_nodes()
    alliance.enrol()
    roster, renew = (
        json.dumps(alliance.operate("roster list")),
        "alliance renew roster.json --root root --out new",
    )
    (alliance.folder / "roster.json").write_text(roster, "utf-8-sig")
    assert len(alliance.run(renew)["memberships"]) == len(SITES)
    (alliance.folder / "roster.json").write_text(roster, "utf-16")
    assert "not saved as UTF-8" in alliance.attempt(renew).stderr


def test_a_refusal_for_a_mistyped_study_is_filed_under_no_other(mishaps):
    mishaps.start_nodes()
    mishaps.enrol_sites([*SITES, "outsider"])
    mishaps.start_study(sites=list(SITES))
    for kit in ("a", "outsider"):
        assert mishaps.attempt(f"status --study typo --kit {kit}").returncode == 1
    assert {(line["site"], line.get("study")) for line in mishaps.audit("refused")} == {
        ("a", None),
        ("outsider", None),
    }
