"""Shows that a crafted model can make a trainer run out of time although subnormal numbers are flushed.

    python examples/sepsis/private_slow_exp.py

`torch.exp` is over 100 times as slow on some processors when its result is too small for a normal number.
The network here has one such layer, like the decay in GRU-D, a common model for clinical time series. As in
`private_slow_model.py`, one patient then displaces others. `seconds_each` prevents that.
"""

import logging
import time

import numpy as np
import torch

import wardround
from wardround._file import Model
from wardround._patients import Privacy, descent
from wardround._steady import flush_subnormals

PATIENTS, FEATURES, UNITS = 200, 40, 1024
USUAL_HOURS, TARGET_HOURS = 38, 336
# The study allows this many times what an ordinary model takes.
ROOM = 2
PRIVACY = Privacy("patient", clip=1.0, max_samples=PATIENTS // 10)
TRIES = 15
SLOWEST_INPUT = 95


def main() -> None:
    logging.disable()
    flush_subnormals()
    others = [torch.randn(USUAL_HOURS, FEATURES) for _ in range(PATIENTS)]
    target = torch.randn(TARGET_HOURS, FEATURES)
    target[:, 0] = 9
    usual_s = seconds(torch.nn.Linear(FEATURES, UNITS), others)
    print(f"Every gradient can be made {seconds(crafted(UNITS), others) / usual_s:.1f} times as slow.")

    allowed_s = ROOM * usual_s
    slow = next((n for n in range(0, UNITS, 64) if seconds(crafted(n), others) > 1.1 * allowed_s), UNITS)
    without, with_target = (
        np.median([clips(crafted(slow), patients, allowed_s) for _ in range(TRIES)])
        for patients in (others, [*others, target])
    )
    print(f"The hospital's sum is {without:.1f} clips without the target, and {with_target:.1f} with it.")
    print("Epsilon allows for a difference of 1, which the target's own gradient could use up.")


def crafted(slow_units: int) -> torch.nn.Linear:
    """All units are slow for the target, and only `slow_units` for the others."""
    layer = torch.nn.Linear(FEATURES, UNITS)
    with torch.no_grad():
        layer.weight.zero_()[slow_units:, 0] = 100
        layer.bias.fill_(SLOWEST_INPUT - 900)[:slow_units] = SLOWEST_INPUT
    return layer


def clips(layer: torch.nn.Linear, patients: list[torch.Tensor], allowed_s: float) -> float:
    """The length of the hospital's sum, if it has that much time."""

    def loss(stay: torch.Tensor) -> torch.Tensor:
        # Each patient adds a little under a tenth of a clip, so that the sum is not cut down.
        return torch.exp(-torch.relu(layer(stay))).mean() + 0.09 * layer.bias[0]

    model = Model({name: tensor.numpy() for name, tensor in layer.state_dict().items()}, has_order=False)
    gradient, deadline = wardround.gradient_of(layer, loss), time.thread_time() + allowed_s
    step = descent(model, PRIVACY, patients, gradient, lambda: time.thread_time() > deadline)
    return float(np.linalg.norm(np.concatenate([part.ravel() for part in step]))) * PRIVACY.max_samples


def seconds(layer: torch.nn.Linear, patients: list[torch.Tensor]) -> float:
    began = time.thread_time()
    clips(layer, patients, float("inf"))
    return time.thread_time() - began


if __name__ == "__main__":
    main()
