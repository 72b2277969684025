"""Runs release 0.4.0 into five of its bugs, kills it in mid-round with one replica behind, and stores it.

    WARDROUND=PROGRAM_OF_0.4.0 python store_troubled_alliance.py FILE

| Study or site | What has happened to it |
|---|---|
| `skipped` | It went back to a version that a restore had skipped, so no node has its newest. |
| `erased` | All its versions were deleted, and a waiver then gave it a newest one that nobody has. |
| `sums` | It went back to version 0, and has counted only three of its six sites since. |
| `patience` | It was amended during its scoring round, and finished all the same. |
| `running` | Two of the three uploads of its third round are accepted. |
| `renewed` | Its first admission, which lasts an hour, has replaced its renewal. |
"""

import json
import shutil
import sys
import tarfile
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np

import releases
import study
import wardround
from alliance import NODES, SITES, STUDY, Alliance
from cluster import wait_for
from store_alliance import without_logs_or_owners

SIX_SITES = "abcdef"
TRAINER = """
import os, sys, time, numpy as np, wardround
for task in wardround.connect(samples=10):
    while os.path.exists(f"hold-{task.study}-{sys.argv[1]}-{task.version}"):
        time.sleep(0.05)
    task.evaluate(loss=0.123456 + task.step, records=100)
    if task.study == "sums":
        task.add(sites=1.0)
    draw = np.random.default_rng([task.version, ord(sys.argv[1])])
    step = draw.normal(0, 0.01, task.weights["w"].shape)
    task.submit({"w": task.weights["w"] + step})
"""


def begin(alliance: Alliance, name: str, sites=SITES, **changes) -> None:
    first = np.random.default_rng(list(name.encode())).normal(size=50).astype(np.float32)
    wardround.save_model({"w": first}, alliance.folder / f"{name}.safetensors")
    study.write(alliance.folder, STUDY | {"name": name, "model": f"{name}.safetensors"} | changes)
    (alliance.folder / "study.toml").rename(alliance.folder / f"{name}.toml")
    alliance.run(f"study sign {name}.toml --root root --out {name}.json")
    alliance.operate(f"study start {name}.toml --charter {name}.json")
    alliance.operate(f"study pause --study {name}")
    for site in sites:
        alliance.run(f"approve {name}.json --kit {site}")
        releases.start_site(alliance, name, site)
    wait_until(alliance, name, sites_online=len(sites))


def wait_until(alliance: Alliance, name: str, **wanted) -> None:
    wait_for(lambda: wanted.items() <= alliance.operate(f"status --study {name}").items(), f"{wanted}")


def advance(alliance: Alliance, name: str, version: int) -> None:
    alliance.operate(f"study pause --study {name} --at-version {version}")
    wait_until(alliance, name, version=version)


def go_back(alliance: Alliance, name: str, to_version: int) -> None:
    newest = alliance.operate(f"status --study {name}")["version"]
    terms = f"--from-version {to_version} --at-version {newest}"
    alliance.run(f"study sign-restore {name}.json {terms} --root root --out back-{name}-{newest}.json")
    alliance.operate(f"study restore back-{name}-{newest}.json --study {name}")


def kill(alliance: Alliance, *names: str) -> None:
    for name in names:
        alliance.processes[name].kill()
        alliance.processes[name].wait()


def restore_without_some_versions(alliance: Alliance) -> None:
    for name in "skipped", "erased":
        begin(alliance, name, rounds=10)
        advance(alliance, name, 3)
        kill(alliance, *(f"{name}-{site}" for site in SITES))
    alliance.operate("study stop --study erased")
    alliance.run("study sign-delete erased.json --at-version 3 --all --root root --out delete.json")
    alliance.operate("study delete delete.json --study erased")
    alliance.operate("cluster backup backup")
    second = alliance.operate("model list --study skipped")[2]
    (alliance.folder / "backup/models" / second["hash"]).unlink()

    kill(alliance, *(f"node-{node}" for node in NODES))
    for node in NODES:
        shutil.rmtree(alliance.folder / f"data-{node}")
    alliance.run("cluster restore backup --kit node-1 --data data-1 --skip-damaged-versions")
    alliance.start_nodes()
    alliance.operate("cluster wait")


def lose_two_newest_versions(alliance: Alliance) -> None:
    """Release 0.4.0 starts and amends no study after this."""
    formed = alliance.audit("restored_cluster_formed")[-1]["at"]
    for name in "skipped", "erased":
        terms = f"--at-version 3 --after-backup {formed}"
        alliance.run(f"study sign-waiver {name}.json {terms} --root root --out waiver-{name}.json")
        alliance.operate(f"study allow-retry waiver-{name}.json --study {name}")
    go_back(alliance, "skipped", 2)


def run(alliance: Alliance) -> None:
    folder = alliance.folder
    (folder / "train.py").write_text(TRAINER)
    alliance.start_nodes()
    for site in SIX_SITES:
        alliance.admit(site)
        alliance.operate(f"roster add {site}.admission")
    restore_without_some_versions(alliance)
    kill(alliance, "node-3")

    alliance.admit("renewed", "--member-for 1h")
    alliance.run("alliance admit renewed.request --root root --out renewal.admission")
    for admission in "renewed", "renewal", "renewed":
        alliance.operate(f"roster add {admission}.admission")

    begin(alliance, "sums", SIX_SITES, rounds=6, invite=6, sums={"sites": {"limit": 100.0}})
    advance(alliance, "sums", 1)
    go_back(alliance, "sums", 0)
    advance(alliance, "sums", 3)

    (hold := folder / "hold-patience-c-2").touch()
    amendable = {"settings": {"training_s": [0, 9]}}
    begin(alliance, "patience", rounds=10, best={"metric": "loss", "patience": 1}, amendable=amendable)
    alliance.operate("study resume --study patience")
    wait_until(alliance, "patience", scoring=True, accepted=2)
    path = folder / "patience.toml"
    path.write_text(path.read_text().replace('"training_s" = 0', '"training_s" = 1'))
    alliance.operate("study amend patience.toml")
    hold.unlink()
    wait_until(alliance, "patience", finished=True)

    (hold := folder / "hold-running-c-2").touch()
    begin(alliance, "running", rounds=4)
    alliance.operate("study resume --study running")
    wait_until(alliance, "running", version=2, accepted=2)
    lose_two_newest_versions(alliance)
    (folder / "export.jsonl").write_text(releases.export(alliance))
    kill(alliance, *alliance.processes)
    hold.unlink()
    facts = {"stored_at": int(time.time()), "ports": list(alliance.ports.values())}
    (folder / "stored.json").write_text(json.dumps(facts))


def store(story: Callable[[Alliance], None], path: str) -> None:
    with tempfile.TemporaryDirectory(dir="/tmp") as folder:
        with Alliance(Path(folder)) as alliance:
            story(alliance)
        with tarfile.open(path, "w:xz") as stored:
            stored.add(folder, ".", filter=without_logs_or_owners)


if __name__ == "__main__":
    store(run, sys.argv[1])
