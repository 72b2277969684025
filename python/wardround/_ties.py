"""Finds tied weights: one tensor that a model has under several names, such as an embedding and a head."""

from __future__ import annotations

from collections.abc import Mapping
from typing import Any

import numpy as np

from ._tensors import is_torch


def find_ties(weights: Mapping[str, Any]) -> dict[str, str]:
    """For each name whose memory an earlier name has too, that earlier name."""
    first: dict[object, str] = {}
    places = {name: place for name, value in weights.items() if (place := _place(value))}
    sources = {name: first.setdefault(place, name) for name, place in places.items()}
    return {name: source for name, source in sources.items() if name != source}


def _place(value: Any) -> tuple[object, ...] | None:
    if is_torch(value) and not value.is_sparse and value.numel():
        return value.device, value.data_ptr(), value.shape, value.stride(), value.dtype
    # A script may well use one NumPy array of zeros as the first value of several tensors.
    if isinstance(value, np.ndarray) and value.size and (is_torch(value.base) or value.min() != value.max()):
        return value.ctypes.data, value.shape, value.strides, value.dtype
    return None
