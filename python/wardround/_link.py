"""The socket to the site agent. docs/guides/data-scientist.md specifies the messages."""

from __future__ import annotations

import contextlib
import json
import os
import socket
from collections.abc import Iterator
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
    """Whether an agent started this process, or the process that started this one."""
    return "WARDROUND_TRAINER" in os.environ


class Link:
    """Blocking, and without threads or read-ahead, so that a script may fork. `Turns` says who may write."""

    def __init__(self, agent: socket.socket) -> None:
        agent.setblocking(True)
        self._socket = agent

    @classmethod
    def inherit(cls) -> Link:
        """Takes over standard input, where the agent put its socket, and hides it from subprocesses."""
        protocol, os.environ["WARDROUND_TRAINER"] = os.environ["WARDROUND_TRAINER"], _TAKEN
        if protocol == _TAKEN:
            raise AgentError("the process that started this one has the link to the site agent; loop there")
        if protocol != PROTOCOL:
            raise AgentError(
                f"the agent speaks protocol {protocol} and this package speaks {PROTOCOL}; "
                "install the command and the package from the same release"
            )
        try:
            agent = socket.socket(fileno=os.dup(0))
        except OSError as error:
            raise AgentError(
                "standard input is not the agent's socket; whatever starts this script must pass its input on"
            ) from error
        with open(os.devnull) as nothing:
            os.dup2(nothing.fileno(), 0)
        return cls(agent)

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


@contextlib.contextmanager
def _agent_present() -> Iterator[None]:
    try:
        yield
    except ConnectionError as error:
        raise AgentError(_GONE) from error
