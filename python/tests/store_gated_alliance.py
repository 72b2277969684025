"""Has release 0.5.0 use its gate, kills it in mid-round with one replica behind, and stores it.

    WARDROUND=PROGRAM_OF_0.5.0 python store_gated_alliance.py FILE

Run it among that release's tests, whose helpers know its commands.

| Study or site | What has happened to it |
|---|---|
| `waived` | It counts four or five sites, went back, and lost site e by a waiver. It has a keep rule. |
| `capped` | It needs all its sites. Site h has 100 times the samples of each other, so the cap was lowered. |
| `noised` | It has differential privacy, and has spent a part of its budget. |
| `running` | It needs all its sites, and two of the three uploads of its third round are accepted. |
| `unsaved` | It needs all its sites. The sum for its second version is open, and waits for `--validate`. |
| `gone` | It was revoked while node 3 was down. |
"""

import json
import sys
import time

import releases
from alliance import NODES, Alliance, command
from cluster import wait_for
from store_alliance import PRIVACY
from store_troubled_alliance import advance, begin, go_back, kill, store, wait_until

FIVE_SITES = "abcde"
TRAINER = """
import os, sys, time, numpy as np, wardround
site = sys.argv[1]
for task in wardround.connect(samples=1000 if site == "h" else 10):
    while os.path.exists(f"hold-{task.study}-{site}-{task.version}"):
        time.sleep(0.05)
    step = np.random.default_rng([task.version, ord(site)]).normal(0, 0.01, task.weights["w"].shape)
    task.submit({"w": task.weights["w"] + step})
"""
VALIDATE = "while [ -e hold-validation ]; do touch validating; sleep 0.05; done\n"
NOISED = {"rounds": 2, "max_rounds": 3, "expected_training_s": 2, "least_training_s": 2}


def run(alliance: Alliance) -> None:
    folder = alliance.folder
    (folder / "train.py").write_text(TRAINER)
    (folder / "validate.sh").write_text(VALIDATE)
    for node in NODES:
        line = f"node --kit node-{node} --data data-{node} --validate 'sh validate.sh'"
        alliance.start(f"node-{node}", command(line))
    for site in [*FIVE_SITES, "h", "gone"]:
        alliance.admit(site)
        alliance.operate(f"roster add {site}.admission")

    begin(alliance, "capped", "bch", rounds=3)
    advance(alliance, "capped", 1)
    assert alliance.audit("cap_lowered")
    begin(alliance, "noised", **NOISED, max_abs_update=100.0, privacy=PRIVACY)
    advance(alliance, "noised", 1)
    kill(alliance, "node-3")
    alliance.operate("roster revoke gone")

    begin(alliance, "waived", FIVE_SITES, rounds=8, invite=5, quorum=4, expected_training_s=5)
    advance(alliance, "waived", 2)
    go_back(alliance, "waived", 1)
    kill(alliance, "waived-e")
    terms = "--at-version 3 " + " ".join(f"--site {site}" for site in FIVE_SITES)
    alliance.run(f"study sign-waiver waived.json {terms} --root root --out waiver.json")
    alliance.operate("study allow-retry waiver.json --study waived")
    alliance.run("study sign-keep waived.json --last 2 --root root --out keep.json")
    alliance.operate("study keep keep.json --study waived")
    advance(alliance, "waived", 5)
    alliance.operate("cluster backup backup")

    begin(alliance, "unsaved", rounds=3)
    advance(alliance, "unsaved", 1)
    holds = [folder / "hold-running-d-2", folder / "hold-validation"]
    holds[0].touch()
    begin(alliance, "running", "abd", rounds=4)
    alliance.operate("study resume --study running")
    wait_until(alliance, "running", version=2, accepted=2)
    holds[1].touch()
    alliance.operate("study resume --study unsaved")
    wait_for((folder / "validating").exists, "the sum to be opened")
    (folder / "export.jsonl").write_text(releases.export(alliance))
    kill(alliance, *alliance.processes)
    for hold in holds:
        hold.unlink()
    facts = {"stored_at": int(time.time()), "ports": list(alliance.ports.values())}
    (folder / "stored.json").write_text(json.dumps(facts))


if __name__ == "__main__":
    store(run, sys.argv[1])
