"""Measures what a round costs a site's agent, its trainer aside: CPU time and peak memory (Linux only).

Real agents train against a real local cluster. On the complete graph each has `--sites` minus one neighbours,
so the default masks as much as a site of a full-size round does.
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

import wardround

TRAINER = """
import wardround
for task in wardround.connect(samples=100):
    task.submit({name: weights + 0.001 for name, weights in task.weights.items()})
"""

STUDY = """
name = "budget"
model = "first.safetensors"
rounds = {rounds}
invite = {sites}
quorum = {sites}
graph = "complete"
expected_training_s = 60
max_abs_update = 1.0
max_samples = 20000
"""


def start_cluster(args, folder):
    wardround.save_model({"w": np.zeros(args.parameters, np.float32)}, folder / "first.safetensors")
    (folder / "study.toml").write_text(STUDY.format(**vars(args)))
    command = [args.binary, "dev", "--dir", folder / "dev", "--study", folder / "study.toml"]
    cluster = subprocess.Popen(command, stdout=subprocess.DEVNULL)
    while not (folder / "dev/cluster.json").exists():
        if cluster.poll() is not None:
            sys.exit("the cluster did not start")
        time.sleep(0.1)
    return cluster, json.loads((folder / "dev/cluster.json").read_text())["site_kits"]


def watch(agents):
    """Each agent's last (user seconds, system seconds, peak MB), which leave out its children."""
    usage, tick = {}, os.sysconf("SC_CLK_TCK")
    while running := [agent for agent in agents if agent.poll() is None]:
        for agent in running:
            stat = Path(f"/proc/{agent.pid}/stat").read_text().split()
            for line in Path(f"/proc/{agent.pid}/status").read_text().splitlines():
                if line.startswith("VmHWM"):
                    usage[agent.pid] = (
                        int(stat[13]) / tick,
                        int(stat[14]) / tick,
                        int(line.split()[1]) / 1e3,
                    )
        time.sleep(0.05)
    if any(agent.returncode for agent in agents):
        sys.exit("an agent failed")
    return zip(*usage.values(), strict=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="target/release/wardround")
    parser.add_argument("--sites", type=int, default=49)
    parser.add_argument("--parameters", type=int, default=20_000_000)
    parser.add_argument("--rounds", type=int, default=3)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary:
        folder = Path(temporary)
        cluster, kits = start_cluster(args, folder)
        site = [args.binary, "site", "--kit"]
        trainer = ["--", sys.executable, "-c", TRAINER]
        quiet = os.environ | {"WARDROUND_LOG": "warn"}
        agents = [
            subprocess.Popen([*site, kit, "--state", folder / name, *trainer], env=quiet)
            for name, kit in kits.items()
        ]
        try:
            user, system, peak = watch(agents)
            rounds = statistics.median(
                len(f.read_text().splitlines()) for f in folder.glob("*/receipts.jsonl")
            )
        finally:
            for process in [*agents, cluster]:
                process.terminate()
                process.wait()
    user, system = statistics.mean(user) / rounds, statistics.mean(system) / rounds
    print(f"{rounds:.0f} rounds: {user + system:.3f} CPU-s a round ({system:.3f} in the kernel); target 0.6")
    print(f"peak resident: median {statistics.median(peak):.0f} MB, most {max(peak):.0f} MB; target 300")


if __name__ == "__main__":
    main()
