"""How sites agree on each column's bins, in a few rounds of pooled counts.

Each round cuts every bin into *cells*, and counts the records in them. The next round's bins close in on the
cells that hold the quantiles. Cells are spaced evenly among the float32 numbers, so any scale will do.
"""

from __future__ import annotations

import math

import numpy as np
from numpy.typing import NDArray

Edges = NDArray[np.float32]
Counts = NDArray[np.float64]

# The first and the last cell also hold all values beyond this.
LARGEST_EDGE = np.float32(2**38)


def rounds_needed(cells_per_bin: int) -> int:
    """After so many, the cells can tell apart values that differ in their fifth digit."""
    return math.ceil(20 / math.log2(cells_per_bin))


def first_edges(columns: int, bins: int) -> Edges:
    return np.tile(_borders(np.zeros(0, np.float32), bins)[1:-1], (columns, 1))


def count(values: Edges, edges: Edges, cells_per_bin: int) -> NDArray[np.intp]:
    """How many of one column's values lie in each cell."""
    below = np.searchsorted(np.sort(values), _borders(edges, cells_per_bin)[1:-1])
    return np.diff(below, prepend=0, append=len(values))


def narrowed(edges: Edges, counts: Counts) -> Edges:
    """Edges below the least record, and on both sides of the cells that hold the quantiles."""
    borders = _borders(edges, len(counts) // (len(edges) + 1))
    cells = _last_cells(counts, parts=max(len(edges) // 2, 1))
    return borders[np.sort([np.argmax(counts > 0), *cells, *cells + 1])[: len(edges)]]


def final(edges: Edges, counts: Counts) -> Edges:
    """Edges that lie midway between records. A column with few distinct values gets the same edge again."""
    borders, filled = _borders(edges, len(counts) // (len(edges) + 1)), np.flatnonzero(counts)
    if len(filled) < 2:
        return np.zeros_like(edges)
    below = np.minimum(_last_cells(counts, parts=len(edges) + 1)[:-1], filled[-2])
    above = filled[np.searchsorted(filled, below, "right")]
    return np.asarray((borders[below + 1] + borders[above]) / 2, np.float32)


def _last_cells(counts: Counts, parts: int) -> NDArray[np.intp]:
    """Cuts the records into equal parts, and gives the cell in which each ends.

    A cell counts for one part at most. Otherwise a common value, such as that for "never measured", would
    take most of the bins.
    """
    largest = np.sort(counts)[::-1][:parts]
    shares = (counts.sum() - largest.cumsum() + largest) / np.arange(parts, 0, -1)
    reached = np.minimum(counts, max(shares.min() // 1, 1)).cumsum()
    return np.asarray(np.searchsorted(reached * parts, reached[-1] * np.arange(1, parts + 1)))


def _borders(edges: Edges, cells_per_bin: int) -> Edges:
    """The borders of all cells. It works on each number's rank among the float32 numbers, which is exact."""
    ends = np.concatenate([[-LARGEST_EDGE], edges, [LARGEST_EDGE]])
    ranks = np.abs(ends).view(np.int32).astype(np.int64) * np.where(np.signbit(ends), -1, 1)
    steps = np.outer(np.diff(ranks), np.arange(cells_per_bin)) // cells_per_bin
    ranks = np.append(ranks[:-1, None] + steps, ranks[-1])
    sizes = np.abs(ranks).astype(np.int32).view(np.float32)
    return np.asarray(np.where(ranks < 0, -sizes, sizes))
