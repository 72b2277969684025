"""Logistic regression and site-stratified Cox regression, by Newton's method on the pooled score and Hessian.

The result is that of the pooled records. Ten rounds are usually enough.
"""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, Literal

import numpy as np
from numpy.typing import ArrayLike, NDArray

import wardround

Floats = NDArray[np.float64]


@dataclass(frozen=True)
class Fit:
    """The coefficients of greatest likelihood, for the records of so many `sites`."""

    coefficients: Floats
    standard_errors: Floats
    covariance: Floats
    sites: int


def terms(columns: int) -> dict[str, Any]:
    """The study's keys for a model with so many coefficients."""
    return {
        "model": {"beta": np.zeros(columns)},
        "max_abs_update": 1e6,
        "max_samples": 1,
        "clip_norm": "none",
        "sums": {
            "score": {"shape": [columns], "limit": 1e12},
            "hessian": {"shape": [columns, columns], "limit": 1e15},
        },
    }


def logistic(inputs: ArrayLike, labels: ArrayLike) -> None:
    """One site's whole trainer. `inputs` has a row for each record, and a column of ones for an intercept."""
    x, y = _rows(inputs), _flags(labels)

    def derivatives(beta: Floats) -> tuple[Floats, Floats]:
        chance = np.exp(-np.logaddexp(0, -x @ beta))
        return x.T @ (y - chance), (x.T * (chance * (1 - chance))) @ x

    newton(derivatives, samples=len(x))


def cox(
    inputs: ArrayLike, times: ArrayLike, events: ArrayLike, ties: Literal["breslow", "efron"] = "breslow"
) -> None:
    """One site's whole trainer. Each site has its own baseline hazard. `events` is 0 if censored."""
    if ties not in ("breslow", "efron"):
        raise ValueError('ties must be "breslow" or "efron"')
    x, event = _rows(inputs), _flags(events)
    x = x - x.mean(axis=0)
    distinct, time = np.unique(_rows([np.asarray(times)])[0], return_inverse=True)
    # For each event: the index of its time, and the share of the tied events that has left the risk set.
    at = np.sort(time[event == 1])
    gone = (np.arange(len(at)) - np.searchsorted(at, at)) / np.bincount(at)[at] * (ties == "efron")

    def by_time(values: Floats, index: NDArray[np.intp] = time) -> Floats:
        return np.bincount(index, values, len(distinct)).astype(np.float64)

    def at_risk(values: Floats) -> Floats:
        return np.asarray(by_time(values)[::-1].cumsum()[::-1][at] - gone * by_time(values * event)[at])

    def derivatives(beta: Floats) -> tuple[Floats, Floats]:
        risk = np.exp(x @ beta)
        total = at_risk(risk)
        means = np.stack([at_risk(risk * column) / total for column in x.T], axis=1)
        hazard = by_time(1 / total, at).cumsum()[time] - event * by_time(gone / total, at)[time]
        return event @ x - means.sum(axis=0), (x.T * (risk * hazard)) @ x - means.T @ means

    newton(derivatives, samples=len(x))


def newton(derivatives: Callable[[Floats], tuple[Floats, Floats]], *, samples: int) -> None:
    """The trainer for any model. `derivatives` gives this site's score and negative Hessian."""
    for task in wardround.connect(samples=samples):
        beta = task.weights["beta"]
        if task.pooled:
            step, covariance = _step(task.pooled)
            # A smaller step is mostly rounding, which could move some sites' coefficients and not others'.
            if (np.abs(step) > 1e-9 * np.sqrt(covariance.diagonal())).any():
                beta = beta + step
        score, hessian = derivatives(beta)
        task.add(score=score, hessian=hessian)
        task.submit({"beta": beta})


def result(model: wardround.Weights, pooled: wardround.Pooled) -> Fit:
    """The fit in a version. It raises `ValueError` unless the coefficients have converged."""
    step, covariance = _step(pooled)
    errors = np.sqrt(covariance.diagonal())
    if not (np.abs(step) <= 1e-7 * errors).all():
        raise ValueError(
            f"the fit has not converged: its next step is {np.abs(step / errors).max():.2g} standard errors. "
            "Give the study more rounds, and check that no column predicts the outcome perfectly"
        )
    return Fit(model["beta"] + step, errors, covariance, pooled.sites)


def _step(pooled: wardround.Pooled) -> tuple[Floats, Floats]:
    sizes = np.sqrt(pooled["hessian"].diagonal())
    if not (sizes > 0).all() or np.linalg.cond(scaled := pooled["hessian"] / np.outer(sizes, sizes)) > 1e12:
        raise ValueError("a column is a combination of the others, or never varies; leave it out")
    covariance = np.linalg.inv(scaled) / np.outer(sizes, sizes)
    return covariance @ pooled["score"], covariance


def _rows(values: ArrayLike) -> Floats:
    rows = np.asarray(values, np.float64)
    if rows.ndim != 2 or not np.isfinite(rows).all():
        raise ValueError("pass a row of finite numbers for each record; fill in or drop what is missing")
    return rows


def _flags(values: ArrayLike) -> Floats:
    flags = np.asarray(values, np.float64)
    if flags.ndim != 1 or not np.isin(flags, (0, 1)).all():
        raise ValueError("pass one outcome, 0 or 1, for each record")
    return flags
