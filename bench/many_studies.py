"""Prints what the studies of `scenarios/platform.toml` waited for, from the simulator's report."""

import argparse
import json
from math import ceil
from pathlib import Path
from statistics import median

# Each kind of study in the scenario's order, with how many there are and their seconds of training.
KINDS = {"all members": (1, 2.0), "tiny": (40, 1.0), "200,000 values": (8, 5.0), "6M values": (1, 6.0)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path)
    report = json.loads(parser.parse_args().report.read_text())
    studies = iter(report["by_study"])
    for kind, (count, training_s) in KINDS.items():
        times = [next(studies)["seconds"] for _ in range(count)]
        added = sorted(seconds - training_s for study in times for seconds in study[1:])
        tenth, hundredth = (added[ceil(share * len(added)) - 1] for share in (0.9, 0.99))
        print(
            f"{kind}: the first version takes at most {max(study[0] for study in times):.1f} s. Later ones "
            f"add {median(added):.3f} s, the slowest 10% {tenth:.2f} and the slowest 1% {hundredth:.2f}."
        )
    print(f"{len(report['violations'])} violations")


if __name__ == "__main__":
    main()
