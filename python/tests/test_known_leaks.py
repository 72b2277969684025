"""Attacks that still work, as the threat model says. If one of them fails, correct that page."""

import json
from math import isqrt

from alliance import SITES

# Sites b and c report 0, which stays 0. That stands in for solving many rounds for site a's blurred figure.
COUNTING_TRAINER = """
import os, wardround
for task in wardround.connect(samples=10_000):
    for name in task.metrics:
        count = int(name.removeprefix("alarms_")) if task.version else 10_000
        task.report({name: count if os.environ.get("VICTIM") else 0})
    task.submit({name: array + 0.125 for name, array in task.weights.items()})
"""


def test_one_known_count_undoes_the_blur_of_that_metrics_other_counts(alliance):
    def reach(count: int) -> int:
        return min(count, isqrt(count) + 2)

    counts = {f"alarms_{count}": count for count in range(5, 100, 2)}
    alliance.start_nodes()
    alliance.enrol()
    alliance.start_study(metrics=dict.fromkeys(counts, "sum"))
    (alliance.folder / "train.py").write_text(COUNTING_TRAINER)
    alliance.start_sites(sites=SITES[:1], VICTIM="1")
    alliance.start_sites(sites=SITES[1:])
    alliance.finish()
    first, second = map(json.loads, alliance.attempt("--json metrics --kit operator").stdout.splitlines())

    def unblur(name: str) -> int:
        # The first model raises an alarm for every record, and the number of records is public.
        draw = (first[name] - 10_000 + reach(10_000) + 0.5) / (2 * reach(10_000) + 1)
        return min(
            range(200), key=lambda it: abs(it - reach(it) + int(draw * (2 * reach(it) + 1)) - second[name])
        )

    as_sent = sum(second[name] == count for name, count in counts.items())
    unblurred = sum(unblur(name) == count for name, count in counts.items())
    print(f"of {len(counts)} counts, {as_sent} were right as sent, and {unblurred} after the attack")
    assert as_sent < len(counts) / 2 < unblurred
