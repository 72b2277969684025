"""SCAFFOLD (Karimireddy et al., 2020, option I), which keeps unlike sites from drifting apart in local steps.

The shared control is the total of each site's last counted control. Beside it goes a note from each site
that names that control, so a site whose update was lost knows that, and the two never fall out of step.

A site may lack the control that its note names, as it does after the study has gone back. It then makes
its note negative, and in the next round all sites begin their controls afresh. Only its owner can take a
control out of the total, so they do the same once a site has stayed away for long. Until the others' controls
are back in the total, each site goes on with its last correction.
"""

from __future__ import annotations

import contextlib
import hashlib
import itertools
import logging
import math
import os
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

import wardround
from wardround._records import to_floats
from wardround._writing import Kind, replacing

from . import _contributors

Floats = NDArray[np.float64]

log = logging.getLogger("wardround")

_CONTROL = Kind("a control", b"", ".f64")
# In so few versions do the sites begin afresh only because one of them has not been drawn.
_NEEDLESS_RESTARTS = 1e-3
# A model is far off the optimum while the pooled gradient is above this share of a site's own.
_FAR_OFF = 0.1
# Any other control stays so many times as long. It must go too, since a flat direction has a small gradient.
_PATIENCE_IF_NEAR = 4


def terms(parameters: int, sites: int, limit: float = 1e9) -> dict[str, Any]:
    """The study's keys. `limit` bounds each element of the gradient, summed over all sites' records."""
    array = {"shape": [parameters + 1 + sites], "limit": limit}
    return {"sums": {"control": array, "control_change": array} | _contributors.sums()}


def correction(
    task: wardround.Task, gradient: ArrayLike, *, samples: int, site: int, folder: str | os.PathLike[str]
) -> Floats:
    """What to add to the gradient in each local step. Call it once for each task.

    `gradient` is that of this site's mean loss at `task.weights`, as one flat array. `site` is its own
    number, from 0. Its controls are kept in `folder`, which is as private as its records.
    """
    if task._adds_up_ranks:
        raise ValueError(
            "with sharded=True each rank's control would be added; pass sharded=False to wardround.connect, "
            "and give it and scaffold.correction the whole site's samples and gradient in every rank"
        )
    slope = to_floats(gradient, missing=math.nan).ravel()
    if task.scoring:
        # Its version may be an older one, whose controls must not replace those that the site keeps.
        return np.zeros_like(slope)
    [length], limit = task.sums["control"]["shape"], task.sums["control"]["limit"]
    notes = len(slope) + 1
    if not 0 <= site < length - notes:
        raise ValueError(f"the study's sums have no room for site {site} and {notes - 1} parameters")
    # The sums do not round multiples of this unit. Their errors would otherwise add up over the rounds.
    unit = min(2.0 ** math.ceil(math.log2(limit) - (72 if length <= 2**14 else 40)), 1)
    new = np.rint(samples * np.append(slope, 1.0) / unit) * unit
    total = _total(task.pooled, notes) if task.pooled else np.zeros(length)
    note = round(total[notes + site])
    new_note = _new_note(task, limit, unlike=note)
    old = _load(_path(folder, task, note), notes) if note else np.zeros(notes)
    # Rank 0's control is the one that counts. The other ranks' serve only where that cannot be read.
    copies = (_load(_path(it, task, note), notes) for it in sorted(Path(folder).glob("rank-*")))
    own = next((it for it in itertools.chain([old], copies) if note and it is not None), new)
    Path(folder).mkdir(0o700, parents=True, exist_ok=True)
    folder = Path(folder, f"rank-{task._rank}" if task._rank else "")
    _store(new, _path(folder, task, new_note), keeping=_path(folder, task, note) if task.pooled else None)
    change = np.zeros(length)
    if _has_a_stale_control(task, total, slope, _file(folder, task, "notes")) or old is None:
        cause = f"{folder} lacks its control" if old is None else "a site has stayed away"
        log.warning("at version %d, %s, so all sites begin afresh", task.version, cause)
        # Nobody uses this total. Without noise it could show one site's part.
        change[:notes] = np.random.default_rng(list(_checksum(new))).uniform(-limit, limit, notes)
        # The others' notes cannot make up for this, so the total has a negative one.
        change[notes + site] = -math.floor(limit)
    else:
        change[:notes], change[notes + site] = new - old, new_note - note
    if not task._rank:
        task.add(control=total, control_change=change)
    if "control_round" in task.sums:  # The terms of release 0.5.0 have this sum, which nothing reads.
        task.add(control_round=0)
    _contributors.join(task)

    if task.pooled and task._earlier_trainings >= 2 and task._earlier_trainings % 2 == 0:
        # At the optimum, rounding moves only some sites' weights, and such a round is aborted each time.
        # A round in which nobody moves is saved. But the aborts may have another cause, and a step of zeros
        # may itself be refused, so the two kinds of training take turns.
        return -slope
    last, holders = _file(folder, task, "correction"), int(np.count_nonzero(total[notes:]))
    if task.pooled and (stored := _load(last, notes + 1)) is not None and len(stored) == notes + 1:
        kept, age, former_holders = stored[:-2].copy(), task.version - stored[-2], stored[-1]
        if not holders or _awaits_controls(task.pooled, holders, former_holders, age):
            # No correction, or one from a part of the sites, would throw a good model off. An older one
            # may be that of a spoiled model, so it serves only if it still cancels some of the gradient.
            is_of_use = age == 1 or np.linalg.norm(slope + kept) < np.linalg.norm(slope)
            return kept if is_of_use else np.zeros_like(slope)
    if not total[notes - 1]:
        return np.zeros_like(slope)
    result = np.asarray(total[: notes - 1] / total[notes - 1] - own[:-1] / own[-1])
    _write(np.append(result, [task.version, holders]), last)
    return result


def _awaits_controls(pooled: wardround.Pooled, holders: int, former_holders: float, versions: float) -> bool:
    """Whether the total has lost more than one leaver's control, and the others may just not be drawn yet."""
    if holders >= former_holders - 1 or versions < 1:
        return False
    share_absent = 1 - _contributors.count(pooled) / former_holders
    return bool(former_holders * share_absent**versions >= _NEEDLESS_RESTARTS)


def _total(pooled: wardround.Pooled, notes: int) -> Floats:
    # Every site has passed on the same total.
    sites = _contributors.count(pooled)
    total = pooled["control"] / sites + pooled["control_change"]
    if (total[notes:] < 0).any():
        return np.zeros_like(total)
    if np.count_nonzero(total[notes:]) < sites:
        raise ValueError(
            "two sites have passed the same `site`, or a site only scores in a study with the terms of "
            "release 0.4.0; sign a new study, and give each site its own number"
        )
    return total


def _has_a_stale_control(task: wardround.Task, total: Floats, slope: Floats, path: Path) -> bool:
    """Whether a control has stood for longer than drawing the sites would explain.

    `path` has each note, with the step and the size of the pooled gradient at which it was first seen.
    """
    shared, samples, notes = total[: len(slope)], total[len(slope)], total[len(slope) + 1 :]
    seen = np.array(np.broadcast_arrays(notes, task.step, np.linalg.norm(shared) / max(samples, 1)))
    if (stored := _load(path, seen.size)) is not None and stored.size == seen.size:
        before = stored.reshape(seen.shape)
        seen = np.where((before[0] == notes) & (before[1] <= task.step), before, seen)
    _write(seen, path)
    holders = np.count_nonzero(notes)
    absent = holders - _contributors.count(task.pooled) if task.pooled else 0
    if not 0 < absent < holders:
        return False
    patience = np.where(seen[2] > _FAR_OFF * np.linalg.norm(slope), 1, _PATIENCE_IF_NEAR)
    versions = ((task.step - seen[1]) / patience)[notes != 0].max()
    return bool(holders * (absent / holders) ** versions < _NEEDLESS_RESTARTS)


def _new_note(task: wardround.Task, limit: float, unlike: int) -> int:
    """A whole number above 0 for this round. The version would not do, since it can recur after a restore."""
    digest = hashlib.sha256(f"{task.study} {task.version} {task.round}".encode()).digest()
    note = 1 + int.from_bytes(digest, "little") % max(int(min(limit, 2**32)) - 2, 1)
    return note + (note == unlike)


def _path(folder: str | os.PathLike[str], task: wardround.Task, note: int) -> Path:
    return _file(folder, task, f"control-{note}")


def _file(folder: str | os.PathLike[str], task: wardround.Task, name: str) -> Path:
    """Studies that run side by side may share the folder."""
    return Path(folder, f"{name}.{hashlib.sha256(task.study.encode()).hexdigest()[:12]}.f64")


def _in_release_0_4(path: Path) -> Path:
    return path.with_suffix("").with_suffix(".npy")


def _load(path: Path, length: int) -> Floats | None:
    """It is `None` if the file is missing or damaged. Release 0.4.0 stored it as `.npy`."""
    if not path.exists():
        with contextlib.suppress(OSError, ValueError, EOFError):
            return np.asarray(np.load(_in_release_0_4(path))[:length])
        return None
    file = path.read_bytes()
    control = np.frombuffer(file[32 : len(file) - len(file) % 8])
    return control if _checksum(control) == file[:32] else None


def _store(control: Floats, path: Path, keeping: Path | None) -> None:
    """It must be on the disk before it can be counted.

    A first version names no control to keep. It may be a trial beside a study that has two older ones here.
    """
    path.parent.mkdir(0o700, parents=True, exist_ok=True)
    stored = [*path.parent.glob(f"control-*{path.suffixes[0]}.f64"), *path.parent.glob("control-*.npy")]
    kept = [keeping] if keeping else sorted(stored, key=os.path.getmtime)[:2]
    for stale in stored:
        if not any(stale in (it, _in_release_0_4(it)) for it in (path, *kept)):
            stale.unlink(missing_ok=True)
    _write(control, path)


def _write(values: Floats, path: Path) -> None:
    with replacing(path, _CONTROL) as file:
        file.write(_checksum(values) + values.tobytes())


def _checksum(control: Floats) -> bytes:
    return hashlib.sha256(control.tobytes()).digest()
