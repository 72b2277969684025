"""The processor time and the peak memory of real agents and Python trainers, under the load of `bench/flare`.

    python bench/site_costs.py target/release/wardround --parameters 100e6

It needs `psutil`.
"""

import argparse
import contextlib
import json
import os
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from statistics import mean

import psutil

FLARE = Path(__file__).resolve().with_name("flare")
sys.path.append(str(FLARE))
from work import Work  # noqa: E402


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path, help="a release build of wardround")
    parser.add_argument("--parameters", type=float, default=100e6, help="that are trained")
    parser.add_argument("--frozen", type=float, default=0, help="further parameters, which are zeros")
    parser.add_argument("--sites", type=int, default=4)
    parser.add_argument("--replicas", default="3")
    parser.add_argument("--rounds", type=int, default=4)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        work = Work(int(options.parameters), options.sites, options.rounds, folder)
        write_study(work, int(options.frozen))
        costs = play(options.program.resolve(), options.replicas, work)
        print("rounds, s:", *(f"{seconds:.1f}" for seconds in work.round_times_s()))
    for party, processes in sorted(costs.items()):
        seconds, peaks = zip(*processes.values(), strict=True)
        print(f"{party}: {mean(seconds) / work.rounds:.1f} CPU-s a round, at most {max(peaks) / 1e6:.0f} MB")


def write_study(work: Work, frozen: int) -> None:
    """The frozen tensor is a hole at the end of the file."""
    model, header, end = work.first_model(), {}, 0
    sizes = {name: array.size for name, array in model.items()} | ({"base": frozen} if frozen else {})
    for name, size in sizes.items():
        header[name] = {"dtype": "F32", "shape": [size], "data_offsets": [end, end := end + 4 * size]}
    text = json.dumps(header).encode()
    with Path(work.folder, "first.safetensors").open("wb") as file:
        file.writelines([len(text).to_bytes(8, "little"), text, *(array.data for array in model.values())])
        file.truncate(8 + len(text) + end)
    study = {"name": "bench", "model": "first.safetensors", "rounds": work.rounds, "max_abs_update": 1.0}
    study |= {"invite": work.sites, "quorum": work.sites, "max_samples": work.samples(work.sites)}
    study |= {"expected_training_s": 600} | ({"frozen": ["base"]} if frozen else {})
    Path(work.folder, "study.toml").write_text("".join(f"{key} = {it!r}\n" for key, it in study.items()))


def play(program: Path, replicas: str, work: Work) -> dict[str, dict[int, tuple[float, int]]]:
    """For each kind of party, each process's seconds and its peak of resident bytes."""
    trainer = [sys.executable, str(FLARE / "wardround_trainer.py"), "{site}"]
    command = [str(program), "dev", "--dir", "trial", "--replicas", replicas, "--", *trainer]
    environment = os.environ | work.environment()
    dev = psutil.Popen(command, cwd=work.folder, env=environment, stdout=subprocess.DEVNULL)
    costs: dict[str, dict[int, tuple[float, int]]] = {}
    while dev.poll() is None:
        with contextlib.suppress(psutil.Error, OSError, IndexError):
            for child in dev.children(recursive=True):
                words, status = child.cmdline(), Path(f"/proc/{child.pid}/status").read_text()
                party = "trainer" if words[:1] == trainer[:1] else "".join(words[1:2])
                if party in ("trainer", "site", "node"):
                    peak = 1024 * int(re.findall(r"VmHWM:\s*(\d+)", status)[0])
                    costs.setdefault(party, {})[child.pid] = sum(child.cpu_times()[:2]), peak
        time.sleep(0.2)
    if dev.returncode:
        raise SystemExit("the study failed")
    return costs


if __name__ == "__main__":
    main()
