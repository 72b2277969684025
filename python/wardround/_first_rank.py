"""Rank 0 of a trainer with several ranks. It alone has the link to the agent, and serves the others.

A rank waits for another only when it asks for the next task. Anywhere else, the other might be waiting for it
in a collective operation. So `submit` returns at once, and the last rank to finish sends the site's answer.
"""

from __future__ import annotations

import atexit
import contextlib
import logging
import os
import threading
from collections import deque
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Any

import numpy as np
from numpy.typing import NDArray

from ._link import AgentError, Link, Offer, Payload, Question, arrays_in
from ._meeting import Meeting, call_first_rank
from ._pooling import Message, site_figures
from ._sketch import Sketch, first_difference
from ._turns import Turn, Turns

if TYPE_CHECKING:
    from ._encryption import EncryptedSocket

_FIGURES = ("evaluation", "metric", "sum")
_FLOAT_COUNTS = {"evaluation": ("positives", "negatives"), "sum": ("values",)}
_ANSWERS = ("update", "wrong_shape", "patients_do_not_fit")
_LAST_ANSWER_S = 10


@dataclass
class _Rank:
    """What rank 0 knows of one rank, which may be itself."""

    link: Link | None
    samples: int = 0
    sharded: bool = False
    is_asking: bool = False
    is_training: bool = False
    figures: list[Message] = field(default_factory=list)
    sketch: Sketch | None = None

    def begin(self) -> None:
        self.is_asking, self.is_training, self.figures, self.sketch = False, True, [], None


@dataclass
class _Decision:
    """Gives every rank the same answer to its nth question. The first rank to ask it fixes the answer."""

    noes: int = 0
    is_yes: bool = False

    def answer(self, number: int, proposed: bool) -> bool:
        if number > self.noes and not self.is_yes:
            self.is_yes = proposed
            self.noes = number - 1 if proposed else number
        return number > self.noes


@dataclass
class _Round:
    offer: Offer
    turn: Turn
    answer: list[Message] = field(default_factory=list)
    """Rank 0's messages about its weights, until they are sent."""
    decisions: dict[str, _Decision] = field(default_factory=dict)


class FirstRank:
    def __init__(self, meeting: Meeting, turns: Turns) -> None:
        self._meeting, self._turns = meeting, turns
        self._changed = threading.Condition()
        self._ranks = {0: _Rank(None)}
        self._round: _Round | None = None
        self._is_finished = False
        self._failure: str | None = None
        self._process = os.getpid()
        self._notice = meeting.listen(self._serve)
        atexit.register(self._wait_for_last_answer)

    def ask(self, samples: int, sharded: bool) -> tuple[Offer, _FirstTurn] | None:
        """Waits until every rank has asked for a task, and gives all of them the agent's reply."""
        with self._changed:
            self._note_request(self._ranks[0], samples, sharded)
            self._changed.wait_for(lambda: self._failure or self._are_all_asking())
            self._round = None
            self._raise_failure()
            total = sum(rank.samples for rank in self._ranks.values()) if sharded else samples
        try:
            given = self._turns.ask(total, sharded)
        finally:
            self._raise_failure()
        with self._changed:
            self._round, self._is_finished = _Round(*given) if given else None, not given
            self._hand_out()
            notice = self._notice if self._meeting.size or len(self._ranks) > 1 else None
        return (given[0], _FirstTurn(self, given[1], self._ranks[0].figures, notice)) if given else None

    def send_exception(self, message: str) -> None:
        self._fail(message)

    def _are_all_asking(self) -> bool:
        # Without shards, rank 0 needs nothing from a rank that has not come yet, and that may never loop.
        needed = (self._meeting.size or 1) if self._ranks[0].sharded else 1
        return len(self._ranks) >= needed and all(rank.is_asking for rank in self._ranks.values())

    def _note_request(self, rank: _Rank, samples: int, sharded: bool) -> None:
        rank.samples, rank.sharded, rank.is_asking = samples, sharded, True
        self._note_done(rank)
        first = self._ranks[0]
        if first.is_asking and self._are_all_asking():
            self._check_samples(list(self._ranks.values()))
        self._changed.notify_all()

    def _check_samples(self, ranks: list[_Rank]) -> None:
        counts = sorted({rank.samples for rank in ranks})
        if len({rank.sharded for rank in ranks}) > 1:
            self._fail("ValueError: only some ranks passed sharded=True to wardround.connect")
        elif len(counts) > 1 and not ranks[0].sharded:
            self._fail(
                f"ValueError: the ranks declare {counts[0]} and {counts[-1]} samples. Pass the whole site's "
                "count in each, or else each rank's own with wardround.connect(samples=..., sharded=True)"
            )

    def _hand_out(self) -> None:
        links = [rank.link for rank in self._ranks.values() if rank.link]
        for rank in self._ranks.values():
            rank.begin()
        with ThreadPoolExecutor() as pool:
            list(pool.map(self._give, links))

    def _give(self, link: Link) -> None:
        # If that rank has gone, its own thread finds out.
        with contextlib.suppress(AgentError):
            link.send_offer(self._round.offer if self._round else None)

    def _serve(self, connection: EncryptedSocket) -> None:
        """Reads all that one other rank sends."""
        link, rank = Link(connection), None
        try:
            request = link.receive()
            if request["kind"] == "child":
                return self._serve_child(link, request)
            number = request["rank"]
            with self._changed:
                if number in self._ranks:
                    return link.send("refused", message=f"another process is rank {number} already")
                rank = self._ranks[number] = _Rank(link, request["samples"], request["sharded"], True)
                self._meeting.note_arrivals(len(self._ranks))
                self._welcome(rank, link)
            while True:
                fields = link.receive()
                kind = fields.pop("kind")
                counts = [fields[key] for key in _FLOAT_COUNTS.get(kind, ())]
                scores = [np.frombuffer(link.read(8 * count), np.float64) for count in counts]
                if kind == "question":
                    link.send("answer", answer=self._decide(**fields))
                elif kind == "exception":
                    self._fail(f"{fields['message']} (in rank {number})")
                else:
                    self._take(rank, Message(kind, scores, fields))
        except AgentError:
            if rank:
                self._note_end(rank, f"ConnectionError: rank {number} has ended before the study did")

    def _serve_child(self, link: Link, request: dict[str, Any]) -> None:
        """Takes one message from a child process of rank 0, as if this process had sent it."""
        kind = request["message"]
        dtype = np.float64 if kind in _FIGURES else np.uint8
        payload = [np.frombuffer(link.read(size), dtype) for size in request["sizes"]]
        with self._changed:
            first, round = self._ranks[0], self._round
            is_in_time = bool(round and round.turn.number == request["turn"] and first.is_training)
            if is_in_time:
                self._take(first, Message(kind, payload, request["fields"]))
        link.send("taken", is_in_time=is_in_time)

    def _welcome(self, rank: _Rank, link: Link) -> None:
        """A rank that comes late gets the task that is under way. Lightning starts its ranks that late."""
        if self._is_finished:
            self._give(link)
        elif self._round is None:
            self._note_request(rank, rank.samples, rank.sharded)
        elif rank.sharded:
            self._fail(
                "ValueError: with sharded=True, every rank must run before the loop starts; "
                "start the script with torchrun or srun"
            )
        else:
            self._check_samples([self._ranks[0], rank])
            rank.begin()
            self._give(link)

    def _take(self, rank: _Rank, message: Message) -> None:
        with self._changed:
            if message.kind == "ready":
                self._note_request(rank, message.fields["samples"], message.fields["sharded"])
            elif message.kind in _FIGURES:
                rank.figures.append(message)
            elif message.kind == "sketch":
                rank.sketch = message.fields["steps"]
                if rank.link:
                    self._note_done(rank)
            elif self._round:
                if message.kind == "update" and any(
                    it.link and it.is_training for it in self._ranks.values()
                ):
                    # The script may change its weights before the last rank is done.
                    message = Message(
                        "update", [_drained(deque(arrays_in(*message.payload)))], message.fields
                    )
                self._round.answer.append(message)
                if message.kind in _ANSWERS:
                    self._note_done(rank)

    def _note_done(self, done: _Rank) -> None:
        """Sends the site's answer, if rank 0 has given one and no rank is still training."""
        done.is_training = False
        round, ranks = self._round, [rank for _, rank in sorted(self._ranks.items())]
        if self._failure or not (round and round.answer) or any(rank.is_training for rank in ranks):
            return
        answer, round.answer = round.answer, []
        if mistake := _mistake_of(ranks):
            answer = [Message("wrong_shape", (), {"message": mistake[:1000]})]
        figures, scoring = [rank.figures for rank in ranks], round.offer.fields.get("scoring", False)
        for message in site_figures(figures, sharded=ranks[0].sharded, scoring=scoring) + answer:
            round.turn.send(message.kind, *message.payload, **message.fields)
        self._changed.notify_all()

    def _decide(self, question: str, number: int, proposed: bool) -> bool:
        with self._changed:
            if self._round is None:
                return True
            decision = self._round.decisions.setdefault(question, _Decision())
            return decision.answer(number, proposed or self._round.turn.has_news())

    def _note_end(self, rank: _Rank, message: str) -> None:
        with self._changed:
            if rank.is_training or (rank.is_asking and not self._is_finished):
                self._fail(message)
            # A rank that has done its part spoils only the next round.
            self._changed.wait_for(lambda: self._is_between_rounds() or self._is_finished)
            self._fail(message)

    def _is_between_rounds(self) -> bool:
        return self._ranks[0].is_asking and not any(rank.is_training for rank in self._ranks.values())

    def _fail(self, message: str) -> None:
        """Has the agent withdraw from the round and start all the ranks again, even if this one is stuck."""
        with self._changed:
            if self._failure is None and not self._is_finished:
                self._failure = message
                with contextlib.suppress(AgentError):
                    self._turns.send_exception(message)
                if len(self._ranks) > 1:
                    self._turns.hang_up()
                self._changed.notify_all()

    def _raise_failure(self) -> None:
        if self._failure:
            raise AgentError(self._failure)

    def _wait_for_last_answer(self) -> None:
        """A script may leave its loop just after `submit`, while another rank is a step behind."""
        if os.getpid() == self._process:
            with self._changed:
                self._changed.wait_for(
                    lambda: self._failure or not (self._round and self._round.answer), _LAST_ANSWER_S
                )


class _FirstTurn:
    """Where rank 0's task sends its results.

    A child process hands them to the loop's process, which has the other ranks' parts and is reached by the
    `notice`. If there are no other ranks, it sends them straight to the agent.
    """

    sends_weights = True

    def __init__(
        self, first: FirstRank | None, turn: Turn, figures: list[Message], notice: str | None
    ) -> None:
        self._first, self._turn, self._figures, self._notice = first, turn, figures, notice

    @property
    def has_ranks(self) -> bool:
        return len(first._ranks) > 1 if (first := self._current()) else self._notice is not None

    def send(self, kind: str, *payload: Payload, **fields: Any) -> None:
        if first := self._current():
            with first._changed:
                if self._current():
                    return first._take(first._ranks[0], Message(kind, payload, fields))
        if self._notice and not self.has_news():
            return self._hand_over(self._notice, kind, list(arrays_in(*payload)), fields)
        for figure in self._figures if kind == "update" else ():
            self._turn.send(figure.kind, *figure.payload, **figure.fields)
        if kind != "sketch":
            self._turn.send(kind, *payload, **fields)

    def has_news(self) -> bool:
        return self._turn.has_news()

    def agree(self, question: Question, number: int, proposed: bool) -> bool:
        first = self._current()
        return first._decide(question, number, proposed) if first else proposed

    def _hand_over(self, notice: str, kind: str, arrays: list[NDArray[Any]], fields: dict[str, Any]) -> None:
        with contextlib.closing(call_first_rank(notice, "a child process")) as connection:
            link, sizes = Link(connection), [array.nbytes for array in arrays]
            link.send("child", *arrays, message=kind, fields=fields, sizes=sizes, turn=self._turn.number)
            if not link.receive()["is_in_time"]:
                logging.getLogger("wardround").warning("dropping a late %s: the task is over", kind)

    def _current(self) -> FirstRank | None:
        """Rank 0, unless this is another process or the loop has gone on."""
        first = self._first
        is_current = (
            first and first._process == os.getpid() and (now := first._round) and now.turn is self._turn
        )
        return first if is_current else None

    def __reduce__(self) -> tuple[Any, ...]:
        return _FirstTurn, (None, self._turn, self._figures, self._notice)


def _drained(arrays: deque[NDArray[Any]]) -> Iterator[NDArray[Any]]:
    """Frees each array once it is sent, so that this process and the agent never both hold all of them."""
    while arrays:
        yield arrays.popleft()


def _mistake_of(ranks: list[_Rank]) -> str | None:
    """Why rank 0's weights would not be those of all the records that the site has declared."""
    first = ranks[0]
    for rank in ranks[1:]:
        if name := first_difference(first.sketch, rank.sketch):
            return (
                f"the ranks submitted different weights for `{name}`, so they did not train together (wrap "
                "the whole network in DistributedDataParallel, or gather the whole state_dict and submit it "
                "in rank 0 alone)"
            )
    return None
