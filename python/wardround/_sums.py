"""Named sums: a site's own part of them, and the totals that come back inside a version's file."""

from __future__ import annotations

from collections.abc import Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ._records import to_floats

Floats = NDArray[np.float64]
Sum = dict[str, Any]
"""An entry of the study's `[sums]`: its `shape` and its `limit`."""

_PREFIX = "wardround.sums"


class Pooled(dict[str, Floats]):
    """The totals of one round's named sums, in float64."""

    sites: int
    """How many sites they add up."""

    def __init__(self, totals: Mapping[str, Floats], sites: int) -> None:
        super().__init__(totals)
        self.sites = sites


def is_pooled(tensor: str) -> bool:
    return tensor.startswith(_PREFIX)


def pooled_from(tensors: Mapping[str, Floats]) -> Pooled | None:
    """Copies the totals out of a version's pooled tensors. A study's first model has none."""
    if not (sites := int(tensors.get(f"{_PREFIX}_sites", 0))):
        return None
    start = f"{_PREFIX}."
    totals = {name[len(start) :]: it.copy() for name, it in tensors.items() if name.startswith(start)}
    return Pooled(totals, sites)


def part_of(sums: Mapping[str, Sum], name: str, values: Any) -> Floats:
    """A copy of `values`, if they suit the sum of this name. A missing value is not known to be zero."""
    if name not in sums:
        raise ValueError(
            f"the study's [sums] has no `{name}`, only {sorted(sums)}. Add a line such as "
            f"`{name} = {{ shape = [14], limit = 1e6 }}` there, or add only to the names in task.sums"
        )
    part, shape = (
        np.array(to_floats(values, missing=np.nan), np.float64, order="C"),
        tuple(sums[name]["shape"]),
    )
    if part.shape != shape and (part.shape, shape) not in (((), (1,)), ((1,), ())):
        raise ValueError(f"`{name}` has the shape {part.shape}, and the study's [sums] gives it {shape}")
    return part.reshape(shape)
