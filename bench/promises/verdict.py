"""Applies every rule to an episode's record, and reports those that were broken."""

import json
from collections import Counter

from check_answers import check_accounts, check_changes, check_current_statuses, check_dropouts
from check_choices import check_choices
from check_episode import RULES, Check
from check_limits import check_limits
from check_noise import check_noise
from check_proofs import check_proofs
from check_saving import check_saving
from check_terms import check_terms
from record import Record


def report(record: Record) -> bool:
    """Prints what it found, and leaves it in the record as `findings.json`."""
    if unstarted := record.rows("unstarted"):
        # Its missing answer would pass for a lost version or a differing log.
        print(f"This record cannot be judged, since the machine could not run a program: {unstarted[0]}")
        (record.folder / "findings.json").unlink(missing_ok=True)
        return False
    found = judge(record)
    events = Counter(row["event"] for row in found.events if "node" in row and row["t"] < found.end["t"])
    figures = {
        "seconds": round(found.end["t"] - found.start),
        "versions": sum(len(versions) - 1 for versions in found.versions.values()),
        "receipts": len(record.rows("kept-*receipts")),
        "downloads": sum(read["version"] is not None for read in record.rows("reads")),
        "faults of nodes": {
            kind: count for kind, count in events.items() if kind not in ("start", "thaw", "heal")
        },
        **found.figures,
    }
    print(figures)
    broken = {rule: cases for rule, cases in found.broken.items() if cases}
    for rule, cases in broken.items():
        print(f"BROKEN: {rule} ({RULES[rule]}), in {len(cases)} of {found.applied[rule]} cases")
        for case in cases[:5]:
            print("   ", str(case)[:300])
    summary = {
        "figures": figures,
        "applied": found.applied,
        "broken": {rule: len(broken[rule]) for rule in broken},
    }
    (record.folder / "findings.json").write_text(json.dumps(summary))
    print("A promise was broken." if broken else "Every promise held.")
    return not broken


def judge(record: Record) -> Check:
    check = Check(record)
    for rules in [
        *(Check.follow_rounds, Check.follow_repeats, Check.check_log, Check.check_steps, Check.check_readers),
        *(Check.check_deliveries, Check.check_teams, Check.check_backups, Check.check_costs),
        *(Check.check_numbers, Check.check_refusals, check_limits, check_proofs, check_saving),
        *(check_choices, check_noise, check_current_statuses, check_accounts, check_changes),
        *(check_dropouts, check_terms, Check.check_trainings),
    ]:
        try:
            rules(check)
        except (LookupError, OSError) as error:
            check.require("record.is_whole", False, rules.__name__, repr(error))
    check.require("record.is_whole", not record.rows("failures"), record.rows("failures"))
    for rule in ("versions.never_withdrawn", "log.append_only", "receipts.in_log", "progress.goes_on"):
        check.require("record.is_whole", check.applied[rule], f"{rule} never applied")
    return check
