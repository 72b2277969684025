"""A study's "Table 1": each column's count, mean, standard deviation and quartiles over all sites' records.

A quartile lies between two of the sorted values, as in NumPy, pandas and R. Each of those is a float64 of
16 hexadecimal digits, and each round finds its next digit, by counting the values below some points.
"""

from __future__ import annotations

import math
import numbers
from collections.abc import Mapping
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

import wardround

from . import _columns, _wide

Floats = NDArray[np.float64]

QUANTILES = {"lower_quartile": 0.25, "median": 0.5, "upper_quartile": 0.75}
_BASE = _DIGITS = 16
# `study restore` uses up rounds.
_SPARE_ROUNDS = 4
_SIGN = np.uint64(1 << 63)


def terms(columns: Mapping[str, Mapping[str, Any]]) -> dict[str, Any]:
    """The study's keys. Each column has its `unit`, and the `range` of its possible values."""
    for name, column in columns.items():
        _check(name, column)
    count, _, names = _columns.signed(sorted(columns))
    sought = (count, len(QUANTILES), 2)
    return {
        "model": {"digits": np.zeros((*sought, _DIGITS), np.int8), "found": np.zeros(1, np.int8), **names},
        "rounds": _DIGITS + _SPARE_ROUNDS,
        # The study uses this room only to repeat the steps that going back has undone.
        "max_rounds": 4 * (_DIGITS + _SPARE_ROUNDS),
        "max_abs_update": {"default": 1, "digits": _BASE, "found": 1},
        "max_samples": 1,
        "clip_norm": "none",
        "optimizer": {},
        "settings": {"columns": dict(columns)},
        "sums": {
            "counts": {"shape": [count, 2], "limit": 1e12},
            "moments": _wide.terms(count, 2),
            "below": {"shape": [*sought, _BASE + 1], "limit": 1e12},
        },
    }


def contribute(values: Mapping[str, ArrayLike]) -> None:
    """One site's whole trainer. A column that is never measured here is all NaN, or missing in any way."""
    # The terms give all sites one weight. A shown site that declared one sample could only score.
    for task in wardround.connect(samples=2, sharded=False):
        model = _current(task.weights)
        columns = [_within_range(name, it, values) for name, it in sorted(task.settings["columns"].items())]
        known = [it[~np.isnan(it)] for it in columns]
        # The last digit stays out of the model, and is counted again in each spare round.
        if task.pooled and model["found"][0] < _DIGITS - 1:
            model["digits"][..., model["found"][0]] = _next_digits(task.pooled)
            model["found"] += 1
        task.add(
            counts=[[len(it), len(whole) - len(it)] for it, whole in zip(known, columns, strict=True)],
            moments=_wide.split(list(map(_moments, known, _centres(model)))),
            below=[
                np.searchsorted(np.sort(_keys(it)), own)
                for it, own in zip(known, _points(model), strict=True)
            ],
        )
        task.submit(model)


def result(
    columns: Mapping[str, Mapping[str, Any]], model: wardround.Weights, pooled: wardround.Pooled
) -> dict[str, dict[str, float]]:
    """The table in a version, with a row for each column. One with under two values has only its counts.

    It raises `ValueError` if the quartiles are not yet known to a ten-thousandth of their spread.
    """
    if (signed := _columns.names_in(_current(model))) != sorted(columns):
        raise ValueError(f"pass the columns that the study signed, which are {signed}")
    points, digits, ranks = _points(model), _next_digits(pooled)[..., None], _ranks(pooled)
    least = _values(np.take_along_axis(points, digits, -1)[..., 0])
    most = _values(np.take_along_axis(points, digits + 1, -1)[..., 0] - np.uint64(1))
    is_found = (pooled["below"][..., 0] <= ranks) & (ranks < pooled["below"][..., -1])
    moments, centres = _wide.joined(pooled["moments"]), _centres(model)
    table: dict[str, dict[str, float]] = {name: {} for name in columns}
    for index, name in enumerate(sorted(columns)):
        (count, missing), (total, squares) = pooled["counts"][index], moments[index]
        table[name] = {"count": int(count), "missing": int(missing)}
        if count < 2:
            continue
        if not is_found[index].all():
            raise ValueError(f"the values of `{name}` changed during the study; run it anew on fixed records")
        spread = max(least[index, -1, 0] - most[index, 0, 1], 0)
        if not (most[index] - least[index] <= 1e-4 * spread).all():
            raise ValueError(
                f"the quartiles of `{name}` are not known yet; the study needs up to "
                f"{_DIGITS - 1 - model['found'][0]} more rounds"
            )
        rounding = pooled.sites * _wide.RESOLUTION
        # The centre lacks its last digit, so even equal values are a little way from it.
        is_constant = (squares + rounding) / count <= (1e-13 * centres[index]) ** 2
        if squares < 1e9 * rounding and (total or spread) and not is_constant:
            raise ValueError(f"the values of `{name}` differ by under about 1e-17; use a smaller unit")
        table[name]["mean"] = float(centres[index] + total / count)
        table[name]["deviation"] = math.sqrt(max(squares - total**2 / count, 0) / (count - 1))
        for (key, share), (lower, upper) in zip(QUANTILES.items(), least[index], strict=True):
            table[name][key] = float(lower + (count - 1) * share % 1 * (upper - lower))
    return table


def _check(name: str, column: Any) -> None:
    if not isinstance(column, Mapping) or not isinstance(column.get("unit"), str):
        raise ValueError(f'give `{name}` a unit and a range, as in {{"unit": "years", "range": [0, 120]}}')
    ends = np.ravel(np.array(column.get("range"), object))
    is_pair = len(ends) == 2 and all(isinstance(it, numbers.Real) and math.isfinite(it) for it in ends)
    if not (is_pair and ends[0] < ends[1]):
        raise ValueError(
            f"the range of `{name}` is {column.get('range')!r}; "
            "give two finite numbers with decimal points, the lower first, as in [0.5, 30]"
        )


def _current(model: wardround.Weights) -> wardround.Weights:
    if "digits" not in model:
        raise ValueError(
            "this study has the terms of release 0.4.0, whose quartiles and deviations can be wrong. "
            "Sign a new study with this release's `table_one.terms`, and run that"
        )
    return model


def _within_range(name: str, column: Mapping[str, Any], values: Mapping[str, ArrayLike]) -> Floats:
    _check(name, column)
    if not _columns.has_column(values, name):
        raise ValueError(
            f"the study needs the column `{name}`; fill it with NaN if it is never measured here"
        )
    (low, high), own = column["range"], _columns.column(values, name)
    if own.ndim != 1:
        raise ValueError(f"column `{name}` has the shape {own.shape}; pass one value for each record")
    if outside := np.count_nonzero((own < low) | (own > high)):
        raise ValueError(
            f"{outside} values of `{name}` are not from {low} to {high} {column['unit']}; "
            "convert them to that unit, or replace them by NaN"
        )
    return own


def _ranks(pooled: wardround.Pooled) -> Floats:
    """The places among the sorted values, from 0, of the two that are nearest to each quartile."""
    places = np.outer(pooled["counts"][:, 0] - 1, list(QUANTILES.values()))
    return np.stack([np.floor(places), np.ceil(places)], axis=-1)


def _next_digits(pooled: wardround.Pooled) -> NDArray[np.intp]:
    return np.asarray((pooled["below"][..., 1:-1] <= _ranks(pooled)[..., None]).sum(axis=-1))


def _points(model: wardround.Weights) -> NDArray[np.uint64]:
    """For each value that is sought: the least key with each next digit, and the key after all those."""
    places = np.uint64(_BASE) ** np.arange(_DIGITS, dtype=np.uint64)[::-1]
    first = (model["digits"].astype(np.uint64) * places).sum(axis=-1, keepdims=True)
    points = first + places[model["found"][0]] * np.arange(_BASE + 1, dtype=np.uint64)
    # Beyond the greatest key, the last point has wrapped around.
    points[..., -1][points[..., -1] == 0] = np.iinfo(np.uint64).max
    return np.asarray(points)


def _centres(model: wardround.Weights) -> Floats:
    """What is known of each median, rounded towards 0. Squares about it lose no digits in the variance."""
    points = _points(model)[:, 1, 0]
    least, most = _values(points[:, 0]), _values(points[:, -1] - np.uint64(1))
    return np.where(least > 0, least, np.where(most < 0, most, 0))


def _moments(values: Floats, centre: float) -> list[float]:
    return [(values - centre).sum(), np.square(values - centre).sum()]


def _keys(values: Floats) -> NDArray[np.uint64]:
    """Whole numbers that sort as the values do. Adding 0 turns -0 into 0."""
    bits = (values + 0.0).view(np.uint64)
    return np.where(bits >= _SIGN, ~bits, bits | _SIGN)


def _values(keys: NDArray[np.uint64]) -> Floats:
    return np.where(keys >= _SIGN, keys ^ _SIGN, ~keys).view(np.float64)
