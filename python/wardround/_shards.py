"""Tells whether ranks that declare the same `samples` have counted the same records, or equal shards.

Both kinds of script make the very same calls. So this looks at the variables of the code that called
`connect`, for collections of exactly that many records.
"""

from __future__ import annotations

import contextlib
import hashlib
import os
import sys
import zlib
from collections.abc import Iterator, Sequence
from types import FrameType
from typing import Any

import numpy as np

from ._tensors import is_torch, to_array

# Records are told apart by so many values from the middle of each. An image's first values are often blank.
_VALUES = 16
# More would delay the start by many seconds.
_MOST_RECORDS = 10**6


def digests_of_records(caller: FrameType, samples: int) -> list[str]:
    """A digest of each collection of `samples` distinct records, which their order does not change."""
    if samples > _MOST_RECORDS:
        return []
    digests = set()
    for variable in [*caller.f_locals.values(), *caller.f_globals.values()]:
        # The script's objects can be of any kind, and one that cannot be read is merely no evidence.
        with contextlib.suppress(Exception):
            for records in _collections(variable, samples):
                # Stratified shards have the same labels, so values that mostly repeat say nothing.
                if len(distinct := set(map(zlib.crc32, records))) > max(1, samples // 2):
                    digests.add(hashlib.sha256(np.sort(list(distinct)).tobytes()).hexdigest())
    return sorted(digests)


def are_shards(ranks: Sequence[Sequence[str]]) -> bool:
    """Whether two ranks that have such digests have none in common."""
    first, *others = [set(it) for it in ranks if it] or [set()]
    return any(first.isdisjoint(it) for it in others)


def _collections(value: Any, samples: int) -> Iterator[Iterator[bytes]]:
    """Some bytes for each record, if `value` holds or selects `samples` of them."""
    data, pandas = sys.modules.get("torch.utils.data"), sys.modules.get("pandas")
    if data and isinstance(value, data.DataLoader):
        yield from _collections(value.sampler, samples)
        yield from _collections(value.dataset, samples)
    elif data and type(value) is data.DistributedSampler and len(value) == samples:
        yield from _collections(list(value), samples)
    elif data and isinstance(value, data.Subset):
        yield from _collections(value.indices, samples)
    elif data and isinstance(value, data.TensorDataset):
        yield from _collections(value.tensors[0], samples)
    elif pandas and isinstance(value, pandas.DataFrame) and len(value) == samples:
        yield from _collections(pandas.util.hash_pandas_object(value, index=False).to_numpy(), samples)
    elif (type(value) is np.ndarray or is_torch(value)) and value.shape[:1] == (samples,):
        while value.ndim > 2:
            value = value[:, value.shape[1] // 2]
        columns = value.reshape(samples, -1)
        rows = to_array(columns[:, max(0, columns.shape[1] - _VALUES) // 2 :][:, :_VALUES])
        if not rows.dtype.hasobject:
            yield (row.tobytes() for row in rows)
    elif type(value) in (list, tuple, range) and len(value) == samples:
        yield (str(it).encode() for it in value if isinstance(it, int | str | os.PathLike))
