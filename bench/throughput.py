"""Plays scenarios/six_aggregators.toml with some number of aggregators, and prints the bytes a second."""

import argparse
import json
import re
import subprocess
import tempfile
from collections import Counter
from pathlib import Path

SCENARIO = Path(__file__).parents[1] / "scenarios/six_aggregators.toml"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("simulator", help="the program wardround-sim")
    parser.add_argument("aggregators", type=int)
    parser.add_argument("--scenario", type=Path, default=SCENARIO)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        scenario, run, out = (Path(name) / it for it in ("scenario.toml", "run", "report.json"))
        scenario.write_text(
            re.sub(r"aggregators = \d+", f"aggregators = {args.aggregators}", args.scenario.read_text())
        )
        subprocess.run([args.simulator, "sim", scenario, "--keep", run, "--report", out], capture_output=True)
        report = json.loads(out.read_text())
        record = [json.loads(line) for line in (run / "record.jsonl").open() if '"up_bytes"' in line]
    for version in report["versions"]:
        uploads = [it for it in record if it["request"]["kind"] == "upload"]
        uploads = [it for it in uploads if it["request"]["upload"]["round"] == version["version"]]
        megabytes = sum(it["up_bytes"] for it in uploads) / 1e6
        seconds = (max(it["at_us"] for it in uploads) - min(it["sent_us"] for it in uploads)) / 1e6
        receipts = Counter(it["node"] for it in uploads if it["reply"]["kind"] == "accepted")
        print(
            f"version {version['version']}: {version['seconds']:.1f} s, {megabytes:.0f} MB uploaded,",
            f"{megabytes / version['seconds']:.0f} MB/s over the round,",
            f"{megabytes / seconds:.0f} MB/s from the first byte to the last receipt,",
            f"receipts by node {[count for _, count in sorted(receipts.items())]}",
        )
    keys = ("violations", "not_run", "aborted_rounds", "elections", "coordinator")
    print(json.dumps({key: report[key] for key in keys}))


if __name__ == "__main__":
    main()
