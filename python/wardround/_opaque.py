"""Floats of 8 bits or fewer, for which NumPy has no types. A study can only carry them along, frozen.

Such a tensor is an array of raw bytes, whose one field is named for the type. So it keeps its type and its
bits on the way to a file or to PyTorch, and arithmetic on it raises an error.
"""

from __future__ import annotations

import json
from collections.abc import Sequence
from typing import TYPE_CHECKING, Any

import numpy as np
from numpy.typing import NDArray

if TYPE_CHECKING:
    import torch

_IN_TORCH = {
    "F8_E4M3": "float8_e4m3fn",
    "F8_E4M3FNUZ": "float8_e4m3fnuz",
    "F8_E5M2": "float8_e5m2",
    "F8_E5M2FNUZ": "float8_e5m2fnuz",
    "F8_E8M0": "float8_e8m0fnu",
    "F4": "float4_e2m1fn_x2",
}
_FROM_TORCH = {theirs: ours for ours, theirs in _IN_TORCH.items()}
TYPES = (*_IN_TORCH, "F6_E2M3", "F6_E3M2")


def from_file(dtype: str, shape: Sequence[int], data: memoryview) -> NDArray[Any]:
    """As in PyTorch, two values of F4 make one element. If a row is not whole elements, the array is flat."""
    if dtype.startswith("F8"):
        return np.frombuffer(data, _marked(dtype)).reshape(shape)
    if dtype == "F4" and shape and shape[-1] % 2 == 0:
        return np.frombuffer(data, _marked(dtype)).reshape([*shape[:-1], shape[-1] // 2])
    return np.frombuffer(data, _marked(f"{dtype} {json.dumps(shape)}"))


def in_file(array: NDArray[Any]) -> tuple[str, Sequence[int]] | None:
    """The type and the shape that a file gives such an array. `None` for any other array."""
    dtype, _, shape = _mark(array).partition(" ")
    if dtype not in TYPES:
        return None
    if shape:
        return dtype, json.loads(shape)
    return dtype, [*array.shape[:-1], 2 * array.shape[-1]] if dtype == "F4" else array.shape


def from_framework(value: Any) -> NDArray[Any] | None:
    """Recognizes PyTorch's types, and those that JAX and TensorFlow add to NumPy."""
    name = str(getattr(value, "dtype", ""))
    if (dtype := _FROM_TORCH.get(name.removeprefix("torch."))) is None:
        return None
    if name.startswith("torch."):
        import torch

        value = value.detach().view(torch.uint8).cpu().numpy()
    return np.asarray(value).view(_marked(dtype))


def to_torch(array: NDArray[Any]) -> torch.Tensor:
    """A type that PyTorch lacks comes as bytes."""
    import torch

    dtype = getattr(torch, _IN_TORCH.get(_mark(array), "uint8"), torch.uint8)
    return torch.from_numpy(array.view(np.uint8)).view(dtype)


def _marked(mark: str) -> np.dtype[Any]:
    return np.dtype([(mark, "V1")])


def _mark(array: NDArray[Any]) -> str:
    mark = (array.dtype.names or ("",))[0]
    return mark if mark and array.dtype == _marked(mark) else ""
