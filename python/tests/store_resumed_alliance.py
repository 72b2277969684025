"""Stores a cluster of release 0.4.0 that keeps two versions, and was resumed after version 0 met its target.

WARDROUND=PROGRAM_OF_0.4.0 python store_resumed_alliance.py FILE
"""

import json
import sys
import time

from alliance import SITES, Alliance
from store_troubled_alliance import TRAINER, begin, kill, store, wait_until


def run(alliance: Alliance) -> None:
    (alliance.folder / "train.py").write_text(TRAINER)
    alliance.start_nodes()
    for site in SITES:
        alliance.admit(site)
        alliance.operate(f"roster add {site}.admission")
    (hold := alliance.folder / "hold-running-c-1").touch()
    begin(alliance, "running", rounds=4, target={"loss": 0.5})
    alliance.run("study sign-keep running.json --last 2 --root root --out rule.json")
    alliance.operate("study keep rule.json")
    alliance.operate("study resume")
    wait_until(alliance, "running", version=1, paused=True)
    alliance.operate("study resume")
    wait_until(alliance, "running", accepted=2)
    kill(alliance, *alliance.processes)
    hold.unlink()
    facts = {"stored_at": int(time.time()), "ports": list(alliance.ports.values())}
    (alliance.folder / "stored.json").write_text(json.dumps(facts))


if __name__ == "__main__":
    store(run, sys.argv[1])
