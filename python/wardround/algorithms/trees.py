"""Gradient-boosted trees for a label of 0 or 1, grown from pooled histograms as XGBoost's `hist` method does.

The first rounds agree on the bins. Each later one pools a few nodes' histograms, which every site splits
alike. The forest is the model.
"""

from __future__ import annotations

import json
import logging
import math
import os
from collections.abc import Iterable
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

import wardround
from wardround._writing import Kind, replacing

from . import _bins, _columns, _forest

Floats = NDArray[np.float64]

_CELLS_IN_CACHE = 2**15
_FOREST = Kind("a forest", rb'\s*\{\s*"learner"')


def terms(
    columns: int | Iterable[str],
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

    Sites can pass tables only if the `columns` have names. With a number, they must pass plain arrays.

    A column with few distinct values needs fewer bins. `total_bins` is the room for all columns' bins.
    Less room gives the same trees with shorter uploads. If it is too small, trainers say how much they need.
    """
    count, named_settings, names = _columns.signed(columns)
    if not (count < 2**15 and 1 < bins <= 256 and min(trees, depth, nodes_per_round, reg_lambda) > 0):
        raise ValueError(
            "use under 32,768 columns and 2 to 256 bins, "
            "with trees, depth, nodes_per_round and reg_lambda above 0"
        )
    total_bins = total_bins or count * bins
    if nodes_per_round * total_bins < count * bins:
        raise ValueError("nodes_per_round times total_bins must be at least columns times bins")
    sought = max(bins, _bins.LEAST_BINS)
    total_bins = max(total_bins, math.ceil(count * sought / nodes_per_round))
    rounds_for_bins = _bins.rounds_needed(sought, 2 * nodes_per_round * total_bins // (count * sought))
    rounds_per_tree = sum(math.ceil(2**level / nodes_per_round) for level in range(depth))
    rounds = rounds_for_bins + trees * rounds_per_tree + 2
    return _forest.terms(count, names, trees, depth, sought, rounds_for_bins) | {
        "rounds": rounds,
        # The study uses this room only to repeat the steps that going back has undone.
        "max_rounds": 4 * rounds,
        "max_samples": 1,
        "clip_norm": "none",
        "optimizer": {},
        "settings": {
            "learning_rate": learning_rate,
            "reg_lambda": reg_lambda,
            "min_child_weight": min_child_weight,
            **named_settings,
        }
        | ({"bins": bins} if bins < sought else {}),
        "sums": {"histograms": {"shape": [nodes_per_round, 2, total_bins], "limit": 1e8}},
    }


def boost(inputs: Any, labels: ArrayLike) -> None:
    """One site's whole trainer. `inputs` has a row for each record, with no missing values."""
    y, records = _columns.outcomes(labels, inputs), None
    for task in wardround.connect(samples=len(y), sharded=False):
        forest, sums = task.weights, np.zeros(task.sums["histograms"]["shape"])
        records = records or _Records(_checked(inputs, task), y)
        if task.pooled:
            _grow(forest, task.pooled["histograms"], task.settings)
        # A study that goes on from another's forest has no totals at first, but has the base score.
        if forest["base_score"][0]:
            _fill(sums, forest, records)
        else:
            sums.flat[:2] = len(y), y.sum()
        task.add(histograms=sums)
        task.submit(forest)


def save_for_xgboost(forest: wardround.Weights, path: str | os.PathLike[str]) -> None:
    """Writes a version's finished trees to a `.json` file, for `xgboost.Booster(model_file=path)`."""
    _forest.check(forest)
    count, edges = int(forest["cursor"][0]), _forest.edges(forest)
    if count < len(forest["bin"]):
        logging.getLogger("wardround").warning(
            "this version has %d of its %d trees. If the study has ended, it needs more `rounds`",
            count,
            len(forest["bin"]),
        )
    names = _columns.names_in(forest) or []
    model = {
        "gbtree_model_param": {"num_parallel_tree": "1", "num_trees": str(count)},
        "tree_info": [0] * count,
        "trees": [_xgboost_tree(forest, edges, tree) for tree in range(count)],
    }
    learner = {
        "attributes": {},
        # XGBoost takes no table with such names, and no plain array for a model that has names.
        "feature_names": [] if set("[]<") & set("".join(names)) else names,
        "gradient_booster": {"name": "gbtree", "model": model},
        "learner_model_param": {
            "base_score": str(forest["base_score"][0]),
            "num_class": "0",
            "num_feature": str(len(edges)),
        },
        "objective": {"name": "binary:logistic", "reg_loss_param": {"scale_pos_weight": "1"}},
    }
    with replacing(path, _FOREST) as file:
        file.write(json.dumps({"learner": learner, "version": [2, 0, 0]}).encode())


def _checked(inputs: Any, task: wardround.Task) -> NDArray[np.float32]:
    """The records in float32, as XGBoost has them."""
    _forest.check(forest := task.weights)
    rows = _columns.in_signed_order(inputs, task, len(_forest.edges(forest)))
    sizes, largest = np.abs(rows).max(axis=0), _forest.largest_value(forest)
    is_lost = (sizes > largest) | ((sizes > 0) & (sizes < np.finfo(np.float32).tiny))
    if is_lost.any():
        raise ValueError(
            f"column {_columns.label(_columns.names_in(forest), int(is_lost.argmax()))} is beyond the sizes "
            f"from 1e-38 to {largest:.2g} that this study's bins can tell apart. Sign a new study with this "
            "release's `trees.terms`, in whose units all sites' values are from 1e-38 to 1e38"
        )
    return rows.astype(np.float32)


def _fill(sums: Floats, forest: wardround.Weights, records: _Records) -> None:
    """Writes this site's part of the next round's sums."""
    edges = _forest.edges(forest)
    if forest["cursor"][2]:
        for own, values, cuts in zip(_cells_in(sums, edges), records.inputs.T, edges, strict=True):
            own[:] = _bins.count(values, cuts, len(own) // (len(cuts) + 1), _forest.largest_value(forest))
    else:
        used = _used_bins(edges, room=sums.shape[-1])
        records.follow(forest, edges)
        for slot, node in enumerate(_open_nodes(forest)[: len(sums)]):
            sums[slot, :, : len(used)] = records.histogram(forest, node).reshape(2, -1)[:, used]


def _open_nodes(forest: wardround.Weights) -> list[int]:
    tree, first, _ = forest["cursor"].tolist()
    bins = forest["bin"][tree] if tree < len(forest["bin"]) else []
    return [node for node in range(first, len(bins)) if node == 1 or bins[node // 2]]


def _cells_in(sums: Floats, edges: _bins.Edges) -> Floats:
    """The part of `sums` that holds each column's counts, until the bins are known."""
    columns, bins = len(edges), edges.shape[1] + 1
    return sums.reshape(-1)[: sums.size - sums.size % (columns * bins)].reshape(columns, -1)


def _used_bins(edges: _bins.Edges, room: int) -> NDArray[np.intp]:
    """The flat indices of the bins that can hold a record. One between two equal edges cannot."""
    used = np.flatnonzero(np.diff(edges.astype(np.float64), prepend=-np.inf, append=np.inf))
    if len(used) > room:
        raise ValueError(f"the columns need {len(used)} bins in all; sign a study with that many total_bins")
    return used


def _grow(forest: wardround.Weights, sums: Floats, settings: dict[str, Any]) -> None:
    cursor, edges, largest = forest["cursor"], _forest.edges(forest), _forest.largest_value(forest)
    bins = edges.shape[1] + 1
    if not forest["base_score"][0]:
        records, positives = sums.flat[:2]
        _columns.require_both_outcomes(round(records), round(positives))
        forest["base_score"][0] = np.clip(positives / records, 1e-6, 1 - 1e-6)
        return
    if cursor[2]:
        cursor[2] -= 1
        pairs, wanted = zip(edges, _cells_in(sums, edges), strict=True), settings.get("bins", bins)
        edges = np.array(
            [_bins.narrowed(*it, largest) if cursor[2] else _bins.final(*it, largest, wanted) for it in pairs]
        )
    else:
        used, histogram = _used_bins(edges, room=sums.shape[-1]), np.zeros((2, len(edges), bins))
        for node, packed in zip(_open_nodes(forest), sums, strict=False):
            histogram.reshape(2, -1)[:, used] = packed[:, : len(used)]
            _split(forest, node, histogram, settings)
            cursor[1] = node + 1
        if cursor[1] > 1 and not _open_nodes(forest):
            cursor[:2] = cursor[0] + 1, 1
    _forest.set_edges(forest, edges)


def _split(forest: wardround.Weights, node: int, histogram: Floats, settings: dict[str, Any]) -> None:
    """It uses only operations that every machine rounds alike, so all sites get the same bits."""
    tree, left = forest["cursor"][0], histogram.cumsum(axis=-1)
    whole, left = left[..., -1:], left[..., :-1]
    right, reg_lambda = whole - left, settings["reg_lambda"]

    def worth(sums: Floats) -> Floats:
        return np.asarray(sums[0] * sums[0] / (sums[1] + reg_lambda))

    def set_leaf(leaf: int, sums: Floats) -> None:
        value = -settings["learning_rate"] * sums[0] / (sums[1] + reg_lambda)
        _forest.set_leaf(forest, tree, leaf, value, weight=sums[1])

    is_allowed = np.minimum(left[1], right[1]) >= settings["min_child_weight"]
    gains = (worth(left) + worth(right) - worth(whole)) * is_allowed
    column, last = np.unravel_index(gains.argmax(), gains.shape)
    if gains[column, last] > 1e-6:
        forest["column"][tree, node], forest["bin"][tree, node] = column, last + 1
        _forest.set_gain(forest, tree, node, gains[column, last])
        set_leaf(2 * node, left[:, column, last])
        set_leaf(2 * node + 1, right[:, column, last])
    elif node == 1 and tree == 0:
        raise ValueError(_why_no_split(histogram[1], is_allowed, settings))
    elif node == 1:
        # Any other node was made a leaf when its parent was split.
        set_leaf(node, whole[:, 0, 0])


def _why_no_split(weights: Floats, is_allowed: NDArray[np.bool_], settings: dict[str, Any]) -> str:
    """If the first tree has no split, none has, and the forest would give every record the same risk."""
    if (np.count_nonzero(weights, axis=-1) <= 1).all():
        return "no column varies over the sites' records, so no tree can split them; use other columns"
    if not is_allowed.any():
        return (
            f"there are too few records or events for any split: together they weigh {weights[0].sum():.3g}, "
            f"and each side needs the min_child_weight of {settings['min_child_weight']:g}. "
            "Lower that, or include more sites"
        )
    return "no split of any one column changes the share of events, so no tree can grow; use other columns"


class _Records:
    """A site's records. It keeps what it has worked out from a forest, for as long as that is still true."""

    def __init__(self, inputs: NDArray[np.float32], labels: Floats) -> None:
        self.inputs, self._labels = inputs, labels
        self._seen: wardround.Weights | None = None

    def histogram(self, forest: wardround.Weights, node: int) -> Floats:
        """The sums of the loss's two derivatives in each bin, over a node of the growing tree."""
        if node not in self._histograms:
            rows, parent = self._rows_in(forest, node), self._histograms.get(node // 2)
            if parent is not None and len(rows) > len(self._rows_in(forest, node ^ 1)):
                self._histograms[node] = parent - self.histogram(forest, node ^ 1)
            else:
                self._histograms[node] = self._sums_over(rows, self._bins)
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

    def follow(self, forest: wardround.Weights, edges: _bins.Edges) -> None:
        """Call it with each version, before `histogram`."""
        if self._seen is None or not _has_grown_from(forest | {"edges": edges}, self._seen):
            pairs, self._bins = zip(edges, self.inputs.T, strict=True), edges.shape[1] + 1
            self._binned = np.column_stack(
                [np.searchsorted(cuts, it, "right").astype(np.uint8) for cuts, it in pairs]
            )
            base = float(forest["base_score"][0])
            self._margins, self._tree = np.full(len(self._labels), math.log(base / (1 - base))), -1
        self._seen = {name: array.copy() for name, array in forest.items()} | {"edges": edges}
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
    decided = {"edges": None, "leaves": tree * forest["leaves"][0].size} | dict.fromkeys(
        ("column", "bin"), tree * width + node
    )
    is_kept = (
        np.array_equal(forest[it].ravel()[:end], earlier[it].ravel()[:end]) for it, end in decided.items()
    )
    return forest["cursor"].tolist() >= cursor and all(is_kept)


def _xgboost_tree(forest: wardround.Weights, edges: _bins.Edges, tree: int) -> dict[str, Any]:
    bins, columns, leaves = (forest[name][tree].tolist() for name in ("bin", "column", "leaves"))
    inner = [node for node, bin in enumerate(bins) if bin]
    nodes = [1] + [2 * node + side for node in inner for side in (0, 1)]
    ids, zeros = {node: index for index, node in enumerate(nodes)}, [0] * len(nodes)

    def weight(node: int) -> float:
        return (
            weight(2 * node) + weight(2 * node + 1) if node in inner else _forest.weight(forest, tree, node)
        )

    def condition(node: int) -> float:
        return float(
            edges[columns[node], bins[node] - 1] if node in inner else leaves[_forest.place(forest, node)][0]
        )

    sizes = {
        "num_feature": len(edges),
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
        "loss_changes": [_forest.gain(forest, tree, node) if node in inner else 0.0 for node in nodes],
        "base_weights": [0.0] * len(nodes),
        **dict.fromkeys(("categories", "categories_nodes", "categories_segments", "categories_sizes"), ()),
    }
