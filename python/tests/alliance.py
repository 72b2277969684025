"""An alliance that is set up command by command, so that a test can put things between its members."""

import contextlib
import json
import os
import random
import shlex
import socket
import subprocess
import sys
from pathlib import Path

import numpy as np

import study
import wardround
from cluster import TIMEOUT_S, wait_for

NODES = (1, 2, 3)
SITES = ("a", "b", "c")
STEP = 0.125

TRAINER = f"""
import time, wardround
for task in wardround.connect(samples=10):
    time.sleep(task.settings["training_s"])
    task.submit({{name: array + {STEP} for name, array in task.weights.items()}})
"""

# Every site is in the quorum, so none can be lost on the way unnoticed.
SMALLEST_STUDY = {
    "name": "test",
    "model": "first.safetensors",
    "rounds": 2,
    "invite": len(SITES),
    "quorum": len(SITES),
    "expected_training_s": 600,
    "max_abs_update": 1.0,
    "max_samples": 20000,
}
STUDY = SMALLEST_STUDY | {"settings": {"training_s": 0}}


class Alliance(contextlib.ExitStack):
    """Leaving the `with` block ends every process that was started through it."""

    def __init__(self, folder: Path) -> None:
        super().__init__()
        self.folder = folder
        self.ports = {node: free_port() for node in NODES}
        self.processes: dict[str, subprocess.Popen] = {}
        nodes = " ".join(f"--node https://127.0.0.1:{port}" for port in self.ports.values())
        self.run(f"alliance create --root root {nodes}")
        self.run("alliance issue operator operator --root root --out operator")
        for node in NODES:
            self.run(f"alliance issue node {node} --root root --out node-{node}")
        (folder / "train.py").write_text(TRAINER)

    def start_node(self, node: int, **environment: str) -> None:
        self.start(f"node-{node}", command(f"node --kit node-{node} --data data-{node}"), **environment)

    def start_nodes(self) -> None:
        for node in NODES:
            self.start_node(node)

    def admit(self, site: str, options: str = "") -> None:
        self.run(f"enrol request --kit {site} --name {site} --out {site}.request")
        self.run(f"alliance admit {site}.request --root root --out {site}.admission {options}")
        self.run(f"enrol accept {site}.admission --kit {site}")

    def enrol(self, options: str = "") -> None:
        for site in SITES:
            self.admit(site, options)
            self.operate(f"roster add {site}.admission")

    def write_study(self, parameters: int = 100, **changes) -> None:
        wardround.save_model({"w": np.zeros(parameters, np.float32)}, self.folder / "first.safetensors")
        study.write(self.folder, with_counting(STUDY | changes))

    def start_study(self, parameters: int = 1000, **changes) -> None:
        self.write_study(parameters, **changes)
        self.run("study sign study.toml --root root --out charter.json")
        self.operate("study start study.toml --charter charter.json")

    def start_sites(self, options: str = "", sites=SITES, **environment: str) -> None:
        """Each hospital approves the study, and starts its agent."""
        for site in sites:
            self.run(f"approve charter.json --kit {site}")
            line = f"site --kit {site} --state {site}.state {options} -- {sys.executable} train.py"
            self.start(site, command(line), WARDROUND_LOG="warn,wardround=debug", **environment)

    def wait_for_version(self, version: int) -> None:
        wait_for(lambda: self.operate("status")["version"] >= version, f"version {version} in {self.folder}")

    def finish(self) -> None:
        """Waits for the study's end, and checks that each version took every site's step."""
        for site in SITES:
            assert self.processes[site].wait(TIMEOUT_S) == 0, self.log(site)
        version = self.operate("model get --out last.safetensors")["version"]
        weights = wardround.load_model(self.folder / "last.safetensors")["w"]
        # The precision is that of the whole tensor. Rounding alone leaves no element far from it.
        assert np.sqrt(np.mean((weights - version * STEP) ** 2, dtype=np.float64)) <= 1e-3 * version * STEP
        np.testing.assert_allclose(weights, version * STEP, rtol=5e-3 if weights.size > 100_000 else 1e-3)

    def audit(self, kind: str) -> list[dict]:
        lines = self.attempt(f"audit export --kit operator --kind {kind}", check=True).stdout.splitlines()
        return list(map(json.loads, lines))

    def operate(self, line: str):
        return self.run(f"{line} --kit operator --timeout {TIMEOUT_S}s")

    def run(self, line: str):
        """The command's result, which every command can give as JSON."""
        return json.loads(self.attempt(f"--json {line}", check=True).stdout)

    def attempt(self, line: str, check=False, under=(), **environment: str) -> subprocess.CompletedProcess:
        words, environment = [*under, *command(line)], os.environ | environment
        run = subprocess.run(words, cwd=self.folder, env=environment, capture_output=True, text=True)
        assert run.returncode == 0 or not check, f"`{line}` failed: {run.stderr}{self.ends_of_logs()}"
        return run

    def start(self, name: str, words: list[str], **environment: str) -> subprocess.Popen:
        with open(self.folder / f"{name}.log", "ab") as log:
            streams = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log}
            process = subprocess.Popen(words, cwd=self.folder, env=os.environ | environment, **streams)
        self.callback(process.wait)
        self.callback(process.kill)
        self.processes[name] = process
        return process

    def log(self, name: str) -> str:
        return (self.folder / f"{name}.log").read_text()

    def ends_of_logs(self) -> str:
        return "".join(
            f"\n{name}, exit status {process.poll()}:\n{self.log(name)[-1500:]}"
            for name, process in self.processes.items()
        )


def with_counting(keys: dict) -> dict:
    """A study with sites to spare counts whoever delivers, unless it has named sums or says `teams=True`."""
    keys = dict(keys)
    has_teams = keys.pop("teams", keys["quorum"] >= keys["invite"] or "sums" in keys or "privacy" in keys)
    risks = keys.get("accepted_risks", [])
    return (
        keys
        if has_teams or "changing_sites" in risks
        else keys | {"accepted_risks": [*risks, "changing_sites"]}
    )


def command(line: str) -> list[str]:
    return [os.environ["WARDROUND"], *shlex.split(line)]


def free_port() -> int:
    """Claimed as in `crates/apps/local/src/ports.rs`, so that nothing takes it while its server is down."""
    while True:
        address = ("127.0.0.1", random.randrange(10_000, 32_768))
        with socket.socket(type=socket.SOCK_DGRAM) as claim, socket.socket() as probe:
            try:
                claim.bind(address)
                probe.bind(address)
            except OSError:
                continue
            claim.detach()
            return address[1]
