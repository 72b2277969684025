"""What three real nodes spend from a round's last receipt to its saved version, in time and in writes.

    python bench/node_stages.py target/release/wardround --parameters 100e6 --optimizer FedAdam

Each figure is the median over all rounds but the first. The last model is checked against NumPy.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import suppress
from datetime import datetime
from itertools import pairwise
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

import wardround

Floats = NDArray[np.float32]

# The words of the lines that end each stage, in the nodes' debug log.
ACCEPTED, JUDGED, MADE = "the update was accepted", "has been checked and judged", "a majority has made"
POOL = 1 << 22
# So many of the first and of the last tensor's elements are checked.
CHECKED = 100_000


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path, help="a release build of wardround")
    parser.add_argument("--parameters", type=float, default=100e6)
    parser.add_argument("--tensors", type=int, default=50)
    parser.add_argument("--optimizer", choices=["FedAvg", "FedAvgM", "FedAdam"], default="FedAvg")
    parser.add_argument("--bfloat16", action="store_true")
    parser.add_argument("--sums", type=int, default=0, help="the elements of a named sum")
    parser.add_argument("--privacy", action="store_true", help="the model is then noise, and is not checked")
    parser.add_argument("--sites", type=int, default=4)
    parser.add_argument("--rounds", type=int, default=4)
    parser.add_argument("--site", type=int, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.site is not None:
        return train(options)
    options.program = options.program.resolve()
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        write_study(folder, options)
        samples = play(folder, options)
        error = 0.0 if options.privacy else relative_error(folder, options)
        report(folder, samples, options, error)
    if not error < (0.1 if options.bfloat16 else 1e-3):
        raise SystemExit("the last model is wrong")


def tensors(options: argparse.Namespace) -> Iterator[tuple[int, str, int]]:
    """Each one's index, name and length."""
    for index in range(options.tensors):
        yield index, f"w{index:07}", int(options.parameters) // options.tensors


def values(site: int, step: int, index: int, length: int, pools: dict[int, Floats] = {}) -> Floats:  # noqa: B006
    """Seeded values that cost next to nothing. Those of site -1 are the first model."""
    if site not in pools:
        pools[site] = np.random.default_rng(site + 1).standard_normal(POOL + length, np.float32) * 1e-3
    offset = (step * 1_000_003 + index * 7919) % POOL
    return pools[site][offset : offset + length]


def write_study(folder: Path, options: argparse.Namespace) -> None:
    dtype, size = ("BF16", 2) if options.bfloat16 else ("F32", 4)
    header: dict[str, object] = {
        name: {
            "dtype": dtype,
            "shape": [length],
            "data_offsets": [at * size * length, (at + 1) * size * length],
        }
        for at, name, length in tensors(options)
    }
    text = json.dumps(header).encode()
    with (folder / "first.safetensors").open("wb") as file:
        file.writelines([len(text).to_bytes(8, "little"), text])
        for index, _, length in tensors(options):
            first = values(-1, 0, index, length)
            file.write((first.view(np.uint16)[1::2] if options.bfloat16 else first).tobytes())
    study = {"name": "bench", "model": "first.safetensors", "rounds": options.rounds, "max_abs_update": 1.0}
    study |= {"invite": options.sites, "quorum": options.sites, "max_samples": 100}
    study |= {"expected_training_s": 20 if options.privacy else 600}
    study |= {"buffers": []} if options.optimizer != "FedAvg" else {}
    lines = [f"{key} = {it!r}" for key, it in study.items()] + [f"[optimizer]\nname = {options.optimizer!r}"]
    if options.sums:
        lines.append(f"[sums]\ntotal = {{ shape = [{options.sums}], limit = 1 }}")
    if options.privacy:
        lines.append('[privacy]\nunit = "hospital"\nepsilon = 50\ndelta = 1e-5\nclip = 10')
    (folder / "study.toml").write_text("\n".join(lines))


def train(options: argparse.Namespace) -> None:
    for task in wardround.connect(samples=100):
        for index, name, length in tensors(options):
            task.weights[name] += values(options.site, task.step, index, length)
        if options.sums:
            task.add(total=np.full(options.sums, 0.1))
        task.submit(task.weights)


def play(folder: Path, options: argparse.Namespace) -> NDArray[np.float64]:
    """Rows of the time, and of the nodes' processor seconds, written bytes and largest peak of memory."""
    trainer = [sys.executable, Path(__file__).resolve(), *sys.argv[1:], "--site", "{site}"]
    environment = os.environ | {"WARDROUND_LOG": "info,wardround=debug"}
    with (folder / "dev.log").open("w") as log:
        command = [options.program, "dev", "--", *trainer]
        dev = subprocess.Popen(command, cwd=folder, env=environment, stdout=log, stderr=log)
    nodes: list[Path] = []
    samples = []
    while dev.poll() is None:
        # A process may end while it is looked at.
        with suppress(OSError, IndexError):
            if len(nodes) < 3:
                nodes = nodes_of(dev.pid)
            else:
                spent = np.array([spent_by(node) for node in nodes])
                samples.append([time.time(), *spent[:, :2].sum(axis=0), spent[:, 2].max()])
        time.sleep(0.01)
    if dev.returncode != 0:
        raise SystemExit((folder / "dev.log").read_text()[-2000:])
    return np.array(samples)


def nodes_of(dev: int) -> list[Path]:
    lists = Path(f"/proc/{dev}/task").glob("*/children")
    children = [Path("/proc", child) for it in lists for child in it.read_text().split()]
    return [it for it in children if (it / "cmdline").read_text().split("\0")[1] == "node"]


def spent_by(node: Path) -> list[float]:
    def figure(file: str, key: str) -> int:
        return int((node / file).read_text().split(f"\n{key}:")[1].split()[0])

    ticks = sum(map(int, (node / "stat").read_text().rpartition(")")[2].split()[11:13]))
    return [ticks / os.sysconf("SC_CLK_TCK"), figure("io", "write_bytes"), figure("status", "VmHWM") * 1024]


def relative_error(folder: Path, options: argparse.Namespace) -> float:
    last, errors = wardround.load_model(folder / "trial/bench.safetensors"), []
    every = list(tensors(options))
    for index, name, length in [every[0], every[-1]]:
        way, first, second = 0.0, 0.0, 1e-6
        for step in range(options.rounds):
            updates = [values(site, step, index, length)[:CHECKED] for site in range(options.sites)]
            mean = np.mean(updates, axis=0, dtype=np.float64)
            if options.optimizer == "FedAdam":
                first, second = 0.9 * first + 0.1 * mean, 0.99 * second + 0.01 * mean**2
                way += 0.01 * first / (np.sqrt(second) + 1e-3)
            else:
                first = mean + (0.9 * first if options.optimizer == "FedAvgM" else 0)
                way += first
        wanted = values(-1, 0, index, length)[:CHECKED] + way
        errors.append(np.linalg.norm(last[name][:CHECKED] - wanted) / np.linalg.norm(way))
    return float(np.max(errors))


def report(folder: Path, samples: NDArray[np.float64], options: argparse.Namespace, error: float) -> None:
    events = []
    for line in (line for log in folder.glob("trial/**/*.log") for line in log.read_text().splitlines()):
        stamp, is_stamped, what = line.partition("Z ")
        if is_stamped and stamp[:4].isdigit():
            events.append((datetime.fromisoformat(f"{stamp}+00:00").timestamp(), what))
    rounds, times = [], sorted(at for at, what in events if MADE in what)
    for start, saved in pairwise(times):
        accepted, judged = (
            max(at for at, what in events if words in what and at < saved) for words in [ACCEPTED, JUDGED]
        )
        cpu = np.interp([accepted, judged, saved], samples[:, 0], samples[:, 1])
        written = np.interp([start, accepted, saved], samples[:, 0], samples[:, 2]) / options.parameters
        rounds.append([saved - start, judged - accepted, saved - judged, *np.diff(cpu), *np.diff(written)])
    whole, unmask, step, unmask_cpu, step_cpu, before, after = np.median(rounds, axis=0)
    print(
        f"round {whole:.2f} s; unmask {unmask:.3f} s, {unmask_cpu:.2f} CPU-s; step and write {step:.3f} s",
        f"({max(it[2] for it in rounds):.3f} at worst), {step_cpu:.2f} CPU-s;",
        f"bytes written a parameter {before:.1f} + {after:.1f}; peak {samples[:, 3].max() / 1e6:.0f} MB;",
        f"error {error:.1e}",
    )


if __name__ == "__main__":
    main()
