"""Logistic regression and site-stratified Cox regression, by Newton's method on the pooled score and Hessian.

The result is that of the pooled records. Ten rounds are usually enough, and strong factors need more.
"""

from __future__ import annotations

import functools
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from typing import Any, Literal

import numpy as np
from numpy.typing import ArrayLike, NDArray

import wardround

from . import _columns, _newton
from ._no_fit import Margins

Floats = NDArray[np.float64]


@dataclass(frozen=True)
class Fit:
    """The coefficients of greatest likelihood, for the records of so many `sites`."""

    coefficients: Floats
    standard_errors: Floats
    covariance: Floats
    sites: int


def terms(columns: int | Iterable[str]) -> dict[str, Any]:
    """The study's keys for a model with a coefficient for each of these columns, in this order.

    Sites can pass tables only if the columns have names. With a number, they must pass plain arrays.
    """
    count, settings, names = _columns.signed(columns)
    return {
        "model": {"beta": np.zeros(count), **names},
        "max_abs_update": {"default": 1, "beta": _newton.LONGEST_STEP},
        "max_samples": 1,
        "clip_norm": "none",
        "optimizer": {},
        "sums": _newton.sums(count),
    } | ({"settings": settings} if settings else {})


def logistic(inputs: Any, labels: ArrayLike) -> None:
    """One site's whole trainer. `inputs` has a row for each record, and a column of ones for an intercept."""
    outcomes = _columns.outcomes(labels, inputs)
    _train(inputs, functools.partial(_Logistic, outcomes), len(outcomes))


def cox(
    inputs: Any, times: ArrayLike, events: ArrayLike, ties: Literal["breslow", "efron"] = "breslow"
) -> None:
    """One site's whole trainer. Each site has its own baseline hazard. `events` is 0 if censored."""
    if ties not in ("breslow", "efron"):
        raise ValueError('ties must be "breslow" or "efron"')
    ends = _columns.beside(times, inputs, allows_times=True)
    if not np.isfinite(ends).all():
        raise ValueError("pass a finite time for each record; fill in or drop what is missing")
    _columns.check_order(times, events)
    _train(inputs, functools.partial(_Cox, ends, _columns.outcomes(events, inputs), ties), len(ends))


def newton(
    derivatives: Callable[[Floats], tuple[Floats, Floats]],
    *,
    samples: int,
    log_likelihood: Callable[[Floats], float] | None = None,
) -> None:
    """The trainer for any model. `derivatives` gives this site's score and negative Hessian.

    With this site's `log_likelihood`, a step that overshoots is shortened. Without it, every step is whole.
    """

    def along(start: Floats, step: Floats) -> Callable[[float], float]:
        return lambda fraction: log_likelihood(start + fraction * step) if log_likelihood else 0.0

    for task in wardround.connect(samples=samples, sharded=False):
        _newton.advance(task, derivatives, along)


def result(model: wardround.Weights, pooled: wardround.Pooled) -> Fit:
    """The fit in a version. It raises `ValueError` if that has not converged, or if rounding spoils it."""
    totals = _newton.Totals.of(pooled, model)
    if totals.has_overshot():
        raise ValueError("the fit has not converged: its last step overshot. Give the study more rounds")
    step, covariance = totals.solve()
    errors = np.sqrt(covariance.diagonal())
    if np.abs(step).max() > _newton.LONGEST_STEP:
        raise ValueError(
            f"the fit has not converged: a coefficient moves by at most {_newton.LONGEST_STEP:g} in a round. "
            f"Have all sites multiply column {_columns.label(totals.names, int(np.abs(step).argmax()))} "
            "by the same large number"
        )
    if not totals.is_negligible(step, covariance, 1e-7):
        is_long, distance = totals.is_long(step), np.abs(step / errors).max()
        if is_long.any() and distance <= 1e-4:
            raise ValueError(f"the fit has not converged: {totals.diagnosis().of_growing(step)}")
        # Near a fit, each step is far shorter than the last.
        if distance < 1 and (is_long & (np.abs(step) > 0.5 * np.abs(totals.last_step()))).any():
            raise ValueError(
                f"the fit has not converged, and its steps do not shrink. Probably "
                f"{totals.diagnosis().of_growing(step)}. If that is only nearly so, add more rounds"
            )
        raise ValueError(
            f"the fit has not converged: its next step is {distance:.2g} standard errors. "
            "Give the study more rounds, and check that no column predicts the outcome perfectly"
        )
    # Finite differences and float32 leave a true Hessian far more symmetric than this.
    sizes = np.sqrt(np.abs(totals.hessian.diagonal()))
    if (np.abs(totals.hessian - totals.hessian.T) > 0.1 * np.outer(sizes, sizes)).any():
        raise ValueError(
            "the sites' matrix is not symmetric, so its inverse is no covariance. Have `derivatives` return "
            "the negative Hessian, with shorter steps if it takes finite differences"
        )
    return Fit(model["beta"] + step, errors, (covariance + covariance.T) / 2, pooled.sites)


def _train(inputs: Any, model_of: Callable[[Floats], _Logistic | _Cox], samples: int) -> None:
    model = None
    for task in wardround.connect(samples=samples, sharded=False):
        model = model or model_of(_columns.in_signed_order(inputs, task, len(task.weights["beta"])))
        _newton.advance(task, model.derivatives, model.along, margins=model.margins)


class _Logistic:
    def __init__(self, labels: Floats, inputs: Floats) -> None:
        self._x, self._signs = inputs, 2 * labels - 1
        totals = np.array([inputs.sum(axis=0), np.square(inputs).sum(axis=0) / 4])
        self.margins = Margins(len(labels), int(labels.sum()), False, totals)

    def derivatives(self, beta: Floats) -> tuple[Floats, Floats]:
        margins = self._signs * (self._x @ beta)
        right, wrong = np.exp(-np.logaddexp(0, -margins)), np.exp(-np.logaddexp(0, margins))
        return self._x.T @ (self._signs * wrong), (self._x.T * (right * wrong)) @ self._x

    def along(self, start: Floats, step: Floats) -> Callable[[float], float]:
        margins, change = self._signs * (self._x @ start), self._signs * (self._x @ step)
        return lambda fraction: -np.logaddexp(0, -margins - fraction * change).sum()


class _Cox:
    """Each risk is taken relative to the greatest that is still at risk at the time, so none overflows."""

    def __init__(self, times: Floats, events: Floats, ties: str, inputs: Floats) -> None:
        self.margins = Margins(len(events), int(events.sum()), True, np.zeros((2, inputs.shape[1])))
        # A record that ends before the first event is in no risk set.
        is_used = times >= times[events == 1].min(initial=np.inf)
        x, self._events = inputs[is_used], events[is_used]
        # Unlike a mean, a median leaves exact zeros in a column that never varies.
        self._x = x - np.median(x, axis=0) if len(x) else x
        distinct, self._time = np.unique(times[is_used], return_inverse=True)
        self._times = len(distinct)
        # For each event: the index of its time, and the share of the tied events that has left the risk set.
        self._at = at = np.sort(self._time[self._events == 1])
        self._gone = (np.arange(len(at)) - np.searchsorted(at, at)) / np.bincount(at)[at] * (ties == "efron")

    def derivatives(self, beta: Floats) -> tuple[Floats, Floats]:
        x, at, time = self._x, self._at, self._time
        risk, levels = self._risks(x @ beta)
        total = self._at_risk(risk, levels)
        means = np.stack([self._at_risk(risk * column, levels) / total for column in x.T], axis=1)
        hazard = _running_sum(self._by_time(1 / total, at), -levels)[time]
        hazard -= self._events * self._by_time(self._gone / total, at)[time]
        return self._events @ x - means.sum(axis=0), (x.T * (risk * hazard)) @ x - means.T @ means

    def along(self, start: Floats, step: Floats) -> Callable[[float], float]:
        first, change = self._x @ start, self._x @ step

        def log_likelihood(fraction: float) -> float:
            predictors = first + fraction * change
            risk, levels = self._risks(predictors)
            own = self._events @ (predictors - levels[self._time])
            return float(own - np.log(self._at_risk(risk, levels)).sum())

        return log_likelihood

    def _risks(self, predictors: Floats) -> tuple[Floats, Floats]:
        """Each record's risk over the exponential of its time's level, and those levels."""
        greatest = np.full(self._times, -np.inf)
        np.maximum.at(greatest, self._time, predictors)
        # Few different levels make the running sums quick.
        levels = 200 * np.rint(np.maximum.accumulate(greatest[::-1])[::-1] / 200)
        return np.exp(predictors - levels[self._time]), levels

    def _at_risk(self, values: Floats, levels: Floats) -> Floats:
        later = _running_sum(self._by_time(values, self._time)[::-1], levels[::-1])[::-1]
        tied = self._by_time(values * self._events, self._time)
        return np.asarray(later[self._at] - self._gone * tied[self._at])

    def _by_time(self, values: Floats, index: NDArray[np.intp]) -> Floats:
        return np.bincount(index, values, self._times).astype(np.float64)


def _running_sum(values: Floats, levels: Floats) -> Floats:
    """The running sum of values whose units are the exponentials of `levels`, which never fall."""
    sums, begins = values.copy(), np.flatnonzero(np.diff(levels, prepend=-np.inf))
    for begin, end in zip(begins, [*begins[1:], len(values)], strict=False):
        if begin:
            sums[begin] += sums[begin - 1] * np.exp(levels[begin - 1] - levels[begin])
        sums[begin:end] = sums[begin:end].cumsum()
    return sums
