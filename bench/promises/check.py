"""Holds a record against every rule, and prints what it found."""

from collections import Counter

from check_again import check_again
from check_log import check_one_log, check_rounds, check_verdicts
from check_models import check_readers, check_steps
from check_progress import check_nothing_is_lost, check_studies_go_on, check_who_is_counted
from history import Findings, History
from record import Record


def check_trainings(history: History, found: Findings) -> None:
    check_again(history.lines, history.trainings, history.has_restarted, found)


RULES = [
    check_one_log,
    check_rounds,
    check_verdicts,
    check_readers,
    check_steps,
    check_trainings,
    check_who_is_counted,
    check_nothing_is_lost,
    check_studies_go_on,
]
#: A run in which one of these never applied has shown too little to pass.
NEVER_IDLE = ["log.append_only", "receipts.in_log", "verdicts.acceptance_logged", "versions.never_go_back"]
NEVER_IDLE += ["steps.weighted_mean", "trainers.get_the_saved_bytes", "counted.healthy_site"]


def check(history: History) -> Findings:
    found = Findings()
    for rules in RULES:
        try:
            rules(history, found)
        except (LookupError, OSError) as error:
            found.require("record.makes_sense", False, rules.__name__, repr(error))
    for rule in NEVER_IDLE:
        found.require("record.shows_enough", found.applied[rule], rule)
    found.require("record.driver_worked", not history.record.rows("driver-failures-*"))
    return found


def report(record: Record) -> bool:
    history = History(record)
    found = check(history)
    faults = {(row.get("at_s", round(row["t1"])), row["action"]) for row in history.node_faults}
    accepted = Counter((line["study"], line["at"]) for line in history.lines if line["kind"] == "accepted")
    figures = {
        "versions": {name: len(saved) for name, saved in history.versions.items()},
        "faults of nodes": (len(faults), dict(Counter(action for _, action in faults))),
        "disks": dict(Counter(row["disk"] for row in record.rows("faults-*") if "disk" in row)),
        "faults of agents": len(history.agent_faults),
        "nodes that stopped by themselves": len(record.rows("exits-*")),
        "most uploads in one batch": {
            name: max(n for (it, _), n in accepted.items() if it == name) for name, _ in accepted
        },
        "audit lines": dict(Counter(line["kind"] for line in history.lines)),
        **found.figures,
        "times that each rule applied": dict(found.applied),
    }
    for name, figure in figures.items():
        print(f"{name}: {figure}")
    for rule, cases in found.broken.items():
        print(f"BROKEN: {rule}, in {len(cases)} of {found.applied[rule]} cases")
        for case in cases[:20]:
            print("   ", str(case)[:300])
    print("A promise was broken." if found.broken else "Every promise held.")
    return not found.broken
