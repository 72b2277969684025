"""SCAFFOLD (Karimireddy et al., 2020, option I), which keeps unlike sites from drifting apart in local steps.

The shared control is the total of each site's last counted control. Beside it goes a note of when each was
last counted, so a site whose update was lost knows that, and the two never fall out of step.
"""

from __future__ import annotations

import os
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

import wardround


def terms(parameters: int, sites: int, limit: float = 1e9) -> dict[str, Any]:
    """The study's keys. `limit` bounds each element of the gradient, summed over all sites' records."""
    array = {"shape": [parameters + 1 + sites], "limit": limit}
    return {"sums": {"control": array, "control_change": array}}


def correction(
    task: wardround.Task, gradient: ArrayLike, *, samples: int, site: int, folder: str | os.PathLike[str]
) -> NDArray[np.float64]:
    """What to add to the gradient in each local step. Call it once for each task.

    `gradient` is that of this site's mean loss at `task.weights`, as one flat array. `site` is its own
    number, from 0. Its controls are kept in `folder`, which is as private as its records.
    """
    weighted = samples * np.append(gradient, 1.0)
    [length], notes = task.sums["control"]["shape"], len(weighted)
    if not 0 <= site < length - notes:
        raise ValueError(f"the study's sums have no room for site {site} and {notes - 1} parameters")
    total = np.zeros(length)
    if task.pooled:
        # Every site has passed on the same total.
        total = task.pooled["control"] / task.pooled.sites + task.pooled["control_change"]
    new = np.append(weighted, (np.arange(length - notes) == site) * (task.step + 1))
    counted_at = round(total[notes + site])
    counted, pending = (Path(folder, f"control-{step}.npy") for step in (counted_at, task.step + 1))
    old = np.load(counted) if counted_at else np.zeros(length)
    _store(new, pending, keeping=counted)
    task.add(control=total, control_change=new - old)
    own = old if counted_at else new
    shared = total if task.pooled else own
    return np.asarray(shared[: notes - 1] / shared[notes - 1] - own[: notes - 1] / own[notes - 1])


def _store(control: NDArray[np.float64], path: Path, keeping: Path) -> None:
    """It must be on the disk before it can be counted."""
    path.parent.mkdir(0o700, parents=True, exist_ok=True)
    for stale in set(path.parent.glob("control-*.npy")) - {keeping}:
        stale.unlink()
    with open(path, "wb") as file:
        np.save(file, control)
        file.flush()
        os.fsync(file)
    directory = os.open(path.parent, os.O_RDONLY)
    try:
        os.fsync(directory)
    finally:
        os.close(directory)
