"""A study lowers its cap on weights to count very unequal hospitals, and says why if it may not."""

import subprocess
import sys

import numpy as np
import pytest

import releases
import study
import wardround
from alliance import NODES, SITES, SMALLEST_STUDY, command
from cluster import TIMEOUT_S, wait_for
from mishaps import within
from scripted import SMALL_STEPS, error
from stored import folders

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


def verify(alliance) -> None:
    (alliance.folder / "audit.jsonl").write_text(releases.export(alliance))
    alliance.run("audit verify audit.jsonl --kit operator")


@pytest.mark.parametrize(("samples", "quorum", "cap"), [(FIVE, 4, 800), ([5000, 3000, 500], 3, 500)])
def test_a_trial_counts_every_hospital_and_ends_by_naming_the_cap(tmp_path, samples, quorum, cap):
    run = dev(tmp_path, samples, quorum=quorum, rounds=2)
    assert run.returncode == 0 and "outweighs)" not in run.stderr, run.stderr
    assert run.stdout.count(f" {len(samples)} sites\n") == 2 and "never counted" not in run.stdout
    assert f"lowered to {cap} samples" in run.stdout.splitlines()[-1]


@pytest.mark.parametrize(("risks", "cap"), [([], 800), (["dominant_site"], None)])
def test_each_step_is_the_mean_under_the_cap_in_its_saved_line(scripted, risks, cap):
    scripted.open(samples=FIVE)
    scripted.play(3, accepted_risks=risks)
    assert [line.get("weight_cap") for line in scripted.audit("saved")] == [cap] * 3
    assert scripted.status()["weight_cap"] == cap
    scripted.samples = np.minimum(FIVE, cap or max(FIVE))
    assert all(error(scripted.step(version), scripted.mean_update(version)) < 1e-3 for version in (1, 2, 3))
    assert not scripted.audit("refused") and not scripted.audit("convicted")
    verify(scripted)


def test_sites_that_balance_the_heaviest_and_do_not_deliver_cost_one_round(scripted):
    scripted.open(f"if site >= 4: import time; time.sleep(5); continue\n{SMALL_STEPS}", [81, 3, 3, 3, 81, 81])
    scripted.play(1, quorum=4)
    assert [line["reason"] for line in scripted.audit("aborted")].count("one_site_outweighs") <= 1
    assert scripted.audit("saved")[0]["weight_cap"] == 3
    verify(scripted)


def test_the_last_line_of_a_trial_names_the_sites_that_it_never_counted(tmp_path):
    run = dev(tmp_path, [100] * 4, f"if site != 2: {STEP}")
    assert run.returncode == 0, run.stderr
    assert run.stdout.endswith("never counted, so no version has their records: site-2.\n")


@pytest.mark.parametrize("way_on", ["another site", "a permit"])
def test_a_cluster_waits_without_training_rather_than_go_below_its_least_cap(scripted, way_on):
    scripted.open(samples=[5000, 3000, 500, 2000])
    assert scripted.sign(quorum=3, rounds=1, least_weight_cap=1000)
    scripted.operate("study start study.toml --charter charter.json")
    scripted.start_agents("s0", "s1", "s2")
    obstacle = {"kind": "below_least", "least_weight_cap": 1000}
    expected = {"heaviest": "s0", "needed_cap": 500, "obstacle": obstacle}

    def waits() -> bool:
        status = scripted.status()
        assert status["round"] == 0
        return status["leader"] == status["node"] and status.get("cap_wait") == expected

    wait_for(waits, "the wait")
    # The first round would start once no further site has come online for a moment.
    assert not within(4, lambda: scripted.status()["round"])
    for line in ["status", "study resume"]:
        said = scripted.attempt(f"{line} --kit operator", check=True).stdout
        assert "sign-cap --least 500" in said
    assert scripted.run("status --kit s3")["cap_wait"] == expected | {"heaviest": None, "needed_cap": None}

    scripted.end(f"node-{scripted.status()['leader']}")
    wait_for(waits, "the next leader to wait")
    assert not within(4, lambda: scripted.status()["round"])
    if way_on == "a permit":
        scripted.run("study sign-cap charter.json --least 500 --root root --out permit.json")
        scripted.operate("study allow-cap permit.json")
    else:
        scripted.start_agents("s3")
    scripted.wait_for_version(1)
    [saved] = scripted.audit("saved")
    assert (saved.get("weight_cap"), len(saved["sites"])) == ((500, 3) if way_on == "a permit" else (None, 4))
    verify(scripted)


def test_signing_shows_the_cap_for_the_hospitals_sizes_and_approving_states_the_rule(scripted):
    scripted.open(samples=FIVE)
    sign = f"study sign study.toml --root root --out other.json --samples {','.join(map(str, FIVE))}"
    assert not scripted.sign(least_weight_cap=0) and not scripted.sign(least_weight_cap=20001)
    assert scripted.sign(least_weight_cap=801)
    assert "a cap of 800 " in scripted.attempt(sign).stderr and not (scripted.folder / "other.json").exists()
    assert scripted.sign(least_weight_cap=800)
    assert "cap on weights to 800." in scripted.attempt(sign, check=True).stdout
    assert "If that is below 800" in scripted.attempt("approve other.json --kit s0").stdout


@pytest.mark.parametrize("stored", ["0.3.0"], indirect=True)
def test_a_study_under_an_old_charter_waits_until_the_root_signs_the_rule(stored):
    trainer = stored.folder / "train.py"
    trainer.write_text(trainer.read_text().replace("=samples(site)", "=dict(a=5000, b=3000, c=500)[site]"))
    stored.run(f"migrate {folders(*NODES)}")
    stored.start_nodes()
    for site in SITES:
        releases.start_site(stored, "open", site)
    stored.operate("cluster wait")
    wait = {"heaviest": "a", "needed_cap": 500, "obstacle": {"kind": "unsigned"}}
    wait_for(lambda: stored.operate("status --study open")["cap_wait"] == wait, "the wait")

    stored.run("study sign-cap open.charter.json --root root --out permit.json")
    stored.operate("study allow-cap permit.json --study open")
    wait_for(lambda: stored.operate("status --study open")["finished"], "the study to finish")
    assert stored.audit("saved")[-1]["weight_cap"] == 500
    verify(stored)
