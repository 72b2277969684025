"""A study on this machine, driven through the `wardround` command as an operator would."""

import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import TypeVar

import wardround

T = TypeVar("T")


class Cluster:
    """The nodes and the sites. Leaving the `with` block stops them all; logs stay in `folder`."""

    def __init__(
        self, folder: Path, study: Path, sites: int, options: Sequence[str] = (), replicas: int = 3
    ) -> None:
        self.folder = folder
        self.sites: dict[int, subprocess.Popen] = {}
        self.program = shutil.which(os.environ.get("WARDROUND", "wardround"))
        if self.program is None:
            raise SystemExit("there is no `wardround` command; run `pip install .` in the repository's root")
        self._started: list[subprocess.Popen] = []
        self._dev_options = ["--replicas", replicas, "--sites", sites, "--study", study, *options]

    def __enter__(self) -> "Cluster":
        self.folder.mkdir(parents=True, exist_ok=True)
        ready = self.folder / "cluster" / "cluster.json"
        with contextlib.ExitStack() as on_failure:
            on_failure.push(self)
            dev = self._start("dev", [self.program, "dev", "--dir", ready.parent, *self._dev_options])
            wait_for(lambda: ready.exists() or dev.poll() is not None, "the cluster to start")
            if not ready.exists():
                raise RuntimeError(f"the cluster did not start:\n{self.log('dev')}")
            self._layout = json.loads(ready.read_text())
            on_failure.pop_all()
        return self

    def __exit__(self, *_) -> None:
        for process in self._started:
            process.terminate()
        for process in self._started:
            try:
                process.wait(20)
            except subprocess.TimeoutExpired:
                process.kill()

    def start_site(self, number: int, trainer: Sequence[object], proxy: str | None = None) -> None:
        kit, state = self._layout["site_kits"][f"site-{number}"], self.folder / f"state-{number}"
        command = [self.program, "site", "--kit", kit, "--state", state, "--", *trainer]
        self.sites[number] = self._start(f"site-{number}", command, proxy)

    def start_dashboard(self, role: str = "operator") -> str:
        """Returns its first sign-in link. The later ones are in its log."""
        self._start("dashboard", [self.program, "dashboard", "--kit", self._layout[f"{role}_kit"]])
        return wait_for(lambda: re.search(r"(http://\S+)\n", self.log("dashboard")), "the dashboard")[1]

    def kill_site(self, number: int) -> None:
        site = self.sites.pop(number)
        site.kill()
        site.wait()

    def kill_leader(self) -> int:
        leader = wait_for(lambda: self.status()["leader"], "a leader")
        os.kill(self.replica(leader)["pid"], signal.SIGKILL)
        return leader

    def restart_replica(self, number: int) -> None:
        replica = self.replica(number)
        replica["pid"] = self._start(f"replica-{number}", replica["command"]).pid

    def steer(self, *act: str) -> None:
        self.ask("study", *act)

    def status(self) -> dict:
        return json.loads(self.ask("status", "--json"))

    def audit(self, kind: str) -> list[dict]:
        lines = map(json.loads, self.ask("audit", "export").splitlines())
        return [line for line in lines if line["kind"] == kind]

    def fetch(self, version: int) -> Path:
        path = self.folder / f"version-{version}.safetensors"
        self.ask("model", "get", "--version", str(version), "--out", str(path))
        return path

    def model(self, version: int) -> wardround.Weights:
        return wardround.load_model(self.fetch(version))

    def versions(self) -> Iterator[int]:
        """The newest version's number whenever it has changed, until the study ends."""
        seen = 0

        def news() -> dict | None:
            status = self.status()
            return status if status["version"] > seen or status["finished"] else None

        while True:
            status = wait_for(news, f"version {seen + 1}; the logs are in {self.folder}")
            if status["version"] > seen:
                yield status["version"]
            if status["finished"]:
                return
            seen = status["version"]

    def wait_for_sites(self) -> None:
        """Every running site should exit 0 by itself once the study has ended."""
        for number, site in self.sites.items():
            if site.wait(TIMEOUT_S) != 0:
                raise RuntimeError(f"site-{number} failed:\n{self.log(f'site-{number}')}")

    def replica(self, number: int) -> dict:
        return next(replica for replica in self._layout["replicas"] if replica["id"] == number)

    def log(self, name: str) -> str:
        return (self.folder / f"{name}.log").read_text()

    def _start(self, name: str, command: Sequence[object], proxy: str | None = None) -> subprocess.Popen:
        # Many trainers share this machine, so each gets one thread.
        environment = {**os.environ, "OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}
        if proxy:
            environment["WARDROUND_PROXY"] = proxy
        with open(self.folder / f"{name}.log", "ab") as log:
            process = subprocess.Popen(
                list(map(str, command)), stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=environment
            )
        self._started.append(process)
        return process

    def ask(self, *words: str) -> str:
        command = [self.program, *words, "--kit", self._layout["operator_kit"]]
        run = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
        if run.returncode != 0:
            raise RuntimeError(f"`wardround {' '.join(words)}` failed: {run.stderr}")
        return run.stdout


TIMEOUT_S = 300


def wait_for(look: Callable[[], T | None], what: str) -> T:
    deadline = time.monotonic() + TIMEOUT_S
    while not (found := look()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {TIMEOUT_S} s for {what}")
        time.sleep(0.1)
    return found
