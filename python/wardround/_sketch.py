"""How ranks compare their weights without sending them: by a few sums of each tensor's steps.

Every step goes into a sum with a fixed random factor. So a difference shows even if it is in one row alone.
"""

from __future__ import annotations

import functools
import math
from collections.abc import Iterator, Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ._file import Model
from ._roles import living_modules
from ._tensors import number_type, widen
from ._threads import Job, run_in_threads
from ._update import PIECE_VALUES, Difference, Steps, WrongShapeError

Sketch = dict[str, list[float] | None]
"""For each tensor that moved: what its rounding amounts to, and its sums. It is `None` if not finite."""

_SUMS = 16
_ROW = 64 * _SUMS
# The values that are worked on at a time. They stay in a core's cache.
_BLOCK = 1 << 17
# Devices that work on the same numbers may still round them differently.
_TOLERANCE = 0.01


def sketch(model: Model, weights: object) -> Sketch | None:
    """It is `None` if there are no weights of the model's shapes, as in a rank that has only a part.

    It leaves out integers and running statistics, since each rank counts and measures its own batches.
    """
    if not isinstance(weights, Mapping) or not weights:
        return None
    names = model.unfrozen().keys() & weights.keys() - model.statistics
    try:
        sums = _of_each(model, weights, [it for it in names if number_type(model.tensors[it]).kind == "f"])
    except WrongShapeError:
        return None
    found = {name: [_rounding(model, name, it[0]), *it[1:]] for name, it in sums.items()}
    return {name: it if math.isfinite(sum(it)) else None for name, it in found.items() if any(it)}


def first_difference(first: Sketch | None, other: Sketch | None) -> str | None:
    """The name of a tensor that the ranks did not train together."""
    if first is None or other is None:
        return None
    buffers: set[str] = set()
    for name in sorted(first.keys() | other.keys()):
        ours, theirs = (it.get(name, [0.0] * (1 + _SUMS)) for it in (first, other))
        if ours is None:
            # The agent will say that this is not finite.
            return None
        if theirs is None:
            return name
        allowed = _TOLERANCE * math.hypot(*ours[1:]) + min(ours[0], theirs[0])
        if math.dist(ours[1:], theirs[1:]) > allowed:
            buffers = buffers or _buffer_names()
            if name.rpartition(".")[2] not in buffers:
                return name
    return None


def _buffer_names() -> set[str]:
    """What this process's PyTorch modules call their buffers, unless some call a parameter the same.

    Each rank updates its buffers from its own batches, and DDP keeps those of rank 0. A `state_dict` does not
    say which tensors they are, so this searches all objects for the modules.
    """
    modules = [vars(it) for it in living_modules()]
    buffers, parameters = (
        {name for module in modules for name in list(module.get(kind, {}).keys())}
        for kind in ("_buffers", "_parameters")
    )
    return buffers - parameters


def _of_each(model: Model, weights: Mapping[str, Any], names: list[str]) -> dict[str, list[float]]:
    """For each tensor, the squares of the old values that moved, and then its sums."""
    found: dict[str, list[NDArray[np.float64]]] = {name: [] for name in names}

    def jobs() -> Iterator[Job]:
        for name in names:
            for part in Steps.checked(model, name, weights[name]).parts():
                found[name].append(totals := np.zeros(1 + _SUMS))
                if len(part) < _BLOCK:
                    _add_up(part, totals)
                else:
                    yield functools.partial(_add_up, part, totals)

    _factors()
    run_in_threads(jobs())
    with np.errstate(all="ignore"):
        return {name: np.sum(parts, axis=0).tolist() for name, parts in found.items()}


def _add_up(part: Difference, totals: NDArray[np.float64]) -> None:
    room = np.empty(min(len(part), _BLOCK) + _ROW, np.float32)
    with np.errstate(all="ignore"):
        for first in range(0, len(part), _BLOCK):
            old = widen(part.before[first : first + _BLOCK])
            part.write(first, steps := room[: len(old)])
            moved = np.where(steps != 0, old, 0)
            totals[0] += np.einsum("i,i", moved, moved, dtype=np.float64)
            steps *= _factors()[first : first + len(old)]
            # NumPy adds long rows much faster than short ones.
            rows = room[: len(old) + -len(old) % _ROW]
            rows[len(old) :] = 0
            totals[1:] += rows.reshape(-1, _ROW).sum(axis=0).reshape(-1, _SUMS).sum(axis=0, dtype=np.float64)


def _rounding(model: Model, name: str, squares: float) -> float:
    epsilon = 2.0**-7 if name in model.bfloat16 else float(np.finfo(model.tensors[name].dtype).eps)
    return 2 * epsilon * math.sqrt(squares)


@functools.cache
def _factors() -> NDArray[np.float32]:
    """Ranks may have different releases of NumPy, and only this older generator is the same in all."""
    random = np.random.RandomState(0)
    return np.asarray(
        random.uniform(0.5, 1.5, PIECE_VALUES) * random.choice([-1, 1], PIECE_VALUES), np.float32
    )
