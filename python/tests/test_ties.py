"""Ties are named before they do harm, and count once in the clip. Tensors that move alike share a blur."""

import numpy as np
import pytest

from test_privacy import HOSPITAL, SHORT_ROUNDS
from test_special_tensors import two_copies

SHARED = np.random.default_rng(1).normal(size=64).astype(np.float32)
STEP_NEAR_THE_CLIP = """
step = draw(64, 0) / np.linalg.norm(draw(64, 0))
new["embedding"] = new["w"] = new["w"] + 0.95 * step
"""
LITTLE_NOISE = {"unit": "hospital", "epsilon": 10000, "delta": 1e-6, "clip": 1.0}


@pytest.mark.parametrize("terms", [{"clip_norm": 1.0}, SHORT_ROUNDS | {"rounds": 1, "privacy": LITTLE_NOISE}])
def test_a_noted_tie_counts_once_in_the_clip(scripted, terms):
    scripted.open(STEP_NEAR_THE_CLIP)
    scripted.play(1, {"embedding": SHARED, "w": SHARED}, **terms)
    update = scripted.mean_update(1)
    assert scripted.step(1) @ update / (update @ update) == pytest.approx(1, abs=0.05)
    np.testing.assert_array_equal(*scripted.model(1).values())


def test_the_copies_of_a_tensor_do_not_show_which_rows_a_site_has_blurred(scripted):
    scripted.open("""
        step = draw((100, 16), site)
        if site == 0:
            step = np.sign(step) * (np.arange(100) < 20)[:, None]
        new["embedding"] = new["w"] = new["w"] + 0.01 * step
    """)
    first = np.random.default_rng(9).normal(0, 0.02, (100, 16)).astype(np.float32)
    scripted.play(2, {"embedding": first, "w": first.copy()}, blur=["*"])
    assert "which this site blurs" in scripted.log("s0")
    for version in (1, 2):
        assert np.abs(np.subtract(*scripted.model(version).values())).max() < 1e-5


def test_with_noise_two_copies_are_signed_only_with_their_tie_and_then_stay_equal(scripted):
    first, terms = two_copies(scripted), SHORT_ROUNDS | {"rounds": 2, "privacy": HOSPITAL}
    assert not scripted.sign(first, **terms)
    scripted.play(2, first, tied={"embedding": "w"}, **terms)
    np.testing.assert_array_equal(*scripted.model(2).values())


def test_the_agent_refuses_a_false_tie_even_if_its_trainer_does_not(scripted):
    scripted.open("""
        task._model.ties.clear()
        new["w"] += 1e-3 * draw(64, site)
        new["embedding"] -= 1e-3 * draw(64, site)
    """)
    assert not scripted.saves(1, {"embedding": SHARED, "w": SHARED})
    assert any("took different steps" in scripted.log(site) for site in scripted.sites)


def test_tied_weights_that_start_at_zero_must_be_named_so_that_noise_does_not_use_up_the_clip(scripted):
    first = {name: np.zeros_like(array) for name, array in two_copies(scripted).items()}
    terms = SHORT_ROUNDS | {"rounds": 2, "privacy": HOSPITAL}
    assert not scripted.sign(first, **terms)
    scripted.play(2, first, tied={"embedding": "w"}, **terms)
    given, new = (scripted.noted(kind, 1, 0) for kind in ("given", "new"))
    assert np.linalg.norm(new["embedding"] - given["embedding"]) <= HOSPITAL["clip"]
