"""The socket to the site agent. docs/guides/data-scientist.md specifies the messages."""

from __future__ import annotations

import contextlib
import fcntl
import json
import os
import socket
from collections.abc import Iterator
from pathlib import Path
from typing import Any, Protocol

from numpy.typing import NDArray

PROTOCOL = "1"
_TAKEN = "taken"


class AgentError(RuntimeError):
    """The site agent is absent, has gone, or is of another release."""


class Recipient(Protocol):
    """Where a task sends its results: the agent, or its stand-in when a script runs alone."""

    def send(self, kind: str, *payload: NDArray[Any], **fields: Any) -> None: ...

    def has_news(self) -> bool: ...


def has_agent() -> bool:
    """Whether an agent started this process, or the process that started this one.

    A launcher may have dropped the agent's variable, and its socket too. The script must not then run alone.
    """
    return "WARDROUND_TRAINER" in os.environ or _protocol_of_input() is not None or _has_watchdog()


class Link:
    """Blocking, and without threads or read-ahead, so that a script may fork. `Turns` says who may write."""

    def __init__(self, agent: socket.socket) -> None:
        agent.setblocking(True)
        self._socket = agent

    @classmethod
    def inherit(cls) -> Link:
        """Takes over standard input, where the agent put its socket, and hides it from subprocesses."""
        protocol = os.environ.get("WARDROUND_TRAINER") or _protocol_of_input()
        if protocol is None:
            raise AgentError(_NO_SOCKET)
        os.environ["WARDROUND_TRAINER"] = _TAKEN
        if protocol == _TAKEN:
            raise AgentError(f"the process that started this one has the link to the site agent; {_ONE_LOOP}")
        if protocol != PROTOCOL:
            raise AgentError(
                f"the agent speaks protocol {protocol} and this package speaks {PROTOCOL}; "
                "install the command and the package from the same release"
            )
        try:
            agent = socket.socket(fileno=os.dup(0))
        except OSError as error:
            raise AgentError(_NO_SOCKET) from error
        with open(os.devnull) as nothing:
            os.dup2(nothing.fileno(), 0)
        return cls(agent)

    def claim(self) -> None:
        """Makes this the only process that may ask for tasks. A launcher may give the socket to several.

        The kernel frees the lock when this process ends, and forks do not inherit it. It is also freed when
        any copy of the socket is closed, as when a task is handed to a pool, so claim before each request.
        """
        try:
            fcntl.lockf(self._socket, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise AgentError(f"another process has the link to the site agent; {_ONE_LOOP}") from None

    def send(self, kind: str, *payload: NDArray[Any], **fields: Any) -> None:
        with _agent_present():
            self._socket.sendall(json.dumps({"kind": kind, **fields}, allow_nan=False).encode() + b"\n")
            for values in payload:
                self._socket.sendall(values.reshape(-1).data)

    def receive(self) -> dict[str, Any]:
        line = bytearray()
        while not line.endswith(b"\n"):
            with _agent_present():
                waiting = self._socket.recv(4096, socket.MSG_PEEK)
            if not waiting:
                raise AgentError(_GONE)
            line += self.read(waiting.find(b"\n") + 1 or len(waiting))
        message: dict[str, Any] = json.loads(line)
        return message

    def read(self, length: int) -> bytearray:
        data = bytearray(length)
        rest = memoryview(data)
        while rest:
            with _agent_present():
                count = self._socket.recv_into(rest)
            if count == 0:
                raise AgentError(_GONE)
            rest = rest[count:]
        return data

    def hang_up(self) -> None:
        """Closes the socket for every process that has it."""
        with contextlib.suppress(OSError):
            self._socket.shutdown(socket.SHUT_RDWR)

    def has_news(self) -> bool:
        """Whether the agent has said something, or closed its end."""
        try:
            with _agent_present():
                self._socket.recv(1, socket.MSG_PEEK | socket.MSG_DONTWAIT)
        except BlockingIOError:
            return False
        return True


_GONE = "the site agent has gone; see its log, and start it again"
_ONE_LOOP = (
    "loop over wardround.connect() in one process. With several ranks, as under torchrun, only rank 0 may "
    "do so, and it must broadcast the weights to the others"
)
_NO_SOCKET = (
    "a site agent started this script, but standard input is not the agent's socket; a launcher must hand "
    "its own standard input to the script, and not a pipe or /dev/null"
)


def _protocol_of_input() -> str | None:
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


def _has_watchdog() -> bool:
    """Whether an agent's watchdog leads this process group, or is the first process in this namespace."""
    for process in os.getpgrp(), 1:
        with contextlib.suppress(OSError):
            if Path(f"/proc/{process}/comm").read_bytes() == b"wardround-watch\n":
                return True
    return False


@contextlib.contextmanager
def _agent_present() -> Iterator[None]:
    try:
        yield
    except ConnectionError as error:
        raise AgentError(_GONE) from error
