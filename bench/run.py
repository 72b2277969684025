"""Plays the benchmark scenarios, and prints each target beside its yardstick. Run it with `make bench`."""

import argparse
import json
import subprocess
import sys
import tempfile
from collections import defaultdict
from pathlib import Path
from statistics import median

from targets import FLOWER_UNMASK_S, Target, fixed_targets, full_size_round

SCENARIOS = Path(__file__).parent.parent / "scenarios"
NAMES = list(dict.fromkeys(name for target in fixed_targets() for name in target.scenarios))


def main() -> None:
    options = parse_options()
    targets, limits = fixed_targets(), None
    if "flat_out" in options.only:
        limits = measure_limits(options.binaries / "limits")
        targets = full_size_round(limits, options.flower) + targets
    new, old = defaultdict(list), defaultdict(list)
    for _ in range(options.runs):
        for name in options.only:
            if options.against and (name != "time_boxed" or has_time_boxes(options.against)):
                old[name].append(play(options.against, name))
            new[name].append(play(options.binaries / "wardround", name))
    if options.save:
        options.save.write_text(json.dumps({"limits": limits, "new": new, "old": old}))
    for target in targets:
        if target.is_measured_by(new):
            print(describe(target, new, old))
    for name, reports in new.items():
        for note in dict.fromkeys(note for report in reports for note in report["notes"]):
            print(f"{name}: {note}")


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", type=Path, help="the folder with release builds of wardround and limits")
    parser.add_argument("--runs", type=int, default=3, help="of each scenario; the median decides")
    parser.add_argument("--only", nargs="+", choices=NAMES, default=NAMES, metavar="SCENARIO")
    parser.add_argument("--against", type=Path, help="another build of wardround, to run in turn with this")
    parser.add_argument("--flower", type=float, default=FLOWER_UNMASK_S, help="Flower's unmasking here, in s")
    parser.add_argument("--save", type=Path, help="write every report to this JSON file")
    return parser.parse_args()


def measure_limits(program: Path) -> dict:
    limits = json.loads(subprocess.check_output([program]))
    print(f"{limits['cores']} cores. GB/s on one: {rates(limits['one'])}. On all: {rates(limits['all'])}.")
    return limits


def has_time_boxes(program: Path) -> bool:
    """The first version has neither them nor `--set`, and always closes a round at its quorum."""
    return "--set" in subprocess.check_output([program.resolve(), "sim", "--help"], text=True)


def play(program: Path, name: str) -> dict:
    """A run that breaks a promise or misses its accuracy ends the benchmark: its speed would mean nothing."""
    with tempfile.NamedTemporaryFile() as report:
        command = [program.resolve(), "sim", SCENARIOS / f"{name}.toml", "--report", report.name]
        if name == "long_tail" and has_time_boxes(program):
            command += ["--set", "inclusion=0"]
        run = subprocess.run(command, capture_output=True, text=True)
        if run.returncode:
            sys.exit(f"{program} failed {name}:\n{run.stderr[-500:]}{run.stdout[-500:]}")
        return json.load(report)


def describe(target: Target, new: dict, old: dict) -> str:
    def figures(reports: dict) -> list[float]:
        runs = zip(*(reports[name] for name in target.scenarios), strict=True)
        return [target.figure(*run) for run in runs]

    parts = [f"{target.what:<36} {spread(figures(new))}"]
    if target.is_measured_by(old):
        parts.append(f"was {spread(figures(old))}")
    if target.bound is not None:
        verdict = "met" if target.is_met(median(figures(new))) else "MISSED"
        parts.append(f"{verdict}: at {'least' if target.at_least else 'most'} {target.bound:.5g}")
    return "; ".join(filter(None, [*parts, target.yardstick]))


def spread(figures: list[float]) -> str:
    return f"{median(figures):.4g}" + (f" ({min(figures):.4g} to {max(figures):.4g})" if figures[1:] else "")


def rates(by_kind: dict) -> str:
    return ", ".join(f"{kind} {rate:.1f}" for kind, rate in by_kind.items())


if __name__ == "__main__":
    main()
