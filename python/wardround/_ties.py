"""Finds tied weights: one tensor that a model has under several names, such as an embedding and a head."""

from __future__ import annotations

from collections.abc import Mapping
from typing import TYPE_CHECKING, Any

import numpy as np

from ._tensors import Weights, find_ties, number_type, to_array, widen

if TYPE_CHECKING:
    from numpy.typing import NDArray

    from ._file import Model


def aliases(model: Weights, weights: Mapping[str, Any]) -> dict[str, str]:
    """Each name that the model lacks, with its name for the same memory. Hugging Face's files have a tied
    tensor under only one name."""
    if weights.keys() <= model.keys():
        return {}
    known_first = sorted(weights, key=lambda name: name not in model)
    ties = find_ties({name: weights[name] for name in known_first})
    return {name: it for name, it in ties.items() if name not in model and it in model}


def find_drifting_tie(model: Model, new: Mapping[str, Any]) -> tuple[str, str] | None:
    """Two names that a trainer was given with different values, and has handed back with the same.

    Values are compared and not memory, since a script may have copied its tensors. One may be the other's
    transpose, or have another shape or number format. Tensors that are reset to a constant do not count.
    """
    floats = {name: it for name, it in new.items() if number_type(model.tensors[name]).kind == "f"}
    has_one_format = len({_number_format(model, name) for name in floats}) == 1
    alike: dict[object, list[tuple[str, float, float, NDArray[Any]]]] = {}
    for name, value in floats.items():
        if not (array := to_array(value)).size:
            continue
        if (least := float(array.min())) != (most := float(array.max())):
            # A model can have thousands of pairs of one size, so a few values of each are compared first.
            every = array.size // 64 + 1
            sample, turned = array.flat[::every], array.T.flat[::every]
            others = alike.setdefault((array.size, least, most) if has_one_format else array.size, [])
            margin = _BFLOAT16_EPSILON * max(-least, most) + _LEAST_FLOAT16
            for other, other_least, other_most, theirs in others:
                if abs(least - other_least) > margin or abs(most - other_most) > margin:
                    continue
                may_be_equal = any(_are_equal(model, name, other, it, theirs) for it in (sample, turned))
                if may_be_equal and _has_drifted(model, new, name, other):
                    return other, name
            others.append((name, least, most, sample))
    return None


_BFLOAT16_EPSILON = 2.0**-7
_LEAST_FLOAT16 = 2.0**-24
"""No number format that a model may have is coarser than these two."""


def _has_drifted(model: Model, new: Mapping[str, Any], name: str, other: str) -> bool:
    """A difference so small that rounding could have removed it does not count. That may happen to two
    biases that start alike and get the same gradients."""
    epsilon, tiny = np.max([_number_format(model, it) for it in (name, other)], axis=0)
    given, back = widen(model.tensors[other]).ravel(), to_array(new[other]).ravel()
    old, array = widen(model.tensors[name]), to_array(new[name])
    for was, now in (old.ravel(), array.ravel()), (old.T.ravel(), array.T.ravel()):
        if _are_equal(model, name, other, now, back) and not np.array_equal(was, given):
            rounding = epsilon * np.maximum(np.abs(now), np.abs(was), dtype=np.float64) + tiny
            if (np.abs(was - given) > 2 * rounding).any():
                return True
    return False


def _are_equal(model: Model, name: str, other: str, ours: NDArray[Any], theirs: NDArray[Any]) -> bool:
    """If the two tensors' formats differ, a script may hand back each copy rounded to its own."""
    formats = [_number_format(model, it) for it in (name, other)]
    if formats[0] == formats[1]:
        return np.array_equal(ours, theirs)
    epsilon, tiny = np.sum(formats, axis=0)
    slack = (epsilon * np.abs(ours, dtype=np.float64) + tiny) / 2
    return bool((np.abs(np.subtract(ours, theirs, dtype=np.float64)) <= slack).all())


def _number_format(model: Model, name: str) -> tuple[float, float]:
    """The relative and the least distance between neighbouring values of a tensor in the file."""
    info = np.finfo(number_type(model.tensors[name]))
    return _BFLOAT16_EPSILON if name in model.bfloat16 else float(info.eps), float(info.smallest_subnormal)
