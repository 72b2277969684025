"""A reader of the audit log subtracts two pooled losses of one model, to get one hospital's."""

import shutil
import sys

import pytest
import safetensors.numpy

import study
from alliance import SMALLEST_STUDY, command
from cluster import TIMEOUT_S, wait_for
from known_issue import known_issue, promise
from scripted import SMALL_STEPS

EVALUATES = SMALL_STEPS + '\ntask.evaluate(loss=1.1 + float(given["w"].std()) + site**2 / 7, records=100)'


def difference(one: dict, other: dict) -> float | None:
    """The loss of the sites that only the first of two audit lines covers. All have the same weight."""
    a, b = one.get("metrics"), other.get("metrics")
    if not (a and b and a["loss"] and b["loss"]):
        return None
    return (a["loss"] * a["sites"] - b["loss"] * b["sites"]) / (a["sites"] - b["sites"])


def test_a_step_is_not_repeated_without_two_shown_sites_and_one_other(scripted):
    scripted.open(EVALUATES, samples=[100] * 8)
    scripted.play(1, quorum=5, teams=True, expected_training_s=600, disclosure={"shown_sites": ["s0", "s1"]})
    assert scripted.audit("saved")[0]["sites"] == scripted.sites
    for site in ("s0", "s1", "s2"):
        scripted.operate(f"roster revoke {site}")
    scripted.run(
        "study sign-restore charter.json --root root --out back.json --from-version 0 --at-version 1"
    )
    scripted.operate("study restore back.json")
    assert "No longer in the study: s0, s1, s2" in scripted.operate("study resume")["waits"]
    assert len(scripted.audit("invited")) == len(scripted.audit("aborted")) + 1


@pytest.mark.parametrize(
    ("records", "samples", "is_shown"),
    [
        ("(site == 1)", "0", False),
        ("50 * (site == 1)", "50 * (site == 1)", False),
        ("5", "5", True),
        ("0", "0", True),
    ],
    ids=["one patient", "one site's patients", "patients at all sites", "none"],
)
def test_a_repeated_evaluation_does_not_show_the_records_that_came_in_between(
    scripted, records, samples, is_shown
):
    scripted.open()
    scripted.write(
        "train.py",
        f"""
import os, wardround
site, later = int(os.environ["SITE"][1:]), os.path.exists("later")
for task in wardround.connect(samples=100 + later * {samples}):
    task.evaluate(loss=0.3123 + site / 7, records=100 + later * {records})
    task.submit()
""",
    )
    for name in "may", "june":
        terms = {"rounds": 1, "invite": 3, "quorum": 3, "expected_training_s": 600, "max_samples": 1000}
        study.write(scripted.folder, {"name": name, "train": False} | terms)
        (scripted.folder / "charter.json").unlink(missing_ok=True)
        scripted.run("study sign study.toml --root root --out charter.json")
        scripted.operate("study start study.toml --charter charter.json")
        scripted.start_agents(*scripted.sites, options=f"--study {name}")
        wait_for(lambda: all(map(scripted.has_exited, scripted.sites)), "the study to end")
        for site in scripted.sites:
            shutil.rmtree(scripted.folder / f"{site}.state")
        scripted.write("later", "")
    assert [line["metrics"]["loss"] is not None for line in scripted.audit("saved")] == [True, is_shown]


@pytest.mark.parametrize(
    ("earlier", "admitted"),
    [([(0, 3), (3, 6)], 1), ([(0, 6)], 1), ([(0, 3), (3, 6)], 0)],
    ids=["two regions", "another max_samples", "no new patient"],
)
def test_a_sum_over_all_sites_does_not_show_one_new_patient(scripted, earlier, admitted):
    scripted.open(samples=[100] * 6)
    scripted.write(
        "train.py",
        f"""
import os, wardround
new = {admitted} * (os.environ["SITE"] == "s1" and os.path.exists("later"))
for task in wardround.connect(samples=100 + new):
    task.report(age=5000.123 + 52.3 * new)
    task.submit()
""",
    )
    for number, ends in enumerate([*earlier, (0, 6)]):
        if number == len(earlier):
            scripted.write("later", "")
        name, sites = "abc"[number], scripted.sites[slice(*ends)]
        terms = {"name": name, "train": False, "rounds": 1, "expected_training_s": 600, "sites": sites}
        terms |= {"invite": len(sites), "quorum": len(sites), "max_samples": 1000 + number}
        study.write(scripted.folder, terms | {"metrics": {"age": "sum"}})
        (scripted.folder / "charter.json").unlink(missing_ok=True)
        scripted.run("study sign study.toml --root root --out charter.json")
        scripted.operate("study start study.toml --charter charter.json")
        scripted.start_agents(*sites, options=f"--study {name}")
        for site in sites:
            scripted.processes[site].wait(TIMEOUT_S)
            shutil.rmtree(scripted.folder / f"{site}.state")
    shown = ["age" in line["metrics"]["provenance"]["sites"] for line in scripted.audit("saved")]
    assert shown == [True] * len(earlier) + [not admitted]


@pytest.mark.parametrize("trains", [True, False], ids=["continued", "a repeated census"])
def test_a_second_study_of_the_same_sums_starts_only_if_it_must_count_the_same_sites(scripted, trains):
    scripted.open(f"{SMALL_STEPS * trains}\ntask.add(cases=10 + site)", samples=[100] * 5)
    terms = {
        "rounds": 1,
        "invite": 5,
        "quorum": 5,
        "expected_training_s": 600,
        "sums": {"cases": {"limit": 99}},
    }
    if trains:
        assert scripted.sign()
        terms |= {"model": "first.safetensors", "max_abs_update": 1, "max_samples": 100}
    else:
        terms |= {"train": False}

    def start(name: str, **changes):
        study.write(scripted.folder, terms | {"name": name} | changes)
        (scripted.folder / "charter.json").unlink(missing_ok=True)
        scripted.run("study sign study.toml --root root --out charter.json")
        return scripted.attempt("study start study.toml --charter charter.json --kit operator --timeout 300s")

    assert start("first").returncode == 0
    scripted.start_agents(*scripted.sites)
    wait_for(lambda: all(map(scripted.has_exited, scripted.sites)), "the first study to end")
    if trains:
        scripted.model(1)
        terms["model"] = "got.safetensors"
    assert "the same named sums" in start("lower", quorum=4).stderr
    assert "the same named sums" in start("fewer", invite=4, quorum=4, sites=scripted.sites[:4]).stderr
    assert start("same", sites=scripted.sites).returncode == 0


def loss_of_a_site_that_the_next_study_lacks(scripted, change=None) -> tuple[float | None, float]:
    """What a reader finds for that site's loss on a scored version, and the truth."""
    scripted.open(EVALUATES, samples=[100] * 5)
    assert scripted.sign(rounds=1, score_last=True, teams=False, expected_training_s=600)
    scripted.operate("study start study.toml --charter charter.json")
    scripted.start_agents(*scripted.sites)
    wait_for(lambda: all(map(scripted.has_exited, scripted.sites)), "the first study to end")
    last, [scored] = scripted.model(1), scripted.audit("scored")

    scripted.sites.remove("s2")
    file = scripted.folder / "got.safetensors"
    if change is not None:
        last["w"][0] += change
        safetensors.numpy.save_file(last, file, {"saved": "again"})
    assert scripted.sign(name="second", model=file.name, rounds=2, teams=False, expected_training_s=600)
    scripted.operate("study start study.toml --charter charter.json")
    for site in scripted.sites:
        shutil.rmtree(scripted.folder / f"{site}.state")
    scripted.start_agents(*scripted.sites, options="--study second")
    wait_for(lambda: len(scripted.audit("saved")) >= 2, "the second study's version")
    return difference(scored, scripted.audit("saved")[1]), 1.1 + float(last["w"].std()) + 4 / 7


def test_a_study_that_goes_on_from_a_scored_version_without_one_site_does_not_show_its_loss(scripted):
    found, _ = loss_of_a_site_that_the_next_study_lacks(scripted)
    assert found is None
    wait_for(lambda: len(scripted.audit("saved")) == 3, "the second study's last version")
    first, second = (line["metrics"] for line in scripted.audit("saved")[1:])
    assert first["provenance"]["hidden"] == ["loss"] and second["loss"] > 0


def test_a_sites_new_key_and_so_its_new_blur_do_not_show_its_loss(scripted):
    scripted.open("task.evaluate(loss=1.1 + site**2 / 7, records=10_000)", samples=[100] * 4)
    for number, name in enumerate(["first", "same", "rekeyed"]):
        if name == "rekeyed":
            shutil.rmtree(scripted.folder / "s3")
            for file in "s3.request", "s3.admission":
                (scripted.folder / file).unlink()
            scripted.operate("roster revoke s3")
            scripted.admit("s3", "--new-key s3")
            scripted.operate("roster add s3.admission")
        terms = {"name": name, "train": False, "rounds": 2, "invite": 4, "quorum": 4}
        study.write(scripted.folder, terms | {"expected_training_s": 600})
        (scripted.folder / "charter.json").unlink(missing_ok=True)
        scripted.run("study sign study.toml --root root --out charter.json")
        scripted.operate("study start study.toml --charter charter.json")
        scripted.start_agents(*scripted.sites, options=f"--study {name}")
        wait_for(lambda: all(map(scripted.has_exited, scripted.sites)), "the agents to finish")
        for site in scripted.sites:
            shutil.rmtree(scripted.folder / f"{site}.state")
        losses = [line["metrics"]["loss"] for line in scripted.audit("saved")[2 * number :]]
        assert [it is None for it in losses] == [name == "rekeyed"] * 2


def test_a_model_that_was_saved_again_with_other_metadata_does_not_show_a_missing_sites_loss(scripted):
    assert loss_of_a_site_that_the_next_study_lacks(scripted, change=0)[0] is None


@known_issue("figures-of-one-model")
def test_nor_does_one_in_which_a_value_was_changed(scripted):
    found, truth = loss_of_a_site_that_the_next_study_lacks(scripted, change=1e-7)
    promise(found != pytest.approx(truth), f"the loss at s2 is {found}")


@pytest.mark.parametrize(("cap", "is_shown"), [(150, False), (500, True)])
def test_a_loss_by_records_is_hidden_after_one_by_weights_that_capped_a_single_site(scripted, cap, is_shown):
    loss = "task.evaluate(loss=0.1234567 * (1 + site), records=[100, 100, 100, 200][site])"
    scripted.open(f"{loss}\nif task.study == 'test':\n    {SMALL_STEPS}", samples=[100, 100, 100, 200])
    scripted.play(1, max_samples=cap)
    scripted.end(*scripted.sites)
    model = SMALLEST_STUDY["model"]
    keys = "train = false\nrounds = 1\ninvite = 4\nquorum = 4\nexpected_training_s = 600"
    scripted.write("check.toml", f'name = "check"\nmodel = "{model}"\n{keys}')
    scripted.run("study sign check.toml --root root --out check.json")
    scripted.operate("study start check.toml --charter check.json")
    for site in scripted.sites:
        scripted.run(f"approve check.json --kit {site}")
        line = f"site --kit {site} --study check --state {site}.check -- {sys.executable} train.py"
        scripted.start(site, command(line), SITE=site)
    metrics = wait_for(lambda: scripted.operate("status --study check")["metrics"], "the figures")
    assert (metrics["loss"] is not None) == is_shown
