"""The format of the PhysioNet/Computing in Cardiology Challenge 2019: a file a stay, a row an hour."""

import functools
import json
import os
from pathlib import Path
from typing import NamedTuple

import numpy as np


class Measure(NamedTuple):
    """A typical value and spread in intensive care.

    These are round clinical figures, the same everywhere. `normalize.py` finds the alliance's own, which
    replace them if `SEPSIS_NORMALIZATION` names its file.
    """

    typical: float
    spread: float
    skewed: bool = False
    """Whether `spread` is that of the logarithm."""


MEASURES = {
    "HR": Measure(85, 17),
    "O2Sat": Measure(97, 3),
    "Temp": Measure(37, 0.7),
    "SBP": Measure(122, 23),
    "MAP": Measure(82, 16),
    "DBP": Measure(63, 14),
    "Resp": Measure(18, 5),
    "EtCO2": Measure(33, 8),
    "BaseExcess": Measure(0, 4),
    "HCO3": Measure(24, 4),
    "FiO2": Measure(0.5, 0.2),
    "pH": Measure(7.38, 0.07),
    "PaCO2": Measure(41, 9),
    "SaO2": Measure(94, 10),
    "AST": Measure(45, 1.2, skewed=True),
    "BUN": Measure(18, 0.7, skewed=True),
    "Alkalinephos": Measure(80, 0.6, skewed=True),
    "Calcium": Measure(8.3, 2),
    "Chloride": Measure(106, 6),
    "Creatinine": Measure(1, 0.7, skewed=True),
    "Bilirubin_direct": Measure(0.4, 1.3, skewed=True),
    "Glucose": Measure(128, 0.3, skewed=True),
    "Lactate": Measure(1.8, 0.6, skewed=True),
    "Magnesium": Measure(2, 0.4),
    "Phosphate": Measure(3.5, 1.4),
    "Potassium": Measure(4.1, 0.6),
    "Bilirubin_total": Measure(0.9, 1, skewed=True),
    "TroponinI": Measure(0.2, 2.5, skewed=True),
    "Hct": Measure(31, 5.5),
    "Hgb": Measure(10.4, 2),
    "PTT": Measure(34, 0.4, skewed=True),
    "WBC": Measure(10, 0.5, skewed=True),
    "Fibrinogen": Measure(260, 0.5, skewed=True),
    "Platelets": Measure(185, 0.6, skewed=True),
}
VITALS = 7
"""The first measures, which are taken about hourly."""
COLUMNS = [*MEASURES, "Age", "Gender", "Unit1", "Unit2", "HospAdmTime", "ICULOS", "SepsisLabel"]

_TYPICAL, _SPREAD, _SKEWED = (np.array(field) for field in zip(*MEASURES.values(), strict=True))


def read(path: Path) -> np.ndarray:
    """One stay, with the columns of `COLUMNS`, and NaN where nothing was measured."""
    header, *rows = path.read_text().splitlines() or [""]
    try:
        if header.split("|") != COLUMNS or not rows:
            raise ValueError("it needs the challenge's 41 columns, and at least one row")
        return np.loadtxt(rows, delimiter="|", ndmin=2)
    except ValueError as error:
        raise SystemExit(f"{path} is not in the PhysioNet 2019 format: {error}") from error


def write(path: Path, stay: np.ndarray) -> None:
    np.savetxt(path, stay, fmt="%.5g", delimiter="|", header="|".join(COLUMNS), comments="")


def symmetric(values: np.ndarray) -> np.ndarray:
    """Each of `MEASURES` as it is, or its logarithm if it is skewed."""
    return np.where(_SKEWED, np.log(np.maximum(values, 0.01)), values)


def standardize(values: np.ndarray) -> np.ndarray:
    """Each of `MEASURES` in spreads from its typical value."""
    centres, spreads = _normalization()
    return (symmetric(values) - centres) / spreads


@functools.cache
def _normalization() -> tuple[np.ndarray, np.ndarray]:
    centres, spreads = symmetric(_TYPICAL), _SPREAD.copy()
    if file := os.environ.get("SEPSIS_NORMALIZATION"):
        for name, pooled in json.loads(Path(file).read_text()).items():
            centres[COLUMNS.index(name)], spreads[COLUMNS.index(name)] = pooled["mean"], pooled["spread"]
    return centres, spreads


def in_units(standard: np.ndarray) -> np.ndarray:
    """The inverse of `standardize` with the clinical figures."""
    return np.where(_SKEWED, _TYPICAL * np.exp(standard * _SPREAD * _SKEWED), _TYPICAL + standard * _SPREAD)
