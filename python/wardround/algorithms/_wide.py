"""Named sums that keep all the digits of a float64, in whatever unit the records are.

A sum is rounded to a fixed share of its limit, which leaves too narrow a range for squares. Whole numbers
are not rounded. So a value is sent as three whole numbers, which are its digits in the base 2^98.
"""

from __future__ import annotations

import hashlib
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

Floats = NDArray[np.float64]

_PLACES = 2.0 ** np.array([48, -50, -148])
RESOLUTION = float(_PLACES[-1])
"""The most by which one site's value is off, beyond its own last digit."""
LARGEST = 1e43


def terms(*shape: int) -> dict[str, Any]:
    """The entry in the study's `[sums]` for an array of this shape."""
    return {"shape": [len(_PLACES), *shape], "limit": 1e30}


def split(values: ArrayLike) -> Floats:
    """What to add to such a sum."""
    exact = np.asarray(values, np.float64)
    if not (np.abs(exact) <= LARGEST).all():
        raise ValueError(
            f"a sum over this site's records is beyond {LARGEST:g}, or is not finite; "
            "have all sites divide the columns with the largest values by the same number"
        )
    # Without this noise, the lowest digits of a total would be those of the smallest site alone.
    # It follows from the values, so that ranks with the same records add the same.
    random = np.random.default_rng(list(hashlib.sha256(exact.tobytes()).digest()))
    noise = np.spacing(exact) * random.uniform(-0.5, 0.5, exact.shape)
    return _digits(exact) + _digits(noise)


def joined(total: Floats) -> Floats:
    """The values of a pooled sum. Every machine rounds them alike."""
    high, middle, low = (digit * place for digit, place in zip(total, _PLACES, strict=True))
    return np.asarray(high + middle + low)


def _digits(values: Floats) -> Floats:
    digits = []
    for place in _PLACES:
        digits.append(np.rint(values / place))
        values = values - digits[-1] * place
    return np.array(digits)
