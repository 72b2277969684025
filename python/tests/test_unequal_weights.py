"""A weight is the lesser of `samples` and `max_samples`. Lopsided sites wait, and get no other weights."""

import re
import subprocess
import sys

import numpy as np
import pytest

import study
import wardround
from alliance import SMALLEST_STUDY, command
from cluster import TIMEOUT_S, wait_for
from mishaps import within
from scripted import SMALL_STEPS, error

FIVE = [18000, 4000, 800, 600, 400]
TRAINER = """
import pathlib, sys, wardround
site = int(sys.argv[1])
for task in wardround.connect(samples={samples}[site]):
    pathlib.Path("trained").touch()
    {line}
"""
STEP = 'task.submit({"w": task.weights["w"] + (site + 1) / 8})'


def dev(folder, samples: list[int], line: str = STEP, **changes) -> subprocess.CompletedProcess:
    wardround.save_model({"w": np.zeros(4, np.float32)}, folder / "first.safetensors")
    study.write(folder, SMALLEST_STUDY | {"invite": len(samples)} | changes)
    (folder / "train.py").write_text(TRAINER.format(samples=samples, line=line))
    words = command(f"dev --replicas 1 -- {sys.executable} train.py {{site}}")
    return subprocess.run(words, cwd=folder, capture_output=True, text=True, timeout=TIMEOUT_S)


def test_a_trial_of_lopsided_sites_names_the_max_samples_that_would_do_before_any_training(tmp_path):
    run = dev(tmp_path, FIVE, quorum=4)
    assert run.returncode != 0 and not (tmp_path / "trained").exists(), run.stderr
    cap = int(re.search(r"max_samples = (\d+)", run.stderr)[1])
    run = dev(tmp_path, FIVE, quorum=4, max_samples=cap)
    assert run.returncode == 0 and run.stdout.count(" 5 sites\n") == 2, run.stderr


@pytest.mark.parametrize("terms", [{"max_samples": 16199}, {"accepted_risks": ["dominant_site"]}])
def test_each_step_is_the_mean_under_the_signed_weights(scripted, terms):
    scripted.open(samples=FIVE)
    scripted.play(3, **terms)
    scripted.samples = np.minimum(FIVE, terms.get("max_samples", max(FIVE)))
    assert all(error(scripted.step(version), scripted.mean_update(version)) < 1e-3 for version in (1, 2, 3))
    assert not scripted.audit("refused") and not scripted.audit("convicted")
    scripted.verify()


@pytest.mark.parametrize("teams", [False, True])
def test_a_small_site_that_reboots_changes_no_weight_and_costs_at_most_one_round(scripted, teams):
    """Without it the others are lopsided, so the round cannot do without it."""
    held = 'while site == 3 and os.path.exists("hold"): open("held", "w"); __import__("time").sleep(0.1)'
    scripted.open(f"{held}\n{SMALL_STEPS}", samples=[7000, 1500, 500, 500])
    scripted.play(1, quorum=3, teams=teams)
    for version in 2, 3:
        scripted.write("hold")
        scripted.allow(1)
        wait_for((scripted.folder / "held").exists, "the small site to train")
        wait_for(lambda: scripted.status()["stage"] == "upload", "the cohort")
        scripted.end("s3")
        for file in "hold", "held":
            (scripted.folder / file).unlink()
        scripted.start_agents("s3")
        scripted.wait_for_version(version)
        assert error(scripted.step(version), scripted.mean_update(version)) < 1e-3
    assert len(scripted.audit("aborted")) <= 2


def test_the_last_line_of_a_trial_names_the_sites_that_it_never_counted(tmp_path):
    run = dev(tmp_path, [100] * 4, f"if site != 2: {STEP}", accepted_risks=["changing_sites"])
    assert run.returncode == 0, run.stderr
    assert run.stdout.endswith("never counted, so no version has their records: site-2.\n")


@pytest.mark.parametrize("teams", [False, True])
@pytest.mark.parametrize("way_on", ["another site", "a revision"])
def test_a_cluster_of_lopsided_sites_waits_without_training_and_says_what_ends_that(scripted, way_on, teams):
    scripted.open(samples=[5000, 3000, 500, 2000])
    assert scripted.sign(quorum=3, rounds=1, teams=teams, expected_training_s=2)
    scripted.operate("study start study.toml --charter charter.json")
    scripted.start_agents("s0", "s1", "s2")

    def waits() -> bool:
        said = scripted.attempt("status --kit operator", check=True).stdout
        assert scripted.status()["round"] == 0
        return "max_samples = 4499" in said and "--revises" in said

    wait_for(waits, "the wait")
    # The first round would start once no further site has come online for a moment.
    assert not within(4, lambda: scripted.status()["round"])
    assert "4499 " not in scripted.attempt("status --kit s3", check=True).stdout

    scripted.end(f"node-{scripted.status()['leader']}")
    wait_for(waits, "the next leader to wait")
    if way_on == "a revision":
        scripted.revise(["s0", "s1", "s2"], max_samples=4499)
    else:
        scripted.start_agents("s3")
    scripted.wait_for_version(1)
    assert len(scripted.audit("saved")[0]["sites"]) == (3 if way_on == "a revision" else 4)
    scripted.verify()


def test_signing_names_the_max_samples_that_the_hospitals_sizes_need(scripted):
    scripted.open(samples=FIVE)
    sign = f"study sign study.toml --root root --out other.json --samples {','.join(map(str, FIVE))}"
    assert scripted.sign()
    assert "16199" in scripted.attempt(sign).stderr and not (scripted.folder / "other.json").exists()
    assert scripted.sign(max_samples=16199)
    scripted.attempt(sign, check=True)
