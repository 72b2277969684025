"""Counts the sites that run an algorithm. `pooled.sites` also counts one that only scores, and adds zeros."""

from __future__ import annotations

import wardround

_NAME = "contributors"


def sums() -> dict[str, dict[str, int]]:
    return {_NAME: {"limit": 1}}


def join(task: wardround.Task) -> None:
    if _NAME in task.sums:
        task.add({_NAME: 1})


def count(pooled: wardround.Pooled) -> int:
    """The terms of release 0.4.0 lack this sum, so all their sites count."""
    return round(float(pooled[_NAME])) if _NAME in pooled else pooled.sites
