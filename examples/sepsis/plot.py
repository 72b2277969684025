"""Draws the learning curves of `experiment.py`. Needs matplotlib."""

import argparse
import json
from pathlib import Path

import matplotlib.pyplot as plt
import numpy as np


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", type=Path, help="the experiment's results.json")
    parser.add_argument("picture", type=Path)
    arguments = parser.parse_args()
    results = json.loads(arguments.results.read_text())
    curves = {name: np.array(curve) for name, curve in results["curves"].items()}
    low, median, high = np.percentile(curves["alone"], [25, 50, 75], axis=0)

    figure, axes = plt.subplots(figsize=(8, 4.5), layout="constrained")
    for curve, label, style in [
        (curves["pooled"], "All records pooled", {"color": "#555555"}),
        (curves["wardround"], "wardround", {"color": "#56a0d3", "linewidth": 3.5}),
        (curves["replay"], "Plain, unmasked replay", {"color": "#08306b", "linestyle": ":"}),
        (median, f"One hospital alone, median and quartiles of {len(curves['alone'])}", {"color": "#d95f02"}),
    ]:
        axes.plot(curve, label=f"{label}: {curve[-1]:.3f}", **style)
    axes.fill_between(range(len(median)), low, high, color="#d95f02", alpha=0.15, linewidth=0)
    killed = results["facts"]["leader_killed_at_version"]
    axes.axvline(killed, color="#999999", linewidth=0.8)
    axes.annotate("leader killed", (killed, 0.79), xytext=(4, 0), textcoords="offset points", color="#555555")
    axes.set(
        xlabel="Version", ylabel="AUROC on held-out patients", xlim=(0, len(median) - 1), ylim=(0.5, 0.87)
    )
    axes.spines[["top", "right"]].set_visible(False)
    axes.grid(axis="y", alpha=0.3)
    axes.legend(loc="lower right", framealpha=1)
    figure.savefig(arguments.picture, dpi=120)


if __name__ == "__main__":
    main()
