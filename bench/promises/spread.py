"""Runs episodes and timetables side by side, as many as the cores allow, each on ports of its own."""

import contextlib
import os
import shutil
import socket
import subprocess
import sys
import tempfile
from collections.abc import Callable
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from dataclasses import dataclass
from pathlib import Path

from record import now

#: From here on, the kernel gives ports to outgoing connections.
FIRST_OUTGOING_PORT = 32768
PORTS_IN_A_BLOCK = 20
HELD, FAILED = "Held", "FAILED"


@dataclass
class Job:
    folder: Path
    #: Python scripts with their arguments. The second spoils the record, and may be empty.
    playing: list[object]
    doctoring: list[object]
    cores: int
    ports: int
    #: Whether its large files are deleted, unless it fails for an unknown cause.
    is_tidy: bool
    #: Gives the known causes of its failure, once it has run.
    explain: Callable[[], list[str]]


def parse_cores(text: str) -> set[int]:
    spans = [part.split("-") for part in text.split(",")]
    return {core for span in spans for core in range(int(span[0]), int(span[-1]) + 1)}


def spread(jobs: list[Job], room: int, first_port: int, limit_s: float) -> dict[str, str]:
    """Starts the jobs in order, and gives the outcome of each that began within the limit."""
    running, results, end = dict[Future[str], int](), dict[str, Future[str]](), now() + limit_s
    with ThreadPoolExecutor(room) as pool:
        for job in jobs:
            while running and sum(running.values()) + job.cores > room:
                for ended in wait(running, return_when=FIRST_COMPLETED).done:
                    del running[ended]
            if now() > end:
                break
            results[job.folder.name] = pool.submit(_run, job, *_claim_ports(first_port, job.ports))
            running[results[job.folder.name]] = job.cores
    return {name: result.result() for name, result in results.items()}


def _claim_ports(lowest: int, count: int) -> tuple[int, contextlib.ExitStack]:
    """They are claimed as in `crates/apps/local/src/ports.rs`, so that no test on this machine takes the port
    of a node that is down."""
    for first in range(lowest, FIRST_OUTGOING_PORT - count, PORTS_IN_A_BLOCK):
        with contextlib.suppress(OSError), contextlib.ExitStack() as claims:
            for port in range(first, first + count):
                claims.enter_context(socket.socket(type=socket.SOCK_DGRAM)).bind(("127.0.0.1", port))
            return first, claims.pop_all()
    sys.exit(f"too few ports are free between --port and {FIRST_OUTGOING_PORT}")


def _run(job: Job, port: int, claims: contextlib.ExitStack) -> str:
    with claims:
        has_passed, said = _call([*job.playing, f"--port={port}"])
    causes = job.explain()
    outcome = HELD if has_passed else f"Broken by {' and '.join(causes)}" if causes else FAILED
    if job.doctoring:
        is_noticed, more = _call(job.doctoring)
        outcome, said = outcome if is_noticed else FAILED, said + more
    print(f"== {job.folder.name}\n{said}", flush=True)
    if job.is_tidy and outcome != FAILED:
        for folder in ("kits", "record/models"):
            shutil.rmtree(job.folder / folder, ignore_errors=True)
    return outcome


def _call(script: list[object]) -> tuple[bool, str]:
    with tempfile.TemporaryFile("w+", errors="replace") as output:
        began = now()
        child = subprocess.Popen([sys.executable, *map(str, script)], stdout=output, stderr=output)
        _, status, usage = os.wait4(child.pid, 0)
        child.returncode = os.waitstatus_to_exitcode(status)
        output.seek(0)
        cost = f"It took {now() - began:.0f} s, and {usage.ru_utime + usage.ru_stime:.0f} s of a processor."
        return not child.returncode, f"{output.read()}{cost}\n"
