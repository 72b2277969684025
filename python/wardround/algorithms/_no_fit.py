"""Says why the pooled records have no fit. It only words errors, so machines may round it differently."""

from __future__ import annotations

from collections.abc import Iterable, Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from ._columns import label, require_both_outcomes

Floats = NDArray[np.float64]

_MOST_NAMED = 6


@dataclass(frozen=True)
class Margins:
    """What the records add up to. A model of one's own has none, nor has a study of an earlier release."""

    records: int
    events: int
    is_cox: bool
    totals: Floats
    """In a logistic regression, each column's sum, and a quarter of the sum of its squares."""

    def check(self, columns: int) -> None:
        if self.is_cox and not self.events:
            raise ValueError(
                f"all {self.records} records are censored, so there are no events and no fit exists; "
                "check that `events` is 1 for an event, or include more sites or a longer follow-up"
            )
        if not self.is_cox:
            require_both_outcomes(self.records, self.events)
        if self.records <= columns:
            raise ValueError(
                f"the sites have only {self.records} records for {columns} columns, which is too few for a "
                "fit; use fewer columns, or include more sites"
            )


@dataclass(frozen=True)
class Diagnosis:
    hessian: Floats
    first_diagonal: Floats
    """The mean of the sites' diagonals before any step."""
    resolution: float
    names: Sequence[str] | None
    margins: Margins | None

    def of_singular(self, index: int, last_step: Floats, last_gain: float) -> str:
        """Why the Hessian cannot be inverted. The elimination has failed at `index`."""
        diagonal, column = self.hessian.diagonal(), self._named([index])
        if self.margins is None and self._is_indefinite():
            return (
                "the sites' matrix is not positive definite; have `derivatives` return the negative Hessian "
                "of a concave log-likelihood, or the Fisher information"
            )
        if abs(self.first_diagonal[index]) < 1e12 * self.resolution:
            return self._of_flat(index)
        if last_step.any() and (diagonal < 1e-6 * self.first_diagonal).any():
            return self.of_growing(last_step)
        partners, is_exact = self._dependent(index)
        if last_step.any() and (is_exact or abs(last_gain) < 1e-3):
            # The columns were independent so far, so the records in which they differ have lost their weight.
            return self.of_growing(last_step)
        varying = [it for it in partners if not self._is_constant()[it]]
        if not varying:
            return (
                f"{self._named(partners)} never vary, so each is an intercept; keep only one of them. If one "
                "does vary, by under 1e-7 of its size, have all sites subtract the same number from it"
            )
        if len(varying) == 1 < len(partners):
            return (
                f"{self._named(varying)} hardly varies beside its distance from 0; "
                "have all sites subtract the same number from it, or leave it out"
            )
        others = [it for it in partners if it != index]
        where = " within each site, apart from a constant" if self._is_cox() else ""
        return (
            f"{column} is {'' if is_exact else 'nearly '}a combination of "
            f"{self._named(others) if others else 'the others'}{where}, so their effects cannot be told apart"
            f"{self._few_events()}; leave one out, such as one level of a factor"
            + ("" if self.margins else ". If its values are merely far from 0, subtract a number")
        )

    def of_growing(self, step: Floats) -> str:
        """Why the coefficients go on in the direction of `step` for ever."""
        effects = np.abs(step) * self._spreads()
        if not effects.any():
            effects = np.abs(step)
        columns = [it for it in np.argsort(-effects).tolist() if effects[it] >= 0.15 * effects.max()]
        subject = self._named(columns) + (" predicts" if len(columns) == 1 else " together predict")
        return (
            f"{subject} the outcome perfectly for some records, as when a level has no events, so no fit "
            f"exists{self._few_events()}; leave {'it' if len(columns) == 1 else 'one'} out, or merge levels"
        )

    def _of_flat(self, index: int) -> str:
        column = self._named([index])
        if self.first_diagonal[index] > 0:
            return (
                f"{column} has values that are below about 1e-15, or that differ by less; "
                "have all sites multiply it by the same large number"
            )
        if self._is_cox():
            return (
                f"{column} never varies within a site, among the records that are at risk at an event. Each "
                "site has its own baseline hazard, which takes in an intercept or a hospital's traits; "
                "leave it out"
            )
        cause = "is 0 in every record" if self.margins else "has no effect on any record's likelihood"
        return (
            f"{column} never varies: it {cause}, as for a level that no site has; leave it out. "
            "If its values are merely below 1e-22, have all sites multiply it by the same large number"
        )

    def _dependent(self, index: int) -> tuple[list[int], bool]:
        """The columns of the combination with `index` that is nearest to zero, and whether it is zero."""
        used = np.flatnonzero(self.hessian.diagonal() > 0)
        for block in used[used <= index], used:
            values, vectors = np.linalg.eigh(self._correlations(block))
            if len(block) > 1 and values[0] < 1e-9:
                break
        shares = np.abs(vectors[:, 0]) if len(block) else np.ones(0)
        return sorted({index, *block[shares > 1e-3].tolist()}), bool(len(block) and values[0] < 1e-14)

    def _is_indefinite(self) -> bool:
        diagonal = self.hessian.diagonal()
        if (diagonal < -1e-6 * np.abs(self.first_diagonal) - self.resolution).any():
            return True
        used = np.flatnonzero(diagonal > 1e-6 * np.abs(self.first_diagonal) + self.resolution)
        return bool((np.linalg.eigvalsh(self._correlations(used)) < -0.01).any())

    def _correlations(self, columns: NDArray[np.intp]) -> Floats:
        sizes = np.sqrt(self.hessian.diagonal()[columns])
        return np.asarray(self.hessian[np.ix_(columns, columns)] / np.outer(sizes, sizes))

    def _spreads(self) -> Floats:
        """Each column's size about its mean, so that an intercept has none."""
        squares = np.abs(self.first_diagonal)
        if self.margins and not self.margins.is_cox:
            totals, squares = self.margins.totals
            about_mean = squares - totals**2 / (4 * self.margins.records)
            squares = np.where(about_mean > 1e-14 * squares, about_mean, 0)
        return np.sqrt(squares)

    def _is_constant(self) -> NDArray[np.bool_]:
        return np.asarray(self._spreads() == 0)

    def _is_cox(self) -> bool:
        return bool(self.margins and self.margins.is_cox)

    def _few_events(self) -> str:
        if (margins := self.margins) is None:
            return ""
        kinds = {"an event": margins.events}
        kinds |= {} if margins.is_cox else {"no event": margins.records - margins.events}
        rarer, columns = min(kinds, key=kinds.__getitem__), len(self.hessian)
        if kinds[rarer] > columns:
            return ""
        return f". Only {kinds[rarer]} records have {rarer}, which is too few for {columns} columns"

    def _named(self, columns: Iterable[int]) -> str:
        *first, last = labels = [label(self.names, it) for it in columns]
        if len(labels) > _MOST_NAMED:
            first, last = labels[:_MOST_NAMED], f"{len(labels) - _MOST_NAMED} more"
        return f"columns {', '.join(first)} and {last}" if first else f"column {last}"
