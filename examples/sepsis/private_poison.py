"""What one hostile site does to the studies of `private.py`, and what three remedies would do about it.

This is a replay in floats, with continuous noise. The attacker sends the direction that most lowers septic
hours' scores, at a multiple of the longest honest update.

- signs: after the site has committed to its noise, the coordinator gives it a random sign for each value.
  Honest noise is none the worse, and poison in the noise loses its direction. An inquest would still allow
  twelve times the longest honest update beside the noise.
- brake: the coordinator cuts each sum down to a norm that an honest study seldom exceeds.
- tight: `max_samples` is a tenth of a typical site's patients, and not all of them. `private.py` does this.
"""

import argparse
from pathlib import Path

import numpy as np

import private
import records
import score
from records import Records

RHO = {3: 0.1851, 8: 1.0524}
BESIDE_NOISE = 12
ROOMS = {"hospital": (0, 1, 12, 26, 100, 250), "patient": (0, 1, 12)}
"""1 is a hostile trainer. A patched agent has about 30 and 12 here, and more with a larger model."""


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("data", type=Path, help="a folder of .psv files")
    data = parser.parse_args().data
    test = with_bias(records.held_out(data))
    for unit, rooms in ROOMS.items():
        files = records.split(data, private.TUNED[unit]["sites"])
        sites = [Site([with_bias(Records.of_files([path])) for path in site]) for site in files]
        brake = np.percentile(replay(unit, sites, test, 0)[1], 90)
        for room in rooms:
            remedies = {"no remedy": {}, "brake": {"brake": brake}}
            remedies |= {"signs": {"signs": True}} if room > BESIDE_NOISE else {}
            remedies |= {"tight": {"tightness": 10}} if unit == "patient" else {}
            for name, remedy in remedies.items():
                model, _ = replay(unit, sites, test, room, **remedy)
                auroc = score.auroc(test.labels, test.inputs @ model)
                print(f"{unit}, poison of {room} updates, {name}: AUROC {auroc:.3f}", flush=True)


class Site:
    def __init__(self, stays: list[Records]) -> None:
        self.inputs = np.concatenate([stay.inputs for stay in stays])
        self.labels = np.concatenate([stay.labels for stay in stays])
        self.starts = np.cumsum([0] + [len(stay) for stay in stays[:-1]])

    def steps(self, unit: str, model: np.ndarray, random: np.random.Generator) -> np.ndarray:
        """A row for each patient, or one for the hospital."""
        if unit == "patient":
            return -np.add.reduceat(self.errors(model, slice(None))[:, None] * self.inputs, self.starts) / 40
        own = model.copy()
        for rows in random.integers(len(self.labels), size=(20, 128)):
            own -= 0.3 * self.errors(own, rows) @ self.inputs[rows] / 128
        return (own - model)[None]

    def errors(self, model: np.ndarray, rows: np.ndarray | slice) -> np.ndarray:
        return 1 / (1 + np.exp(-(self.inputs[rows] @ model).clip(-30, 30))) - self.labels[rows]


def replay(unit: str, sites: list[Site], test: Records, room: float, signs=False, brake=np.inf, tightness=1):
    """Returns the last model, and the norm of each sum."""
    tuned, random = private.TUNED[unit], np.random.default_rng(0)
    clip, cap = tuned["clip"], 330 if unit == "patient" else 1
    spread = clip * np.sqrt(1.05 * tuned["rounds"] / (2 * RHO[tuned["epsilon"]]) / 0.85)
    wrong = test.inputs[test.labels == 0].mean(axis=0) - test.inputs[test.labels == 1].mean(axis=0)
    longest = clip * cap / tightness
    wrong *= longest / np.linalg.norm(wrong)
    model, velocity, norms = np.append(np.zeros(len(wrong) - 1), -4).astype(np.float32), 0, []
    for _ in range(tuned["rounds"]):
        total = clipped_sum(
            np.array([clipped_sum(site.steps(unit, model, random), clip) for site in sites]), longest
        )
        total = total + spread * random.standard_normal(len(model))
        flips = random.choice([-1, 1], len(model)) if signs else 1
        total += wrong * (min(room, BESIDE_NOISE) + max(room - BESIDE_NOISE, 0) * flips)
        norms.append(np.linalg.norm(total))
        velocity = tuned["momentum"] * velocity + total * min(1, brake / norms[-1]) / (len(sites) * cap)
        model = (model + tuned["rate"] * velocity).astype(np.float32)
    return model, norms


def clipped_sum(rows: np.ndarray, clip: float) -> np.ndarray:
    return np.minimum(1, clip / np.linalg.norm(rows, axis=1).clip(1e-12)) @ rows


def with_bias(some: Records) -> Records:
    return Records(np.pad(some.inputs, ((0, 0), (0, 1)), constant_values=1), some.labels)


if __name__ == "__main__":
    main()
