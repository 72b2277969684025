"""Replaces each node in turn by another build of the same protocol and format, and then goes back.

    WARDROUND=PROGRAM python replace_in_turn.py OTHER_PROGRAM NEW_FOLDER

It needs `python` and `examples/sepsis` on the PYTHONPATH. A small and a large study run without a pause,
and their agents keep the first build. No round may be lost, and every step must be right.
"""

import filecmp
import os
import sys
from pathlib import Path

import numpy as np

import releases
import wardround
from alliance import NODES, SITES, Alliance
from cluster import TIMEOUT_S, wait_for

STUDIES = {"small": 100, "large": 1_600_000}
TRAINER = """
import sys, numpy as np, wardround
for task in wardround.connect(samples=10):
    w = task.weights["w"]
    task.submit({"w": w + np.random.default_rng([task.version, ord(sys.argv[1])]).normal(0, 0.01, w.size)})
"""


def begin(alliance: Alliance) -> None:
    (alliance.folder / "train.py").write_text(TRAINER)
    alliance.start_nodes()
    alliance.enrol()
    for study, size in STUDIES.items():
        alliance.start_study(size, name=study, rounds=100_000, clip_norm="none")
        for site in SITES:
            alliance.run(f"approve charter.json --kit {site}")
            releases.start_site(alliance, study, site)


def newest(alliance: Alliance, study: str) -> int:
    return alliance.operate(f"status --study {study}")["version"]


def save_two_more_versions(alliance: Alliance) -> None:
    """The second is from a round that has begun since the call."""
    for study, wanted in {study: newest(alliance, study) + 2 for study in STUDIES}.items():
        wait_for(lambda s=study, v=wanted: newest(alliance, s) >= v, f"version {wanted} of {study}")


def replace(alliance: Alliance, node: int, program: str) -> None:
    alliance.operate("cluster wait")
    led = alliance.operate("cluster list")["leader"] == node
    alliance.processes[f"node-{node}"].terminate()
    assert alliance.processes[f"node-{node}"].wait(TIMEOUT_S) == 0
    alliance.start(f"node-{node}", [program, "node", "--kit", f"node-{node}", "--data", f"data-{node}"])
    alliance.operate("cluster wait")
    save_two_more_versions(alliance)
    print(f"node {node}, {'the leader' if led else 'a follower'}, now runs {program}")


def check_steps(alliance: Alliance, study: str, size: int) -> None:
    def model(version: int) -> np.ndarray:
        alliance.operate(f"model get --study {study} --version {version} --out got.safetensors")
        return wardround.load_model(alliance.folder / "got.safetensors")["w"].astype(np.float64)

    parent, versions = model(0), newest(alliance, study)
    for base in range(versions):
        step = np.mean([np.random.default_rng([base, ord(it)]).normal(0, 0.01, size) for it in SITES], 0)
        child = model(base + 1)
        assert np.linalg.norm(child - parent - step) < 1e-3 * np.linalg.norm(step), f"version {base + 1}"
        parent = child
    print(f"all {versions} versions of {study} are right")


if __name__ == "__main__":
    other, folder = (Path(it).absolute() for it in sys.argv[1:])
    assert not filecmp.cmp(other, os.environ["WARDROUND"]), "the two builds are the same"
    folder.mkdir()
    with Alliance(folder) as alliance:
        begin(alliance)
        save_two_more_versions(alliance)
        for program in str(other), os.environ["WARDROUND"]:
            for node in NODES:
                replace(alliance, node, program)
        for study in STUDIES:
            releases.pause(alliance, study)
        assert not (aborted := alliance.audit("aborted")), aborted
        releases.check_audit_logs(alliance)
        print("no round was lost, and every node has the same audit log")
        for study, size in STUDIES.items():
            check_steps(alliance, study, size)
