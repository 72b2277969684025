"""Gradient-boosted trees for a label of 0 or 1, grown from pooled histograms as XGBoost's `hist` method does.

The first rounds agree on the bins. Each later one pools a few nodes' histograms, which every site splits
alike. The forest is the model. A tree's root is its node 1, and node n has the children 2n and 2n + 1.
"""

from __future__ import annotations

import json
import math
import os
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

import wardround

from . import _bins

Floats = NDArray[np.float64]

_CELLS_IN_CACHE = 2**15


def terms(
    columns: int,
    *,
    trees: int = 200,
    depth: int = 6,
    bins: int = 64,
    total_bins: int | None = None,
    nodes_per_round: int = 16,
    learning_rate: float = 0.1,
    reg_lambda: float = 1.0,
    min_child_weight: float = 1.0,
) -> dict[str, Any]:
    """The study's keys. The last three settings mean what they do in XGBoost.

    A column with few distinct values needs fewer bins. `total_bins` is the room for all columns' bins.
    Less room gives the same trees with shorter uploads. If it is too small, trainers say how much they need.
    """
    if not (0 < columns < 2**15 and 1 < bins <= 256 and depth > 0 and reg_lambda > 0):
        raise ValueError("use under 32,768 columns, 2 to 256 bins, and a depth and reg_lambda above 0")
    total_bins = total_bins or columns * bins
    if nodes_per_round * total_bins < columns * bins:
        raise ValueError("nodes_per_round times total_bins must be at least columns times bins")
    rounds_for_bins = _bins.rounds_needed(2 * nodes_per_round * total_bins // (columns * bins))
    rounds_per_tree = sum(math.ceil(2**level / nodes_per_round) for level in range(depth))
    model = {
        # The tree that is growing, its first node that is not decided, and the rounds left to find the bins.
        "cursor": np.array([0, 1, rounds_for_bins], np.int32),
        "edges": _bins.first_edges(columns, bins),
        "base_score": np.zeros(1, np.float32),
        # Records below this `bin` of this `column` go left. A node whose bin is 0 is not split.
        "column": np.zeros((trees, 2**depth), np.int16),
        "bin": np.zeros((trees, 2**depth), np.uint8),
        # A leaf has the place of its last descendant on the lowest level. It has its value and its weight.
        "leaves": np.zeros((trees, 2**depth, 2), np.float32),
    }
    return {
        "model": model,
        "rounds": rounds_for_bins + trees * rounds_per_tree + 2,
        # A limit that is far too wide would cost each value a second word in every upload.
        "max_abs_update": {"default": 1, "edges": 1e12, "leaves": 1e10}
        | dict.fromkeys(("cursor", "column", "bin"), max(2**15, trees, 2**depth)),
        "max_samples": 1,
        "clip_norm": "none",
        "settings": {
            "learning_rate": learning_rate,
            "reg_lambda": reg_lambda,
            "min_child_weight": min_child_weight,
        },
        "sums": {"histograms": {"shape": [nodes_per_round, 2, total_bins], "limit": 1e8}},
    }


def boost(inputs: ArrayLike, labels: ArrayLike) -> None:
    """One site's whole trainer. `inputs` has a row for each record, with no missing values."""
    x, y = np.asarray(inputs, np.float32), np.asarray(labels, np.float64)
    if x.ndim != 2 or y.shape != x.shape[:1] or not (np.isfinite(x).all() and np.isin(y, (0, 1)).all()):
        raise ValueError("pass a row of finite numbers and a label, 0 or 1, for each record")
    records = _Records(x, y)
    for task in wardround.connect(samples=len(y)):
        forest, sums = task.weights, np.zeros(task.sums["histograms"]["shape"])
        if task.pooled is not None:
            _grow(forest, task.pooled["histograms"], task.settings)
        if task.pooled is None:
            sums.flat[:2] = len(y), y.sum()
        elif forest["cursor"][2]:
            counts = _cells_in(sums, forest)
            for own, values, edges in zip(counts, x.T, forest["edges"], strict=True):
                own[:] = _bins.count(values, edges, len(own) // (len(edges) + 1))
        else:
            used = _used_bins(forest, room=sums.shape[-1])
            for slot, node in enumerate(_open_nodes(forest)[: len(sums)]):
                sums[slot, :, : len(used)] = records.histogram(forest, node).reshape(2, -1)[:, used]
        task.add(histograms=sums)
        task.submit(forest)


def save_for_xgboost(forest: wardround.Weights, path: str | os.PathLike[str]) -> None:
    """Writes a version's finished trees to a `.json` file, for `xgboost.Booster(model_file=path)`."""
    count, columns = int(forest["cursor"][0]), str(len(forest["edges"]))
    model = {
        "gbtree_model_param": {"num_parallel_tree": "1", "num_trees": str(count)},
        "tree_info": [0] * count,
        "trees": [_xgboost_tree(forest, tree) for tree in range(count)],
    }
    learner = {
        "attributes": {},
        "gradient_booster": {"name": "gbtree", "model": model},
        "learner_model_param": {
            "base_score": str(forest["base_score"][0]),
            "num_class": "0",
            "num_feature": columns,
        },
        "objective": {"name": "binary:logistic", "reg_loss_param": {"scale_pos_weight": "1"}},
    }
    Path(path).write_text(json.dumps({"learner": learner, "version": [2, 0, 0]}))


def _open_nodes(forest: wardround.Weights) -> list[int]:
    tree, first, _ = forest["cursor"].tolist()
    bins = forest["bin"][tree] if tree < len(forest["bin"]) else []
    return [node for node in range(first, len(bins)) if node == 1 or bins[node // 2]]


def _place(forest: wardround.Weights, leaf: int) -> int:
    width = forest["bin"].shape[1]
    return leaf - width if leaf >= width else _place(forest, 2 * leaf + 1)


def _cells_in(sums: Floats, forest: wardround.Weights) -> Floats:
    """The part of `sums` that holds each column's counts, until the bins are known."""
    columns, edges = forest["edges"].shape
    return sums.reshape(-1)[: sums.size - sums.size % (columns * (edges + 1))].reshape(columns, -1)


def _used_bins(forest: wardround.Weights, room: int) -> NDArray[np.intp]:
    """The flat indices of the bins that can hold a record. One between two equal edges cannot."""
    used = np.flatnonzero(np.diff(forest["edges"], prepend=-np.inf, append=np.inf))
    if len(used) > room:
        raise ValueError(f"the columns need {len(used)} bins in all; sign a study with that many total_bins")
    return used


def _grow(forest: wardround.Weights, sums: Floats, settings: dict[str, float]) -> None:
    cursor, (columns, edges) = forest["cursor"], forest["edges"].shape
    if not forest["base_score"][0]:
        records, positives = sums.flat[:2]
        forest["base_score"][0] = np.clip(positives / records, 1e-6, 1 - 1e-6)
        return
    if cursor[2]:
        cursor[2] -= 1
        choose = _bins.narrowed if cursor[2] else _bins.final
        forest["edges"][:] = list(map(choose, forest["edges"], _cells_in(sums, forest)))
        return
    used, histogram = _used_bins(forest, room=sums.shape[-1]), np.zeros((2, columns, edges + 1))
    for node, packed in zip(_open_nodes(forest), sums, strict=False):
        histogram.reshape(2, -1)[:, used] = packed[:, : len(used)]
        _split(forest, node, histogram, **settings)
        cursor[1] = node + 1
    if cursor[1] > 1 and not _open_nodes(forest):
        cursor[:2] = cursor[0] + 1, 1


def _split(
    forest: wardround.Weights,
    node: int,
    histogram: Floats,
    learning_rate: float,
    reg_lambda: float,
    min_child_weight: float,
) -> None:
    """It uses only operations that every machine rounds alike, so all sites get the same bits."""
    tree, left = forest["cursor"][0], histogram.cumsum(axis=-1)
    whole, left = left[..., -1:], left[..., :-1]
    right = whole - left

    def worth(sums: Floats) -> Floats:
        return np.asarray(sums[0] * sums[0] / (sums[1] + reg_lambda))

    def set_leaf(leaf: int, sums: Floats) -> None:
        forest["leaves"][tree, _place(forest, leaf)] = (
            -learning_rate * sums[0] / (sums[1] + reg_lambda),
            sums[1],
        )

    gains = (worth(left) + worth(right) - worth(whole)) * (np.minimum(left[1], right[1]) >= min_child_weight)
    column, last = np.unravel_index(gains.argmax(), gains.shape)
    if gains[column, last] > 1e-6:
        forest["column"][tree, node], forest["bin"][tree, node] = column, last + 1
        set_leaf(2 * node, left[:, column, last])
        set_leaf(2 * node + 1, right[:, column, last])
    else:
        set_leaf(node, whole[:, 0, 0])


class _Records:
    """A site's records. It keeps what it has worked out from a forest, for as long as that is still true."""

    def __init__(self, inputs: NDArray[np.float32], labels: Floats) -> None:
        self._inputs, self._labels = inputs, labels
        self._seen: wardround.Weights | None = None

    def histogram(self, forest: wardround.Weights, node: int) -> Floats:
        """The sums of the loss's two derivatives in each bin, over a node of the growing tree."""
        self._follow(forest)
        if node not in self._histograms:
            rows, parent = self._rows_in(forest, node), self._histograms.get(node // 2)
            if parent is not None and len(rows) > len(self._rows_in(forest, node ^ 1)):
                self._histograms[node] = parent - self.histogram(forest, node ^ 1)
            else:
                self._histograms[node] = self._sums_over(rows, bins=forest["edges"].shape[1] + 1)
        return self._histograms[node]

    def _sums_over(self, rows: NDArray[np.intp], bins: int) -> Floats:
        """It goes record by record. Column by column, additions to one bin would wait for each other."""
        sums = np.zeros(self._binned.shape[1] * bins, np.complex128)
        starts = np.arange(0, len(sums), bins)
        for block in np.array_split(rows, 1 + len(rows) * len(starts) // _CELLS_IN_CACHE):
            np.add.at(
                sums, (self._binned[block] + starts).ravel(), self._derivatives[block].repeat(len(starts))
            )
        return np.stack([sums.real, sums.imag]).reshape(2, -1, bins)

    def _rows_in(self, forest: wardround.Weights, node: int) -> NDArray[np.intp]:
        if node not in self._rows:
            rows, at = self._rows_in(forest, node // 2), (self._tree, node // 2)
            self._rows[node] = rows[
                (self._binned[rows, forest["column"][at]] >= forest["bin"][at]) == node % 2
            ]
        return self._rows[node]

    def _follow(self, forest: wardround.Weights) -> None:
        if self._seen is None or not _has_grown_from(forest, self._seen):
            pairs = zip(forest["edges"], self._inputs.T, strict=True)
            self._binned = np.column_stack(
                [np.searchsorted(edges, it, "right").astype(np.uint8) for edges, it in pairs]
            )
            base = float(forest["base_score"][0])
            self._margins, self._tree = np.full(len(self._labels), math.log(base / (1 - base))), -1
        self._seen = {name: array.copy() for name, array in forest.items()}
        if self._tree == (growing := int(forest["cursor"][0])):
            return
        rows, width = np.arange(len(self._labels)), forest["bin"].shape[1]
        for tree in range(max(self._tree, 0), growing):
            nodes = np.ones_like(rows)
            while nodes[0] < width:
                nodes = 2 * nodes + (
                    self._binned[rows, forest["column"][tree, nodes]] >= forest["bin"][tree, nodes]
                )
            self._margins += forest["leaves"][tree, nodes - width, 0]
        chance = np.exp(-np.logaddexp(0, -self._margins))
        # As one complex number, both derivatives are added up in one pass.
        self._tree, self._derivatives = growing, chance - self._labels + 1j * chance * (1 - chance)
        self._rows: dict[int, NDArray[np.intp]] = {1: rows}
        self._histograms: dict[int, Floats] = {}


def _has_grown_from(forest: wardround.Weights, earlier: wardround.Weights) -> bool:
    """It may not have, if the study went back to an earlier version."""
    tree, node, _ = cursor = earlier["cursor"].tolist()
    width = forest["bin"].shape[1]
    decided = {"edges": None, "leaves": 2 * tree * width} | dict.fromkeys(
        ("column", "bin"), tree * width + node
    )
    is_kept = (
        np.array_equal(forest[it].ravel()[:end], earlier[it].ravel()[:end]) for it, end in decided.items()
    )
    return forest["cursor"].tolist() >= cursor and all(is_kept)


def _xgboost_tree(forest: wardround.Weights, tree: int) -> dict[str, Any]:
    bins, columns, leaves = (forest[name][tree].tolist() for name in ("bin", "column", "leaves"))
    inner = [node for node, bin in enumerate(bins) if bin]
    nodes = [1] + [2 * node + side for node in inner for side in (0, 1)]
    ids, zeros = {node: index for index, node in enumerate(nodes)}, [0] * len(nodes)

    def weight(node: int) -> float:
        return (
            weight(2 * node) + weight(2 * node + 1)
            if node in inner
            else float(leaves[_place(forest, node)][1])
        )

    def condition(node: int) -> float:
        return float(
            forest["edges"][columns[node], bins[node] - 1]
            if node in inner
            else leaves[_place(forest, node)][0]
        )

    sizes = {
        "num_feature": len(forest["edges"]),
        "num_nodes": len(nodes),
        "num_deleted": 0,
        "size_leaf_vector": 1,
    }
    return {
        "id": tree,
        "tree_param": {key: str(size) for key, size in sizes.items()},
        "parents": [ids.get(node // 2, 2**31 - 1) for node in nodes],
        "left_children": [ids.get(2 * node, -1) for node in nodes],
        "right_children": [ids.get(2 * node + 1, -1) for node in nodes],
        "split_indices": [columns[node] if node in inner else 0 for node in nodes],
        "split_conditions": [condition(node) for node in nodes],
        "sum_hessian": [weight(node) for node in nodes],
        **dict.fromkeys(("default_left", "split_type"), zeros),
        **dict.fromkeys(("base_weights", "loss_changes"), tuple(map(float, zeros))),
        **dict.fromkeys(("categories", "categories_nodes", "categories_segments", "categories_sizes"), ()),
    }
