"""The precision of a step in which the mean update nearly cancels the server's momentum."""

import numpy as np

from known_issue import known_issue, promise
from scripted import error

MOMENTUM = 0.9
# A smaller model gets 64 bits for each value.
VALUES = 120_000
# Three equal means build up a velocity, and the fourth leaves a thousandth of it.
TRAINER = f"""
times = [1, 1, 1, -0.999 * sum({MOMENTUM}**age for age in (1, 2, 3))][task.version]
new["w"] += 1e-3 * times * draw({VALUES}, site)
"""


@known_issue("cancelled-momentum")
def test_a_step_keeps_its_precision_when_the_mean_cancels_the_momentum(scripted):
    scripted.open(TRAINER)
    optimizer = {"name": "FedAvgM", "momentum": MOMENTUM}
    scripted.play(4, {"w": np.zeros(VALUES, np.float32)}, optimizer=optimizer, clip_norm="none")
    velocity, errors = np.zeros(VALUES), []
    for version in range(1, 5):
        velocity = MOMENTUM * velocity + scripted.mean_update(version)
        errors.append(error(scripted.step(version), velocity))
    assert max(errors[:3]) < 1e-3
    # The promise leaves out the format noise and the version's rounding, which are half a step each.
    rounding = np.linalg.norm(np.spacing(scripted.model(4)["w"])) / np.linalg.norm(velocity)
    promise(errors[3] < 1e-3 + rounding, f"the step is off by {errors[3]:.1e}")
