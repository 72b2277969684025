"""The one way in for a site's records, which knows every mark for "missing".

`np.asarray` alone drops masks, and turns a missing time into -9.2e18.
"""

from __future__ import annotations

import datetime
import sys
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ._tensors import to_array, with_masks

Floats = NDArray[np.float64]

_TIME_TYPES = (np.datetime64, np.timedelta64, datetime.date, datetime.timedelta)
_TIMES = (
    "dates and durations are not plain numbers, and their unit can differ between sites; "
    "convert them first, as in `(end - start) / np.timedelta64(1, 'D')`"
)


def to_floats(value: Any, *, missing: float, allows_times: bool = False) -> Floats:
    """A float64 array, in which `missing` stands for each value that is marked as missing."""
    numbers, is_missing = read(value, allows_times=allows_times)
    numbers[is_missing] = missing
    return numbers


def read(value: Any, *, allows_times: bool = False) -> tuple[Floats, NDArray[np.bool_]]:
    """A float64 copy, and which of its values are masked, `NaT`, null or pandas' `NA`. NaN stays as it is.

    Times come in their array's own unit. So allow them only where nothing but their order matters.
    """
    if np.ma.isMaskedArray(value := with_masks(value)):
        array, is_missing = np.asarray(value), np.ma.getmaskarray(value)
    else:
        array = to_array(value)
        is_missing = _nullable_gaps(value, array.shape)
    if array.dtype.kind == "O":
        is_missing = is_missing | np.vectorize(_is_mark, [bool])(array)
        if any(isinstance(it, _TIME_TYPES) for it in array[~is_missing]):
            raise ValueError(_TIMES)
    elif array.dtype.kind in "mM":
        if not allows_times:
            raise ValueError(_TIMES)
        is_missing = is_missing | np.isnat(array)
    elif array.dtype in (np.int32, np.int64, np.float32, np.float64):
        # `to_numpy` gives this for a categorical's gaps in a frame of whole numbers.
        is_missing = is_missing | (array == (-(2**31) if array.dtype == np.int32 else -(2**63)))
    elif array.dtype.kind in "cV":
        raise ValueError(f"the values have the type {array.dtype}; pass real numbers")
    if not is_missing.any():
        return array.astype(np.float64), is_missing
    numbers = np.full(array.shape, np.nan)
    numbers[~is_missing] = array[~is_missing]
    return numbers, is_missing


def _nullable_gaps(value: Any, shape: tuple[int, ...]) -> NDArray[np.bool_]:
    """pandas turns the `NA` of its nullable numbers into NaN on their way to NumPy. Arrow can turn the
    null of a categorical column into one of its categories."""
    if arrow := sys.modules.get("pyarrow"):
        if isinstance(value, arrow.Array | arrow.ChunkedArray):
            return np.asarray(value.is_null(), bool)
        if isinstance(value, arrow.Table | arrow.RecordBatch):
            return np.column_stack([_nullable_gaps(column, shape[:1]) for column in value.columns])
    pandas = sys.modules.get("pandas")
    if pandas and isinstance(value, pandas.DataFrame) and value.size:
        # A frame of whole numbers gives a categorical's gaps as the least int64.
        return np.column_stack([_nullable_gaps(column, shape[:1]) for _, column in value.items()])
    if (
        isinstance(value, list | tuple)
        and len(shape) > 1
        and not set(map(type, value)) <= {list, tuple, np.ndarray}
    ):
        return np.stack([_nullable_gaps(part, shape[1:]) for part in value])
    if pandas and isinstance(getattr(value, "dtype", None), pandas.api.extensions.ExtensionDtype):
        return np.asarray(pandas.isna(value))
    return np.zeros(shape, bool)


def _is_mark(item: Any) -> bool:
    if isinstance(item, np.datetime64 | np.timedelta64):
        return bool(np.isnat(item))
    pandas = sys.modules.get("pandas")
    return item is np.ma.masked or (pandas is not None and (item is pandas.NA or item is pandas.NaT))
