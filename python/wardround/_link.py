"""The link to the site agent. spec/trainer-link.md specifies the messages."""

from __future__ import annotations

import base64
import contextlib
import fcntl
import functools
import json
import os
import select
import socket
import stat
import time
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal, Protocol

import numpy as np
from numpy.typing import NDArray

from ._pipes import Pipes, end_with
from ._received import Group, Received, Rewrites
from ._shared import Part, SharedMemory
from ._spare_files import SpareFiles
from ._update import Steps

if TYPE_CHECKING:
    from ._encryption import EncryptedSocket

PROTOCOL = "1"
_LENT_BYTES = 1 << 20
_TAKEN = "taken"
_GONE = "the site agent has gone; see its log, and start it again"

Question = Literal["cancelled", "should_stop"]
Payload = NDArray[Any] | Iterable[NDArray[Any]]
"""Numbers that follow a message. An iterable's are made as they are sent."""


def arrays_in(*payload: Payload) -> Iterator[NDArray[Any]]:
    for part in payload:
        yield from [part] if isinstance(part, np.ndarray) else part


@dataclass
class _Values:
    """A `Part` that has been worked out."""

    values: NDArray[np.float32]

    def __len__(self) -> int:
        return len(self.values)

    def write(self, first: int, room: NDArray[np.float32]) -> None:
        room[:] = self.values[first : first + len(room)]


def _parts_in(*update: Payload) -> Iterator[Part]:
    for tensor in update:
        if isinstance(tensor, Steps):
            yield from tensor.parts()
        else:
            yield from (_Values(it.reshape(-1).view(np.float32)) for it in arrays_in(tensor))


class AgentError(RuntimeError):
    """The site agent is absent, has gone, or is of another release."""


@dataclass(frozen=True)
class Offer:
    """A task as the agent sent it."""

    fields: dict[str, Any]
    file: Received
    deadline: float | None
    """When the round would like the weights, by this machine's monotonic clock."""


class Recipient(Protocol):
    """Where a task sends its results: the agent, rank 0, or a stand-in when a script runs alone."""

    @property
    def has_ranks(self) -> bool:
        """Whether other ranks have the same task."""

    @property
    def sends_weights(self) -> bool: ...

    def send(self, kind: str, *payload: Payload, **fields: Any) -> None: ...

    def has_news(self) -> bool: ...

    def agree(self, question: Question, number: int, proposed: bool) -> bool:
        """The answer that every rank gets when it asks `question` for the `number`th time."""


class OnlyRank:
    """The part of a `Recipient` that is trivial when one process trains."""

    has_ranks = False
    sends_weights = True

    def agree(self, question: Question, number: int, proposed: bool) -> bool:
        return proposed


def has_agent() -> bool:
    """Whether an agent started this process, or the process that started this one.

    A launcher may have dropped the agent's variable, and its socket too. The script must not then run alone.
    """
    return "WARDROUND_TRAINER" in os.environ or protocol_of_input() is not None or _has_watchdog()


def is_taken() -> bool:
    """Whether the process that started this one had called `connect`."""
    return os.environ.get("WARDROUND_TRAINER") == _TAKEN


def give_up_input() -> None:
    """Hides standard input, on which the agent writes, from the script and its subprocesses."""
    os.environ["WARDROUND_TRAINER"] = _TAKEN
    with open(os.devnull) as nothing:
        os.dup2(nothing.fileno(), 0)


class Link:
    """Blocking, and without read-ahead, so that a script may fork. `Turns` says who may write."""

    def __init__(self, agent: socket.socket | Pipes | EncryptedSocket, gone: str = _GONE) -> None:
        agent.setblocking(True)
        self._socket = agent
        self._gone = gone
        self._frozen: Group | None = None
        self._rewrites = Rewrites()
        self._files = SpareFiles()
        self._has_sent_frozen = False
        self._can_share_memory = False
        self._shared: SharedMemory | None = None

    def __getstate__(self) -> dict[str, Any]:
        return vars(self) | {"_frozen": None, "_shared": None}

    def wishes(self) -> dict[str, bool]:
        """The fields of `ready` that say how the next model may come."""
        has_frozen = self._frozen is not None and self._frozen.size > 0
        wishes = {"has_frozen": has_frozen, "shares_memory": self._can_share_memory}
        return {name: True for name, is_wished in wishes.items() if is_wished}

    @classmethod
    def inherit(cls, *, has_ranks: bool = False) -> Link:
        """Takes over the agent's socket, which is standard input, or else the pipes of a launcher."""
        protocol = os.environ.get("WARDROUND_TRAINER") or protocol_of_input()
        if protocol is None:
            raise AgentError(_NO_SOCKET)
        if protocol == _TAKEN:
            raise AgentError(f"the process that started this one has the link to the site agent; {_ONE_LOOP}")
        if protocol != PROTOCOL:
            raise AgentError(
                f"the agent speaks protocol {protocol} and this package speaks {PROTOCOL}; "
                "install the command and the package from the same release"
            )
        agent: socket.socket | Pipes
        # A launcher that relays through sockets, as `ssh` may, gives the script one for its output too.
        if protocol_of_input() is not None or (_is_socket(0) and not _is_socket(1)):
            agent = socket.socket(fileno=os.dup(0))
            if has_ranks:
                # `torchrun` moves its ranks out of the process group that the agent kills, if it can.
                end_with(agent.fileno(), _GONE)
        elif Pipes.are_given():
            agent = Pipes(os.dup(0), os.dup(1))
            end_with(agent.incoming(), _GONE)
        else:
            raise AgentError(_NO_SOCKET)
        link = cls(agent)
        link._can_share_memory = protocol_of_input() is not None
        give_up_input()
        return link

    def claim(self) -> None:
        """Makes this the only process that may ask for tasks. A launcher may give the socket to several.

        The kernel frees the lock when this process ends, and forks do not inherit it. It is also freed when
        any copy of the socket is closed, as when a task is handed to a pool, so claim before each request.
        """
        try:
            fcntl.lockf(self._socket, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise AgentError(f"another process has the link to the site agent; {_ONE_LOOP}") from None

    def send(self, kind: str, *payload: Payload, **fields: Any) -> None:
        if shared := self._shared if kind == "update" else None:
            fields["shared"] = True
        with self._peer_present():
            self._socket.sendall(json.dumps({"kind": kind, **fields}, allow_nan=False).encode() + b"\n")
            if shared:
                return shared.send(_parts_in(*payload))
            for values in arrays_in(*payload):
                self._socket.sendall(values.reshape(-1).data)

    def receive(self) -> dict[str, Any]:
        line = bytearray()
        while not line.endswith(b"\n"):
            line += self.read(self._bytes_within_line())
        message: dict[str, Any] = json.loads(line)
        return message

    def receive_offer(self) -> Offer | None:
        """The reply to `ready`, which is `None` if the study is over."""
        if self._shared:
            self._shared.close()
            self._shared = None
        # A cancellation can cross the answer to its task.
        while (fields := self.receive())["kind"] == "cancel":
            pass
        if (kind := fields.pop("kind")) == "finish":
            self._files.clear()
            return None
        if kind == "refused":
            raise AgentError(fields["message"])
        if (key := fields.pop("link_key", None)) and isinstance(self._socket, Pipes):
            self._socket.agent_key = base64.b64decode(key)
        deadline = None if fields["time_left"] is None else time.monotonic() + fields["time_left"]
        if "shared" in fields and isinstance(self._socket, socket.socket):
            with self._peer_present():
                self._shared = SharedMemory.from_agent(self._socket, fields)
            del fields["shared"]
        lend = functools.partial(self._lend, np.empty(_LENT_BYTES, np.uint8).data)
        file = Received(lend, fields, self._frozen, self._rewrites, self._files)
        self._frozen = file.frozen
        return Offer(fields, file, deadline)

    def send_offer(self, offer: Offer | None) -> None:
        """Passes the agent's reply on to another rank."""
        if offer is None:
            return self.send("finish")
        time_left = None if offer.deadline is None else offer.deadline - time.monotonic()
        without_frozen, self._has_sent_frozen = self._has_sent_frozen, True
        fields = offer.fields | {"time_left": time_left, "without_frozen": without_frozen}
        self.send("task", offer.file.pieces(without_frozen=without_frozen), **fields)

    def read(self, length: int) -> bytearray:
        self._fill(memoryview(data := bytearray(length)))
        return data

    def _lend(self, room: memoryview, most: int) -> memoryview:
        """The model's next bytes, in the shared memory or else in `room`."""
        if self._shared:
            with self._peer_present():
                return self._shared.lend(most)
        self._fill(room[:most])
        return room[:most]

    def _fill(self, rest: memoryview) -> None:
        while rest:
            with self._peer_present():
                count = self._socket.recv_into(rest)
            if count == 0:
                raise AgentError(self._gone)
            rest = rest[count:]

    def hang_up(self) -> None:
        """Closes the socket for every process that has it."""
        with contextlib.suppress(OSError):
            self._socket.shutdown(socket.SHUT_RDWR)

    def has_news(self) -> bool:
        """Whether the agent has said something, or closed its end."""
        waiting = select.poll()
        incoming = self._socket.incoming() if isinstance(self._socket, Pipes) else self._socket
        waiting.register(incoming, select.POLLIN)
        return bool(waiting.poll(0))

    def _bytes_within_line(self) -> int:
        """How much can be read without passing the end of a line. Only a socket can be looked into."""
        if not isinstance(self._socket, socket.socket):
            return 1
        with self._peer_present():
            waiting = self._socket.recv(4096, socket.MSG_PEEK)
        return waiting.find(b"\n") + 1 or len(waiting) or 1

    @contextlib.contextmanager
    def _peer_present(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            # One without a number comes from the script, as when its alarm raises `TimeoutError`.
            if error.errno is None:
                raise
            raise AgentError(self._gone) from error


_ONE_LOOP = (
    "loop over wardround.connect() in one process, or in each rank of a job. Ranks that neither torchrun, "
    "srun nor Lightning has started must call torch.distributed.init_process_group first"
)
_NO_SOCKET = (
    "a site agent started this script, but standard input is not the agent's socket. A launcher must hand "
    "its own standard input to the script. Or else it must relay both input and output through pipes, and "
    "keep the variable WARDROUND_TRAINER, as `docker run -i -e WARDROUND_TRAINER` does"
)


def protocol_of_input() -> str | None:
    """The agent's protocol, if standard input is its socket. The agent puts that into the name of its end."""
    try:
        borrowed = socket.socket(fileno=0)
    except OSError:
        return None
    try:
        name = borrowed.getpeername()
    except OSError:
        return None
    finally:
        borrowed.detach()
    is_agent = isinstance(name, bytes) and name.startswith(b"\0wardround-trainer/")
    return name.split(b"/")[1].decode() if is_agent else None


def _is_socket(descriptor: int) -> bool:
    with contextlib.suppress(OSError):
        return stat.S_ISSOCK(os.fstat(descriptor).st_mode)
    return False


def _has_watchdog() -> bool:
    """Whether an agent's watchdog leads this process group, or is the first process in this namespace."""
    for process in os.getpgrp(), 1:
        with contextlib.suppress(OSError):
            if Path(f"/proc/{process}/comm").read_bytes() == b"wardround-watch\n":
                return True
    return False
