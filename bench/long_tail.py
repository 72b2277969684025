"""Plays `long_tail.toml` at several values of `inclusion`, and plots speed against sites never counted.

Needs matplotlib. Reports that are already in the folder are used as they are.
"""

import argparse
import json
import subprocess
from pathlib import Path

import matplotlib.pyplot as plt

SCENARIOS = Path(__file__).parent.parent / "scenarios"
SETTINGS = ["0", "1", "3", "8"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path, help="a release build of wardround")
    parser.add_argument("reports", type=Path, help="a folder for the reports")
    parser.add_argument("picture", type=Path)
    options = parser.parse_args()
    options.reports.mkdir(exist_ok=True)
    whole = {setting: point(options, "long_tail", setting) for setting in SETTINGS}
    draw(whole, point(options, "time_boxed", "1"), options.picture)


def point(options: argparse.Namespace, scenario: str, inclusion: str) -> tuple[int, float]:
    path = options.reports / f"{scenario}-{inclusion}.json"
    if not path.exists():
        command = [options.program.resolve(), "sim", SCENARIOS / f"{scenario}.toml"]
        subprocess.run([*command, "--set", f"inclusion={inclusion}", "--report", path], check=True)
    report = json.loads(path.read_text())
    return report["sites_never_counted"], 3600 * report["saved_versions"] / report["wall_s"]


def draw(whole: dict[str, tuple[int, float]], boxed: tuple[int, float], picture: Path) -> None:
    figure, axes = plt.subplots(figsize=(7, 4), layout="constrained")
    axes.plot(*zip(*whole.values(), strict=True), "o", color="#08519c", label="Whole training, by inclusion")
    for setting, place in whole.items():
        axes.annotate(setting, place, xytext=(0, 7), textcoords="offset points", ha="center", color="#08519c")
    axes.plot(*boxed, "s", color="#d95f02", label="Time-boxed training, default inclusion")
    axes.set(xlabel="Sites never counted in 20 versions, of 400", ylabel="Versions an hour", ylim=(0, 1050))
    axes.spines[["top", "right"]].set_visible(False)
    axes.grid(axis="y", alpha=0.3)
    axes.legend(loc="upper right", framealpha=1)
    figure.savefig(picture, dpi=110)


if __name__ == "__main__":
    main()
