"""A study's "Table 1": each column's count, mean, standard deviation and quartiles over all sites' records.

Each round counts the values up to some points, which narrows each quartile's interval to a sixteenth.
"""

from __future__ import annotations

from collections.abc import Mapping
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

import wardround

QUANTILES = {"lower_quartile": 0.25, "median": 0.5, "upper_quartile": 0.75}
_CELLS = 16
_ROUNDS = 6


def terms(columns: Mapping[str, Mapping[str, Any]]) -> dict[str, Any]:
    """The study's keys. Each column has its `unit`, and the `range` of its possible values."""
    return {
        "model": {"cell": np.zeros((len(columns), len(QUANTILES)), np.int64)},
        "rounds": _ROUNDS,
        "max_abs_update": {"default": 1, "cell": _CELLS**_ROUNDS},
        "max_samples": 1,
        "settings": {"columns": dict(columns)},
        "sums": {
            "step": {"limit": _ROUNDS},
            "moments": {"shape": [len(columns), 4], "limit": 1e12},
            "up_to": {"shape": [len(columns), len(QUANTILES), _CELLS - 1], "limit": 1e12},
        },
    }


def contribute(values: Mapping[str, ArrayLike]) -> None:
    """One site's whole trainer. NaN is a missing value, so a column that is never measured is all NaN."""
    for task in wardround.connect(samples=1):
        columns = sorted(task.settings["columns"].items())
        shares = [_within_range(name, column, values) for name, column in columns]
        cell = _narrowed(task.weights, task.pooled) if task.pooled else task.weights["cell"]
        points = (cell[..., None] * _CELLS + np.arange(1, _CELLS)) / _CELLS ** (task.step + 1)
        task.add(
            step=task.step + 1,
            moments=[
                [np.isnan(it).sum(), np.isfinite(it).sum(), np.nansum(it), np.nansum(it**2)] for it in shares
            ],
            up_to=[
                np.searchsorted(np.sort(it), own, "right") for it, own in zip(shares, points, strict=True)
            ],
        )
        task.submit({"cell": cell})


def result(
    columns: Mapping[str, Mapping[str, Any]], model: wardround.Weights, pooled: wardround.Pooled
) -> dict[str, dict[str, float]]:
    """The table in a version, with a row for each column. One with under two values has only its counts."""
    shares = (_narrowed(model, pooled) + 0.5) / _CELLS ** (pooled["step"] / pooled.sites)
    table: dict[str, dict[str, float]] = {name: {} for name in columns}
    for name, moments, quantiles in zip(sorted(columns), pooled["moments"], shares, strict=True):
        (low, high), (missing, count, total, squares) = columns[name]["range"], moments
        table[name] = {"count": int(count), "missing": int(missing)}
        if count > 1:
            variance = max(squares - total**2 / count, 0) / (count - 1)
            table[name] |= {
                "mean": low + (high - low) * total / count,
                "deviation": (high - low) * variance**0.5,
            }
            table[name].update(zip(QUANTILES, low + (high - low) * quantiles, strict=True))
    return table


def _narrowed(model: wardround.Weights, pooled: wardround.Pooled) -> NDArray[np.int64]:
    """The index of the finer cell that holds each quantile."""
    ranks = np.outer(pooled["moments"][:, 1], list(QUANTILES.values()))
    return np.asarray(model["cell"] * _CELLS + (pooled["up_to"] < ranks[..., None]).sum(axis=-1))


def _within_range(
    name: str, column: Mapping[str, Any], values: Mapping[str, ArrayLike]
) -> NDArray[np.float64]:
    """A column's values, from 0 at the low end of its range to 1 at the high end."""
    if name not in values:
        raise ValueError(
            f"the study needs the column `{name}`; fill it with NaN if it is never measured here"
        )
    (low, high), own = column["range"], np.asarray(values[name], np.float64)
    if outside := np.count_nonzero((own < low) | (own > high)):
        raise ValueError(
            f"{outside} values of `{name}` are not from {low} to {high} {column['unit']}; "
            "convert them to that unit, or replace them by NaN"
        )
    return np.asarray((own - low) / (high - low))
