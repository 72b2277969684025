"""Drives studies on a real cluster from a notebook or CI.

Each method runs one `wardround` command and reads its JSON, so every rule and message is the command line's.
"""

from __future__ import annotations

import json
import os
import subprocess
import sys
import tempfile
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from ._file import load_model
from ._program import MISSING, find_program
from ._tensors import Weights

StrPath = str | os.PathLike[str]


class CommandError(RuntimeError):
    """The cluster or the command refused, and the message says why."""


@dataclass(frozen=True)
class Status:
    """How far a study has got."""

    version: int
    """The newest saved version."""
    rounds: int
    """The version with which the study ends."""
    finished: bool
    best_version: int | None
    """It is `None` without `[best]` in the study file, or before the sites have judged a version."""
    failing_sites: dict[str, str]
    """The cause of each hospital that is failing now, such as `missing_package` or `not_approved`."""
    details: dict[str, Any] = field(repr=False)
    """All that `wardround status --json` gives."""


class Client:
    """A study lead's way to the cluster. With another kit, it can do what that role may."""

    def __init__(self, kit: StrPath, *, quiet: bool = False) -> None:
        """Unless it is `quiet`, it passes the commands' progress and warnings on to `sys.stderr`."""
        self.kit = Path(kit).absolute()
        self.quiet = quiet

    def start(self, study_file: StrPath) -> Study:
        """Signs a `study.toml` and its code within the lead's mandate, and starts it."""
        [started] = self._run("study", "start", os.path.abspath(study_file))
        return Study(self, started["study"], started["digest"])

    def study(self, name: str) -> Study:
        """A study that has been started before."""
        [status] = self._run("status", f"--study={name}")
        return self._study_of(status)

    def studies(self) -> list[Study]:
        [statuses] = self._run("study", "list")
        return [self._study_of(status) for status in statuses]

    def _study_of(self, status: dict[str, Any]) -> Study:
        revision = status["revision"]
        return Study(self, status["study"], revision["digest"] if revision else status["charter"])

    def _run(self, *words: str) -> list[Any]:
        """Returns each line of the command's result."""
        program = find_program()
        if program is None:
            raise CommandError(MISSING)
        command = [program, "--json", *words, f"--kit={self.kit}"]
        environment = os.environ | {"WARDROUND_LOG_FORMAT": "text"}
        with tempfile.TemporaryFile() as result:
            with subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                stdout=result,
                stderr=subprocess.PIPE,
                env=environment,
                encoding="utf-8",
                errors="replace",
            ) as process:
                try:
                    error = self._follow(process)
                except BaseException:
                    process.kill()
                    raise
            if process.returncode != 0:
                raise CommandError(error or f"`wardround {words[0]}` ended with status {process.returncode}")
            result.seek(0)
            return [json.loads(line) for line in result]

    def _follow(self, process: subprocess.Popen[str]) -> str:
        """Passes on what the command says through `print`, which a notebook shows. Returns any error."""
        assert process.stderr is not None
        error = ""
        for line in process.stderr:
            if error or line.startswith("error: "):
                error += line
            elif not self.quiet:
                print(line, end="", file=sys.stderr, flush=True)
        return error.removeprefix("error: ").strip()


@dataclass
class Study:
    """One study on the cluster. Get it from `Client.start` or `Client.study`."""

    client: Client = field(repr=False)
    name: str
    digest: str
    """What hospitals give to `wardround approve --digest`, for the latest charter that this object knows."""

    def status(self) -> Status:
        return _status(*self._run("status"))

    def wait(self, version: int | None = None, *, timeout_s: float | None = None) -> Status:
        """Returns once the study has that version, or by default once it has finished or reached its target.

        It raises `CommandError` with the cause if the study is stopped before, if ten rounds in a row are
        aborted, or if the time is up. The study itself goes on, also if this is interrupted.
        """
        options = [] if version is None else [f"--version={version}"]
        options += [] if timeout_s is None else [f"--within={round(timeout_s * 1000)}ms"]
        return _status(*self._run("study", "wait", *options))

    def history(self) -> list[dict[str, Any]]:
        """The lines of `wardround metrics --json`, which `wardround.export` writes to other tools."""
        return self._run("metrics")

    def metrics(self) -> list[dict[str, Any]]:
        """A table for `pandas.DataFrame`, with a row for each round and a column for each number.

        A row's `version` is the one that its figures are about, which is the one that the round started from.
        """
        # Importing it with the package would make `python -m wardround.export` warn.
        from .export import to_table

        return to_table(self.history())

    def model(self, version: int | None = None) -> Weights:
        """That version's weights, or the newest one's."""
        return self._load(version, best=False)

    def best_model(self) -> Weights:
        """The weights of the best version so far, by the study file's `[best]`."""
        return self._load(None, best=True)

    def save_model(
        self, out: StrPath, version: int | None = None, *, best: bool = False, like: StrPath | None = None
    ) -> int:
        """Writes a safetensors file, and returns its version.

        With `like`, which is the first model's Hugging Face folder, it writes a folder for `from_pretrained`.
        """
        options = [] if version is None else [f"--version={version}"]
        options += ["--best"] if best else []
        options += [] if like is None else [f"--like={os.fspath(like)}"]
        [saved] = self._run("model", "get", f"--out={os.fspath(out)}", *options)
        return int(saved["version"])

    def revise(self, study_file: StrPath) -> None:
        """Goes on with the code, rounds and settings of this changed `study.toml`, and updates `digest`."""
        [revised] = self._run("study", "revise", os.path.abspath(study_file))
        self.digest = revised["digest"]

    def stop(self, *, now: bool = False) -> int:
        """Ends the study after the round under way, or aborts that `now`. Returns its last version."""
        [stopped] = self._run("study", "stop", *(["--now"] if now else []))
        return int(stopped["version"])

    def _load(self, version: int | None, best: bool) -> Weights:
        with tempfile.TemporaryDirectory() as folder:
            self.save_model(path := Path(folder, "model.safetensors"), version, best=best)
            return load_model(path)

    def _run(self, *words: str) -> list[Any]:
        return self.client._run(*words, f"--study={self.name}")


def _status(status: dict[str, Any]) -> Status:
    causes = {it["site"]: next(iter(it["failure"].values()))["cause"] for it in status["failing_sites"]}
    best = status["best"] and status["best"]["version"]
    return Status(status["version"], status["rounds"], status["finished"], best, causes, status)
