"""Conversions between NumPy and PyTorch. PyTorch is imported only by those who ask for its tensors."""

from __future__ import annotations

import sys
from collections.abc import Mapping
from typing import TYPE_CHECKING, Any

import numpy as np
import numpy.ma  # NumPy would load this at its first use, which no patient's time limit allows for.
from numpy.typing import NDArray

from . import _opaque
from ._extra_state import values_of

if TYPE_CHECKING:
    import torch

Weights = dict[str, NDArray[Any]]
"""A model's tensors by name."""

NARROW = np.dtype([("BF16", "<u2")])
"""How this package holds bfloat16, which NumPy lacks. Scripts never see it."""


def to_state_dict(weights: Mapping[str, NDArray[Any]]) -> dict[str, torch.Tensor]:
    """PyTorch tensors for `load_state_dict`, which share memory with `weights`."""
    import torch

    arrays = {name: np.asarray(array) for name, array in weights.items()}

    def converted(array: NDArray[Any]) -> torch.Tensor:
        if array.dtype.names is None:
            return torch.from_numpy(array)
        if is_narrow(array):
            return torch.from_numpy(array.view(np.int16)).view(torch.bfloat16)
        return _opaque.to_torch(array) if _opaque.in_file(array) else torch.from_numpy(array)

    extra_state: dict[str, Any] = values_of(getattr(weights, "extra_state", {}))
    return {name: converted(array) for name, array in arrays.items()} | extra_state


def is_narrow(array: NDArray[Any]) -> bool:
    return array.dtype.names is not None and bool(array.dtype == NARROW)


def widen(array: NDArray[Any]) -> NDArray[Any]:
    """A `NARROW` array as float32, of which a bfloat16 is the upper half. Any other stays as it is."""
    if not is_narrow(array):
        return array
    return np.asarray(np.left_shift(array.view("<u2"), np.uint32(16), dtype=np.uint32)).view(np.float32)


def number_type(array: NDArray[Any]) -> np.dtype[Any]:
    """The type that a script is given."""
    return np.dtype(np.float32) if is_narrow(array) else array.dtype


def as_plain_array(value: Any) -> NDArray[Any] | None:
    """The same memory as an array of real numbers, if that takes no work. A model may have 10,000 tensors."""
    if type(value) is np.ndarray:
        return value if value.dtype.kind in "fiub" and value.dtype.isbuiltin == 1 else None
    if (torch := sys.modules.get("torch")) and type(value) in (torch.Tensor, torch.nn.Parameter):
        is_plain = value.dtype in (torch.float32, torch.float16, torch.float64, torch.int64)
        if is_plain and value.is_cpu and value.layout is torch.strided:
            array: NDArray[Any] = value.detach().numpy()
            return array
    return None


def to_array(value: Any) -> NDArray[Any]:
    """An array for an array, a number or a PyTorch tensor on any device. bfloat16 is widened, exactly."""
    if (array := as_plain_array(value)) is not None:
        return array
    if np.ma.is_masked(value := with_masks(value)):
        raise ValueError("it is a masked array with missing values; fill them in first")
    if (opaque := _opaque.from_framework(value)) is not None:
        return opaque
    if is_torch(value):
        value = value.detach().cpu()
        value = (value.float() if is_bfloat16(value) else value).numpy()
    array = np.asarray(value)
    return array.astype(np.float32) if is_bfloat16(array) else widen(array)


def to_narrow_array(value: Any) -> NDArray[Any]:
    """Like `to_array`, but PyTorch's bfloat16 comes as `NARROW`, so that another thread can widen it."""
    if is_torch(value) and is_bfloat16(value):
        narrow: NDArray[Any] = value.detach().cpu().view(sys.modules["torch"].int16).numpy()
        return narrow.view(NARROW)
    return to_array(value)


def is_bfloat16(value: Any) -> bool:
    """Recognizes PyTorch's type, and the one that JAX and TensorFlow add to NumPy."""
    return str(getattr(value, "dtype", "")) in ("torch.bfloat16", "bfloat16")


def must_be_frozen(array: NDArray[Any]) -> bool:
    """Whether it holds complex numbers, or floats of 8 bits or fewer."""
    return number_type(array).kind in "cV"


def with_masks(value: Any) -> Any:
    """Joins a list that holds masked arrays, since `np.asarray` would drop their masks."""
    nested = (list, tuple, np.ma.MaskedArray)
    if isinstance(value, list | tuple) and any(issubclass(kind, nested) for kind in set(map(type, value))):
        parts = [with_masks(part) for part in value]
        if any(map(np.ma.isMaskedArray, parts)):
            return np.ma.stack(parts)
    return value


def is_torch(value: Any) -> bool:
    torch = sys.modules.get("torch")
    return torch is not None and isinstance(value, torch.Tensor)


def find_ties(weights: Mapping[str, Any]) -> dict[str, str]:
    """For each name whose memory an earlier name has too, that earlier name."""
    # A mapping such as an `.npz` file makes a new array at each access. Addresses can be compared only while
    # all the arrays are alive, since a new one may otherwise get the memory of one that was freed.
    alive = list(weights.items())
    first: dict[object, str] = {}
    places = {name: place for name, value in alive if (place := place_in_memory(value))}
    sources = {name: first.setdefault(place, name) for name, place in places.items()}
    return {name: source for name, source in sources.items() if name != source}


def place_in_memory(value: Any) -> tuple[object, ...] | None:
    if is_torch(value) and not value.is_sparse and value.numel():
        return value.device, value.data_ptr(), value.shape, value.stride(), value.dtype
    # A script may well use one NumPy array of zeros as the first value of several tensors.
    if (
        isinstance(value, np.ndarray)
        and value.size
        and (is_torch(value.base) or (value != value.flat[0]).any())
    ):
        return value.ctypes.data, value.shape, value.strides, value.dtype
    return None
