"""What the adapters for Flower and NVIDIA FLARE share: the facts about a site, and its figures' way out."""

from __future__ import annotations

import functools
import logging
import math
import os
from collections.abc import Collection, Mapping
from dataclasses import dataclass
from typing import Any

import numpy as np

from ._records import to_floats
from ._task import Task


class UnsupportedError(Exception):
    """The client uses a part of its framework that has no counterpart here."""


@dataclass(frozen=True)
class Trial:
    """This site's place under `wardround dev`, which stands in for the framework's simulator."""

    site: int
    """Its number, from 0."""
    sites: int
    workspace: str

    @staticmethod
    def find() -> Trial | None:
        if not (name := site_name()) or "WARDROUND_TRIAL_SITES" not in os.environ:
            return None
        sites, workspace = os.environ["WARDROUND_TRIAL_SITES"], os.environ["WARDROUND_TRIAL_WORKSPACE"]
        return Trial(int(name.removeprefix("site-")), int(sites), workspace)


def site_name() -> str | None:
    """The name in the site's kit. A launcher may have dropped it."""
    return os.environ.get("WARDROUND_SITE")


def pass_on(task: Task, metrics: Mapping[str, Any], records: int | None, used: Collection[str]) -> None:
    """Reports the metrics that the study names, and logs the names of all but those `used` otherwise.

    No hospital has agreed to send any other.
    """
    for name in sorted(metrics.keys() & task.metrics.keys() - task._reported):
        value, kind = metrics[name], task.metrics[name]["kind"]
        # `report` takes a list to be about records, but a framework's is usually about classes.
        if kind in ("mean", "sum") and math.prod(np.shape(value)) != 1:
            warn_once(f"leaving out `{name}`, which is a list; give each element its own name")
        else:
            own = to_floats(value, missing=math.nan).item() if kind == "mean" else value
            task.report({name: own}, records=records)
    others = sorted(str(name) for name in metrics if name not in task.metrics and name not in used)
    if others and task.privacy is None:
        warn_once(f"the metrics {others} are not sent; to pool them, name them in the study's [metrics]")


def warn_of_missing_metrics(task: Task) -> None:
    if task.privacy is None and (missing := sorted(task.metrics.keys() - task._reported)):
        warn_once(f"the study's [metrics] names {missing}, but the client has returned no such metric")


@functools.lru_cache(maxsize=16)
def warn_once(message: str) -> None:
    logging.getLogger("wardround").warning(message)
