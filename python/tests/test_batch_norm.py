"""Batch normalization under Flower, where tensors have numbers for names."""

import sys

import numpy as np
import pytest

import batch_norm_site
import study
import wardround.flower
from alliance import SMALLEST_STUDY
from batch_norm_site import Client
from cluster import Cluster
from test_privacy import HOSPITAL, SHORT_ROUNDS

SITES, ROUNDS = 3, 3
VARIANCE = "3"


@pytest.mark.parametrize("optimizer", ["FedAvg", "FedAvgM"])
def test_a_flower_clients_numbered_variances_are_the_plain_mean(model, optimizer):
    wardround.flower.save_model(Client(), model)
    keys = {"rounds": ROUNDS, "optimizer": {"name": optimizer}}
    keys |= {"running_variances": [VARIANCE]} if optimizer == "FedAvg" else {"buffers": ["2", VARIANCE]}
    limits = {"max_abs_update": {"default": 1.0, "2": 1e3, VARIANCE: 1e5, "4": 10}}
    mean = np.mean([Client(site).records.double().var(0).numpy() for site in range(SITES)], axis=0)
    with Cluster(model.parent, study.write(model.parent, SMALLEST_STUDY | keys | limits), SITES) as cluster:
        for site in range(SITES):
            cluster.start_site(site, [sys.executable, batch_norm_site.__file__, str(site)])
        assert max(cluster.versions()) == ROUNDS
        for version in range(1, ROUNDS + 1):
            saved = cluster.model(version)[VARIANCE]
            assert saved.min() >= 0
            np.testing.assert_allclose(saved, mean, rtol=1e-4, atol=3e-7)


STEP = -0.003
TRAINER = f"""
import sys, numpy as np, wardround
for task in wardround.connect(samples=1):
    own = np.random.default_rng(0).normal(0, 1e-4, task.weights["1"].shape) * (int(sys.argv[1]) - 1)
    task.weights["1"] += {STEP} + own
    task.submit(task.weights)
"""


def last_version(folder, first: list[np.ndarray], **keys) -> wardround.Weights:
    """Runs a study of numbered tensors. The sites move only the tensor `1`, by `STEP` in the mean."""
    model = {str(number): array.astype(np.float32) for number, array in enumerate(first)}
    command = [sys.executable, "-c", TRAINER, "{site}"]
    keys = SMALLEST_STUDY | {"model": model, "rounds": 1} | keys
    return wardround.simulate(command, keys, dir=folder / "trial", quiet=True).model


def error_of_one_step(folder, before: np.ndarray, **keys) -> float:
    """The sites leave the tensor `1` above zero, and the server's learning rate takes it below."""
    first = [before, np.full(4, 0.004), np.zeros(4)]
    saved = last_version(folder, first, optimizer={"name": "FedAvg", "learning_rate": 2.0}, **keys)["1"]
    return float(np.abs((saved - 0.004) / (2 * STEP) - 1).max())


def test_a_numbered_bias_that_starts_above_zero_gets_the_optimizers_step(tmp_path):
    assert error_of_one_step(tmp_path, before=np.ones((4, 4)), buffers=[]) < 1e-3


def test_a_numbered_scale_that_looks_like_a_variance_gets_the_optimizers_step(tmp_path):
    before = np.array([-1, 1, -1, 1])
    with pytest.raises(Exception, match="buffers = "):
        error_of_one_step(tmp_path / "unsaid", before)
    assert error_of_one_step(tmp_path, before, buffers=[]) < 1e-3


def test_noise_is_refused_for_shared_variances_even_if_they_are_numbered(tmp_path):
    """The layer is pretrained and has no counter, as in Keras."""
    layer = [np.linspace(-1, 1, 64)] * 3 + [np.logspace(-4, 0, 64)]
    keys = SHORT_ROUNDS | {"privacy": HOSPITAL, "tied": {}}
    with pytest.raises(Exception, match=r'running_variances = \["3"]` and `running_means = \["2"]'):
        last_version(tmp_path / "unsaid", layer, **keys)
    keys["running_variances"] = ["3"]
    with pytest.raises(Exception, match=r'frozen = \["2", "3"]'):
        last_version(tmp_path / "shared", layer, **keys)
    saved = last_version(tmp_path, layer, frozen=["2", "3"], **keys)["3"]
    np.testing.assert_array_equal(saved, layer[3].astype(np.float32))


LAYER = {"bn/mean": np.zeros(256, np.float32), "bn/var": np.ones(256, np.float32)}


def test_a_study_that_blurs_must_name_its_variances_and_then_gets_their_mean(scripted):
    scripted.open('new["bn/var"] = 0.04 + 5e-4 * draw(256, site)')
    keys = {"blur": ["*"], "max_abs_update": {"default": 1, "bn/var": 1000}}
    assert not scripted.sign(LAYER, **keys)
    assert scripted.saves(1, LAYER, running_variances=["bn/var"], running_means=["bn/mean"], **keys)
    assert np.abs(scripted.model(1)["bn/var"] / 0.04 - 1).max() < 0.1


def test_blurring_takes_no_buffer_below_zero(scripted):
    scripted.open('new["energy"] = 0.04 + 5e-4 * draw(256, site)')
    first = {"energy": np.ones(256, np.float32)}
    assert scripted.saves(1, first, blur=["*"], buffers=["energy"], max_abs_update=1000)
    saved = scripted.model(1)["energy"]
    assert saved.min() > 0
    assert saved.mean() == pytest.approx(0.04, abs=0.005)


def test_a_running_mean_whose_name_says_nothing_is_asked_for_and_gets_the_plain_mean(scripted):
    scripted.open("new = {name: 80 + draw(256, site, len(name)) for name in new}")
    keys = {"optimizer": {"name": "FedAdam"}, "running_variances": ["bn/var"], "max_abs_update": 1000}
    assert not scripted.sign(LAYER, **keys)
    assert not scripted.sign(LAYER, running_variances=["bn/var"], blur=["*"])
    assert scripted.saves(1, LAYER, buffers=["bn/mean"], **keys)
    assert scripted.model(1)["bn/mean"].mean() == pytest.approx(80, abs=1)
