"""Shows that a crafted model could make a trainer run out of time, and that the package prevents it.

    python examples/sepsis/private_slow_model.py

Many processors are slow to multiply subnormal numbers, and a coordinator that lies can choose weights
that make them. One patient then displaces many others. This runs the package's own sum of clipped gradients
on made-up stays, against a clock of processor time. It does so first as NumPy starts out, and then with
subnormals flushed to zero, as they are in every trainer of a study with the patient as the unit.
"""

import os
import time

os.environ["OPENBLAS_NUM_THREADS"] = "1"

import numpy as np

from wardround._file import Model
from wardround._patients import Privacy, descent
from wardround._steady import flush_subnormals

PATIENTS, FEATURES, UNITS = 200, 40, 256
USUAL_HOURS, TARGET_HOURS = 38, 336
# The study allows this many times what an ordinary model takes.
ROOM = 3
PRIVACY = Privacy("patient", clip=1.0, max_samples=PATIENTS // 10)
TRIES = 15


def main() -> None:
    print("With subnormal numbers:")
    attack()
    flush_subnormals()
    print("With them flushed to zero:")
    attack()
    print("Epsilon allows for a difference of 1.")


def attack() -> None:
    rng = np.random.default_rng(0)
    others = [rng.normal(size=(USUAL_HOURS, FEATURES)).astype(np.float32) for _ in range(PATIENTS)]
    target = rng.normal(size=(TARGET_HOURS, FEATURES)).astype(np.float32)
    target[:, 0] = 9
    ordinary = {name: rng.normal(size=array.shape).astype(np.float32) for name, array in crafted(0).items()}
    usual_s = seconds(ordinary, others)
    print(
        f"Every patient's gradient can be made {seconds(crafted(UNITS), others) / usual_s:.0f} times as slow."
    )

    allowed_s = ROOM * usual_s
    slow_units = next((n for n in range(0, UNITS, 8) if seconds(crafted(n), others) > 1.1 * allowed_s), UNITS)
    model = crafted(slow_units)
    without, with_target = (
        np.median([clips(model, patients, allowed_s) for _ in range(TRIES)])
        for patients in (others, [*others, target])
    )
    print(f"The hospital's sum is {without:.1f} clips without the target, and {with_target:.1f} with it.")


def crafted(slow_units: int) -> dict[str, np.ndarray]:
    """The target turns all units on, and the others only `slow_units`. Those that are on make subnormals."""
    first, bias = np.zeros((FEATURES, UNITS), np.float32), np.full(UNITS, -8e-20, np.float32)
    first[0], bias[:slow_units] = 1e-20, 1e-19
    second = np.full((UNITS, UNITS), 1e-21, np.float32)
    # Each patient adds a little under a tenth of a clip, so that the sum is not cut down.
    return {"first": first, "bias": bias, "second": second, "out": np.array([0.09], np.float32)}


def clips(model: dict[str, np.ndarray], patients: list[np.ndarray], allowed_s: float) -> float:
    """The length of the hospital's sum, if it has that much time."""

    def gradient(stay: np.ndarray) -> dict[str, np.ndarray]:
        hidden = np.maximum(stay @ model["first"] + model["bias"], 0)
        error = np.ones_like(hidden @ model["second"])
        back = (error @ model["second"].T) * (hidden > 0)
        return {"first": stay.T @ back, "bias": back.sum(0), "second": hidden.T @ error, "out": model["out"]}

    deadline = time.thread_time() + allowed_s
    step = descent(
        Model(model, has_order=False), PRIVACY, patients, gradient, lambda: time.thread_time() > deadline
    )
    return float(np.linalg.norm(np.concatenate([part.ravel() for part in step]))) * PRIVACY.max_samples


def seconds(model: dict[str, np.ndarray], patients: list[np.ndarray]) -> float:
    began = time.thread_time()
    clips(model, patients, float("inf"))
    return time.thread_time() - began


if __name__ == "__main__":
    main()
