"""A script that no agent has started runs alone, so that it can be stepped through in a debugger.

It trains a few rounds from the study's first model, each on its own last result. Nothing leaves the process.
"""

from __future__ import annotations

import os
import re
import sys
from collections.abc import Iterator
from copy import deepcopy
from dataclasses import replace
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ._file import Model, read
from ._link import AgentError, OnlyRank, Payload, arrays_in
from ._metrics import from_study_file
from ._patients import Privacy
from ._sums import Pooled
from ._task import Task
from ._tensors import must_be_frozen

ROUNDS = 3


def tasks_alone(samples: int) -> Iterator[Task]:
    path = Path(os.environ.get("WARDROUND_STUDY_FILE", "study.toml"))
    if not path.is_file():
        raise AgentError(
            f"no site agent started this script, and there is no {path} to run it alone with. "
            "At a hospital, run `wardround site --kit KIT --state DIR -- python SCRIPT`. To debug it, "
            "run it beside study.toml or set WARDROUND_STUDY_FILE; `wardround init` writes such a file"
        )
    if sys.version_info < (3, 11):
        raise AgentError("running a trainer without a site agent needs Python 3.11, which can read TOML")
    import tomllib

    text = path.read_bytes()
    if b"\0" in text[:4]:
        raise ValueError(f"{path} is UTF-16 text; save it as UTF-8")
    study = tomllib.loads(text.decode("utf-8-sig"))
    required = ("name", "model", "rounds") if study.get("train", True) else ("name", "rounds")
    if missing := [key for key in required if key not in study]:
        raise ValueError(f"{path} has no `{missing[0]}`; docs/study-file.md lists the required keys")
    rounds = min(study["rounds"], ROUNDS)
    _say(f"no site agent started this script, so it trains alone on {path}, for {rounds} rounds")
    _say("its steps are not checked against max_abs_update here, as they are by `wardround dev`")
    nothing = Model({"nothing": np.zeros(1, np.float32)}, has_order=False)
    if "runs" in study and "model" in study:
        study["model"] = study["model"].replace("{run}", "1")
    return _tasks(study, read(path.parent / study["model"]) if "model" in study else nothing, rounds, samples)


def _tasks(study: dict[str, Any], first: Model, rounds: int, samples: int) -> Iterator[Task]:
    model = replace(first, tensors=first.copy(), frozen=_frozen(study, first))
    if wrong := [name for name, array in model.unfrozen().items() if must_be_frozen(array)]:
        raise ValueError(f"`{wrong[0]}` has a type that cannot be trained; freeze it in the study file")
    pooled = None
    for version in range(rounds):
        recipient = _Recipient(model, version + 1)
        settings = deepcopy(study.get("settings", {}))
        # There is no deadline, because time passes at a breakpoint.
        base = replace(model, tensors=model.copy())
        task = Task(
            recipient,
            base,
            study["name"],
            version,
            version + 1,
            settings,
            deadline=None,
            privacy=_privacy(study),
            metrics=from_study_file(study.get("metrics", {})),
            samples=samples,
            sums={name: {"shape": []} | it for name, it in study.get("sums", {}).items()},
        )
        task.pooled, task.rounds = deepcopy(pooled), study.get("max_rounds", study["rounds"])
        yield task
        if task.sums and not task._open:
            pooled = _own_sums(task)
        if task._open:
            _say(f"round {task.round}: nothing was submitted, so an agent would withdraw from the round")
        task._close()


def _own_sums(task: Task) -> Pooled:
    added = {name: part.copy() for name, part in task._added.take().items()}
    for name, terms in task.sums.items():
        if name not in added:
            raise ValueError(f"nothing was added to the sum `{name}`; call task.add before task.submit")
        if not np.abs(added[name]).max() <= terms["limit"]:
            raise ValueError(f"the sum `{name}` has NaN or a value beyond its limit of {terms['limit']:g}")
    return Pooled(added, sites=1)


def _frozen(study: dict[str, Any], model: Model) -> frozenset[str]:
    """Alone, a local tensor is trained like any other."""

    def matching(patterns: list[str]) -> set[str]:
        rules = [".*".join(map(re.escape, pattern.split("*"))) for pattern in patterns]
        return {name for name in model.tensors if any(re.fullmatch(rule, name) for rule in rules)}

    untrained = model.tensors.keys() - matching(study.get("trainable") or ["*"])
    return frozenset((untrained | matching(study.get("frozen", []))) - matching(study.get("local", [])))


def _privacy(study: dict[str, Any]) -> Privacy | None:
    """Alone, no noise is added, and the step is not scaled by the study's optimizer."""
    if (table := study.get("privacy")) is None:
        return None
    return Privacy(table["unit"], table["clip"], study["max_samples"] if table["unit"] == "patient" else 1)


class _Recipient(OnlyRank):
    """Takes the agent's place in one round. Where an agent would log and withdraw, this raises."""

    def __init__(self, model: Model, round: int) -> None:
        self._tensors = model.tensors
        self._unfrozen = sorted(model.unfrozen())
        self._ties = model.ties
        self._round = round
        self._float64: dict[str, NDArray[Any]] = {}

    def send(self, kind: str, *payload: Payload, **fields: Any) -> None:
        if kind == "wrong_shape":
            raise ValueError(f"the weights do not fit the model: {fields['message']}")
        if kind == "evaluation" and fields["loss"] is not None:
            _say(f"round {self._round}: the loss before training is {fields['loss']:.4f}")
        if kind == "metric":
            _say(f"round {self._round}: `{fields['name']}` is {_figure(fields['measurement'])}")
        if kind == "float64":
            [self._float64[fields["tensor"]]] = arrays_in(*payload)
        if kind == "update":
            steps = [np.concatenate(list(arrays_in(tensor))) for tensor in payload]
            self._apply(dict(zip(self._unfrozen, steps, strict=True)) | self._float64)

    def has_news(self) -> bool:
        return False

    def _apply(self, update: dict[str, NDArray[np.float32]]) -> None:
        for name, step in update.items():
            if not np.isfinite(step).all():
                raise ValueError(f"`{name}` holds NaN or infinity; check the inputs and the learning rate")
            old = self._tensors[name]
            self._tensors[name] = np.asarray(old + step.reshape(old.shape), old.dtype)
        for copy, source in self._ties.items():
            if copy in update and source in update:
                self._tensors[copy] = self._tensors[source]
        moves = {name: float(np.abs(step).max(initial=0)) for name, step in update.items()}
        # An integer, such as batch normalization's count of batches, would hide how far the weights moved.
        furthest = max(moves, key=lambda name: (self._tensors[name].dtype.kind == "f", moves[name]))
        _say(f"round {self._round}: the largest step is {moves[furthest]:.3g}, in `{furthest}`")


def _figure(measurement: dict[str, Any]) -> str:
    """A histogram's counts, or any other metric's sum or mean."""
    return f"{measurement['value']:.6g}" if "value" in measurement else str(measurement["counts"])


def _say(text: str) -> None:
    print(f"wardround: {text}", file=sys.stderr)
