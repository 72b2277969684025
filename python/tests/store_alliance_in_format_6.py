"""Runs the alliance of 0.2.0 with release 0.3.0, never raises its format, and stores it again in one file.

    WARDROUND=PROGRAM_OF_0.3.0 python store_alliance_in_format_6.py FILE

It adds a revoked site, a revoked auditor, a fourth site that never runs, and a new backup. The third round
of the study `sealed` has its sum opened, and not saved.
"""

import json
import os
import sys
import tarfile
import tempfile
from pathlib import Path

import releases
from alliance import NODES, SITES, command
from cluster import wait_for
from store_alliance import without_logs_or_owners
from stored import Stored

# It passes the models that are saved already, and keeps a new one waiting for as long as the folder exists.
VALIDATE = """for saved in backup/models/*; do cmp -s "$saved" "$1" && exit; done
while [ -e validate.sh ]; do env -u LD_PRELOAD sleep 1; done"""


def run(alliance: Stored) -> None:
    folder = alliance.folder
    os.environ |= alliance.clock() | {"WARDROUND_ARCHIVE": "archive"}
    (folder / "validate.sh").write_text(VALIDATE)
    for node in NODES:
        line = f"node --kit node-{node} --data data-{node} --validate 'sh validate.sh'"
        alliance.start(f"node-{node}", command(line))
    for site in "d", "revoked":
        alliance.admit(site)
        alliance.operate(f"roster add {site}.admission")
    alliance.operate("roster revoke revoked")
    alliance.run("alliance issue auditor revoked-auditor --root root --out revoked-auditor")
    alliance.operate("roster revoke revoked-auditor --role auditor")
    alliance.operate("cluster backup backup")
    for site in SITES:
        releases.start_site(alliance, "sealed", site)
    wait_for(lambda: alliance.operate("status --study sealed")["stage"] == "unmask", "the sum to be opened")
    (folder / "export.jsonl").write_text(releases.export(alliance))
    for process in alliance.processes.values():
        process.kill()
    facts = {"stored_at": alliance.now + 60, "ports": list(alliance.ports.values())}
    (folder / "stored.json").write_text(json.dumps(facts))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(dir="/tmp") as folder:
        with Stored("0.2.0", Path(folder)) as alliance:
            run(alliance)
        with tarfile.open(sys.argv[1], "w:xz") as stored:
            stored.add(folder, ".", filter=without_logs_or_owners)
