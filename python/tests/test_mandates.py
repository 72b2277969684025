"""A lead starts studies of her own, within a mandate that the root has signed and hospitals have approved."""

import json
import time

import pytest

import wardround
from cluster import TIMEOUT_S, wait_for
from test_hostile_trainers import CONFINED
from test_signed_code import Consortium

pytestmark = CONFINED

WEIGHTS = {"a": 60, "b": 50, "c": 40, "d": 30, "e": 20, "f": 10}
MANDATE = {
    "lead": '"lena"',
    "purpose": '"Predict sepsis"',
    "expires": '"90 days"',
    "data": '"icu"',
    "total_rounds": 20,
    "least_quorum": 3,
}
FORBIDDEN = "role may not do that"
READS = ("audit export", "--json study list", "--json status", "--json cluster list")
PRIVACY = {"unit": "hospital", "epsilon": 6.0, "delta": 1e-6, "clip": 1.0}


class Led(Consortium):
    def appoint(self, sites="abc", tables: str = "", **limits) -> None:
        """Lena gets a kit and a mandate, which every hospital approves. Their agents are running."""
        self.open(list(sites))
        self.run("alliance issue lead lena --root root --out lena")
        self.sign_mandate(tables, **limits)
        for site in self.sites:
            self.run(f"approve lena/mandate.json --kit {site}")
        self.serve()
        self.lena = wardround.Client(self.folder / "lena")

    def sign_mandate(self, tables: str = "", out: str = "lena/mandate.json", **limits) -> None:
        lines = [f"{key} = {value}" for key, value in (MANDATE | limits).items()]
        lines += ["[sites]", *(f"{site} = {WEIGHTS[site]}" for site in self.sites), tables]
        self.write("mandate.toml", "\n".join(lines))
        self.run(f"alliance mandate mandate.toml --root root --out {out}")

    def draft(self, name: str, **changes) -> None:
        self.describe(name, **{"max_samples": None, "data": None, "rounds": 1} | changes)

    def lead(self, name: str, **changes) -> wardround.Study:
        self.draft(name, **changes)
        return self.lena.start(self.folder / "study.toml")

    def is_refused(self, words: str, name: str = "lena-x", **changes) -> None:
        self.draft(name, **changes)
        self.refuses("study start study.toml --kit lena", words)

    def pending(self, site: str) -> list[str]:
        return [it["study"] for it in self.run(f"approve --pending --kit {site}")["pending"]]

    def await_log(self, site: str, words: str) -> None:
        wait_for(lambda: words in self.log(site), f"{words!r} in {self.folder}/{site}.log")


@pytest.fixture
def led(tmp_path):
    with Led(tmp_path) as led:
        yield led


def test_new_code_needs_one_approval_or_trust_and_approved_code_needs_none(led):
    led.appoint()
    led.write_policy("c", 'trusted_leads = ["lena"]')
    first = led.lead("lena-first")
    led.await_log("c", "approved under its lead's mandate")
    led.await_log("a", "its code is new")
    assert [led.pending(site) for site in "abc"] == [["lena-first"], ["lena-first"], []]
    wait_for(lambda: first.status().failing_sites == dict.fromkeys("ab", "not_approved"), "the causes")
    with pytest.raises(wardround.CommandError, match=r"(?s)time is up.*a, b: the hospital has not approved"):
        first.wait(timeout_s=0)
    led.consent(first.name, first.digest, "a", "b")
    approved_at = time.time()
    assert first.wait(timeout_s=TIMEOUT_S).finished and led.moved(first.name) == 0.125
    assert led.audit("saved")[0]["at"] / 1000 - approved_at < 10

    second = led.lead("lena-second", settings={"rate": 2})
    assert second.wait(timeout_s=TIMEOUT_S).version == 1
    # More rounds need nobody either, although the study had finished.
    led.draft(second.name, is_new_model=False, rounds=2, settings={"rate": 3})
    second.revise(led.folder / "study.toml")
    assert second.wait(timeout_s=TIMEOUT_S).version == 2
    assert second.model()["w"][0] == pytest.approx(led.models + 0.25, abs=1e-3)
    assert [(row["version"], row["sites"], row["loss"]) for row in second.metrics()] == [
        (0, 3, None),
        (1, 3, None),
    ]

    led.write_code(0.5)
    led.draft(second.name, is_new_model=False, rounds=3)
    second.revise(led.folder / "study.toml")
    led.await_log("a", f"its code is new. `wardround approve --study lena-second --digest {second.digest}")
    led.consent(second.name, second.digest, "a", "b")
    assert second.wait(timeout_s=TIMEOUT_S).version == 3 and led.moved(second.name) == 0.75

    # Leaving a study also takes back its code, so it cannot return under a new name.
    led.run("approve --withdraw lena-second --kit a")
    third = led.lead("lena-third")
    led.await_log("a", f"its code is new. `wardround approve --study lena-third --digest {third.digest}")
    led.await_log("c", "study=lena-third")
    assert led.run("approve --withdraw lena --kit c")["withdrawn"][:2] == ["lena", "lena-first"]
    led.refuses(f"approve --study lena-third --digest {third.digest} --kit c", "has not approved")
    assert third.stop() == 0
    with pytest.raises(wardround.CommandError, match="ended with version 0, before version 1"):
        third.wait()

    led.verify()
    mandate = led.run("approve lena/mandate.json --show --kit a")["digest"]
    card = led.attempt("model card --study lena-second --kit lena", check=True).stdout
    assert card.count(f"The lead `lena`, under the root's mandate `{mandate}`") == 3
    assert not any(map(led.has_exited, led.sites))


def test_every_study_has_the_mandates_teams_and_no_charter_goes_beyond_it(led):
    led.appoint("abcdef", accepted_risks='["same_model"]')
    led.is_refused("must begin with `lena-`", "sepsis")
    led.is_refused("all or none of the team d, e, f", sites=list("abcde"), invite=5, quorum=5)
    led.is_refused("`sites` has g, whom the mandate does not name", sites=list("abcdefg"))
    led.is_refused("leave `max_samples` out", max_samples=59)
    led.is_refused("fixes the clipping", clip_norm=0.1)
    led.is_refused('the risk "changing_sites", which', accepted_risks=["changing_sites"])
    led.is_refused("has no budget", privacy=PRIVACY | {"epsilon": 9000.0})
    led.is_refused('`data` must be "icu"', data="births")
    led.is_refused("needs 21 more round(s)", rounds=21)
    assert led.lena.studies() == []

    # The trainers all declare ten samples, and a quorum of all would otherwise make one team.
    whole = led.lead("lena-whole", accepted_risks=["same_model"])
    led.consent(whole.name, whole.digest)
    changes = {"sites": list("def"), "invite": 3, "quorum": 3, "accepted_risks": ["same_model"]}
    half = led.lead("lena-half", is_new_model=False, **changes)
    for study in whole, half:
        study.wait(timeout_s=TIMEOUT_S)
    light, heavy = {"d": 30, "e": 20, "f": 10}, {"a": 60, "b": 50, "c": 40}
    teams = {line["study"]: line["teams"] for line in led.audit("teams_formed")}
    assert teams == {"lena-whole": [heavy, light], "lena-half": [light]}

    led.draft(half.name, is_new_model=False, **changes | {"sites": list("abcdef"), "rounds": 2})
    led.refuses("study revise study.toml --kit lena", "a lead's revision cannot change sites")
    led.is_refused("have taken 2 of total_rounds = 20", rounds=19)
    led.verify()


def test_no_limit_of_a_tensor_rescales_the_norm_that_the_mandate_clips_to(led):
    led.appoint(clip_norm=0.01)
    for limits in {"default": 0.001, "w": 1.0}, {"default": 1000.0, "w": 1.0}:
        led.is_refused("`max_abs_update` must be one number", max_abs_update=limits)
    study = led.lead("lena-clipped")
    led.consent(study.name, study.digest)
    study.wait(timeout_s=TIMEOUT_S)
    assert led.moved(study.name) == 0.005
    led.draft(study.name, is_new_model=False, rounds=2, max_abs_update={"default": 0.001, "w": 1.0})
    led.refuses("study revise study.toml --kit lena", "`max_abs_update` must be one number")


def test_a_lead_sees_and_steers_only_her_own_studies(led):
    led.appoint()
    led.run("alliance issue lead otto --root root --out otto")
    led.sign_mandate(out="otto/mandate.json", lead='"otto"')
    led.consent("secret-root", led.launch("secret-root", rounds=1))
    led.reach("secret-root", 1)
    led.is_refused("a study that is not this lead's has used", is_new_model=False)
    assert "secret" not in led.attempt("study start study.toml --kit lena").stderr
    led.draft("otto-secret")
    led.run("study start study.toml --kit otto")
    led.refuses("study start study.toml --charter otto/charter-otto-secret.json --kit lena", FORBIDDEN)
    own = led.lead("lena-own")

    shown = [led.attempt(f"{line} --kit lena", check=True).stdout for line in READS]
    assert not any("secret" in text or "otto" in text for text in shown) and "lena-own" in shown[0]
    led.write("own.jsonl", shown[0])
    led.run("audit verify own.jsonl --kit lena")
    for line in "status", "metrics", "model list", "model get --out x", "model card", "study stop --now":
        answers = set()
        for study in "secret-root", "otto-secret", "nothing":
            run = led.attempt(f"{line} --study {study} --kit lena")
            assert run.returncode == 1
            answers.add("".join(it for it in run.stderr.replace(study, "") if not it.isdigit()))
        assert len(answers) == 1, answers
    for line in "roster list", "roster revoke a", "study abort-round 0", "cluster backup backup":
        led.refuses(f"{line} --kit lena", FORBIDDEN)
    assert not led.operate("status --study otto-secret")["finished"]

    # A revision of the root's takes the study out of her hands.
    led.draft(own.name, is_new_model=False, rounds=2)
    led.run("study sign study.toml --revises lena/charter-lena-own.json --root root --out taken.json")
    led.operate("study revise taken.json")
    led.refuses("study stop --kit lena", FORBIDDEN)
    led.refuses("study revise study.toml --kit lena", "only the root can revise it")
    assert own.status().rounds == 2
    led.verify()


def test_a_hospital_counts_the_budget_itself_across_restarts_and_a_cluster_that_forgot(led):
    led.appoint(tables='[privacy]\nunit = "hospital"\nepsilon = 8\ndelta = 1e-6')
    led.run("budget --epsilon 100 --unit hospital --kit a")
    led.is_refused("must have [privacy] that hides the hospital")
    led.operate("cluster backup backup")
    private = {"privacy": PRIVACY, "expected_training_s": 4, "max_abs_update": 100.0}
    first = led.lead("lena-first", **private)
    led.consent(first.name, first.digest)
    first.wait(timeout_s=TIMEOUT_S)
    led.is_refused("from epsilon 6.000 to 8.", **private)
    small = led.lead("lena-small", **private | {"privacy": PRIVACY | {"epsilon": 1.0}})
    wait_for(lambda: not led.pending("a"), "the study with approved code")
    assert [it["study"] for it in led.run("budget --kit a")[0]["studies"]] == [first.name, small.name]

    led.end(*led.sites)
    led.restore()
    again = led.lead("lena-again", **private)
    led.serve("a")
    led.await_log("a", "lena-again waits for this hospital: the study is beyond its lead's mandate")
    led.run("approve --withdraw lena --kit a")
    led.run("approve lena/mandate.json --kit a")
    led.refuses(f"approve --study lena-again --digest {again.digest} --kit a", "they may spend 8 together")


@pytest.mark.parametrize("cause", ["revoked", "expired"])
def test_a_study_ends_with_its_mandate(led, cause):
    led.appoint()
    led.write("work/hold", "")
    study = led.lead("lena-long", rounds=5)
    led.consent(study.name, study.digest)
    wait_for(lambda: led.operate("status")["stage"] == "upload", "a round")
    if cause == "revoked":
        led.operate("roster revoke lena --role lead")
        led.is_refused("revoked", is_new_model=False)
    else:
        # A revision moves the study under a shorter mandate.
        led.sign_mandate(expires='"8s"')
        led.draft(study.name, is_new_model=False, rounds=5)
        study.revise(led.folder / "study.toml")
        led.operate(f"study abort-round {led.operate('status')['round']}")
        ends_at = json.loads((led.folder / "lena/mandate.json").read_text())["body"]["expires_at"]
        time.sleep(max(0, ends_at / 1000 - time.time()))
        led.is_refused("the mandate expired at", is_new_model=False)
        with pytest.raises(wardround.CommandError, match="mandate expired at"):
            study.wait(timeout_s=TIMEOUT_S)
        led.refuses("approve lena/mandate.json --kit a", "the mandate expired at")
    led.verify()
    assert [line["cause"] for line in led.audit("mandate_ended")] == [cause]
    assert led.operate("status")["finished"] and not led.audit("saved")
    led.draft(study.name, is_new_model=False, rounds=4)
    led.refuses("study amend study.toml --kit operator", cause)


def test_a_mandate_with_a_mistake_is_refused_with_its_cause(led):
    led.sites = list("abc")
    led.sign_mandate(out="good.json")
    good = (led.folder / "mandate.toml").read_text()
    for old, new, cause in [
        ('"90 days"', "2020-01-01", "which has passed"),
        ('"90 days"', '"01/02/2040"', "expires must be a date"),
        ("total_rounds", "rounds", "unknown field `rounds`"),
        ('"lena"', '"lena-maria"', "lead may have no hyphen"),
        ("least_quorum = 3", "least_quorum = 4", "at most the number of [sites], which is 3"),
        ("a = 60", "a = 6000", "a would outweigh the rest of its team"),
        ("c = 40", "c = 40\nallow_sums = true", "all other keys above [sites]"),
    ]:
        led.write("mandate.toml", good.replace(old, new))
        led.refuses("alliance mandate mandate.toml --root root --out bad.json", cause)
    led.admit("a")
    led.write(
        "forged.json",
        (led.folder / "good.json").read_text().replace('"total_rounds": 20', '"total_rounds": 21'),
    )
    led.refuses("approve forged.json --kit a", "was changed since")
