"""Keeps a script that is launched once in step with the study.

Its schedules, iterators and optimizer are in its memory, which can be neither saved nor wound back. FLARE
never repeats or undoes a round, and a study may do both. See journal/bugs/restart-resets-a-clients-state.md.
"""

from __future__ import annotations

import copy
import hashlib
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any

from .._adapting import UnsupportedError, warn_once
from .._task import Task
from .._tensors import is_torch

# The answer itself may be why the round is repeated, so a restartable script then trains again.
_MOST_REPEATS = 3
_CURE = (
    "Work out the script's schedules and batches from the received model's current_round, and declare that "
    "with --restartable beside --launch-once. Whatever else it keeps then begins anew at a restart, and is "
    "not wound back, so that option alone will do if this does no harm"
)


@dataclass
class Answer:
    """What the script has last sent."""

    version: int
    given: bytes
    weights: dict[str, Any]
    metrics: Any
    repeats: int = 0


class LastingScript:
    def __init__(self, is_restartable: bool) -> None:
        self._is_restartable = is_restartable
        self._last: Answer | None = None
        if not is_restartable:
            warn_once(f"if this script is restarted in mid-study, it will be refused. {_CURE}")

    def note(self, task: Task, weights: dict[str, Any], metrics: Any) -> None:
        self._last = Answer(task.version, self._digest(task), _copied(weights), _copied(metrics))

    def earlier_answer(self, task: Task) -> Answer | None:
        """The answer to a task that repeats the last. Training again would take a schedule past its end."""
        last = self._last
        if not last or (task.version != last.version and [task.version, last.version] not in task._returns):
            return None
        if last.given != self._digest(task):
            return None
        last.version, last.repeats = task.version, last.repeats + 1
        if last.repeats <= _MOST_REPEATS:
            return last
        if self._is_restartable:
            return None
        warn_once(f"the round keeps getting the same answer, since the script may not train twice. {_CURE}")
        return last

    def has_passed(self, task: Task) -> bool:
        return self._last is not None and task.version <= self._last.version

    def check(self, task: Task) -> None:
        """Raises unless the script's state is the one from which this task should be trained."""
        if (cause := self._break_before(task)) and not self._is_restartable:
            raise UnsupportedError(f"{cause}, and it would give another result. {_CURE}")

    def _break_before(self, task: Task) -> str | None:
        if self._last is None:
            return (
                f"the script has been restarted since version {task._last_counted} counted this site, so its "
                "schedules, its optimizer and its place in the records are lost"
                if task._last_counted
                else None
            )
        trained = self._last.version
        if task.version == trained:
            return f"the script has already trained from version {trained}, under other settings"
        if not task._descends_from(trained + 1):
            return f"the study has gone back, but the script keeps its training from version {trained}"
        return None

    def _digest(self, task: Task) -> bytes:
        """Of all that the script is given and that can change. A study's new end can wait for a round."""
        digest = hashlib.sha256(repr((task.settings, self._is_restartable and task.rounds)).encode())
        for _, tensor in sorted(task._model.unfrozen().items()):
            digest.update(tensor.reshape(-1).view("u1").data)
        return digest.digest()


def _copied(values: Any) -> Any:
    """The script may change its own afterwards. Tensors that share memory still do."""
    if not isinstance(values, Mapping):
        return values
    return copy.deepcopy({name: it.detach() if is_torch(it) else it for name, it in values.items()})
