"""A hospital decides which study its agent works for, and sees what the operator changes."""

import json
import sys

from alliance import SITES, Alliance
from cluster import TIMEOUT_S, wait_for

HYPERPARAMETERS = {
    "settings": {"training_s": 0, "batch": 128},
    "amendable": {"settings.batch": [64, 256], "expected_training_s": [300, 600]},
}
AGENT = f"site --kit a --state a.state {{}} -- {sys.executable} train.py"


def complaint(alliance: Alliance, line: str) -> str:
    run = alliance.attempt(line)
    assert run.returncode == 1, run.stdout + run.stderr
    return run.stderr


def sign(alliance: Alliance, out: str, **changes) -> None:
    alliance.write_study(**changes)
    alliance.run(f"study sign study.toml --root root --out {out}")


def test_showing_the_terms_approves_nothing(alliance):
    alliance.admit("a")
    sign(alliance, "charter.json", **HYPERPARAMETERS)
    terms = alliance.attempt("approve charter.json --kit a --show", check=True).stdout
    for words in ["The study test", "at least 3 hospitals", '"batch":128', "settings.batch from 64 to 256"]:
        assert words in terms
    assert "at least 2m 30s in each round" in terms
    assert "run `wardround approve CHARTER --kit a`" in complaint(alliance, AGENT.format(""))

    digest = alliance.run("approve charter.json --kit a")["digest"]
    assert digest in terms
    assert (alliance.folder / "a/approved-test").read_text().strip() == digest


def test_the_terms_explain_the_limits_on_an_update(alliance):
    alliance.admit("a")
    for limits, words in [
        ({}, "Up to 1 update(s) that are over about 4 times as large as the rest are scaled down"),
        ({}, "up to 20000. None weighs more"),
        ({"max_abs_update": {"default": 0.5, "w*": 30}}, "by at most 0.5 in one round. Tensors with"),
        ({"max_abs_update": {"default": 0.5, "w*": 30}}, "own limits: w* by 30."),
        ({"clip_norm": "median"}, "so about half are. The charter sets no ceiling"),
        ({"clip_norm": "median", "clip_norm_range": [0.1, 2]}, "never below 0.1. It is never above 2."),
        ({"clip_norm": 0.25}, "is above 0.25 is scaled down"),
        ({"clip_norm": "none"}, "No update is scaled down"),
    ]:
        sign(alliance, "charter.json", **limits)
        terms = alliance.attempt("approve charter.json --kit a --show", check=True).stdout
        assert words in terms and "it withdraws from that round" in terms


def test_only_a_site_approves_and_only_what_its_root_signed(alliance):
    alliance.admit("a")
    sign(alliance, "charter.json")
    assert "only a site's kit" in complaint(alliance, "approve charter.json --kit operator")
    charter = json.loads((alliance.folder / "charter.json").read_text())
    charter["body"]["least_quorum"] = 300
    (alliance.folder / "forged.json").write_text(json.dumps(charter))
    for option in ("", "--show"):
        assert "not signed by this alliance's root" in complaint(
            alliance, f"approve forged.json --kit a {option}"
        )
    assert "approved no study" in complaint(alliance, AGENT.format(""))


def test_an_agent_works_for_one_study_whatever_else_is_approved(alliance):
    alliance.start_nodes()
    alliance.enrol()
    sign(alliance, "pilot.json", name="pilot")
    alliance.start_study()
    alliance.run("approve pilot.json --kit a")
    findings = json.loads(alliance.attempt("--json doctor --kit a").stdout)
    assert [finding["code"] for finding in findings if finding["level"] != "ok"] == ["approval_other_study"]

    alliance.run("approve charter.json --kit a")
    assert "choose one with --study" in complaint(alliance, AGENT.format(""))
    assert "has not approved a study called other" in complaint(alliance, AGENT.format("--study other"))
    alliance.start_sites(sites=SITES[1:])
    alliance.start_sites("--study pilot", sites=["a"])
    wait_for(lambda: "has started test, but not pilot" in alliance.log("a"), "the agent's warning")
    status = alliance.operate("status")
    assert (status["version"], status["round"]) == (0, 0) and status["sites_online"] < len(SITES)
    alliance.processes["a"].kill()
    alliance.processes["a"].wait()

    alliance.start_sites("--study test", sites=["a"])
    alliance.finish()


def test_a_hospital_sees_each_change_of_settings_and_can_withdraw(alliance):
    script = alliance.folder / "train.py"
    script.write_text(
        script.read_text() + "    print('trained', task.study, task.settings['batch'], flush=True)\n"
    )
    alliance.start_nodes()
    alliance.enrol()
    alliance.start_study(rounds=10, **HYPERPARAMETERS)
    alliance.operate("study pause --at-version 1")
    alliance.start_sites()
    alliance.wait_for_version(1)

    changes = {"expected_training_s": 300, "settings": {"training_s": 0, "batch": 64}}
    alliance.write_study(1000, rounds=10, **HYPERPARAMETERS | changes)
    alliance.operate("study amend study.toml")
    alliance.operate("study pause --at-version 2")
    alliance.wait_for_version(2)

    alliance.run("approve --withdraw test --kit a")
    alliance.operate("study resume")
    assert alliance.processes["a"].wait(TIMEOUT_S) == 1
    assert alliance.operate("status")["version"] == 2
    log = alliance.log("a")
    for words in [
        'joining the study, with quorum = 3, expected_training_s = 600, settings = {"batch":128,',
        "trained test 128",
        "changed expected_training_s from 600 to 300",
        'changed settings from {"batch":128,"training_s":0} to {"batch":64,"training_s":0}',
        "trained test 64",
        "approval of test was withdrawn",
    ]:
        assert words in log
    assert "changed quorum" not in log
    assert "approved no study" in complaint(alliance, AGENT.format(""))
