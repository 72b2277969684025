"""Plays scenarios/beside_a_large_one.toml, and times the small study's rounds beside the large and alone."""

import argparse
import json
import statistics
import subprocess
import tempfile
from itertools import pairwise
from pathlib import Path

SCENARIO = Path(__file__).parents[1] / "scenarios/beside_a_large_one.toml"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("simulator", help="the program wardround-sim")
    parser.add_argument("--scenario", type=Path, default=SCENARIO)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        run, out = Path(name) / "run", Path(name) / "report.json"
        subprocess.run(
            [args.simulator, "sim", args.scenario, "--keep", run, "--report", out], capture_output=True
        )
        report = json.loads(out.read_text())
        lines = [json.loads(line) for line in (run / "audit/node-1.jsonl").open()]
    saves: dict[str, list[int]] = {}
    for line in (line for line in lines if line["kind"] == "saved"):
        saves.setdefault(line["study"], []).append(line["at"])
    large, small = sorted(saves, key=lambda study: len(saves[study]))
    began = next(it["at"] for it in lines if it["kind"] == "invited" and it["study"] == large)
    ended, rounds = saves[large][-1], list(pairwise(saves[small]))
    beside = [end - start for start, end in rounds if began <= start < ended]
    alone = [end - start for start, end in rounds if start >= ended or end < began]
    for label, times in (("beside", sorted(beside)), ("alone", sorted(alone))):
        if times:
            print(
                f"{label}: {len(times)} rounds, mean {statistics.mean(times):.0f} ms,",
                f"median {statistics.median(times):.0f}, 90th percentile {times[len(times) * 9 // 10]},",
                f"slowest {times[-1]}",
            )
    print(f"the large study took {(ended - began) / 1000:.1f} s")
    print(json.dumps({key: report[key] for key in ("violations", "not_run", "aborted_rounds", "elections")}))


if __name__ == "__main__":
    main()
