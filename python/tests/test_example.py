"""The parts of examples/sepsis, on synthetic records."""

import subprocess
import sys

import numpy as np
import pytest

import features
import network
import physionet
import records
import score
import study
import wardround
from agent import ROOT, Agent
from synthetic import Hospital

EXAMPLE = ROOT / "examples/sepsis"
SETTINGS = study.DEFAULT["settings"]


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    path = tmp_path_factory.mktemp("stays")
    subprocess.run([sys.executable, EXAMPLE / "synthetic.py", path, "--hospitals", "4"], check=True)
    return path


def test_no_feature_sees_the_future_or_the_label():
    for stay in Hospital(0).stays(5):
        whole = features.of_stay(stay)
        assert whole.shape == (len(stay), features.COUNT) and np.isfinite(whole).all()
        for hours in (1, 2, 9):
            so_far = stay[:hours].copy()
            so_far[:, -1] = 1 - so_far[:, -1]
            np.testing.assert_allclose(features.of_stay(so_far), whole[:hours], atol=1e-6)


def test_every_stay_is_at_one_site_or_held_out_and_sites_are_uneven(folder):
    sites = records.split(folder, 10)
    held_out = [path for path in records.files(folder) if records.tenth(path) == 0]
    assert held_out
    assert sorted(held_out + [path for site in sites for path in site]) == sorted(folder.rglob("*.psv"))
    assert max(map(len, sites)) > 3 * min(map(len, sites))


def test_a_file_in_another_format_is_named(tmp_path):
    (tmp_path / "p1.psv").write_text("HR,Temp\n80,37\n")
    with pytest.raises(SystemExit, match=r"p1\.psv is not in the PhysioNet 2019 format"):
        physionet.read(tmp_path / "p1.psv")


def test_scores_match_a_worked_example_with_a_tie():
    labels, scores = np.array([1, 0, 1, 0, 0]), np.array([0.9, 0.5, 0.5, 0.7, 0.1])
    assert score.auroc(labels, scores) == pytest.approx((3 + 1.5) / 6)
    assert score.auprc(labels, scores) == pytest.approx((1 + 2 / 4) / 2)


def test_the_large_model_has_twenty_million_parameters():
    assert 20e6 <= sum(array.size for array in network.initial("20m").values()) < 20.5e6


def test_the_numpy_and_pytorch_trainers_take_the_same_step(model, folder):
    wardround.save_model(network.initial("small"), model)
    answers = []
    for trainer in ("train_numpy.py", "train_torch.py"):
        with Agent([sys.executable, EXAMPLE / trainer, "--data", folder, "--sites", "2"]) as agent:
            agent.give(model, {**SETTINGS, "proximal": 0.5, "weight_decay": 0.05, "steps": 5})
            answers.append((agent.receive()["loss"], agent.update()))
            agent.finish()
    (loss, update), (torch_loss, torch_update) = answers
    assert loss == pytest.approx(torch_loss, rel=1e-4)
    assert np.linalg.norm(update - torch_update) < 1e-3 * np.linalg.norm(update)


def test_the_scoring_script_reads_a_folder(model, folder):
    wardround.save_model(network.initial("small"), model)
    command = [sys.executable, EXAMPLE / "score.py", model, folder]
    expected = score.auroc_of(network.initial("small"), records.Records.of_files(records.files(folder)))
    assert subprocess.check_output(command, text=True).endswith(f"AUROC {expected:.4f}\n")
