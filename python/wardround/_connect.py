"""The loop over tasks."""

from __future__ import annotations

import contextlib
import dataclasses
import functools
import json
import numbers
import os
import sys
from collections.abc import Iterator
from types import TracebackType

from ._alone import tasks_alone
from ._first_rank import FirstRank
from ._link import AgentError, Link, has_agent
from ._meeting import Meeting
from ._metrics import from_agent
from ._other_rank import OtherRank
from ._patients import Privacy
from ._steady import flush_subnormals
from ._sums import pooled_from
from ._task import Task
from ._turns import Turns

_Source = Turns | FirstRank | OtherRank
"""Where this process gets its tasks."""


def connect(*, samples: int, sharded: bool | None = None) -> Iterator[Task]:
    """Yields a task for each round that invites this site, until the study ends.

    `samples` is this site's weight in the average, usually its number of training records. The
    coordinator sees it, unless the study has differential privacy. Load the records first: the site
    counts as ready once the loop starts.

    Under `torchrun`, `srun` or Lightning, every rank runs the same loop and gets the same tasks. They must
    then pass `sharded`. If it is false, `samples` and all that a rank reports describe the whole site. If it
    is true, they describe that rank's own records, and are pooled over the ranks.

    If no agent has started the script, it trains alone for three rounds on `study.toml`, or on the file that
    `WARDROUND_STUDY_FILE` names. That is for debugging, and sends nothing anywhere.
    """
    if not isinstance(samples, numbers.Integral) or not 0 < samples < 2**64:
        raise ValueError(f"samples is {samples!r}; pass a whole number above 0, such as len(records)")
    if not has_agent():
        return tasks_alone(int(samples))
    if sharded is None and (meeting := _meeting()) and (meeting.rank or (meeting.size or 1) > 1):
        raise ValueError(
            "the script runs in several ranks, so wardround.connect needs `sharded`. Pass sharded=True if "
            "`samples` and the figures are those of this rank's own records, and sharded=False if they are "
            "the whole site's"
        )
    return _tasks(_source(), int(samples), bool(sharded))


def _tasks(source: _Source, samples: int, sharded: bool) -> Iterator[Task]:
    while task := _next_task(source, samples, sharded):
        yield task
        task._free_model()


def _next_task(source: _Source, samples: int, sharded: bool) -> Task | None:
    if (given := source.ask(samples, sharded)) is None:
        return None
    offer, turn = given
    message, file, deadline = offer.fields, offer.file, offer.deadline
    frozen, local = frozenset(message.get("frozen", ())), frozenset(message.get("local", ()))
    needs_noted_ties = message.get("needs_noted_ties", False)
    model = dataclasses.replace(file.model(), frozen=frozen, local=local, needs_noted_ties=needs_noted_ties)
    settings = json.loads(message["settings"] or "{}")
    privacy = Privacy(**message["privacy"]) if message.get("privacy") else None
    if privacy and privacy.unit == "patient":
        flush_subnormals()
    study, version, round = message["study"], message["version"], message["round"]
    metrics, sums = from_agent(message.get("metrics", {})), message.get("sums", {})
    task = Task(turn, model, study, version, round, settings, deadline, privacy, metrics, samples, sums)
    task.pooled = pooled_from(model.pooled)
    task.rounds = message.get("rounds", task.rounds)
    task._last_counted = message.get("last_counted", task._last_counted)
    task._earlier_trainings = message.get("earlier_trainings", 0)
    task._returns = message.get("returns", [])
    task.scoring = message.get("scoring", False)
    task._adds_up_ranks = sharded and turn.has_ranks
    task._rank = source.rank if isinstance(source, OtherRank) else 0
    task._copied = message.get("copied", ())
    return task


_meeting = functools.cache(Meeting.find)


@functools.cache
def _source() -> _Source:
    source: _Source
    if (meeting := _meeting()) is None:
        source = Turns(Link.inherit())
    elif meeting.rank == 0:
        source = FirstRank(meeting, Turns(Link.inherit(has_ranks=True)))
    else:
        source = OtherRank(meeting)
    _report_exceptions(source)
    return source


def _report_exceptions(source: _Source) -> None:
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
                source.send_exception(f"{kind.__name__}: {error}"[:1000])

    sys.excepthook = hook
