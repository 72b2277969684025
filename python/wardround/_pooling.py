"""Makes one site's answer out of what each of its ranks has reported."""

from __future__ import annotations

import logging
import math
from collections.abc import Sequence
from dataclasses import dataclass
from fractions import Fraction
from typing import Any

import numpy as np

from ._metrics import modes

log = logging.getLogger("wardround")

# Devices that work on the same numbers may still round them differently.
_TOLERANCE = 1e-3


@dataclass(frozen=True)
class Message:
    """A message for the agent, with the arrays that follow it."""

    kind: str
    payload: Sequence[Any]
    fields: dict[str, Any]


def site_figures(ranks: Sequence[Sequence[Message]], *, sharded: bool, scoring: bool) -> list[Message]:
    """The evaluation, the metrics and the named sums of the whole site, from those of each rank.

    Figures of shards are pooled. Otherwise each is about the whole site, and counts once. A `scoring`
    round drops the sums, so those of rank 0 will do.
    """
    versions: dict[str, list[Message]] = {}
    for messages in ranks:
        for message in (it for it in messages if it.kind != "sum"):
            name = f"`{message.fields['name']}`" if message.kind == "metric" else "the evaluation"
            versions.setdefault(name, []).append(message)
    figures = []
    for name, parts in versions.items():
        if sharded and len(parts) == len(ranks):
            figures.append(_pool_metric(parts) if parts[0].kind == "metric" else _pool_evaluation(parts))
        elif sharded:
            log.warning("leaving out %s, since only %d of %d ranks have it", name, len(parts), len(ranks))
        elif all(_is_close(parts[0].fields, part.fields) for part in parts[1:]):
            figures.append(parts[0])
        else:
            log.warning(
                "leaving out %s, since the ranks differ on it. If each has its own records, pass "
                "sharded=True to wardround.connect",
                name,
            )
    return figures + _site_sums(ranks[:1] if scoring else ranks, sharded)


def _site_sums(ranks: Sequence[Sequence[Message]], sharded: bool) -> list[Message]:
    """A sum that is in doubt is left out, so that the agent withdraws from the round."""
    added: dict[str, dict[int, Any]] = {}
    for rank, messages in enumerate(ranks):
        for message in (it for it in messages if it.kind == "sum"):
            parts = added.setdefault(message.fields["name"], {})
            parts[rank] = parts.get(rank, 0.0) + message.payload[0].reshape(-1)
    sums = []
    for name, parts in added.items():
        first, *others = parts.values()
        if sharded and len(parts) < len(ranks):
            log.error("only %d of %d ranks have added to `%s`", len(parts), len(ranks), name)
        elif sharded or all(np.abs(it - first).max() <= _TOLERANCE * np.abs(first).max() for it in others):
            total = sum(others, first) if sharded else first
            sums.append(Message("sum", (total,), {"name": name, "values": total.size}))
        else:
            log.error("the ranks differ on `%s`. If each has its own records, pass sharded=True", name)
    return sums


def _pool_evaluation(parts: Sequence[Message]) -> Message:
    positives, negatives = (np.concatenate([part.payload[side] for part in parts]) for side in (0, 1))
    losses = [(part.fields["loss"], part.fields["records"]) for part in parts if part.fields["records"]]
    records = sum(count for _, count in losses)
    has_loss = records and all(loss is not None for loss, _ in losses)
    loss = _mean(losses) if has_loss else None
    fields = {"records": records, "loss": loss, "positives": len(positives), "negatives": len(negatives)}
    return Message("evaluation", (positives, negatives), parts[0].fields | fields)


def _pool_metric(parts: Sequence[Message]) -> Message:
    shards = [part.fields["measurement"] for part in parts]
    pooled: dict[str, Any] = {}
    if "counts" in shards[0]:
        pooled["counts"] = np.sum([shard["counts"] for shard in shards], axis=0).tolist()
    if "records" in shards[0]:
        pooled["records"] = sum(shard["records"] for shard in shards)
        shares = np.array([shard["records"] for shard in shards]) / max(pooled["records"], 1)
        means = np.array([shard["value"] for shard in shards])
        pooled["value"] = _mean([(shard["value"], shard["records"]) for shard in shards])
        if all("modes" in shard for shard in shards):
            values, counts = np.reshape([it for shard in shards for it in shard["modes"]], (-1, 2)).T
            distinct, places = np.unique(values, return_inverse=True)
            pooled["modes"] = modes(distinct, np.bincount(places, counts).astype(int), pooled["records"])
        if "variance" in shards[0]:
            spreads = [shard["variance"] for shard in shards] + (means - pooled["value"]) ** 2
            pooled["variance"] = float(shares @ spreads)
    elif "value" in shards[0]:
        pooled["value"] = sum(shard["value"] for shard in shards)
    return Message("metric", (), parts[0].fields | {"measurement": pooled})


def _mean(shards: Sequence[tuple[float, int]]) -> float:
    """The mean of means, each with its number of records. It is rounded only once.

    The agent tells by a mean's last digits whether it is 1, or a share of records that it must blur or hide.
    """

    def total(mean: float, records: int) -> Fraction:
        count = round(exact := Fraction(mean) * records)
        is_share = 0 <= count <= records and mean in (count / records, float(np.float32(count / records)))
        return Fraction(count) if is_share else exact

    totals = [total(mean, records) for mean, records in shards if records]
    return float(sum(totals) / max(sum(records for _, records in shards), 1))


def _is_close(one: Any, other: Any) -> bool:
    if isinstance(one, dict):
        return one.keys() == other.keys() and all(_is_close(one[key], other[key]) for key in one)
    if isinstance(one, list) and isinstance(other, list):
        return len(one) == len(other) and all(map(_is_close, one, other))
    if isinstance(one, float) and isinstance(other, float):
        return math.isclose(one, other, rel_tol=_TOLERANCE)
    return bool(one == other)
