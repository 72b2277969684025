"""What the model sees in each hour of a stay. No feature looks into the future."""

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from physionet import MEASURES, VITALS, standardize

COUNT = 4 * len(MEASURES) + 5 * VITALS + 12

# Vital signs are nearly always fresh and frequent, so that is their zero.
_IS_VITAL = 1.0 * (np.arange(len(MEASURES)) < VITALS)


def of_stay(stay: np.ndarray) -> np.ndarray:
    """A row of `COUNT` features, each of about unit size, for every hour."""
    values = standardize(stay[:, : len(MEASURES)]).clip(-4, 4)
    measured = ~np.isnan(values)
    hours = np.arange(len(stay))[:, None]
    last_hour = np.maximum.accumulate(np.where(measured, hours, -1))
    ever = last_hour >= 0
    latest = np.nan_to_num(np.take_along_axis(values, last_hour.clip(0), axis=0))
    # That a test was ordered, and how often, says nearly as much as its result.
    freshness = ever * np.exp((last_hour - hours) / 8)
    rate = np.sqrt(measured.cumsum(axis=0) / (hours + 1))
    tests = [latest, ever - _IS_VITAL, 2 * (freshness - _IS_VITAL), 2 * (rate - _IS_VITAL)]
    return np.hstack([*tests, *_trends(latest[:, :VITALS]), _context(stay)], dtype=np.float32)


def _trends(vitals: np.ndarray) -> list[np.ndarray]:
    day = sliding_window_view(np.pad(vitals, ((23, 0), (0, 0)), mode="edge"), 24, axis=0)
    recent = day[..., -6:]
    change = recent.mean(axis=-1) - day.mean(axis=-1)
    return [recent.mean(axis=-1), 2 * change, day.max(axis=-1) - 1, day.min(axis=-1) + 1, recent.std(axis=-1)]


def _context(stay: np.ndarray) -> np.ndarray:
    age, gender, medical, surgical, admitted, hour = stay[:, len(MEASURES) : -1].T
    waited = np.log1p(np.maximum(-admitted, 0))
    columns = [(age - 62) / 16, gender - 0.5, medical, surgical, np.isnan(medical), waited / 2 - 1]
    columns += [waited < 0.1, np.log1p(hour) - 3]
    columns += [2 * np.clip((hour - start) / 12, 0, 1) for start in (36, 48, 60)] + [2 * np.exp(-hour / 6)]
    return np.nan_to_num(np.stack(columns, axis=1))
