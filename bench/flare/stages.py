"""Plays the large load of `compare.py` in wardround, and prints how long each stage of each round took.

A stage ends when the last site or node has finished it. The times come from the debug log.
"""

import argparse
import os
from datetime import datetime
from itertools import pairwise
from pathlib import Path

from compare import LOADS, measure
from processes import Processes
from systems import Played, play_wardround
from work import Work

MADE = "a majority has made the version"
# Each stage, with the words of the line that ends it.
STAGES = {
    "download": "the site has the model",
    "to the trainer": "has a task",
    "train": "has trained",
    "submit": "has submitted",
    "encode, mask": "the update is masked",
    "prove": "the proof has ended",
    "rest of the upload": "has arrived",
    "verify, store": "the update was accepted",
    "unmask, check": "has been checked and judged",
    "step, write": MADE,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path, help="a release build of wardround")
    parser.add_argument("--parameters", type=int, help="in place of the load's own")
    options = parser.parse_args()
    os.environ["WARDROUND_LOG"] = "info,wardround=debug"
    rounds: list[list[float]] = []

    def play(work: Work, processes: Processes) -> Played:
        played = play_wardround(options.program.resolve(), work, processes, "timed_trainer.py")
        events = events_in(Path(work.folder))
        rounds.extend(stage_times_s(events))
        invited, made = (min(at for at, what in events if it in what) for it in ("invited; training", MADE))
        print(f"version 1: {made - invited:.2f}", end="; ")
        return played

    parameters, sites, timed_rounds, _ = LOADS["large"]
    figures = measure(play, options.parameters or parameters, sites, timed_rounds)
    for stage, times in zip(STAGES, zip(*rounds, strict=True), strict=True):
        print(f"{stage}:", *(f"{seconds:.2f}" for seconds in times), end="; ")
    print("; ".join(f"{name} {value:.3g}" for name, value in figures.items()))


def events_in(folder: Path) -> list[tuple[float, str]]:
    events = [(float(at), what) for at, what in (it.split(" ", 1) for it in lines_of(folder / "events"))]
    for line in (line for log in folder.glob("trial/**/*.log") for line in lines_of(log)):
        stamp, is_stamped, what = line.partition("Z ")
        if is_stamped and stamp[:4].isdigit():
            events.append((datetime.fromisoformat(f"{stamp}+00:00").timestamp(), what))
    return events


def stage_times_s(events: list[tuple[float, str]]) -> list[list[float]]:
    """For each round but the first. A round begins when a majority has made the version before it.

    The line that says that it is saved is written some 0.2 s after the save.
    """
    made = sorted(at for at, what in events if MADE in what)
    rounds = []
    for start, end in pairwise(made):
        within = [(at, what) for at, what in events if start < at <= end]
        ends = [max(at for at, what in within if words in what) for words in STAGES.values()]
        rounds.append([later - earlier for earlier, later in pairwise([start, *ends])])
    return rounds


def lines_of(path: Path) -> list[str]:
    return path.read_text().splitlines()


if __name__ == "__main__":
    main()
