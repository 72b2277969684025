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
        **_contributors.sums(),
    }


def advance(
    task: wardround.Task,
    derivatives: Callable[[Floats], tuple[Floats, Floats]],
    along: Callable[[Floats, Floats], Callable[[float], float]],
    *,
    began_at_zero: bool = False,
) -> None:
    """One site's round. `along(start, step)` gives the log-likelihood at any fraction of that step.

    With `began_at_zero`, the first diagonal is taken there, even if this study continues another's fit.
    """
    start = beta = task.weights["beta"]
    totals = Totals.of(task.pooled, names_in(task.weights)) if task.pooled else None
    if totals:
        start, beta = totals.next_move(beta)
    score, hessian = (to_floats(it, missing=0.0) for it in derivatives(beta))
    if "gains" in task.sums:
        gains = np.zeros(len(_FRACTIONS))
        if (beta != start).any():
            log_likelihood = along(start, beta - start)
            gains = np.subtract([log_likelihood(it) for it in _FRACTIONS], log_likelihood(0))
            gains = np.fmax(gains, -_wide.LARGEST)
        if gains[0] < -1e20:
            # The next round goes back, and does not use these. They may have overflowed.
            score, hessian = (
                np.nan_to_num(it).clip(-_wide.LARGEST, _wide.LARGEST) for it in (score, hessian)
            )
        if totals:
            first_diagonal = totals.first_diagonal
        elif began_at_zero and beta.any():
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
    _contributors.join(task)
    task.submit({"beta": beta}, partial=True)


@dataclass(frozen=True)
class Totals:
    """A round's pooled sums."""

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

    @staticmethod
    def of(pooled: wardround.Pooled, names: Sequence[str] | None) -> Totals:
        if "gains" not in pooled:
            # These are the plain sums of release 0.4.0, whose limits were 1e12 and 1e15.
            score, hessian = pooled["score"], pooled["hessian"]
            errors = pooled.sites * np.array([1e12 * 2.0**-72, 1e15 * 2.0**-72 if len(score) <= 128 else 1])
            zeros = np.zeros_like(score)
            return Totals(score, hessian, errors[0], errors[1], np.zeros(1), zeros, zeros, names, False)
        score, hessian, gains = (_wide.joined(pooled[name]) for name in ("score", "hessian", "gains"))
        start, diagonal = _wide.joined(pooled["passed_on"]) / _contributors.count(pooled)
        error = pooled.sites * _wide.RESOLUTION
        return Totals(score, hessian, error, error, gains, start, diagonal, names, True)

    def next_move(self, beta: Floats) -> tuple[Floats, Floats]:
        """Where the next step begins and ends, if these totals were made at `beta`."""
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

    def _refusal(self, index: int) -> ValueError:
        column, size = f"column {label(self.names, index)}", self.hessian[index, index]
        if not self.has_step_control:
            return ValueError(
                f"{column} is a combination of the others, or else this study's sums are too coarse for it "
                f"or its steps have overshot. {_SIGN_ANEW}"
            )
        if size < 1e-9 * self.first_diagonal[index]:
            return ValueError(f"{column} predicts the outcome perfectly, so no fit exists; leave it out")
        if size < 1e12 * self.hessian_error:
            return ValueError(
                f"{column} never varies, or its values are below about 1e-15; "
                "leave it out, or have all sites multiply it by the same number"
            )
        return ValueError(
            f"{column} is a combination of the others, or they predict the outcome perfectly together; "
            "leave it out. If its values are merely far from 0, have all sites subtract the same number"
        )


_SIGN_ANEW = "Sign a new study with this release's `regression.terms`, and fit the model again"
