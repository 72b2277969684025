"""Plays scenarios side by side, and prints how long each version took and how much training it kept.

Usage: python bench/deadlines.py PROGRAM SCENARIO...
"""

import json
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path


def play(program: str, scenario: Path) -> str:
    with tempfile.TemporaryDirectory() as folder:
        path = Path(folder, "report.json")
        run = subprocess.run([program, "sim", scenario, "--report", path], capture_output=True, text=True)
        if not path.exists():
            return f"{scenario.stem}: {run.stderr[-200:]}"
        report = json.loads(path.read_text())
    versions = " ".join(f"{version['seconds']:.1f}" for version in report["versions"][:6])
    regions = " ".join(f"{name} {share:.2f}" for name, share in report["counted_share_by_region"].items())
    return (
        f"{scenario.stem}: exit {run.returncode}, {report['wall_s']:.1f} s ({versions}), "
        f"kept {report['training_kept'] or 0:.3f}, records {report['records_counted']:.3f}, "
        f"{report['aborted_rounds']} aborts; {regions}"
    )


if __name__ == "__main__":
    with ThreadPoolExecutor(len(sys.argv)) as pool:
        print(*pool.map(lambda scenario: play(sys.argv[1], Path(scenario)), sys.argv[2:]), sep="\n")
