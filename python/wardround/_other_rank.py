"""A rank above 0. It gets its tasks from rank 0, and sends its figures there."""

from __future__ import annotations

import logging
import os
import threading
from dataclasses import dataclass
from typing import Any

from ._link import Link, Offer, Payload, Question, give_up_input, protocol_of_input
from ._meeting import Meeting
from ._pipes import end_with

_GONE = "rank 0 has ended, so this rank ends too; see the output of rank 0"


class OtherRank:
    def __init__(self, meeting: Meeting) -> None:
        if "SLURM_STEP_ID" in os.environ and protocol_of_input() is None:
            # `srun --unbuffered` could put this rank's prints into the middle of one of rank 0's lines.
            os.dup2(2, 1)
        give_up_input()
        self.rank = meeting.rank
        self._meeting = meeting
        self._link: Link | None = None
        self._lock = threading.Lock()
        self._process = os.getpid()
        self._requests = 0
        self._is_in_loop = False

    def ask(self, samples: int, sharded: bool) -> tuple[Offer, _OtherTurn] | None:
        with self._lock:
            if self._link is None:
                connection = self._meeting.call()
                self._link = Link(connection, _GONE)
                end_with(connection.fileno(), _GONE, unless=lambda: not self._is_in_loop)
            self._requests += 1
            self._link.send("ready", rank=self._meeting.rank, samples=samples, sharded=sharded)
            offer = self._link.receive_offer()
            self._is_in_loop = offer is not None
            return (offer, _OtherTurn(self, self._requests)) if offer else None

    def send_exception(self, message: str) -> None:
        with self._lock:
            if self._link:
                self._link.send("exception", message=message)


@dataclass(frozen=True)
class _OtherTurn:
    """Where this rank's task sends its results."""

    rank: OtherRank | None
    number: int
    has_ranks = True
    sends_weights = False

    def send(self, kind: str, *payload: Payload, **fields: Any) -> None:
        if not (rank := self._own_rank()):
            raise RuntimeError("with several ranks, report and submit in the process that runs the loop")
        with rank._lock:
            if rank._link and not self.has_news():
                rank._link.send(kind, *payload, **fields)
            else:
                logging.getLogger("wardround").warning("dropping a late %s: the loop has gone on", kind)

    def has_news(self) -> bool:
        return self.rank is not None and self.rank._requests != self.number

    def agree(self, question: Question, number: int, proposed: bool) -> bool:
        if not (rank := self._own_rank()) or self.has_news():
            return proposed
        with rank._lock:
            if rank._link is None or self.has_news():
                return True
            rank._link.send("question", question=question, number=number, proposed=proposed)
            return bool(rank._link.receive()["answer"])

    def _own_rank(self) -> OtherRank | None:
        return self.rank if self.rank and self.rank._process == os.getpid() else None

    def __reduce__(self) -> tuple[Any, ...]:
        """A data loader's worker may be given the task, for its settings."""
        return _OtherTurn, (None, self.number)
