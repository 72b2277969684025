"""How sites agree on each column's bins, in a few rounds of pooled counts.

Each round cuts every bin into *cells*, and counts the records in them. The next round's bins close in on the
cells that hold the quantiles. Cells are spaced evenly among the float32 numbers, so any scale will do.
"""

from __future__ import annotations

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

Edges = NDArray[np.float32]
Counts = NDArray[np.float64]

LARGEST = np.finfo(np.float32).max
# With fewer bins, the edges cannot close in on the quantiles. So the search uses this many, and merges them.
LEAST_BINS = 32


def rounds_needed(bins: int, cells_per_bin: int) -> int:
    """After so many, the cells can tell any two float32 numbers apart."""
    return math.ceil((32 - math.log2(bins)) / math.log2(cells_per_bin))


def first_edges(columns: int, bins: int) -> Edges:
    return np.tile(_borders(np.zeros(0, np.float32), bins, LARGEST)[1:-1], (columns, 1))


def count(values: Edges, edges: Edges, cells_per_bin: int, largest: np.float32) -> NDArray[np.intp]:
    """How many of one column's values lie in each cell. None may be beyond the `largest` magnitude."""
    below = np.searchsorted(np.sort(values), _borders(edges, cells_per_bin, largest)[1:-1])
    return np.diff(below, prepend=0, append=len(values))


def narrowed(edges: Edges, counts: Counts, largest: np.float32) -> Edges:
    """Edges below the least record, and on both sides of the cells that hold the quantiles."""
    borders = _borders(edges, len(counts) // (len(edges) + 1), largest)
    cells = _last_cells(counts, parts=len(edges) // 2)
    return borders[np.sort([np.argmax(counts > 0), *cells, *cells + 1])[: len(edges)]]


def final(edges: Edges, counts: Counts, largest: np.float32, bins: int) -> Edges:
    """Edges that lie midway between records. Those that are not needed are equal to another."""
    borders, filled = _borders(edges, len(counts) // (len(edges) + 1), largest), np.flatnonzero(counts)
    if len(filled) < 2:
        return np.zeros_like(edges)
    below = np.minimum(_last_cells(counts, parts=bins)[:-1], filled[-2])
    above = filled[np.searchsorted(filled, below, "right")]
    middles = (borders[below + 1].astype(np.float64) + borders[above]) / 2
    return np.pad(middles.astype(np.float32), (0, len(edges) - len(middles)), "edge")


def to_ranks(numbers: Edges) -> NDArray[np.int64]:
    """Each number's place among all float32 numbers."""
    return np.asarray(np.abs(numbers).view(np.int32).astype(np.int64) * np.where(np.signbit(numbers), -1, 1))


def from_ranks(ranks: NDArray[np.integer[Any]]) -> Edges:
    sizes = np.abs(ranks).astype(np.int32).view(np.float32)
    return np.asarray(np.where(ranks < 0, -sizes, sizes))


def _last_cells(counts: Counts, parts: int) -> NDArray[np.intp]:
    """Cuts the records into equal parts, and gives the cell in which each ends.

    A cell counts for one part at most. Otherwise a common value, such as that for "never measured", would
    take most of the bins.
    """
    largest = np.sort(counts)[::-1][:parts]
    shares = (counts.sum() - largest.cumsum() + largest) / np.arange(parts, 0, -1)
    reached = np.minimum(counts, max(shares.min() // 1, 1)).cumsum()
    return np.asarray(np.searchsorted(reached * parts, reached[-1] * np.arange(1, parts + 1)))


def _borders(edges: Edges, cells_per_bin: int, largest: np.float32) -> Edges:
    """The borders of all cells. It works on ranks, which is exact."""
    ranks = to_ranks(np.concatenate([[-largest], edges, [largest]]))
    steps = np.outer(np.diff(ranks), np.arange(cells_per_bin)) // cells_per_bin
    return from_ranks(np.append(ranks[:-1, None] + steps, ranks[-1]))
