"""A small study goes on although one site keeps declining."""

import contextlib
import json
import sys
import time

import numpy as np

import study
import wardround
from cluster import Cluster, wait_for

TERMS = {
    "name": "test",
    "model": "first.safetensors",
    "rounds": 100,
    "invite": 12,
    "quorum": 10,
    "expected_training_s": 12,
    "inclusion": 100,
    "max_abs_update": 1.0,
    "max_samples": 20000,
    "clip_norm": "none",
    "accepted_risks": ["changing_sites"],
}

# From version 2 on, site 0 multiplies its update by `boost`, and takes no part in any retry.
SULKER = """
import sys, numpy as np, wardround
site, boost, seen = int(sys.argv[1]), float(sys.argv[2]), set()
for task in wardround.connect(samples=10):
    size = 1e-3
    if site == 0 and task.version >= 2:
        if task.version in seen:
            continue
        seen.add(task.version)
        size *= boost
    step = np.random.default_rng([site, task.version]).normal(scale=size, size=100_000)
    task.submit({"w": task.weights["w"] + step.astype(np.float32)})
"""


@contextlib.contextmanager
def paused_study(folder, boost: float):
    (folder / "train.py").write_text(SULKER)
    wardround.save_model({"w": np.zeros(100_000, np.float32)}, folder / TERMS["model"])
    with Cluster(folder, study.write(folder, TERMS), TERMS["invite"]) as cluster:
        cluster.steer("pause")
        for site in range(TERMS["invite"]):
            cluster.start_site(site, [sys.executable, folder / "train.py", site, boost])
        wait_for(lambda: cluster.status()["sites_online"] == TERMS["invite"], "the sites")
        yield cluster


def run_to(cluster: Cluster, version: int) -> None:
    cluster.ask("study", "pause", "--at-version", str(version))
    deadline = time.monotonic() + 90
    while cluster.status()["version"] < version and time.monotonic() < deadline:
        time.sleep(1)
    status, reasons = cluster.status(), [line["reason"] for line in cluster.audit("aborted")]
    assert status["version"] == version, f"aborts {reasons}; {json.dumps(status['retry_wait'])}"


def test_one_site_cannot_stall_a_study_for_good_by_a_recalibration(tmp_path):
    with paused_study(tmp_path, boost=300) as cluster:
        run_to(cluster, 6)
