"""Differential privacy: its accounting, its helpers for trainers, its commands, and real attacks."""

import json
import math
import shutil
import subprocess
import sys

import numpy as np
import pytest

import study
import wardround
from agent import ROOT, Agent
from alliance import SITES, SMALLEST_STUDY, command
from cluster import TIMEOUT_S, Cluster
from test_doctor import examine

HOSPITAL = {"unit": "hospital", "epsilon": 8, "delta": 1e-6, "clip": 1.0}
PATIENT = HOSPITAL | {"unit": "patient", "epsilon": 3}
SHORT_ROUNDS = {"expected_training_s": 2, "least_training_s": 2}


def plan(options: str) -> dict:
    return json.loads(subprocess.check_output(command(f"--json plan {options}")))


def test_the_accounting_agrees_with_dp_accounting():
    studies = [
        "--epsilon 8 --rounds 40 --parameters 11841",
        "--epsilon 3 --rounds 80 --parameters 184 --invite 100 --quorum 67",
        "--epsilon 1 --rounds 1 --uploads 1 --parameters 1 --invite 3 --quorum 3 --delta 1e-9",
        "--epsilon 8 --rounds 3000 --delta 1e-5",
    ]
    planned = [figures for options in studies for figures in plan(options)["noise"]]
    oracle = [ROOT / ".venv-accounting/bin/python", ROOT / "python/tests/accountant.py"]
    answers = json.loads(subprocess.check_output(oracle, input=json.dumps(planned), text=True))
    assert len(answers) == 2 * len(studies)
    for figures, answer in zip(planned, answers, strict=True):
        claim = figures["terms"]["epsilon"]
        assert 0.995 * claim < answer["renyi"] <= claim
        assert 0.9 * claim < answer["tight"] <= claim


def test_plan_says_which_unit_suits_an_alliance():
    assert plan("--sites 400")["suitable_unit"] == "hospital"
    assert plan("--invite 12 --quorum 8")["suitable_unit"] == "patient"
    # Forty uploads at a rho of 1.052 need 4.36 clips from 185 sites, and a sum has 200.
    options = "--epsilon 8 --uploads 40 --invite 200 --quorum 200 --colluders 15 --parameters 1000"
    text = subprocess.check_output(command(f"plan {options}"), text=True)
    assert "by hospital  noise of 4.5" in text and "more than 77% of the time" in text
    figures = plan(options)["noise"][0]
    assert f"each upload then has {figures['upload_mb']:.1f} MB\n" in text


def gradient_step(script: str, model, clip=1.0, max_samples=10) -> np.ndarray:
    """What a script sends for the model of the fixture, which has b and then four values of w."""
    with Agent.running(script) as agent:
        agent.give(model, privacy={"unit": "patient", "clip": clip, "max_samples": max_samples})
        message = agent.receive()
        agent.finish()
    assert message["per_patient"] and message["time_limited"]
    return message["floats"]


def test_each_patient_is_clipped_and_one_that_fails_changes_no_other(model):
    script = """
        def gradient(value):
            return {"b": np.array([1 / value]), "w": np.zeros((2, 2))} if value != "shape" else {"b": [1, 2]}
        for task in wardround.connect(samples=6):
            task.submit_gradients([4.0, 1e-9, float("nan"), 0, "shape", 1e-300], gradient, seconds_each=60)
    """
    np.testing.assert_allclose(gradient_step(script, model), [-(0.25 + 1) / 10, 0, 0, 0, 0], rtol=1e-6)
    # The whole sum is held to max_samples clips.
    np.testing.assert_allclose(gradient_step(script, model, max_samples=1), [-1, 0, 0, 0, 0], rtol=1e-6)


def test_a_model_on_which_every_patient_fails_does_not_end_the_trainer(model):
    script = """
        for task in wardround.connect(samples=2):
            task.submit_gradients([1, 2], lambda _: {"b": [float("nan")]}, seconds_each=60)
    """
    with Agent.running(script) as agent:
        agent.give(model, privacy={"unit": "patient", "clip": 1.0, "max_samples": 10})
        assert "every patient's gradient failed" in agent.receive()["message"]
        agent.finish()


@pytest.mark.parametrize("library", ["numpy", "torch"])
def test_no_thread_of_a_patients_trainer_computes_with_subnormal_numbers(model, library):
    """They are what lets a crafted model slow a trainer. The first product starts the library's threads."""
    script = f"""
        import {library} as library
        small = library.full((600, 600), 1e-21, dtype=library.float32)
        subnormals = lambda: np.count_nonzero(np.asarray(small @ small).view(np.uint32))
        assert subnormals() == 600 * 600
        for task in wardround.connect(samples=1):
            assert subnormals() == 0
            task.submit_gradients([1], lambda _: dict(b=[1 + subnormals()]), seconds_each=60)
    """
    np.testing.assert_allclose(gradient_step(script, model, clip=1e6), [-0.1, 0, 0, 0, 0], rtol=1e-6)


def test_a_patient_whose_gradient_never_converges_costs_only_its_own_part(model):
    script = """
        import contextlib
        def gradient(patient):
            while patient == "target":
                with contextlib.suppress(Exception):
                    np.ones(1000).sum()
            return {"b": [0.1]}
        for task in wardround.connect(samples=51):
            task.submit_gradients(["other"] * 50 + ["target"], gradient, seconds_each=3)
    """
    np.testing.assert_allclose(gradient_step(script, model), [-50 * 0.1 / 10, 0, 0, 0, 0], rtol=1e-6)


def test_pytorch_gives_the_same_step_as_numpy(model):
    patients = "[(np.eye(2, dtype=np.float32) * size, size) for size in (0.1, 0.2, 30)]"
    by_torch = f"""
        import torch
        net = torch.nn.Module()
        net.w, net.b = torch.nn.Parameter(torch.zeros(2, 2)), torch.nn.Parameter(torch.zeros(1))
        for task in wardround.connect(samples=3):
            net.load_state_dict(task.state_dict())
            loss = lambda it: (net.w * torch.from_numpy(it[0])).square().sum() / 2 + it[1] * net.b.sum()
            task.submit_gradients({patients}, wardround.gradient_of(net, loss), seconds_each=60)
    """
    by_numpy = f"""
        for task in wardround.connect(samples=3):
            gradient = lambda it: dict(w=task.weights["w"] * it[0] ** 2, b=[it[1]])
            task.submit_gradients({patients}, gradient, seconds_each=60)
    """
    step = gradient_step(by_numpy, model)
    assert 0.1 < np.linalg.norm(step) < 0.13
    np.testing.assert_allclose(gradient_step(by_torch, model), step, rtol=1e-5)


PER_PATIENT = """
import numpy as np, wardround
patients = np.array({listing}([0.1] * 20 + [50.0]))
{preparation}
for task in wardround.connect(samples=len(patients)):
    task.submit_gradients(patients, lambda value: dict(w=np.full(4, value)), seconds_each=5)
"""


def test_doctor_removes_a_patient_and_finds_a_trainer_that_one_patient_moves_too_far(alliance):
    alliance.start_nodes()
    alliance.enrol()
    alliance.write_study(4, privacy=PATIENT)
    alliance.run("study sign study.toml --root root --out charter.json")
    alliance.run("approve charter.json --kit a")
    scripts = {
        None: PER_PATIENT.format(listing="wardround.patients", preparation=""),
        "patient_moves_too_far": PER_PATIENT.format(
            listing="wardround.patients", preparation="patients -= patients.mean()"
        ),
        "patients_not_removed": PER_PATIENT.format(listing="list", preparation=""),
        "trainer_fails": (alliance.folder / "train.py").read_text(),
    }
    for code, script in scripts.items():
        (alliance.folder / "train.py").write_text(script)
        found = examine(alliance, f"--kit a --study-file study.toml -- {sys.executable} train.py")
        assert list(found) == ([code] if code else [])


def test_a_hospital_reads_the_terms_and_its_budget_outlasts_the_loss_of_its_record(alliance):
    alliance.admit("a")

    def sign(name: str, **changes) -> None:
        alliance.write_study(name=name, **changes)
        alliance.run(f"study sign study.toml --root root --out {name}.json")

    def approve(options: str) -> str:
        run = alliance.attempt(f"approve --kit a {options}")
        return run.stdout + run.stderr

    sign("plain")
    assert "The study adds no noise" in approve("plain.json --show")
    sign("first", privacy=HOSPITAL)
    terms = approve("first.json")
    assert "had always sent zeros" in terms and "77% of the time" in terms and "is now the limit" in terms
    assert "adds no noise" not in terms and "commits to its noise before it could aim" in terms
    assert "budget does not limit" in approve("plain.json")

    (alliance.folder / "a/budget-records.jsonl").unlink()
    assert "no record of what this study has spent" in approve("first.json")
    assert "2 of 3 uploads" in approve("first.json --uploads-made 2")
    assert "2 of 3 uploads" in approve("first.json --uploads-made 0")
    sign("second", privacy=HOSPITAL)
    assert "room for only 1 of this study's 3 uploads" in approve("second.json")
    sign("third", privacy=PATIENT)
    assert "hides only single patients" in approve("third.json")
    [account] = alliance.run("budget --kit a --epsilon 30 --unit patient")
    assert 14 < account["epsilon_spent"] < 16
    assert "any one patient had not been" in approve("third.json")


def test_a_forgotten_or_mistyped_data_set_gives_a_study_no_fresh_budget(alliance):
    alliance.admit("a")
    alliance.run("budget --kit a --epsilon 1 --data-set icu")
    alliance.write_study(privacy=PATIENT | {"epsilon": 1000})
    alliance.run("study sign study.toml --root root --out charter.json")
    for options in ("", "--data-set icu-2"):
        assert "has set no limit for" in alliance.attempt(f"approve charter.json --kit a {options}").stderr
    assert [account["data_set"] for account in alliance.run("budget --kit a")] == ["icu"]
    assert not (alliance.folder / "a/approved-test").exists()
    assert "room for only 0" in alliance.attempt("approve charter.json --kit a --data-set icu").stdout


@pytest.mark.parametrize(
    ("changes", "complaint"),
    [
        ({"privacy": HOSPITAL | {"epsilon": 0}}, "epsilon must be"),
        ({"privacy": HOSPITAL | {"unit": "site"}}, "expected `hospital` or `patient`"),
        ({"privacy": HOSPITAL, "clip_norm": "median"}, "remove clip_norm"),
        ({"privacy": HOSPITAL, "target": {"auroc": 0.8}}, "remove [target]"),
        ({"privacy": HOSPITAL, "expected_training_s": 0}, "uploads at a fixed time"),
    ],
)
def test_a_mistake_in_the_privacy_table_is_explained(alliance, changes, complaint):
    alliance.write_study(**changes)
    assert complaint in alliance.attempt("study sign study.toml --root root --out charter.json").stderr


FAILING = """
import os, time, wardround
for task in wardround.connect(samples=12345):
    task.evaluate([0, 1], [0.2, 0.9], 0.5)
    step = [1e9, float("nan"), None, None][task.version]
    if step is None:
        os._exit(1) if task.version == 2 else time.sleep(600)
    task.submit({"w": task.weights["w"] + step})
"""


def test_a_study_with_failing_trainers_shows_only_noise_and_the_budget_that_it_spent(alliance):
    alliance.start_nodes()
    alliance.enrol()
    (alliance.folder / "train.py").write_text(FAILING)
    changes = {"rounds": 4, "max_abs_update": 100.0, **SHORT_ROUNDS}
    alliance.start_study(10_000, privacy=HOSPITAL | {"uploads": 4}, **changes)
    alliance.start_sites()
    assert [alliance.processes[site].wait(TIMEOUT_S) for site in SITES] == [0, 0, 0]

    saved, status = alliance.audit("saved"), alliance.operate("status")
    assert [line["metrics"] for line in saved] == [None] * 4
    assert {line["weight"] for line in alliance.audit("accepted")} == {1}
    assert not alliance.audit("withdrew") and not alliance.audit("convicted")
    assert not alliance.audit("refused")
    spent = [line["epsilon_spent"] for line in saved]
    assert spent == sorted(spent) and spent[0] > 3.5 and 7.99 < spent[-1] <= 8
    assert status["privacy"]["epsilon_spent"] == spent[-1]
    assert "epsilon 8.00 of 8 spent" in alliance.attempt("status --kit operator").stdout
    assert alliance.run("budget --kit a")[0]["epsilon_spent"] == pytest.approx(spent[-1], abs=1e-3)
    (alliance.folder / "log").write_text(alliance.attempt("audit export --kit operator").stdout)
    alliance.run("audit verify log --kit operator")

    # Four means of three sites' noise. Each site has half of the variance that four uploads need.
    alliance.operate("model get --out last.safetensors")
    weights = wardround.load_model(alliance.folder / "last.safetensors")["w"]
    assert weights.std() == pytest.approx(math.sqrt(4 * (4 / (2 * 1.0524) / 2) / 3), rel=0.04)


CANARIES = 4000
PLANTED = f"""
import sys, numpy as np, wardround
is_planted = np.random.default_rng(1).random({CANARIES}) < 0.5
patients = np.flatnonzero(is_planted)[int(sys.argv[1]) :: 6]
for task in wardround.connect(samples=len(patients)):
    # Each is the worst that a patient can be: far beyond the clip, in a direction that no other has.
    gradient = lambda own: dict(w=-1e6 * (np.arange({CANARIES}) == own))
    task.submit_gradients(patients, gradient, seconds_each=0.03)
"""


@pytest.mark.parametrize("has_noise", [True, False])
def test_a_membership_attack_on_planted_patients_stays_under_the_claim_unless_the_noise_is_removed(
    tmp_path, has_noise
):
    """The audit in one run of Steinke, Nasr and Jagielski (NeurIPS 2023), by a reader of the versions."""
    claim = PATIENT["epsilon"]
    wardround.save_model({"w": np.zeros(CANARIES, np.float32)}, tmp_path / "first.safetensors")
    privacy = PATIENT | {"uploads": 2, "epsilon": claim if has_noise else 10_000}
    size = {"invite": 6, "quorum": 6, "max_samples": 400, "privacy": privacy}
    size |= {"expected_training_s": 14, "least_training_s": 14}
    with Cluster(tmp_path, study.write(tmp_path, SMALLEST_STUDY | size), 6) as cluster:
        for site in range(6):
            cluster.start_site(site, [sys.executable, "-c", PLANTED, site])
        cluster.wait_for_sites()
        scores = cluster.model(2)["w"]
    is_planted = np.random.default_rng(1).random(CANARIES) < 0.5
    most_likely_first = is_planted[np.argsort(-scores)]
    bound = max(epsilon_lower_bound(most_likely_first[:guesses]) for guesses in (50, 200, 1000))
    print(f"epsilon is at least {bound:.2f}")
    assert bound < claim if has_noise else bound > claim

    # That bound is far from tight. This is tight: how many deviations of the noise a patient stands out by.
    # Epsilon 3 allows 0.608, and the sixth site's noise is more than is needed.
    standing_out = (scores[is_planted].mean() - scores[~is_planted].mean()) / scores[~is_planted].std()
    print(f"a patient stands out by {standing_out:.2f} deviations")
    assert standing_out < 0.608 * math.sqrt(5 / 6) + 0.15 if has_noise else standing_out > 10


def epsilon_lower_bound(right: np.ndarray, error_chance: float = 1e-4) -> float:
    """With epsilon-DP, right guesses are no more than those of a coin with the odds exp(epsilon)."""
    total, hits = len(right), int(right.sum())

    def chance_of_so_many(epsilon: float) -> float:
        hit = 1 / (1 + math.exp(-epsilon))
        counts = range(hits, total + 1)
        return sum(math.comb(total, n) * hit**n * (1 - hit) ** (total - n) for n in counts)

    return max((it for it in np.arange(0, 10, 0.02) if chance_of_so_many(it) < error_chance), default=0)


def test_the_private_example_runs_for_either_unit(tmp_path):
    example, stays = ROOT / "examples/sepsis", tmp_path / "stays"
    subprocess.run([sys.executable, example / "synthetic.py", stays, "--hospitals", "4"], check=True)
    for unit in ("patient", "hospital"):
        options = [
            "--unit",
            unit,
            "--sites",
            "4",
            "--rounds",
            "1",
            "--training-s",
            "3" if unit == "hospital" else "12",
        ]
        subprocess.run(
            [sys.executable, example / "private.py", stays, tmp_path / "out", *options], check=True
        )
        score = [sys.executable, example / "score.py", tmp_path / "out/final.safetensors", stays]
        assert "AUROC" in subprocess.check_output(score, text=True)
        shutil.rmtree(tmp_path / "out")


def test_doctor_removes_a_patient_from_a_trainer_whose_path_has_an_equals_sign(alliance):
    alliance.start_nodes()
    alliance.enrol()
    alliance.write_study(4, privacy=PATIENT)
    alliance.run("study sign study.toml --root root --out charter.json")
    alliance.run("approve charter.json --kit a")
    trainer = alliance.folder / "lr=0.1.py"
    script = PER_PATIENT.format(listing="wardround.patients", preparation="")
    trainer.write_text(f"#!{sys.executable}{script}")
    trainer.chmod(0o755)
    options = f"--kit a --study-file study.toml -- ./{trainer.name}"
    assert examine(alliance, options) == {}
    # Nor does it need a shell, which would also drop this variable.
    trainer.write_text(f"#!{sys.executable}\nimport os; os.environ['data.path']{script}")
    assert examine(alliance, options, PATH=str(alliance.folder), **{"data.path": "records"}) == {}
