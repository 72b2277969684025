"""Conversions between NumPy and PyTorch. PyTorch is imported only by those who ask for its tensors."""

from __future__ import annotations

import sys
from collections.abc import Mapping
from typing import TYPE_CHECKING, Any

import numpy as np
from numpy.typing import NDArray

if TYPE_CHECKING:
    import torch

Weights = dict[str, NDArray[Any]]
"""A model's tensors by name."""


def to_state_dict(weights: Mapping[str, NDArray[Any]]) -> dict[str, torch.Tensor]:
    """PyTorch tensors for `load_state_dict`, which share memory with `weights`."""
    import torch

    return {name: torch.from_numpy(np.asarray(array)) for name, array in weights.items()}


def to_array(value: Any) -> NDArray[Any]:
    """An array for an array, a number or a PyTorch tensor on any device. bfloat16 is widened, exactly."""
    if _is_torch(value):
        value = value.detach().cpu()
        value = (value.float() if is_bfloat16(value) else value).numpy()
    array = np.asarray(value)
    return array.astype(np.float32) if is_bfloat16(array) else array


def is_bfloat16(value: Any) -> bool:
    """Recognizes PyTorch's type, and the one that JAX and TensorFlow add to NumPy."""
    return str(getattr(value, "dtype", "")) in ("torch.bfloat16", "bfloat16")


def _is_torch(value: Any) -> bool:
    torch = sys.modules.get("torch")
    return torch is not None and isinstance(value, torch.Tensor)
