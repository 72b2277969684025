"""The loop over tasks."""

from __future__ import annotations

import contextlib
import dataclasses
import functools
import json
import numbers
import os
import sys
import time
from collections.abc import Iterator
from types import TracebackType

from ._alone import tasks_alone
from ._file import parse
from ._link import AgentError, Link, has_agent
from ._metrics import from_agent
from ._patients import Privacy
from ._steady import flush_subnormals
from ._task import Task
from ._turns import Turns


def connect(*, samples: int) -> Iterator[Task]:
    """Yields a task for each round that invites this site, until the study ends.

    `samples` is this site's weight in the average, usually its number of training records. The
    coordinator sees it, unless the study has differential privacy. Load the records first: the site
    counts as ready once the loop starts. Only one process may loop, so under `torchrun` leave that to rank 0.

    If no agent has started the script, it trains alone for three rounds on `study.toml`, or on the file that
    `WARDROUND_STUDY_FILE` names. That is for debugging, and sends nothing anywhere.
    """
    if not isinstance(samples, numbers.Integral) or not 0 < samples < 2**64:
        raise ValueError(f"samples is {samples!r}; pass a whole number above 0, such as len(records)")
    return _tasks(*_link(), int(samples)) if has_agent() else tasks_alone(int(samples))


def _tasks(link: Link, turns: Turns, samples: int) -> Iterator[Task]:
    while task := _next_task(link, turns, samples):
        yield task
        task._free_model()


def _next_task(link: Link, turns: Turns, samples: int) -> Task | None:
    with turns.asking(samples):
        # A cancellation can cross the answer to its task.
        while (message := link.receive())["kind"] == "cancel":
            pass
        if message["kind"] == "finish":
            return None
        deadline = None if message["time_left"] is None else time.monotonic() + message["time_left"]
        file = link.read(message["bytes"])
        turn = turns.begin(message["round"])
    frozen, local = frozenset(message.get("frozen", ())), frozenset(message.get("local", ()))
    needs_noted_ties = message.get("needs_noted_ties", False)
    model = dataclasses.replace(parse(file), frozen=frozen, local=local, needs_noted_ties=needs_noted_ties)
    settings = json.loads(message["settings"] or "{}")
    privacy = Privacy(**message["privacy"]) if message.get("privacy") else None
    if privacy and privacy.unit == "patient":
        flush_subnormals()
    study, version, round = message["study"], message["version"], message["round"]
    metrics = from_agent(message.get("metrics", {}))
    return Task(turn, model, study, version, round, settings, deadline, privacy, metrics, samples)


@functools.cache
def _link() -> tuple[Link, Turns]:
    link = Link.inherit()
    turns = Turns(link)
    _report_exceptions(turns)
    return link, turns


def _report_exceptions(turns: Turns) -> None:
    """An exception in a loop's body never reaches its iterator, so catch it on its way out of the script."""
    print_traceback, process = sys.excepthook, os.getpid()

    def hook(kind: type[BaseException], error: BaseException, traceback: TracebackType | None) -> None:
        if isinstance(error, AgentError):
            # The script is not at fault, and its traceback would only mislead.
            print(error, file=sys.stderr)
            return
        print_traceback(kind, error, traceback)
        if os.getpid() == process:
            with contextlib.suppress(AgentError):
                turns.send_exception(f"{kind.__name__}: {error}"[:1000])

    sys.excepthook = hook
