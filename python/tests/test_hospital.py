"""A hospital's own policy, its account of what it did, and its view of the audit log."""

import json
import sys
from datetime import UTC, datetime, timedelta
from hashlib import sha256

import pytest

from alliance import SITES, TRAINER, Alliance, command
from cluster import TIMEOUT_S, wait_for

AGENT = f"site --kit a --state a.state -- {sys.executable} train.py"
PRIVACY = {"unit": "patient", "epsilon": 3, "delta": 1e-6, "clip": 1.0}


def set_policy(alliance: Alliance, site: str, text: str) -> None:
    """A hospital without rules has no file."""
    (file := alliance.folder / site / "policy.toml").write_text(text)
    if not text:
        file.unlink()


def complaint(alliance: Alliance, line: str) -> str:
    run = alliance.attempt(line)
    assert run.returncode == 1, run.stdout + run.stderr
    return run.stderr


def hours(first: int, last: int) -> str:
    """From and until so many hours from now, for an agent whose time zone is nine hours east of UTC."""
    times = (datetime.now(UTC) + timedelta(hours=9 + offset) for offset in (first, last))
    return 'hours = ["{:%H:%M}-{:%H:%M}"]'.format(*times)


def test_a_hospital_approves_only_what_its_policy_allows(alliance):
    alliance.admit("a")
    for terms, policy, why in [
        ({}, "least_quorum = 4", "sums over only 3 hospitals, and least_quorum is 4"),
        ({}, "least_colluders = 2", "only 1 colluding hospital(s), and least_colluders is 2"),
        ({}, "least_cell = 11", "counts of only 5 record(s), and least_cell is 11"),
        ({}, "require_privacy = true", "it has no differential privacy"),
        ({"privacy": PRIVACY}, 'privacy_unit = "hospital"', "its noise hides single patients"),
        ({}, "least_qorum = 4", "unknown field `least_qorum`"),
        ({}, 'hours = ["nights"]', "`nights` is not a part of the day"),
    ]:
        alliance.write_study(**terms)
        alliance.run("study sign study.toml --root root --out charter.json")
        set_policy(alliance, "a", policy)
        assert why in complaint(alliance, "approve charter.json --kit a")
        assert not list((alliance.folder / "a").glob("approved-*"))
    set_policy(alliance, "a", "least_quorum = 4")
    assert "least_quorum is 4" in alliance.attempt("approve charter.json --kit a --show", check=True).stdout
    set_policy(alliance, "a", "least_quorum = 3\nleast_colluders = 1")
    assert alliance.run("approve charter.json --kit a")["approved"]


def test_rules_under_another_name_stop_the_approval_and_the_agent(alliance):
    alliance.admit("a")
    alliance.write_study()
    alliance.run("study sign study.toml --root root --out charter.json")
    kit, approve = alliance.folder / "a", "approve charter.json --kit a"
    for name, encoding in [
        ("policy.toml.txt", "utf-16"),
        ("Policy.toml", "utf-8"),
        ("policy (1).toml", "utf-8"),
        ("policy.toml ", "utf-8"),
        ("policy.toml~", "utf-8"),
        ("polcy.toml", "utf-8-sig"),
        ("rules", "utf-8"),
        ("rules.txt", "utf-16"),
        ("config/policy.toml", "utf-8"),
        ("policy.d/rules.toml", "utf-8"),
        ("../policy.toml", "utf-8"),
    ]:
        (kit / name).parent.mkdir(exist_ok=True)
        (kit / name).write_text("require_privacy = true\n", encoding)
        assert f"{name.removeprefix('..')}: rules count only in" in complaint(alliance, approve)
        assert not list(kit.glob("approved-*"))
        (kit / name).unlink()

    set_policy(alliance, "a", "least_quorum = 3")
    for backup in ("policy.toml~", "policy.toml.bak", ".policy.toml.swp"):
        (kit / backup).write_text("least_quorum = 2")
    assert alliance.run(approve)["approved"]
    # An editor has saved the stricter rules beside the old ones.
    (kit / "policy.toml.txt").write_text("least_quorum = 4")
    for line in (approve, AGENT, "report --kit a --offline", "doctor --kit a"):
        run = alliance.attempt(line)
        assert run.returncode == 1 and "policy.toml.txt" in run.stdout + run.stderr


def test_a_typed_file_that_is_empty_or_only_looks_right_is_refused_with_its_cause(alliance):
    alliance.admit("a")
    alliance.write_study()
    alliance.run("study sign study.toml --root root --out charter.json")
    for text, cause in [
        ("", "sets no rule"),
        ("# Our rules\n[trainer]\n", "sets no rule"),
        ("least_quorum\N{NO-BREAK SPACE}= 3", "a no-break space"),
    ]:
        (alliance.folder / "a/policy.toml").write_text(text)
        assert cause in complaint(alliance, "approve charter.json --kit a")
    for file, line in (
        ("study.toml", "study sign study.toml --root root --out b"),
        ("a/cluster.toml", "doctor --kit a"),
    ):
        path = alliance.folder / file
        path.write_text(path.read_text().replace(" =", "\N{NO-BREAK SPACE}=", 1))
        run = alliance.attempt(line)
        assert "a no-break space" in run.stdout + run.stderr and "Point --kit" not in run.stdout


def test_a_region_that_is_spelt_in_two_ways_is_refused(alliance):
    def admit(site: str, region: str):
        alliance.run(f"enrol request --kit {site} --name {site} --out {site}.request")
        return alliance.attempt(
            f"alliance admit {site}.request --root root --region {region} --out {site}.in"
        )

    assert admit("a", "north-east").returncode == 0
    for region in "North-East", "north_east", "north-east.":
        assert "another site's is `north-east`" in admit("b", region).stderr
    assert "full stop" in admit("b", "south.").stderr
    assert admit("b", "north-east").returncode == 0


def test_a_study_may_have_the_word_policy_in_its_name(alliance):
    alliance.admit("a")
    alliance.write_study(name="sepsis-policy")
    alliance.run("study sign study.toml --root root --out a/sepsis-policy.json")
    alliance.run("budget --kit a --data-set policy-holders --epsilon 1")
    (alliance.folder / "a/seen-version-sepsis-policy").write_text("1")
    for line in ("approve a/sepsis-policy.json --kit a", "report --kit a --offline"):
        alliance.run(line)


def test_approve_and_report_state_each_rule_of_the_policy(alliance):
    alliance.admit("a")
    alliance.write_study(disclosure={"least_cell": 11})
    alliance.run("study sign study.toml --root root --out charter.json")
    for policy, words in [
        ("", "no rules of its own"),
        ("least_cell = 11", "no counts of fewer than 11 records"),
        ('[trainer]\nhide = ["/etc/secrets"]', "the trainer may not see /etc/secrets"),
    ]:
        set_policy(alliance, "a", policy)
        for line in ("approve charter.json --kit a", "report --kit a --offline"):
            assert words in alliance.attempt(line, check=True).stdout


@pytest.mark.parametrize(("teams", "outcomes"), [(True, set()), (False, {"not_joined"})])
def test_an_agent_refuses_an_approved_study_that_a_later_policy_forbids_and_sends_nothing(
    alliance, teams, outcomes
):
    """It declares no weight, so with teams it is not even invited."""
    alliance.start_nodes()
    alliance.enrol()
    alliance.start_study(teams=teams)
    alliance.run("approve charter.json --kit a")
    set_policy(alliance, "a", "require_privacy = true")
    alliance.start_sites(sites=["b", "c"])
    assert "policy refuses the study: it has no differential privacy" in complaint(alliance, AGENT)
    account = alliance.run("report --kit a")["studies"]["test"]
    assert not any(account["bytes_sent"].values()) and not account["warnings"]
    assert {round["outcome"] for round in account["rounds"].values()} == outcomes
    assert {site["standing"] for site in alliance.operate("roster list")} == {"clear"}


def test_outside_its_hours_a_site_counts_as_offline_and_the_study_goes_on_without_it(alliance):
    alliance.start_nodes()
    alliance.enrol()
    alliance.admit("night")
    alliance.operate("roster add night.admission")
    alliance.start_study(invite=4)
    set_policy(alliance, "night", hours(2, -2))
    set_policy(alliance, "a", hours(-1, 1))
    alliance.start_sites(sites=["night", "a", "b"], TZ="JST-9")
    wait_for(lambda: "joining no rounds for now" in alliance.log("night"), "the site to rest")
    wait_for(lambda: alliance.operate("status")["sites_online"] >= 2, "the other sites")
    assert alliance.operate("status")["sites_online"] == 2
    alliance.start_sites(sites=["c"])
    alliance.finish()
    assert alliance.processes["night"].wait(TIMEOUT_S) == 0
    assert [set(line["sites"]) for line in alliance.audit("saved")] == [set(SITES)] * 2
    assert not any(alliance.run("report --kit night")["studies"]["test"]["bytes_sent"].values())
    assert {site["standing"] for site in alliance.operate("roster list")} == {"clear"}


@pytest.mark.parametrize(
    "policy, exit_code", [("least_quorum = 50", 1), (hours(2, -2), 0)], ids=["terms", "hours"]
)
def test_a_site_that_now_refuses_stays_until_no_inquest_can_ask_about_its_last_round(
    alliance, policy, exit_code
):
    more, gate = ["d", "e", "f", "g"], alliance.folder / "gate"
    alliance.start_nodes()
    alliance.enrol()
    for site in more:
        alliance.admit(site)
        alliance.operate(f"roster add {site}.admission")
    # One site holds the first round open until the gate exists, and the second for good.
    alliance.start_study(invite=7, quorum=7)
    wait = "while os.environ.get('LAST') and (task.version or not os.path.exists('gate')): time.sleep(0.05)"
    script = "import os" + TRAINER.replace('time.sleep(task.settings["training_s"])', wait)
    (alliance.folder / "train.py").write_text(script)
    alliance.start_sites(sites=[*SITES, *more[1:]])
    alliance.start_sites(sites=more[:1], LAST="1")
    wait_for(lambda: "the update was accepted" in alliance.log("a"), "the site's upload")
    alliance.processes["a"].kill()
    alliance.processes["a"].wait()
    set_policy(alliance, "a", policy)
    agent = alliance.start("again", command(AGENT), TZ="JST-9")
    if exit_code:
        wait_for(lambda: "The agent stays until" in alliance.log("again"), "the refusal")
    assert agent.poll() is None
    gate.touch()
    wait_for(lambda: alliance.audit("saved"), "the round's end")
    if not exit_code:
        alliance.operate("study stop --now")
    assert agent.wait(TIMEOUT_S) == exit_code
    rounds = alliance.run("report --kit a")["studies"]["test"]["rounds"]
    assert {round["outcome"] for round in rounds.values()} - {"not_joined"} == {"counted"}
    assert {site["standing"] for site in alliance.operate("roster list")} == {"clear"}


def test_a_hospital_sees_what_it_did_and_the_audit_log_of_its_own_studies_alone(alliance):
    folder, others = alliance.folder, ["xavier", "yale", "zion"]
    alliance.start_nodes()
    alliance.enrol()
    for site in others:
        alliance.admit(site)
        alliance.operate(f"roster add {site}.admission")
    alliance.start_study(name="secret", sites=others)
    alliance.start_sites(sites=others)
    alliance.start_study(parameters=100_000, sites=list(SITES))
    alliance.run("budget --epsilon 2 --kit a")
    alliance.start_sites()
    for site in [*SITES, *others]:
        assert alliance.processes[site].wait(TIMEOUT_S) == 0, alliance.log(site)

    whole = alliance.attempt("audit export --kit operator", check=True).stdout.splitlines()
    export = alliance.attempt("audit export --kit a", check=True).stdout
    assert not any(name in export for name in ["secret", *others])
    assert {line for line in whole if json.loads(line).get("study") == "test"} < set(export.splitlines())
    (folder / "own.jsonl").write_text(export)
    verified = alliance.run("audit verify own.jsonl --kit a --against a.state/receipts.jsonl")
    assert verified["withheld"] > 0 and list(verified["tally"]["newest"]) == ["test"]
    assert "the line is withheld" in complaint(alliance, "audit verify own.jsonl --kit operator")

    report = alliance.run("report --kit a")
    account, accepted = report["studies"]["test"], alliance.audit("accepted")
    counted = [round["version"] for round in account["rounds"].values() if round["outcome"] == "counted"]
    assert list(report["studies"]) == ["test"] and counted == [1, 2]
    assert account["receipts_verified"] == sum(line["site"] == "a" for line in accepted)
    assert 800_000 <= account["bytes_sent"]["masked_updates"] / account["receipts_verified"] < 1_700_000
    text = alliance.attempt("report --kit a --rounds", check=True).stdout
    for words in ["The study test", "2 counted in a saved version", "of its limit of 2", "It verifies up to"]:
        assert words in text, text

    # A coordinator can neither change a line that it shows, nor withhold the site's own.
    own = next(line for line in accepted if line["site"] == "a")
    lines = export.splitlines()
    leaf = sha256(b"\0" + lines[own["seq"]].encode()).hexdigest()
    lines[own["seq"]] = f'{{"kind":"withheld","seq":{own["seq"]},"leaf":"{leaf}"}}'
    for doctored, why in [
        (export.replace('"weight":10', '"weight":11', 1), "IT DOES NOT VERIFY: line"),
        ("\n".join(lines) + "\n", "although a receipt shows"),
    ]:
        (folder / "doctored.jsonl").write_text(doctored)
        run = alliance.attempt("report --kit a --audit doctored.jsonl")
        assert run.returncode == 1 and why in run.stdout, run.stdout
    receipts = folder / "a.state/receipts.jsonl"
    receipts.write_text(receipts.read_text().replace('\\"weight\\":10', '\\"weight\\":11', 1))
    run = alliance.attempt("report --kit a --offline")
    assert run.returncode == 1 and "1 DO NOT VERIFY" in run.stdout
