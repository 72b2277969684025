"""The trainer for `stages.py`, which notes when it does what. Its argument is the site's number."""

import sys
import time
from pathlib import Path

import wardround
from work import Work

work, site = Work.of_this_process(), int(sys.argv[1])


def note(event: str) -> None:
    with Path(work.folder, "events").open("a") as events:
        events.write(f"{time.time()} {event}\n")


for task in wardround.connect(samples=work.samples(site)):
    note("has a task")
    work.train(task.weights, site, task.step)
    note("has trained")
    task.submit(task.weights)
    note("has submitted")
