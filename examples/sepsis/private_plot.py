"""Draws the AUROC of `private.py`'s runs against epsilon. Needs matplotlib."""

import argparse
import json
from pathlib import Path

import matplotlib.pyplot as plt
import numpy as np

CURVES = {
    "split": ("Noise split among the sites", "#08519c"),
    "local": ("Each site adds all the noise", "#d95f02"),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", type=Path, help="the runs' result.json files, joined into one")
    parser.add_argument("picture", type=Path)
    arguments = parser.parse_args()
    runs = [json.loads(line) for line in arguments.results.read_text().splitlines()]
    figure, panels = plt.subplots(1, 2, figsize=(9, 4), sharey=True, layout="constrained")
    for unit, axes in zip(("patient", "hospital"), panels, strict=True):
        own = [run for run in runs if run["unit"] == unit]
        without = np.mean([run["auroc"] for run in own if run["noise"] == "none"])
        axes.axhline(without, color="#555555", linestyle=":", label="Almost no noise")
        for noise, (label, colour) in CURVES.items():
            epsilons, scores = np.array(
                [(it["epsilon"], it["auroc"]) for it in own if it["noise"] == noise]
            ).T
            steps = np.unique(epsilons)
            axes.plot(steps, [scores[epsilons == step].mean() for step in steps], color=colour, label=label)
            axes.scatter(epsilons, scores, color=colour, s=14)
        axes.set(
            xscale="log",
            xlabel="epsilon, at delta 1e-6",
            title=f"The {unit} as the unit, {own[0]['sites']} sites",
        )
        axes.set_xticks(steps, [f"{step:g}" for step in steps])
        axes.minorticks_off()
        axes.grid(alpha=0.25)
    panels[0].set_ylabel("AUROC on held-out patients")
    panels[0].legend(loc="lower right", frameon=False)
    figure.savefig(arguments.picture, dpi=110)


if __name__ == "__main__":
    main()
