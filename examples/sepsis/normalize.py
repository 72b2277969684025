"""Finds each measure's mean and spread over all hospitals, by a study that trains nothing.

python normalize.py normalization.json --sites 12
export SEPSIS_NORMALIZATION=$PWD/normalization.json     the trainers and score.py then use these figures
"""

import argparse
import json
import sys
from pathlib import Path

import physionet
import wardround


def main() -> None:
    parser = argparse.ArgumentParser(description="Pools each measure's mean and spread under masks.")
    parser.add_argument("out", type=Path, help="the JSON file to write")
    parser.add_argument("--data", type=Path, help="a folder of .psv files (default: synthetic records)")
    parser.add_argument("--sites", type=int, default=12)
    arguments = parser.parse_args()
    arguments.out.write_text(json.dumps(normalization(arguments.sites, arguments.data), indent=1) + "\n")
    print(f"Wrote {arguments.out}. To use it, set SEPSIS_NORMALIZATION={arguments.out.absolute()}")


def normalization(sites: int, data: Path | None) -> dict[str, dict[str, float]]:
    """Leaves out a measure that too few hospitals have, which then keeps its clinical figures."""
    study = {
        "name": "sepsis-statistics",
        "train": False,
        "rounds": 1,
        "invite": sites,
        "quorum": sites,
        "expected_training_s": 600,
        "metrics": dict.fromkeys(physionet.MEASURES, "feature"),
    }
    share = ["--data", str(data.absolute()), "--sites", str(sites)] if data else []
    trainer = [sys.executable, Path(__file__).with_name("describe.py"), "--site", "{site}", *share]
    [row] = wardround.simulate(trainer, study).history
    pooled = {name: row[name] for name in physionet.MEASURES if row[name] and row[name]["variance"] > 0}
    return {name: {"mean": it["mean"], "spread": it["variance"] ** 0.5} for name, it in pooled.items()}


if __name__ == "__main__":
    main()
