"""The precision of a step in which the mean update nearly cancels the server's momentum."""

import numpy as np
import pytest

from scripted import error

MOMENTUM = 0.9
# A smaller model gets 64 bits for each value.
VALUES = 120_000
# Three equal means build up a velocity, and the fourth leaves only a share of it.
TRAINER = """
times = [1, 1, 1, -(1 - 1 / {fall}) * sum({momentum}**age for age in (1, 2, 3))][task.version]
new["w"] += 1e-3 * times * draw({values}, site)
"""


@pytest.mark.parametrize("fall", [300, 100_000])
def test_a_step_that_cancels_the_momentum_errs_by_a_small_share_of_the_earlier_steps(scripted, fall):
    scripted.open(TRAINER.format(fall=fall, momentum=MOMENTUM, values=VALUES))
    optimizer = {"name": "FedAvgM", "momentum": MOMENTUM}
    scripted.play(4, {"w": np.zeros(VALUES, np.float32)}, optimizer=optimizer, clip_norm="none")
    velocities = [np.zeros(VALUES)]
    for version in range(1, 5):
        velocities.append(MOMENTUM * velocities[-1] + scripted.mean_update(version))
    assert all(error(scripted.step(version), velocities[version]) < 1e-3 for version in (1, 2, 3))
    # Up to a 300-fold fall, that is the precision of the step itself.
    allowed = 1e-3 * np.linalg.norm(MOMENTUM * velocities[3]) / 300
    assert np.linalg.norm(scripted.step(4) - velocities[4]) < allowed
    assert error(scripted.model(4)["w"], sum(velocities)) < 1e-3
