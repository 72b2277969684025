"""Draws the plots in docs/performance from the figures that are kept beside them. It needs matplotlib."""

import csv
from itertools import groupby
from pathlib import Path

import matplotlib.pyplot as plt

FOLDER = Path(__file__).parent.parent / "docs" / "performance"


def main() -> None:
    for name, draw in [("recovery", recovery), ("targets", targets)]:
        with (FOLDER / f"{name}.csv").open() as file:
            figure = draw(list(csv.DictReader(file)))
        figure.savefig(FOLDER / f"{name}.png", dpi=110)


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


def targets(rows: list[dict]) -> plt.Figure:
    figure, panel = plt.subplots(figsize=(9, 0.5 * len(rows) + 1.2), layout="constrained")
    for column, shift, colour in [("first version", -0.2, "0.7"), ("now", 0.2, "C0")]:
        shares = [float(row[column]) / float(row["target"]) for row in rows]
        bars = panel.barh(
            [index + shift for index in range(len(rows))], shares, 0.4, color=colour, label=column
        )
        panel.bar_label(bars, [row[column] for row in rows], padding=3)
    panel.axvline(1, color="C3", label="target", zorder=0)
    panel.set_yticks(range(len(rows)), [row["what"] for row in rows])
    panel.set(xlabel="median, as a share of its target (less is better)", xmargin=0.1)
    panel.invert_yaxis()
    figure.legend(loc="outside lower center", ncols=3, frameon=False)
    return figure


if __name__ == "__main__":
    main()
