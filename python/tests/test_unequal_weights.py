"""Weights that keep a hospital out for good are found before anyone trains, with a cap that works."""

import subprocess
import sys

import numpy as np
import pytest

import study
import wardround
from alliance import SMALLEST_STUDY, command
from cluster import TIMEOUT_S, wait_for
from mishaps import within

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


@pytest.mark.parametrize(
    ("samples", "quorum", "saying", "cap"),
    [(FIVE, 4, "site-0 can never be counted", 800), ([5000, 3000, 500], 3, "no version can be saved", 500)],
)
def test_a_trial_stops_before_anyone_trains_and_its_cap_counts_all(tmp_path, samples, quorum, saying, cap):
    run = dev(tmp_path, samples, quorum=quorum)
    assert run.returncode == 1 and not (tmp_path / "trained").exists()
    assert saying in run.stderr and f"max_samples = {cap} " in run.stderr

    run = dev(tmp_path, samples, quorum=quorum, max_samples=cap)
    assert run.returncode == 0, run.stderr
    assert f" {len(samples)} sites\n" in run.stdout and "never counted" not in run.stdout


def test_the_last_line_of_a_trial_names_the_sites_that_it_never_counted(tmp_path):
    run = dev(tmp_path, [100] * 4, f"if site != 2: {STEP}")
    assert run.returncode == 0, run.stderr
    assert run.stdout.endswith("never counted, so no version has their records: site-2.\n")


def test_a_cluster_waits_without_training_until_a_site_balances_the_heaviest(scripted):
    scripted.open(samples=[5000, 3000, 500, 2000])
    assert scripted.sign(quorum=3, rounds=1)
    scripted.operate("study start study.toml --charter charter.json")
    scripted.start_agents("s0", "s1", "s2")
    expected = {"waits": True, "sites": ["s0", "s1", "s2"], "max_samples": 500}

    def waits() -> bool:
        status = scripted.status()
        assert status["round"] == 0
        return status["leader"] == status["node"] and status.get("unequal_weights") == expected

    wait_for(waits, "the wait")
    # The first round would start once no further site has come online for a moment.
    assert not within(4, lambda: scripted.status()["round"])
    for line in ["status", "study resume"]:
        said = scripted.attempt(f"{line} --kit operator", check=True).stdout
        assert "max_samples = 500 " in said and "bring sites online" in said
    assert scripted.run("status --kit s3")["unequal_weights"] == expected | {"sites": [], "max_samples": None}

    scripted.end(f"node-{scripted.status()['leader']}")
    wait_for(waits, "the next leader to wait")
    assert not within(4, lambda: scripted.status()["round"])
    scripted.start_agents("s3")
    scripted.wait_for_version(1)
    assert "s3" in scripted.audit("saved")[0]["sites"]


def test_a_cluster_that_can_spare_the_heaviest_site_says_so_first_and_last(scripted):
    scripted.open(samples=FIVE)
    assert scripted.sign(quorum=4, rounds=1)
    sizes = ",".join(map(str, FIVE))
    refusal = scripted.attempt(f"study sign study.toml --root root --out other.json --samples {sizes}")
    assert refusal.returncode == 1 and "max_samples = 800 " in refusal.stderr
    assert not (scripted.folder / "other.json").exists()

    scripted.launch()
    wait_for(
        lambda: "s0 can never be counted" in scripted.attempt("status --kit operator").stdout, "the news"
    )
    scripted.advance(1)
    for line in ["status", "status --watch"]:
        assert scripted.attempt(f"{line} --kit operator").stdout.endswith("has their records: s0.\n")
