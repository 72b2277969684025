"""How a study's model holds a forest. A tree's root is its node 1, and node n has the children 2n and 2n + 1.

Whole numbers come back from a round exactly if float32 holds their steps. Other tensors do so only up to
1 MiB in all, and are otherwise rounded relative to their largest change. So the values in one tensor must be
of a like size.
"""

from __future__ import annotations

from typing import Any

import numpy as np
from numpy.typing import NDArray

import wardround

from . import _bins

_EXACT_BYTES = 2**20
# The terms of release 0.4.0 have no `edge_ranks`, no gains, and no room for an edge beyond this.
_LARGEST_WITHOUT_RANKS = np.float32(2**38)


def terms(
    columns: int, names: wardround.Weights, trees: int, depth: int, bins: int, rounds_for_bins: int
) -> dict[str, Any]:
    """The first model, and the study's keys that keep it accurate."""
    model: wardround.Weights = {
        # The tree that is growing, its first node that is not decided, and the rounds left to find the bins.
        "cursor": np.array([0, 1, rounds_for_bins], np.int32),
        "edge_ranks": _halves_of_ranks(_bins.first_edges(columns, bins)),
        "base_score": np.zeros(1, np.float32),
        # Records below this `bin` of this `column` go left. A node whose bin is 0 is not split.
        "column": np.zeros((trees, 2**depth), np.int16),
        "bin": np.zeros((trees, 2**depth), np.uint8),
        # A leaf's value and its weight are at the `place` of its last descendant on the lowest level.
        # A split's gain is third, at the number of its node. Weights and gains are `_shrunk`.
        "leaves": np.zeros((trees, 2**depth, 3), np.float32),
        **names,
    }
    limits = {"default": 1, "edge_ranks": 2**16, "leaves": 1e10}
    limits |= dict.fromkeys(("cursor", "column", "bin"), max(2**15, trees, 2**depth))
    finest = {} if _is_exact(model, "leaves") else {"precision": 1e-5, "compact_steps": False}
    return {"model": model, "max_abs_update": limits, **finest}


def check(forest: wardround.Weights) -> None:
    """Refuses the forests that release 0.4.0's terms spoil."""
    if "edge_ranks" in forest:
        return
    if not (_is_exact(forest, "leaves") and _is_exact(forest, "edges") and forest["edges"].shape[1] >= 15):
        raise ValueError(
            "this study has the terms of release 0.4.0, which give wrong trees with so large a forest or "
            "under 16 bins. Sign a new study with this release's `trees.terms`, and grow the forest again"
        )


def largest_value(forest: wardround.Weights) -> np.float32:
    return _bins.LARGEST if "edge_ranks" in forest else _LARGEST_WITHOUT_RANKS


def edges(forest: wardround.Weights) -> _bins.Edges:
    if "edge_ranks" not in forest:
        return forest["edges"].copy()
    return _bins.from_ranks(forest["edge_ranks"].astype("<i2").view("<i4"))


def set_edges(forest: wardround.Weights, new: _bins.Edges) -> None:
    if "edge_ranks" in forest:
        forest["edge_ranks"][:] = _halves_of_ranks(new)
    else:
        forest["edges"][:] = new


def place(forest: wardround.Weights, leaf: int) -> int:
    width = forest["bin"].shape[1]
    return leaf - width if leaf >= width else place(forest, 2 * leaf + 1)


def set_leaf(forest: wardround.Weights, tree: int, leaf: int, value: float, weight: float) -> None:
    forest["leaves"][tree, place(forest, leaf), :2] = value, _shrunk(weight) if _has_gains(forest) else weight


def set_gain(forest: wardround.Weights, tree: int, node: int, gain: float) -> None:
    if _has_gains(forest):
        forest["leaves"][tree, node, 2] = _shrunk(gain)


def weight(forest: wardround.Weights, tree: int, leaf: int) -> float:
    stored = float(forest["leaves"][tree, place(forest, leaf), 1])
    return stored**8 if _has_gains(forest) else stored


def gain(forest: wardround.Weights, tree: int, node: int) -> float:
    return float(forest["leaves"][tree, node, 2]) ** 8 if _has_gains(forest) else np.nan


def _halves_of_ranks(numbers: _bins.Edges) -> NDArray[np.int16]:
    """A whole rank's step could have more digits than float32 has."""
    return np.ascontiguousarray(_bins.to_ranks(numbers), "<i4").view("<i2")


def _has_gains(forest: wardround.Weights) -> bool:
    return bool(forest["leaves"].shape[-1] == 3)


def _shrunk(size: float) -> float:
    """The eighth root. Unlike a logarithm, every machine rounds it alike."""
    return float(np.sqrt(np.sqrt(np.sqrt(max(size, 0)))))


def _is_exact(model: wardround.Weights, name: str) -> bool:
    """The smallest tensors are exact, and among equals those whose names come first."""
    last = (model[name].nbytes, name)
    return sum(it.nbytes for other, it in model.items() if (it.nbytes, other) <= last) <= _EXACT_BYTES
