"""Draws journal/figures/recovery.png from the figures that are kept beside it. It needs matplotlib."""

import csv
from itertools import groupby
from pathlib import Path

import matplotlib.pyplot as plt

FOLDER = Path(__file__).parent.parent / "journal" / "figures"


def main() -> None:
    with (FOLDER / "recovery.csv").open() as file:
        figure = recovery(list(csv.DictReader(file)))
    figure.savefig(FOLDER / "recovery.png", dpi=110)


def recovery(rows: list[dict]) -> plt.Figure:
    """The complete graph's masks are only counted, and given the ring's pace."""
    rows = [{key: float(value) for key, value in row.items()} for row in rows]
    mask_s = rows[-1]["strip_s"] / rows[-1]["masks"]
    figure, panels = plt.subplots(1, 4, figsize=(11, 3.4), layout="constrained")
    for panel, (sites, cases) in zip(panels, groupby(rows, lambda row: row["sites"]), strict=True):
        cases = list(cases)
        absent = [case["absent"] for case in cases]
        complete = [case["complete_graph_masks"] * mask_s for case in cases]
        ring = [case["strip_s"] for case in cases]
        for seconds, style, label in [
            (complete, "C1s--", "complete graph (computed)"),
            (ring, "C0o-", "ring"),
        ]:
            panel.plot(absent, seconds, style, label=label)
            last = (absent[-1], seconds[-1])
            panel.annotate(f"{seconds[-1]:.3g} s", last, (-4, 7), textcoords="offset points", ha="right")
        title = f"{sites:,.0f} sites, {cases[0]['neighbours']:.0f} neighbours"
        panel.set(title=title, xlabel="absent sites", xticks=absent, ylim=(0, 1.15 * complete[-1]))
    panels[0].set_ylabel("stripping 20M words on 32 cores, s")
    figure.legend(*panels[0].get_legend_handles_labels(), loc="outside lower center", ncols=2, frameon=False)
    return figure


if __name__ == "__main__":
    main()
