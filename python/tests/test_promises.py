"""One short episode of the independent check, which also keeps its driver in step with the product."""

import json
import os
import subprocess
import sys

from agent import ROOT


def test_the_promises_hold_while_a_site_drops_out_and_the_leader_loses_its_disk(tmp_path):
    command = [sys.executable, ROOT / "bench/promises/play.py", tmp_path, "one-dropout", "--jobs=1"]
    played = subprocess.run([*command, "--program", os.environ["WARDROUND"]], capture_output=True, text=True)

    assert played.returncode == 0, played.stdout + played.stderr
    applied = json.loads((tmp_path / "one-dropout/record/findings.json").read_text())["applied"]
    for rule in ("teams.sums_are_whole", "steps.as_the_optimizer_says", "versions.served_by_all"):
        assert applied[rule] >= 4
