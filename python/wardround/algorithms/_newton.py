"""Newton's method on pooled sums: what a site adds in a round, and where the next round goes from there.

A whole step can overshoot. So each site also adds how much likelihood its records gain at many fractions
of the step that it has just taken. If a fraction is much better than the whole, the next round goes there.

Sites must get the same bits from the same totals, so this uses no BLAS, whose rounding varies by machine.
"""

from __future__ import annotations

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

import wardround
from wardround._records import to_floats

from . import _contributors, _wide
from ._columns import label, names_in
from ._no_fit import Diagnosis, Margins

Floats = NDArray[np.float64]

LONGEST_STEP = 1e12
"""The most that any study lets a weight move in one round."""

_FRACTIONS = np.ldexp(np.tile([1, 0.75], 40), -np.arange(40).repeat(2))
# A gain of log-likelihood below this may be rounding, and its step is too short to overshoot.
_LEAST_GAIN = 1e-3
# The most that rounding may change a coefficient or its standard error, in standard errors.
_MOST_ERROR = 1e-4


def sums(columns: int) -> dict[str, Any]:
    return {
        "score": _wide.terms(columns),
        # Finite differences leave the two halves unequal, and one half alone has a far worse inverse.
        "hessian": _wide.terms(columns, columns),
        "gains": _wide.terms(len(_FRACTIONS)),
        # Where the last step began, and the Hessian's first diagonal. Each site passes on the same values.
        "passed_on": _wide.terms(2, columns),
        # With these, a refusal can say why no fit exists: see `Margins`.
        "counts": {"shape": [3], "limit": 1e12},
        "column_totals": _wide.terms(2, columns),
        **_contributors.sums(),
    }


def advance(
    task: wardround.Task,
    derivatives: Callable[[Floats], tuple[Floats, Floats]],
    along: Callable[[Floats, Floats], Callable[[float], float]],
    *,
    margins: Margins | None = None,
) -> None:
    """One site's round. `along(start, step)` gives the log-likelihood at any fraction of that step.

    With `margins`, the first diagonal is taken at zero, even if this study continues another's fit.
    """
    start = beta = task.weights["beta"]
    totals = Totals.of(task.pooled, task.weights) if task.pooled else None
    if totals:
        start, beta = totals.next_move()
    score, hessian = (to_floats(it, missing=np.nan) for it in derivatives(beta))
    if "gains" in task.sums:
        gains = np.zeros(len(_FRACTIONS))
        if (beta != start).any():
            log_likelihood = along(start, beta - start)
            at_start, *others = (to_floats(log_likelihood(it), missing=np.nan) for it in (0, *_FRACTIONS))
            _require_known("log-likelihood", at_start)
            gains = np.fmax(np.ravel(others) - at_start, -_wide.LARGEST)
        if gains[0] < -1e20:
            # The next round goes back, and does not use these. They may have overflowed.
            score, hessian = (
                np.nan_to_num(it).clip(-_wide.LARGEST, _wide.LARGEST) for it in (score, hessian)
            )
        _require_known("score", score)
        _require_known("Hessian", hessian)
        if totals:
            first_diagonal = totals.first_diagonal
        elif margins and beta.any():
            first_diagonal = derivatives(np.zeros_like(beta))[1].diagonal()
        else:
            first_diagonal = hessian.diagonal()
        task.add(
            score=_wide.split(score),
            hessian=_wide.split(hessian),
            gains=_wide.split(gains),
            passed_on=_wide.split([start, first_diagonal]),
        )
    else:
        task.add(score=score, hessian=hessian)
    if "counts" in task.sums:
        own = margins or Margins(0, 0, False, np.zeros((2, len(beta))))
        task.add(counts=[own.records, own.events, own.is_cox], column_totals=_wide.split(own.totals))
    _contributors.join(task)
    task.submit({"beta": beta}, partial=True)


def _require_known(name: str, values: Floats) -> None:
    if np.isnan(values).any():
        raise ValueError(
            f"this site's {name} is missing or NaN; fill in or drop the records that have missing values, "
            "and pass a `log_likelihood` if a long step can have caused an overflow"
        )


@dataclass(frozen=True)
class Totals:
    """A round's pooled sums."""

    beta: Floats
    """Where they were made."""
    score: Floats
    hessian: Floats
    score_error: float
    hessian_error: float
    """The most by which the encoding has rounded each value."""
    gains: Floats
    start: Floats
    first_diagonal: Floats
    names: Sequence[str] | None
    has_step_control: bool
    margins: Margins | None = None

    @staticmethod
    def of(pooled: wardround.Pooled, model: wardround.Weights) -> Totals:
        beta, names = model["beta"], names_in(model)
        if "gains" not in pooled:
            # These are the plain sums of release 0.4.0, whose limits were 1e12 and 1e15.
            score, hessian = pooled["score"], pooled["hessian"]
            errors = pooled.sites * np.array([1e12 * 2.0**-72, 1e15 * 2.0**-72 if len(score) <= 128 else 1])
            zeros = np.zeros_like(score)
            return Totals(beta, score, hessian, errors[0], errors[1], np.zeros(1), zeros, zeros, names, False)
        score, hessian, gains = (_wide.joined(pooled[name]) for name in ("score", "hessian", "gains"))
        start, diagonal = _wide.joined(pooled["passed_on"]) / _contributors.count(pooled)
        error = pooled.sites * _wide.RESOLUTION
        records, events, cox_sites = map(int, pooled.get("counts", np.zeros(3)))
        margins = (
            Margins(records, events, cox_sites > 0, _wide.joined(pooled["column_totals"]))
            if records
            else None
        )
        return Totals(beta, score, hessian, error, error, gains, start, diagonal, names, True, margins)

    def next_move(self) -> tuple[Floats, Floats]:
        """Where the next step begins and ends."""
        beta = self.beta
        if self.has_overshot():
            return self.start, self.start + _FRACTIONS[self.gains.argmax()] * (beta - self.start)
        step, covariance = self.solve()
        # A smaller step is mostly rounding.
        if self.is_negligible(step, covariance, 1e-9):
            return beta, beta
        if not self.has_step_control and np.abs(step).max() > 1e6:
            raise ValueError(f"the next step is beyond the study's max_abs_update. {_SIGN_ANEW}")
        return beta, beta + step * min(1, 0.99 * LONGEST_STEP / np.abs(step).max())

    def has_overshot(self) -> bool:
        return bool(self.gains[0] < 0.9 * self.gains.max() - _LEAST_GAIN)

    def is_negligible(self, step: Floats, covariance: Floats, standard_errors: float) -> bool:
        is_within = np.abs(step) <= standard_errors * np.sqrt(covariance.diagonal())
        return bool(is_within.all() and not self.is_long(step).any())

    def is_long(self, step: Floats) -> NDArray[np.bool_]:
        """If a column predicts the outcome perfectly, its steps stay long while its standard error grows."""
        return np.asarray(np.abs(step) * np.sqrt(self.first_diagonal) > 1e-3)

    def solve(self) -> tuple[Floats, Floats]:
        """Newton's step and the covariance. It raises `ValueError` if rounding spoils them."""
        if self.margins:
            self.margins.check(len(self.score))
        # Gauss-Jordan elimination in place, with the score as one more column. It needs no pivoting,
        # because the Hessian is positive definite.
        table, diagonal = np.column_stack([self.hessian, self.score]), self.hessian.diagonal()
        for index in range(len(table)):
            pivot, factors = table[index, index], table[:, index].copy()
            if not pivot > max(1e-12 * diagonal[index], self.hessian_error):
                raise self._refusal(index)
            table[:, index], table[index, index] = 0, 1
            row = table[index] / pivot
            table -= np.outer(factors, row)
            table[index] = row
        step, covariance = table[:, -1], table[:, :-1]
        # First-order bounds on what the encoding's rounding, and that of float64, can change.
        variances, reach = covariance.diagonal(), np.abs(covariance).cumsum(axis=1)[:, -1]
        own_reach = (np.abs(covariance) * np.sqrt(diagonal)).cumsum(axis=1)[:, -1]
        errors = (self.hessian_error * reach**2 + 2.0**-53 * own_reach**2) / (2 * variances)
        errors += self.score_error * reach / np.sqrt(variances)
        if not errors.max() <= _MOST_ERROR:
            raise self._refusal(int(errors.argmax()))
        return step, covariance

    def diagnosis(self) -> Diagnosis:
        return Diagnosis(self.hessian, self.first_diagonal, self.hessian_error, self.names, self.margins)

    def last_step(self) -> Floats:
        """`start` is a mean over the sites, so its last digits may be off even if there was no step."""
        return np.where(np.isclose(self.beta, self.start, rtol=1e-12, atol=1e-40), 0, self.beta - self.start)

    def _refusal(self, index: int) -> ValueError:
        if not self.has_step_control:
            return ValueError(
                f"column {label(self.names, index)} is a combination of the others, or else this study's "
                f"sums are too coarse for it or its steps have overshot. {_SIGN_ANEW}"
            )
        return ValueError(self.diagnosis().of_singular(index, self.last_step(), self.gains[0]))


_SIGN_ANEW = "Sign a new study with this release's `regression.terms`, and fit the model again"
