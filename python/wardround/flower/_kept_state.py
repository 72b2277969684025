"""Keeps a client's `context.state` on disk by version, as the agent keeps local tensors.

`state-N` has the state after training on version N - 1. A task begins with the newest one that its version
descends from, so neither a restart, nor a repeated round, nor an undone one changes the result.
"""

from __future__ import annotations

import hashlib
import os
import re
import shutil
from pathlib import Path

from flwr.app import RecordDict
from flwr.common.serde import recorddict_from_proto, recorddict_to_proto
from flwr.proto.recorddict_pb2 import RecordDict as Message

from .._adapting import Trial, UnsupportedError, site_name, warn_once
from .._link import has_agent
from .._task import Task
from .._writing import Kind, replacing

_STATE = Kind("a client's state", b"")


class LostStateError(UnsupportedError):
    """The state with which the task should begin is missing or damaged."""


class KeptState:
    def __init__(self, folder: str | os.PathLike[str] | None) -> None:
        if folder is None:
            if has_agent() and not site_name():
                raise UnsupportedError(
                    "a launcher has dropped the variable WARDROUND_SITE, so sites might share their kept "
                    "state; have it pass that on, or give this site its own --state-folder"
                )
            home = os.environ.get("XDG_STATE_HOME") or Path.home() / ".local/state"
            folder = Path(trial.workspace if (trial := Trial.find()) else home, "wardround-flower")
        self._root = Path(folder).absolute()
        try:
            self._root.mkdir(0o700, parents=True, exist_ok=True)
        except OSError as error:
            raise UnsupportedError(
                f"cannot keep context.state ({error}); name a private folder outside the kit with "
                "--state-folder, or with `state_folder` in `run`"
            ) from None

    def load(self, task: Task) -> RecordDict:
        # Until the site is counted, any files are those of an earlier run, or of training that came too late.
        if not (counted := task._last_counted):
            return RecordDict()
        numbers = self._numbers(task)
        # With differential privacy a site is counted even if its trainer has failed.
        if not numbers or (counted not in numbers and task.privacy is None):
            raise self._lost(task, counted)
        number = max(filter(task._descends_from, numbers), default=None)
        if number is None or self._path(task, "given-up", number).exists():
            return RecordDict()
        stored = self._path(task, "state", number).read_bytes()
        if hashlib.sha256(stored[32:]).digest() != stored[:32]:
            raise self._lost(task, number)
        return recorddict_from_proto(Message.FromString(stored[32:]))

    def store(self, task: Task, state: RecordDict) -> None:
        """It must be on the disk before the update can be counted."""
        number, numbers = task.version + 1, self._numbers(task)
        for stale in (it for it in numbers if it >= number or not task._last_counted):
            for kind in ("state", "given-up"):
                self._path(task, kind, stale).unlink(missing_ok=True)
        self._make_room(task)
        encoded, path = recorddict_to_proto(state).SerializeToString(), self._path(task, "state", number)
        with replacing(path, _STATE) as file:
            file.writelines([hashlib.sha256(encoded).digest(), encoded])

    def _make_room(self, task: Task) -> None:
        """Empties the oldest files until they take no more room than is free. Their names show the loss."""
        numbers = self._numbers(task)
        needed = max(filter(task._descends_from, numbers), default=None)
        paths = (self._path(task, "state", it) for it in numbers if it != needed)
        sizes = {path: path.stat().st_size for path in paths if path.exists()}
        for path in filter(sizes.get, list(sizes)):
            if sum(sizes.values()) <= shutil.disk_usage(path).free:
                return
            warn_once(f"emptying {path} for lack of room, so the site cannot go back to that version")
            os.truncate(path, 0)
            del sizes[path]

    def _lost(self, task: Task, number: int) -> LostStateError:
        return LostStateError(
            f"the client's context.state of version {number} is missing or damaged, and any other would give "
            f"a wrong result. Put back a copy of {self._path(task, 'state', number)}, or name its place with "
            f"--state-folder. To go on without it, run `touch {self._path(task, 'given-up', number)}`"
        )

    def _numbers(self, task: Task) -> list[int]:
        names = (re.fullmatch("(?:state|given-up)-([0-9]+)", it) for it in os.listdir(self._folder(task)))
        return sorted({int(name[1]) for name in names if name})

    def _path(self, task: Task, kind: str, number: int) -> Path:
        return self._folder(task) / f"{kind}-{number}"

    def _folder(self, task: Task) -> Path:
        folder = self._root / f"{task.study}@{site_name() or ''}"
        folder.mkdir(0o700, exist_ok=True)
        return folder
