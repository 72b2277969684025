"""A stand-in for the site agent, which lets a test play its side of the socket line by line."""

import json
import os
import socket
import subprocess
import sys
import textwrap
from pathlib import Path

import numpy as np

ROOT = Path(__file__).parents[2]


class Agent:
    def __init__(self, command: list[str]) -> None:
        ours, theirs = socket.socketpair()
        ours.settimeout(300)
        environment = {**os.environ, "WARDROUND_TRAINER": "1", "WARDROUND_SITE": "mercy"}
        with ours, theirs:
            self.process = subprocess.Popen(command, stdin=theirs, env=environment)
            self.stream = ours.makefile("rwb")
            self.descriptor = ours.fileno()

    @classmethod
    def running(cls, script: str, python: str = sys.executable) -> "Agent":
        return cls([python, "-c", "import wardround, numpy as np\n" + textwrap.dedent(script)])

    def __enter__(self) -> "Agent":
        return self

    def __exit__(self, *_) -> None:
        self.process.kill()
        self.process.wait()
        self.stream.close()

    def send(self, kind: str, payload: bytes = b"", **fields) -> None:
        self.stream.write(json.dumps({"kind": kind, **fields}).encode() + b"\n" + payload)
        self.stream.flush()

    def give(self, model: Path, settings: dict | None = None, time_left: float | None = None, **more) -> None:
        """Waits for the script to ask for a task, and gives it one."""
        assert self.receive()["kind"] == "ready"
        file, text = model.read_bytes(), json.dumps(settings or {})
        task = {"study": "sepsis", "version": 3, "round": 5, "settings": text, "time_left": time_left}
        self.send("task", file, **(task | more), bytes=len(file))

    def receive(self) -> dict:
        """The next message, with the floats that follow it under "floats"."""
        message = json.loads(self.stream.readline())
        count = sum(message.get(key, 0) for key in ("values", "positives", "negatives"))
        dtype = np.dtype(np.float64 if message.get("float64") else np.float32)
        return {**message, "floats": np.frombuffer(self.stream.read(dtype.itemsize * count), dtype)}

    def update(self) -> np.ndarray:
        message = self.receive()
        assert message["kind"] == "update", message
        return message["floats"]

    def finish(self) -> None:
        """Ends the study. An assertion that failed in the script fails here, if not before."""
        message = self.receive()
        assert message["kind"] == "ready", message
        self.send("finish")
        assert self.process.wait(300) == 0
