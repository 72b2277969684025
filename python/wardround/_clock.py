"""Tells a script how much time it has left, and judges whether that can have ended its training.

A site that is wrongly noted as cut short may be taken to hide another, or make the study wait. Every Flower
client is given the time, and few heed it. So the number itself notices what is done with it.
"""

from __future__ import annotations

import time
from collections.abc import Callable
from typing import Any


class Clock:
    def __init__(self, deadline: float | None) -> None:
        self._deadline = deadline
        self._at_first = self.left()
        self._was_asked = False
        self.left_at_last_look = 0.0
        self.readings_that_count = 0

    def left(self) -> float | None:
        return None if self._deadline is None else max(0.0, self._deadline - time.monotonic())

    def tell(self, *, was_asked: bool) -> float | None:
        left = self.left()
        self._was_asked |= was_asked
        return None if left is None else Reading(left).of(self, was_asked)

    def may_have_ended_training(self) -> bool:
        """A loop that stops because one more like piece does not fit has used at least half of its time.

        A script that has asked and looked only early does not watch the clock, but may have planned by it.
        """
        left = self.left()
        if left is None or self._at_first is None:
            return False
        may_have_planned = self._was_asked and self.left_at_last_look > (self._at_first + left) / 2
        return (self.readings_that_count > 0 or may_have_planned) and left <= self._at_first / 2


class Reading(float):
    """Seconds that count once they are computed with, or found to be no more than another number.

    If the script asked for them, they count from the start, unless it only prints them, or finds them to be
    more than another number. With unlimited time it would have found the same.
    """

    _clock: Clock | None = None
    _counts = False
    _is_heeded = False

    def of(self, clock: Clock, was_asked: bool) -> Reading:
        self._clock = clock
        self._count(was_asked)
        self._look()
        return self

    def __reduce__(self) -> tuple[type[float], tuple[float]]:
        """What becomes of a copy cannot be seen, so making one counts."""
        return float, (float(self),)

    def __repr__(self) -> str:
        self._count(self._is_heeded)
        return float.__repr__(self)

    def __format__(self, spec: str) -> str:
        self._count(self._is_heeded)
        return float.__format__(self, spec)

    def _use(self, is_heeded: bool) -> None:
        self._is_heeded |= is_heeded
        self._count(self._is_heeded)
        self._look()

    def _look(self) -> None:
        if self._clock is not None:
            self._clock.left_at_last_look = self._clock.left() or 0.0

    def _count(self, counts: bool) -> None:
        if self._clock is not None:
            self._clock.readings_that_count += counts - self._counts
        self._counts = counts


def _watched(name: str, *, compares: bool) -> Callable[..., Any]:
    plain = getattr(float, name)

    def method(self: Reading, *others: Any) -> Any:
        result = plain(self, *others)
        self._use(not (compares and float.__gt__(self, others[0]) is True))
        return result

    return method


_COMPARISONS = ["lt", "le", "gt", "ge", "eq", "ne"]
_OPERATORS = ["add", "sub", "mul", "truediv", "floordiv", "mod", "divmod", "pow"]
_CONVERSIONS = ["float", "int", "round", "floor", "ceil", "trunc", "neg", "pos", "abs"]
for _name in _COMPARISONS + _OPERATORS + [f"r{it}" for it in _OPERATORS] + _CONVERSIONS:
    setattr(Reading, f"__{_name}__", _watched(f"__{_name}__", compares=_name in _COMPARISONS))
