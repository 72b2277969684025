#!/usr/bin/env python3
"""Counts the product's lines of Rust, its time constants and its policy fields, at any commits.

usage: scripts/count.py 875819e HEAD    a table; with no commit, it counts the working tree
       scripts/count.py --list HEAD     also each thing that was counted
"""

import argparse
import re
from collections.abc import Iterator

from rust_source import code_only, product_crates

Crates = dict[str, dict[str, str]]

CONSTANT = re.compile(r"\bconst (\w+): ([^=]+) = [^;]*;")
TIME_NAME = re.compile(r"(?<!_PER)_(US|MS|S)$")
LITERAL_TIME = re.compile(r"Duration::from_\w+\([\d_. *]+\)")
MULTIPLE_OF_ROUND_TRIP = re.compile(r"round_trips\([\dA-Z_]+\)|self\.round_trip [*/] \d+.*")
SLEEP = re.compile(r"\bsleep\(")

# A policy field is state that steers progress: whom to invite, how long to wait, whom to distrust. No pattern
# can tell that, so they are named here, under every name that they have had. `Type` means all its fields.
REPLICATED_POLICY = [
    "Attempts",
    "StrictMode",
    "OpenedSums",
    "RejectedSums",
    "Calibration.truce",
    "Calibration.streak",
    "Calibration.strict_mode",
    "Study.recent_rounds_ms",
    "Enrolment.last_answered",
    "SiteRecord.last_answered",
]
LEADER_POLICY = ["Pace", "Closing", "LostBatches"]
POLICY_CRATES = ["ledger", "secagg"]


def measure(crates: Crates) -> dict[str, list[str]]:
    """For each figure, the things that it counts."""
    code = {f"{name}/{file}": code_only(text) for name in crates for file, text in crates[name].items()}
    beside_constants = {file: CONSTANT.sub("", text) for file, text in code.items()}
    policy = "".join(text for file, text in code.items() if file.split("/")[0] in POLICY_CRATES)
    return {
        "Named time constants": [
            f"{file}: {name}"
            for file, text in code.items()
            for name, kind in CONSTANT.findall(text)
            if "Duration" in kind or TIME_NAME.search(name)
        ],
        "Other literal durations": matches(LITERAL_TIME, beside_constants),
        "Timers derived from the round trip": matches(MULTIPLE_OF_ROUND_TRIP, code),
        "Sleeps in the coordinator": [it for it in matches(SLEEP, code) if it.startswith("coordinator/")],
        "Replicated policy fields": list(fields(REPLICATED_POLICY, policy)),
        "Policy fields in the leader's memory": list(fields(LEADER_POLICY, policy)),
    }


def matches(pattern: re.Pattern, code: dict[str, str]) -> list[str]:
    return [f"{file}: {found}" for file, text in code.items() for found in pattern.findall(text)]


def fields(wanted: list[str], code: str) -> Iterator[str]:
    for kind, body in re.findall(r"^(?:pub\S* )?(?:struct|enum) (\w+)[^;{(]*\{$(.*?)^\}", code, re.M | re.S):
        for field in re.findall(r"(\w+): ", body):
            if kind in wanted or f"{kind}.{field}" in wanted:
                yield f"{kind}.{field}"


def lines(crates: Crates) -> dict[str, int]:
    """With comments and blank lines, and without tests."""
    each = {name: sum(text.count("\n") for text in files.values()) for name, files in crates.items()}
    total, frozen = sum(each.values()), each.get("legacy", 0) + each.get("legacy-0-5", 0)
    migration = each.get("migration", 0) + each.get("upgrade", 0)
    return {
        "Lines of product code": total,
        "In the frozen crates": frozen,
        "In the crates `migration` and `upgrade`": migration,
        "In all other crates": total - frozen - migration,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("commits", nargs="*", default=[None])
    parser.add_argument("--list", action="store_true")
    options = parser.parse_args()
    trees = [product_crates(commit) for commit in options.commits]
    measures = [measure(crates) for crates in trees]
    names = [commit or "working tree" for commit in options.commits]
    rows = [["", *names], ["---"] * (1 + len(names))]
    rows += [[figure, *(lines(crates)[figure] for crates in trees)] for figure in lines(trees[0])]
    rows += [[figure, *(len(counted[figure]) for counted in measures)] for figure in measures[0]]
    for row in rows:
        print("|", " | ".join(map(str, row)), "|")
    if options.list:
        for name, counted in zip(names, measures, strict=True):
            for figure, things in counted.items():
                print(f"\n{figure} in {name}:", *things, sep="\n  ")


if __name__ == "__main__":
    main()
