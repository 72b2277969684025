"""Ties are named before they do harm, and count once in the clip. Tensors that move alike share a blur."""

import numpy as np
import pytest

import wardround
from agent import Agent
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


@pytest.mark.parametrize("kept", ["embedding", "w"])
def test_with_noise_both_names_of_an_unnoted_tie_take_the_tensors_own_step(model, kept):
    script = f"""
        for task in wardround.connect(samples=1):
            trained = task.weights["{kept}"] + 0.25
            tied = dict.fromkeys(task.weights, trained)
            task.submit(tied if task.settings["ties"] else task.weights)
    """
    privacy = {"unit": "hospital", "clip": 1, "max_samples": 1, "least_training_s": 1}
    wardround.save_model({"embedding": SHARED, "w": -SHARED}, model)
    with Agent.running(script) as agent:
        agent.give(model, {"ties": True}, privacy=privacy)
        np.testing.assert_allclose(agent.update(), 0.25, atol=1e-6)
        # A script that only sometimes assigns one tensor to the other means to copy it.
        for ties in False, True:
            agent.give(model, {"ties": ties}, privacy=privacy)
            assert (np.abs(agent.update()).max() > 1) == ties
        agent.finish()


def share_of_the_second_step(scripted, lines: str) -> float:
    """The tie starts at zero, so signing cannot see it. The noise between its names is several clips long."""
    scripted.open(f"step = 0.6 * draw(40_000, 0) / np.linalg.norm(draw(40_000, 0))\n{lines}")
    first = {name: np.zeros(40_000, np.float32) for name in ("embedding", "w")}
    scripted.play(2, first, **SHORT_ROUNDS | {"rounds": 2, "privacy": LITTLE_NOISE | {"epsilon": 1000}})
    update = scripted.mean_update(2)
    return scripted.step(2) @ update / (update @ update)


def test_the_noise_between_tied_weights_that_start_at_zero_does_not_use_up_the_clip(scripted):
    assert share_of_the_second_step(scripted, 'new["embedding"] = new["w"]; new["w"] += step') > 0.7


def test_the_agent_refuses_a_false_tie_even_if_its_trainer_does_not(scripted):
    scripted.open("""
        task._model.ties.clear()
        new["w"] += 1e-3 * draw(64, site)
        new["embedding"] -= 1e-3 * draw(64, site)
    """)
    assert not scripted.saves(1, {"embedding": SHARED, "w": SHARED})
    assert any("took different steps" in scripted.log(site) for site in scripted.sites)
