"""The update of `train_private.py`, worked out for all patients at once. `private_poison.py` runs it.

It is for experiments alone, since one patient could slow all the others down, and a real agent refuses it.
Its first two arguments are the study's `clip` and `max_samples`.
"""

import sys

import numpy as np

import network
import wardround
from records import Records, stays_from_command_line
from train_private import TYPICAL_HOURS


def main() -> None:
    clip, max_samples = float(sys.argv.pop(1)), int(sys.argv.pop(1))
    stays = list(stays_from_command_line(__doc__)[0])
    hours, starts = Records.of_stays(stays), np.cumsum([0] + [len(stay) for stay in stays[:-1]])
    with_bias = np.pad(hours.inputs, ((0, 0), (0, 1)), constant_values=1)
    for task in wardround.connect(samples=len(stays)):
        errors = network.predict(task.weights, hours.inputs) - hours.labels
        gradients = np.add.reduceat(errors[:, None] * with_bias, starts) / TYPICAL_HOURS
        total = np.minimum(1, clip / np.linalg.norm(gradients, axis=1).clip(1e-12)) @ gradients
        step = (-total * clip / max(float(np.linalg.norm(total)), clip * max_samples)).astype(np.float32)
        steps = {"layers.0.weight": step[:-1], "layers.0.bias": step[-1:]}
        task.submit({name: task.weights[name] + part for name, part in steps.items()})


if __name__ == "__main__":
    main()
