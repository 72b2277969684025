"""Waits until the study in the folder `trial` has saved a version, and then kills its leader."""

import json
import os
import signal
import subprocess
import time
from pathlib import Path

cluster = Path("trial/cluster.json")


def status() -> dict[str, int]:
    return json.loads(subprocess.check_output(["wardround", "status", "--kit", "trial/operator", "--json"]))


while not (cluster.exists() and status()["version"] > 0):
    time.sleep(0.1)

leader = status()["leader"]
pids = {replica["id"]: replica["pid"] for replica in json.loads(cluster.read_text())["replicas"]}
os.kill(pids[leader], signal.SIGKILL)
print(f"Killed the leader, replica {leader}.")
