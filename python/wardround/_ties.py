"""Finds tied weights: one tensor that a model has under several names, such as an embedding and a head."""

from __future__ import annotations

from collections.abc import Mapping
from typing import Any

import numpy as np

from ._tensors import Weights, is_torch, to_array


def find_ties(weights: Mapping[str, Any]) -> dict[str, str]:
    """For each name whose memory an earlier name has too, that earlier name."""
    first: dict[object, str] = {}
    places = {name: place for name, value in weights.items() if (place := _place(value))}
    sources = {name: first.setdefault(place, name) for name, place in places.items()}
    return {name: source for name, source in sources.items() if name != source}


def find_drifting_tie(old: Weights, new: Mapping[str, Any]) -> tuple[str, str] | None:
    """Two names that a trainer was given with different values, and has handed back with the same.

    Values are compared and not memory, since a script may have copied its tensors. Tensors that are reset to
    a constant do not count. Nor does a difference so small that rounding could have removed it, as it may
    from two biases that start alike and get the same gradients.
    """
    alike: dict[object, list[str]] = {}
    for name, value in new.items():
        if old[name].dtype.kind == "f" and (array := to_array(value)).size and array.min() != array.max():
            others = alike.setdefault((array.shape, array.flat[:: array.size // 64 + 1].tobytes()), [])
            for other in others:
                if np.array_equal(array, to_array(new[other])):
                    rounding = np.spacing(np.maximum(np.abs(array), np.abs(old[name])))
                    if (np.abs(old[name] - old[other]) > 2 * rounding).any():
                        return other, name
            others.append(name)
    return None


def _place(value: Any) -> tuple[object, ...] | None:
    if is_torch(value) and not value.is_sparse and value.numel():
        return value.device, value.data_ptr(), value.shape, value.stride(), value.dtype
    # A script may well use one NumPy array of zeros as the first value of several tensors.
    if isinstance(value, np.ndarray) and value.size and (is_torch(value.base) or value.min() != value.max()):
        return value.ctypes.data, value.shape, value.strides, value.dtype
    return None
