"""A model in float16 keeps steps that are smaller than its format's."""

import numpy as np
import pytest

STEP = 2.0**-10
TRAINS_IN_FLOAT32 = """
import os, numpy as np, wardround
site = int(os.environ['SITE'][1:])
for task in wardround.connect(samples=100):
    noise = np.random.default_rng([task.version, site]).normal(size=4000)
    task.submit({'w': task.weights['w'].astype('float32') + np.float32(2.0**-10 * (0.3 + 0.2 * noise))})
"""


def moved(scripted, version: int) -> np.ndarray:
    return (scripted.model(version)["w"].astype(float) - 1.25) / STEP


def test_a_float16_model_keeps_what_two_sites_of_five_learn(scripted):
    lines = f'new["w"] += np.float16({STEP}) * ((np.arange(4000) + site) % 5 < 2)'
    scripted.open(lines + '\nnew["b"] += 1e-3 * draw(1000, task.version, site)', samples=[100] * 5)
    scripted.play(10, {"w": np.full(4000, 1.25, np.float16), "b": np.zeros(1000, np.float32)})
    steps = moved(scripted, 10)
    assert steps.mean() == pytest.approx(4, abs=0.2)
    # With the same rounding in every version, each value would have moved by 0 or by 10.
    assert steps.std() < 2


def test_a_float16_model_keeps_the_small_gradients_of_twelve_sites(scripted):
    scripted.open(samples=[100] * 12)
    scripted.write("train.py", TRAINS_IN_FLOAT32)
    scripted.play(5, {"w": np.full(4000, 1.25, np.float16)})
    assert moved(scripted, 5).mean() == pytest.approx(1.5, abs=0.1)
