"""A hospital's trainer, which records each model that it is given. It takes its site and the record."""

import random
import sys
import time
from pathlib import Path

from record import Record
from workload import STUDIES, Study, fingerprint, samples

import wardround


def training_s(study: Study, site: int, round_number: int) -> float:
    if study.is_late_on_purpose(site, round_number):
        return random.uniform(3, 4.5)
    return {
        "quick": random.uniform(0.1, 0.5) + (1.2 if site == 3 and round_number % 3 == 0 else 0),
        "large": random.uniform(1, 4),
        "closed": random.uniform(0.1, 0.9),
        "long": 9 if site == round_number % 8 else 0.3,
        "private": 0.1,
        # The sites finish at the same moment, so that their uploads queue.
        "heavy": 8 - time.time() % 8,
    }[study.name]


def main(site: int, record: Record) -> None:
    for task in wardround.connect(samples=samples(site)):
        study, weights = STUDIES[task.study], task.weights
        who = {"study": study.name, "site": site, "round": task.round, "draw": random.getrandbits(48)}
        record.add("tasks", **who, version=task.version, model=fingerprint(weights), t=time.time())
        for name, update in study.spread(study.pattern(site, who["draw"])).items():
            weights[name] += update
        time.sleep(training_s(study, site, task.round))
        if study.name == "quick":
            task.report(mark=2**site)
        task.submit(weights)
        record.add("submissions", **who, t=time.time())


if __name__ == "__main__":
    main(int(sys.argv[1]), Record(Path(sys.argv[2])))
