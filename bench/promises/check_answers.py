"""The episodes' rules for current statuses, hospitals' reports, metrics, and changes of nodes."""

import itertools

from check_episode import Check


def check_current_statuses(check: Check) -> None:
    """A current status shows no older version than any client had seen when it was asked for."""
    statuses = check.record.rows("statuses")
    sights = [(row["t1"], row["study"], row["version"]) for row in check.record.rows("reads") + statuses]
    sights += [(row["t"], row["study"], row["version"]) for row in check.record.rows("tasks")]
    for row in statuses:
        since = max((moment for moment in check.restores if moment < row["t1"]), default=0)
        seen = [
            version or 0 for at, study, version in sights if study == row["study"] and since < at < row["t0"]
        ]
        known = max(seen, default=0)
        case = (row["node"], f"{row['version']} after {known}", check.at(row["t0"]))
        check.require("status.current_is_current", row["version"] >= known, *case)


def check_accounts(check: Check) -> None:
    """`wardround report` and `wardround metrics` say what the log says."""
    saved = [line for line in check.lines if line["kind"] == "saved"]
    for row in check.record.rows("reports"):
        owed = {(line["study"], line["version"]) for line in saved if row["site"] in line["sites"]}
        told = set(map(tuple, row["counted"]))
        is_right = not row["code"] and told == owed
        check.require("report.lists_the_versions", is_right, row["site"], told ^ owed, row["said"])
    for row in check.record.rows("histories"):
        own = [line for line in saved if line["study"] == row["study"]]
        owed = [[line["version"], (line["metrics"] or {}).get("loss")] for line in own]
        check.require("metrics.are_the_logged_ones", row["losses"] == owed, row["study"], row["losses"][:3])


def check_changes(check: Check) -> None:
    """A confirmed change of the nodes or of their key has happened once, and clients have followed it."""
    rotations = [line["rotation"]["body"] for line in check.lines if line["kind"] == "key_rotated"]
    epochs = [1] + [it["membership"]["body"]["role"]["cluster"]["epoch"] for it in rotations]
    for before, after in itertools.pairwise(epochs):
        check.require("keys.old_ones_are_refused", before < after, before, after)
    for row in check.record.rows("retired-kits"):
        check.require("keys.old_ones_are_refused", row["passed_before"] and not row["passes_now"], row)
    for row in check.record.rows("kits"):
        check.require("kits.follow_the_nodes", row["replicas"] == row["owed"], row)
    changes = [line for line in check.lines if line["kind"] == "nodes_changed"]
    for row in (row for row in check.record.rows("voters")[1:] if row["nodes"]):
        logged = [line["voters"] for line in changes if line["at"] / 1000 < row["t"] + 0.1]
        check.require("nodes.change_as_ordered", logged[-1:] == [sorted(row["nodes"])], row, logged[-1:])


def check_dropouts(check: Check) -> None:
    """A round that has lost too many sites for good is aborted, and its sum is never opened."""
    for row in check.record.rows("hopeless"):
        times = check.rounds[row["study"], row["round"]].times
        check.require("rounds.abort_unopened", "aborted" in times and "opened" not in times, row)
