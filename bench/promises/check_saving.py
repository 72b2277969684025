"""The episodes' rules for durable receipts, aggregators, resumed uploads, deleted versions and named sums."""

import math
from collections import Counter

import numpy as np
from check_episode import Check
from history import site_numbers
from trials import SUMS
from workload import fingerprint

import wardround

#: What a restart may cost: an unfinished chunk, and half as much for handshakes and bytes under way.
RESENT_BYTES = 384 << 10


def check_saving(check: Check) -> None:
    for rules in (_check_strikes, _check_aggregators, _check_deletions, _check_sums):
        rules(check)
    for row in check.record.rows("own-copies"):
        check.require(
            "versions.on_each_disk", row["found"] == check.hash_of(row["study"], row["version"]), row
        )
    for row in check.record.rows("resumptions"):
        check.require("uploads.resume", row["sent"] < row["body"] + len(row["nodes"]) * RESENT_BYTES, row)


def _check_strikes(check: Check) -> None:
    """No such strike takes more than a minority's disks, so none excuses a voided receipt or a lost round."""
    if not (strikes := check.record.rows("strikes")):
        return
    check.figures["last line at a strike"] = dict(Counter(row["after"] for row in strikes))
    for key, current in check.rounds.items():
        if max(current.times.values()) < check.end["t"]:
            has_all = "opened" not in current.times or len(current.counted) == current.trial.sites
            losses = {"voided"} if current.is_repeated else {"voided", "aborted"}
            is_kept = has_all and not losses & set(current.times)
            check.require("kept.receipt_is_durable", is_kept, key, list(current.times), current.reason)


def _check_aggregators(check: Check) -> None:
    for row in check.record.rows("struck-aggregators"):
        check.require("record.is_whole", row["bytes"], "no aggregator had an upload", row)
        current = check.rounds[row["study"], row["round"]]
        is_whole = "saved" in current.times and len(current.counted) == current.trial.sites
        check.require("aggregators.lose_no_receipt", is_whole and "voided" not in current.times, row)
    for row in check.record.rows("aggregators"):
        bars = [it for it in check.lines if it["kind"] == "aggregator_barred" and it["node"] == row["node"]]
        check.require("aggregators.honest_one_stays", not bars, bars)


def _check_deletions(check: Check) -> None:
    signed, rules, newest = check.record.rows("keep-rules"), {}, {}
    for line in check.lines:
        if line["kind"] in ("saved", "restored"):
            newest[line["study"]] = line["version"]
        elif line["kind"] == "deletion_allowed":
            rules[line["study"]] = signed.pop(0)
        elif line["kind"] == "deleted":
            rule = rules.get(line["study"])
            for version in range(line["from"], line["before"]):
                is_old = rule and version <= newest[line["study"]] - rule["last"]
                is_allowed = is_old and version % rule["every"] and version != rule["keep"]
                check.require("deletion.follows_the_rule", is_allowed, line["seq"], version, rule)


def _check_sums(check: Check) -> None:
    for name, trial in ((name, trial) for name, trial in check.trials.items() if trial.has_sums):
        totals: dict[int, str | None] = {0: None}
        for line in check.versions[name][1:]:
            case, sites = (name, line["version"]), site_numbers(line["sites"])
            check.require(
                "sums.count_the_same_sites", line["sites"] == check.versions[name][1]["sites"], *case
            )
            pooled = wardround.load_sums(check.record.folder / "models" / line["hash"])
            added = [trial.sums(site, check.trainings.draw(name, line["round"], site)) for site in sites]
            for key, (_, limit) in SUMS.items():
                true = np.array(
                    [math.fsum(values) for values in zip(*(it[key] for it in added), strict=True)]
                )
                slack = len(sites) * limit * 2.0**-72 + np.spacing(abs(true)) if key == "fractions" else 0
                error = abs(pooled[key] - true)
                is_exact = pooled.sites == len(sites) and (error <= slack).all()
                check.require("sums.are_exact", is_exact, *case, key, error.max())
            totals[line["version"]] = fingerprint(pooled)
        for row in (row for row in check.record.rows("pooled") if row["study"] == name):
            check.require("sums.reach_every_site", row["totals"] == totals[row["version"]], row)
