"""Runs a small alliance, cuts it off in the middle of its rounds, and stores all its folders in one file.

`make samples` calls this, and test_stored_alliances.py starts the alliance again. Its keys protect nothing.
"""

import json
import signal
import sys
import tarfile
import tempfile
import time
from pathlib import Path

import numpy as np

import plain_trainer
import releases
import wardround
from alliance import NODES, SITES, Alliance
from cluster import wait_for

PRIVACY = {"unit": "hospital", "epsilon": 8, "delta": 1e-6, "clip": 1.0, "uploads": 10}
STUDIES = {
    # The third round is sealed, so its batches are on the nodes' disks.
    "sealed": releases.STUDY | {"rounds": 4},
    # Two sites have sent their third upload, which only their own disks now hold, as they do a local tensor.
    "open": releases.STUDY | {"rounds": 4, "frozen": ["frozen"], "local": ["local"]},
    # Finished, with a part of each hospital's budget spent.
    "private": {"rounds": 1, "max_rounds": 2, "expected_training_s": 2, "least_training_s": 2}
    | {"max_abs_update": 100.0, "privacy": PRIVACY},
}


def run(alliance: Alliance) -> None:
    folder = alliance.folder
    (folder / "archive").mkdir()
    (folder / "second-archive").mkdir()
    for node in NODES:
        alliance.start_node(node, WARDROUND_ARCHIVE="archive", WARDROUND_SECOND_ARCHIVE="second-archive")
    alliance.enrol()
    rotate_the_cluster_key(alliance)
    alliance.admit("not-on-the-roster")
    alliance.run("enrol request --kit applicant --name applicant --out applicant.request")
    releases.use_plain_trainer(alliance)
    holds = [folder / f"hold-{study}-c-2" for study in ("sealed", "open")]
    for hold in holds:
        hold.touch()
    for study, changes in STUDIES.items():
        alliance.write_study(name=study, accepted_risks=["same_model"], **changes)
        sizes = {"w": plain_trainer.PARAMETERS} | {name: 1 for name in ("frozen", "local") if name in changes}
        model = {name: np.zeros(size, np.float32) for name, size in sizes.items()}
        wardround.save_model(model, folder / "first.safetensors")
        alliance.run(f"study sign study.toml --root root --out {study}.charter.json")
        alliance.operate(f"study start study.toml --charter {study}.charter.json")
        for site in SITES:
            alliance.run(f"approve {study}.charter.json --kit {site}")

    def wait_until(study: str, **wanted) -> None:
        wait_for(lambda: wanted.items() <= alliance.operate(f"status --study {study}").items(), f"{wanted}")

    # An agent waits while another of its kit has a busy trainer. So those that will be held start first.
    for site in reversed(SITES):
        for study in STUDIES:
            releases.start_site(alliance, study, site)
        for study in STUDIES if site == "c" else ():
            wait_until(study, sites_online=1)
    wait_until("private", finished=True)
    for study in "sealed", "open":
        wait_until(study, version=2, accepted=2)
    alliance.operate("cluster archive --study sealed --before 2")
    alliance.operate("cluster backup backup")
    # With two of its three holders stopped, the round gets no further than its seal.
    for site in "ab":
        alliance.processes[f"sealed-{site}"].send_signal(signal.SIGSTOP)
    holds[0].unlink()
    wait_until("sealed", stage="confirm")
    (folder / "export.jsonl").write_text(releases.export(alliance))
    for process in alliance.processes.values():
        process.kill()
    holds[1].unlink()
    facts = {"stored_at": int(time.time()), "ports": list(alliance.ports.values())}
    (folder / "stored.json").write_text(json.dumps(facts))


def rotate_the_cluster_key(alliance: Alliance) -> None:
    (alliance.folder / "export.jsonl").write_text(releases.export(alliance))
    alliance.run(
        "alliance rotate-key --root root --nodes 1,2,3 --checkpoint export.jsonl --out rotation.json"
    )
    alliance.operate("cluster rotate-key rotation.json")


def without_logs_or_owners(member: tarfile.TarInfo) -> tarfile.TarInfo | None:
    return (
        None if member.name.endswith(".log") else member.replace(uid=0, gid=0, uname="", gname="", deep=False)
    )


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(dir="/tmp") as folder:
        with Alliance(Path(folder)) as alliance:
            run(alliance)
        with tarfile.open(sys.argv[1], "w:xz") as stored:
            stored.add(folder, ".", filter=without_logs_or_owners)
