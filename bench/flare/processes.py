"""The processes of one run, and the most memory that each party held."""

import os
import subprocess
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import psutil

from work import Work

LONGEST_RUN_S = 1800


class Processes:
    def __init__(self, work: Work) -> None:
        self.work = work
        self.started: dict[str, psutil.Popen] = {}

    def start(self, name: str, *command: str | Path, **variables: str) -> psutil.Popen:
        path = os.pathsep.join([str(Path(__file__).resolve().parent), os.environ.get("PYTHONPATH", "")])
        variables |= {"PYTHONPATH": path, "TMPDIR": self.work.folder, "OMP_NUM_THREADS": "2"}
        with Path(self.work.folder, f"{name}.log").open("w") as log:
            self.started[name] = psutil.Popen(
                command,
                cwd=self.work.folder,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=os.environ | self.work.environment() | variables,
            )
        return self.started[name]

    def finish(
        self, name: str, parties: Callable[[], dict[str, list[psutil.Process]]] = dict
    ) -> dict[str, float]:
        """Waits until this process has succeeded, and returns each kind of party's peak memory in GB."""
        peaks: dict[str, float] = {}
        give_up = time.monotonic() + LONGEST_RUN_S
        while self.started[name].poll() is None and time.monotonic() < give_up:
            # A process may end while it is looked at.
            with suppress(psutil.NoSuchProcess):
                for kind, processes in parties().items():
                    peaks[kind] = max([peaks.get(kind, 0.0), *map(resident_gb, processes)])
            time.sleep(0.2)
        if self.started[name].returncode != 0:
            log = Path(self.work.folder, f"{name}.log").read_text()
            raise SystemExit(f"{name} failed, or did not finish:\n{log[-2000:]}")
        return peaks

    def kill_all(self) -> None:
        descendants = psutil.Process().children(recursive=True)
        for process in descendants:
            with suppress(psutil.NoSuchProcess):
                process.kill()
        psutil.wait_procs(descendants, timeout=10)


def resident_gb(party: psutil.Process) -> float:
    return float(sum(process.memory_info().rss for process in [party, *party.children(recursive=True)])) / 1e9
