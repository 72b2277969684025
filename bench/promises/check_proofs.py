"""The episodes' rules for proofs, the store of chunks, milestones and sites that are admitted in bulk."""

from check_episode import Check
from record import Row


def check_proofs(check: Check) -> None:
    for rules in (_check_cheats, _check_reboots, _check_chunks, _check_old_starts, _check_rosters):
        rules(check)


def _lines(check: Check, kind: str, site: str) -> list[Row]:
    named = (line for line in check.lines if line["kind"] == kind)
    return [line for line in named if site in (line.get("sites") or [line.get("site")])]


def _check_cheats(check: Check) -> None:
    for row in check.cheats:
        site, current = f"s{row['site']}", check.rounds[row["study"], row["round"]]
        convictions = _lines(check, "convicted", site)
        pardons = [act["t0"] for act in check.acts if act["command"] == f"roster reinstate {site}"]
        until = min((moment for moment in pardons if moment > row["t"]), default=float("inf"))
        later = [it["round"] for it in _lines(check, "accepted", site) if row["t"] < it["at"] / 1000 < until]
        if row["what"] == "a false proof":
            is_convicted = [list(line["offence"]) for line in convictions] == [["false_proof"]]
            check.require("proofs.false_one_convicts", is_convicted and not later, row)
            check.require("proofs.false_one_costs_no_round", "saved" in current.times, row)
        else:
            check.require("proofs.false_words_not_saved", "saved" not in current.times, row)
            # Narrow words that fail their check name nobody. See journal/bugs/spoiler-unnamed.md.
            failed = {"study": row["study"], "round": row["round"], "cause": "failed_check"}
            if not any(failed.items() <= line.items() for line in check.lines):
                check.require("proofs.spoiler_is_named", convictions or _lines(check, "suspended", site), row)
    for line in (line for line in check.lines if line["kind"] == "inquest_closed"):
        check.require("proofs.spoiler_is_named", not line.get("node_at_fault"), line["seq"])


def _check_reboots(check: Check) -> None:
    for row in check.record.rows("reboots"):
        current, site = check.rounds[row["study"], row["round"]], f"s{row['site']}"
        number = check.trainings.number[row["study"], row["round"]]
        trainings = len(check.trainings.calls.get((row["study"], number, row["site"]), []))
        has_withdrawn = any(line["round"] == row["round"] for line in _lines(check, "withdrew", site))
        is_right = (row["site"] in current.counted) == row["has_proven"] != has_withdrawn
        # Only a site that has lost its upload trains again, and may be let back in by a further attempt.
        is_kept = "saved" in current.times or (has_withdrawn and current.reason == "site_returned")
        holds = is_right and 1 <= trainings <= 1 + has_withdrawn and is_kept
        check.require("proofs.reboot_resumes_or_withdraws", holds, row, trainings)


def _check_chunks(check: Check) -> None:
    for row in check.record.rows("damages"):
        check.require("record.is_whole", row["flips"], "no file had the chunk", row)
    for row in check.record.rows("rescues"):
        check.require("chunks.are_mended", row["found"] == row["hash"], row)
    for row in check.record.rows("footprints"):
        # A version has its trained values, two chunks around them and its header. The optimizer's two
        # moments are kept for the last two versions. A second base would not fit.
        trial = check.trials[row["study"]]
        own = (row["versions"] + 1) * (4 * trial.values + (3 << 18)) + 4 * 4 * trial.values
        check.require("chunks.base_stored_once", row["bytes"] < own + 4 * trial.frozen_values, row)


def _check_old_starts(check: Check) -> None:
    for row in check.record.rows("old-starts"):
        reads = [it for it in check.record.rows("reads") if row["t0"] < it["t0"] < it["t1"] < row["t1"]]
        is_silent = reads and all(read["version"] is None for read in reads)
        check.require("milestones.hold_old_logs", is_silent and "kit" in row["said"], row)


def _check_rosters(check: Check) -> None:
    for row in check.record.rows("rosters"):
        lines = [line for line in check.lines if line["at"] / 1000 > row.get("since", 0)]
        named = {line["site"] for line in lines if line["kind"] == "enrolled"}
        is_whole = set(row["admitted"]) <= named and not named & set(row["revoked"])
        check.require("roster.bulk_is_whole", is_whole, sorted(set(row["admitted"]) - named), row["revoked"])
