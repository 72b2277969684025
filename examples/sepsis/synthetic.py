"""Made-up stays in intensive care, which differ from hospital to hospital. They have no clinical value.

python synthetic.py FOLDER     writes some as files
"""

import argparse
from pathlib import Path

import numpy as np

import physionet
from physionet import MEASURES, VITALS

# How far sepsis moves each measure, in spreads.
_SIGNS = {"HR": 0.9, "Resp": 0.8, "Temp": 0.9, "MAP": -0.7, "SBP": -0.6, "O2Sat": -0.4, "WBC": 0.9}
_SIGNS |= {"Lactate": 1.0, "Creatinine": 0.5, "BUN": 0.5, "Platelets": -0.5, "pH": -0.5}
_SEPSIS = np.array([_SIGNS.get(name, 0.0) for name in MEASURES])


class Hospital:
    """Has its own size, patients, rate of sepsis, instruments and habits of testing."""

    def __init__(self, number: int) -> None:
        self._random = random = np.random.default_rng([2019, number])
        self.size = int(np.clip(random.lognormal(np.log(70), 0.7), 20, 400))
        self._sepsis_rate = random.uniform(0.08, 0.25)
        self._age = random.normal(62, 6)
        self._surgical = random.uniform(0.1, 0.9)
        self._bias = random.normal(0, 0.3, len(MEASURES))
        self._testing = random.uniform(0.02, 0.12, len(MEASURES))
        self._testing[:VITALS] = random.uniform(0.6, 0.95, VITALS)

    def stays(self, count: int) -> list[np.ndarray]:
        return [self._stay() for _ in range(count)]

    def _stay(self) -> np.ndarray:
        random = self._random
        hours = np.arange(1, random.integers(12, 60))
        septic = random.random() < self._sepsis_rate
        # As in the challenge, a septic stay ends soon after onset, and its last ten hours are positive.
        illness = septic * random.uniform(0.4, 1.6) * np.clip((hours - hours[-1] + 20) / 16, 0, 1)
        label = septic & (hours > hours[-1] - 10)
        shape = (len(hours), len(MEASURES))
        patient = random.normal(0, 0.7, len(MEASURES)) + random.normal(0, 0.1, shape).cumsum(axis=0)
        standard = self._bias + patient + np.outer(illness, _SEPSIS) + random.normal(0, 0.5, shape)
        measured = random.random(shape) < np.outer(1 + 0.3 * illness, self._testing)
        surgical = random.random() < self._surgical
        fixed = [random.normal(self._age, 14), random.integers(2), not surgical, surgical]
        fixed.append(-random.exponential(30))
        values = np.where(measured, physionet.in_units(standard), np.nan)
        return np.column_stack([values, np.tile(fixed, (len(hours), 1)), hours, label])


def main() -> None:
    parser = argparse.ArgumentParser(description="Writes made-up stays in the PhysioNet 2019 format.")
    parser.add_argument("folder", type=Path)
    parser.add_argument("--hospitals", type=int, default=12)
    arguments = parser.parse_args()
    for number in range(arguments.hospitals):
        folder = arguments.folder / f"hospital-{number}"
        folder.mkdir(parents=True, exist_ok=True)
        hospital = Hospital(number)
        for index, stay in enumerate(hospital.stays(hospital.size)):
            physionet.write(folder / f"p{number:03}{index:03}.psv", stay)


if __name__ == "__main__":
    main()
