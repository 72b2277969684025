"""Times a site's stages on the paths that `bench/flare` does not take, with real agents and Python trainers.

    python bench/site_paths.py target/release/wardround --only bfloat16 ranks

It needs `psutil` and PyTorch. Each figure is the median over the sites and the rounds after the first two,
but "first task" counts from the first round's start. The agent's own stages come from its debug log.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from dataclasses import dataclass, field
from datetime import UTC, datetime
from itertools import pairwise
from pathlib import Path
from statistics import median
from typing import Any

import psutil
import torch

import wardround

SITES, ROUNDS = 3, 4
PRIVACY = {"unit": "hospital", "epsilon": 8, "delta": 1e-6, "clip": 100.0}


@dataclass(frozen=True)
class Load:
    tensors: int
    values: int
    """In each tensor."""
    dtype: torch.dtype = torch.float32
    ranks: int = 1
    study: dict[str, Any] = field(default_factory=dict)


LOADS = {
    "float32": Load(20, 2_359_296),
    "bfloat16": Load(20, 2_359_296, torch.bfloat16),
    "float16": Load(20, 2_359_296, torch.float16),
    "ranks": Load(20, 2_359_296, ranks=3),
    "tensors": Load(20_000, 2_304),
    "sums": Load(1, 1000, study={"sums": {"table": {"shape": [2000, 2000], "limit": 1e6}}}),
    "privacy": Load(
        2, 2_359_296, study={"privacy": PRIVACY, "expected_training_s": 2, "least_training_s": 2}
    ),
    "gigabyte": Load(106, 2_359_296),
}
# Each stage, with the words of the line that ends it.
STAGES = {
    "download": "has the model",
    "hand over": "has a task",
    "load": "has loaded",
    "train": "has trained",
    "submit": "has submitted",
    "check": "has checked the update",
    "upload": "the update was accepted",
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path, help="a release build of wardround")
    parser.add_argument("--only", nargs="+", choices=LOADS, default=list(LOADS)[:-1])
    options = parser.parse_args()
    for name in options.only:
        with tempfile.TemporaryDirectory() as folder:
            figures = play(options.program.resolve(), name, Path(folder))
        print(f"{name}:", "; ".join(f"{key} {value:.3g}" for key, value in figures.items()), flush=True)


def first_model(load: Load) -> dict[str, torch.Tensor]:
    return {f"w{it}": (20 * step(load, SITES, it)).to(load.dtype) for it in range(load.tensors)}


def step(load: Load, site: int, number: int, pools: dict[int, torch.Tensor] = {}) -> torch.Tensor:  # noqa: B006
    """Steps are cut from one pool for each site, so that making one costs nothing."""
    if site not in pools:
        pools[site] = 1e-3 * torch.randn(2 * load.values, generator=torch.Generator().manual_seed(site))
    return pools[site][number * 7919 % load.values :][: load.values]


def play(program: Path, name: str, folder: Path) -> dict[str, float]:
    load = LOADS[name]
    wardround.save_model(first_model(load), folder / "first.safetensors")
    study = {"name": "bench", "model": "first.safetensors", "rounds": ROUNDS, "max_abs_update": 1.0}
    study |= {"invite": SITES, "quorum": SITES, "max_samples": 100, "expected_training_s": 600} | load.study
    lines = (f"{key} = {json.dumps(it, separators=(',', '='))}\n" for key, it in study.items())
    (folder / "study.toml").write_text("".join(lines))
    launcher = ["-m", "torch.distributed.run", "--standalone", f"--nproc-per-node={load.ranks}"]
    trainer = [sys.executable, *launcher * (load.ranks > 1), __file__, "train", name, "{site}"]
    command = [str(program), "dev", "--dir", "trial", "--", *trainer]
    environment = os.environ | {"WARDROUND_LOG": "info,wardround=debug", "OMP_NUM_THREADS": "1"}
    with (folder / "dev.log").open("w") as log:
        dev = psutil.Popen(command, cwd=folder, env=environment, stdout=log, stderr=log)
    agents: dict[int, tuple[float, int]] = {}
    while dev.poll() is None:
        try:
            for agent in (it for it in dev.children() if it.cmdline()[1:2] == ["site"]):
                peak = Path(f"/proc/{agent.pid}/status").read_text().split("VmHWM:")[1].split()[0]
                agents[agent.pid] = sum(agent.cpu_times()[:2]), 1024 * int(peak)
        except (psutil.Error, OSError, IndexError):
            pass
        time.sleep(0.2)
    if dev.returncode:
        raise subprocess.SubprocessError((folder / "dev.log").read_text()[-2000:])
    check(load, folder / "trial/bench.safetensors")
    seconds, peaks = zip(*agents.values(), strict=True)
    return stage_times_s(folder) | {"agent CPU-s": median(seconds) / ROUNDS, "agent MB": max(peaks) / 1e6}


def check(load: Load, last: Path) -> None:
    """A wrong model ends the benchmark. The noise of differential privacy hides the steps of so few sites."""
    if "privacy" in load.study:
        return
    weights = wardround.load_model(last)
    for number, (name, first) in enumerate(first_model(load).items()):
        way = sum(step(load, site, number + it) for site in range(SITES) for it in range(ROUNDS)) / SITES
        error = (torch.from_numpy(weights[name]) - first.float() - way).norm() / torch.as_tensor(way).norm()
        if not error < {torch.float32: 2e-3, torch.float16: 0.03, torch.bfloat16: 0.2}[load.dtype]:
            raise SystemExit(f"`{name}` is off by {error:.2g} of its steps")
    if "sums" in load.study:
        pooled = wardround.load_sums(last)
        assert pooled and (pooled["table"] == sum(range(SITES)) + 0.5 * SITES).all()


def stage_times_s(folder: Path) -> dict[str, float]:
    def events(*files: Path) -> list[tuple[float, str]]:
        lines = (line.partition("Z ") for file in files for line in file.read_text().splitlines())
        stamped = ((stamp, what) for stamp, is_stamped, what in lines if is_stamped and stamp[:4].isdigit())
        return sorted((datetime.fromisoformat(f"{stamp}+00:00").timestamp(), what) for stamp, what in stamped)

    logs = list(folder.glob("trial/**/*.log"))
    everything, times = events(*logs), defaultdict[str, list[float]](list)
    ends = [at for at, what in everything if "a majority has made the version" in what]
    began = next(at for at, what in everything if "round=1" in what)
    for own in (it for it in map(events, logs) if any("has a task" in what for _, what in it)):
        times["first task"].append(next(at for at, what in own if "has a task" in what) - began)
        for start, end in pairwise(ends[1:]):
            times["round"].append(end - start)
            last = start
            for stage, words in STAGES.items():
                if at := next((at for at, what in own if start < at <= end and words in what), 0.0):
                    times[stage].append(at - last)
                    last = at
    return {name: median(values) for name, values in times.items()}


def train(load: Load, site: int) -> None:
    """Keeps its own tensors, as a network does."""

    def note(event: str) -> None:
        if os.environ.get("RANK", "0") == "0":
            now = datetime.fromtimestamp(time.time(), UTC)
            print(f"{now:%Y-%m-%dT%H:%M:%S.%f}Z {event}", file=sys.stderr, flush=True)

    tensors = {name: torch.nn.Parameter(it, requires_grad=False) for name, it in first_model(load).items()}
    network = torch.nn.ParameterDict(tensors)
    for task in wardround.connect(samples=100, sharded=False):
        note("has a task")
        for name, tensor in task.state_dict(network).items():
            tensors[name].copy_(tensor)
        note("has loaded")
        for number, tensor in enumerate(tensors.values()):
            tensor += step(load, site, number + task.step)
        note("has trained")
        task.add({name: torch.full(it["shape"], site + 0.5) for name, it in task.sums.items()})
        task.submit(tensors)
        note("has submitted")


if __name__ == "__main__":
    if sys.argv[1:2] == ["train"]:
        train(LOADS[sys.argv[2]], int(sys.argv[3]))
    else:
        main()
