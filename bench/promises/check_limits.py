"""The episodes' rules for secrets, hostile requests, upkeep, validation and the length of waits."""

from collections import Counter

import numpy as np
from check_episode import Check
from trials import PATIENT

import wardround

#: The time that a busy machine may need to carry out a decision that is due.
SLACK_S = 3


def check_limits(check: Check) -> None:
    for rules in (_check_secrets, _check_holders, _check_requests, _check_validation, _check_waits):
        rules(check)


def _check_secrets(check: Check) -> None:
    record = check.record
    for row in record.rows("searches"):
        check.require("secrets.stay_at_the_site", not row["found"], row)
    check.require("secrets.stay_at_the_site", PATIENT not in check.log, "the audit log")
    for row in record.rows("reaches"):
        check.require("agents.confine_trainers", not row["readable"], row)
    for row in record.rows("leftovers"):
        check.require("agents.erase_uploads", not row["bytes"], row)
    for row in record.rows("unapproved"):
        tasks = [task for task in record.rows("tasks") if task["site"] == row["site"]]
        check.require("agents.keep_to_their_approval", all(task["t"] > row["until"] for task in tasks), row)
    for row in record.rows("masked"):
        offered = [
            line
            for line in check.lines
            if {"site": f"s{row['site']}", "round": row["round"], "reason": "duplicate"}.items()
            <= line.items()
        ]
        check.require("masks.one_update", len(row["hashes"]) == 1 and not offered, row)
    for row in record.rows("twins"):
        has_run = any(line.get("study") == row["study"] and line["kind"] == "invited" for line in check.lines)
        check.require("sums.hide_each_site", row["code"] and not has_run, row)
    for row in record.rows("signs"):
        sent = {check.trainings.draw(*upload) for upload in check.trainings.accepted}
        check.require("sums.hide_each_site", row["draw"] not in sent, row)
    for key, current in check.rounds.items() if check.still else []:
        movers = check.movers(current)
        if "opened" in current.times:
            # A sum of zeros holds nobody's update.
            is_hidden = not movers if current.is_zero else len(movers) > 2
            check.require("sums.hide_each_site", is_hidden, key)
    for name, trial in check.trials.items():
        for line in check.versions[name][1:] if trial.has_other_tensors else []:
            model, first = wardround.load_model(record.folder / "models" / line["hash"]), trial.first_model()
            is_same = all(np.array_equal(model[key], first[key]) for key in ("frozen", "local"))
            check.require("tensors.frozen_and_local", is_same, name, line["version"])


def _check_holders(check: Check) -> None:
    """A record shows only what an honest coordinator logs: thresholds that overlap, and one confirmed set."""
    colluders, confirmed = {}, Counter[tuple[str, int]]()
    for line in check.lines:
        if line["kind"] == "study_started":
            colluders[line["study"]] = line["charter"]["body"]["colluders"]
        elif line["kind"] == "cohort_formed":
            overlap = 2 * line["threshold"] - line["holders"]
            check.require("holders.one_set", overlap > colluders[line["study"]], line["seq"])
        elif line["kind"] == "confirmed":
            confirmed[line["study"], line["round"]] += 1
        elif line["kind"] == "opened":
            check.require("holders.one_set", confirmed[line["study"], line["round"]] == 1, line["seq"])


def _check_requests(check: Check) -> None:
    for row in check.record.rows("attacks"):
        check.require("requests.turned_down", row["status"] != 200, row)
        # A request in the wrong protocol is turned away before it meets the guard that it should test.
        check.require("record.is_whole", "speaks protocol" not in row.get("said", ""), row)
    for row in check.record.rows("crowds"):
        lines = [line for line in check.lines if line["kind"] == "refused" and line["site"] is None]
        check.require("strangers.add_few_lines", 0 < len(lines) <= row["most_lines"], row, len(lines))
    for row in check.record.rows("guesses"):
        check.require("studies.names_stay_hidden", row["right"] == row["wrong"], row)
    for row in check.record.rows("wrong-releases"):
        is_refused = row["code"] == 1 and "is in format" in row["said"] and not row["has_changed"]
        check.require("releases.refuse_other_formats", is_refused, row)
    for row in check.record.rows("files"):
        check.require("upkeep.keeps_files", row["before"] and not row["missing"], row)
    for row in check.record.rows("mendings"):
        check.require("logs.are_mended", row["is_back"], row)
    for row in check.record.rows("sicknesses"):
        check.require("nodes.step_aside", row["aside"] == row["struck"], row)


def _check_validation(check: Check) -> None:
    for row in check.record.rows("vetoes"):
        check.require(
            "validation.not_skipped", "saved" not in check.rounds[row["study"], row["round"]].times, row
        )
    for row in check.record.rows("validations"):
        for line in (line for versions in check.versions.values() for line in versions[1:]):
            if row["t0"] < line["at"] / 1000 < row["t1"]:
                check.require("validation.not_skipped", line["hash"] in row["hashes"], line["version"])


def _check_waits(check: Check) -> None:
    for row in check.record.rows("hangs"):
        current = check.rounds[row["study"], row["round"]]
        ended = current.times.get("sealed") or current.times.get("aborted", check.end["t"])
        boxes = (ended - SLACK_S - current.times["invited"]) / current.trial.box_s
        check.require("waits.ten_boxes", boxes <= 10, row["why"], f"{boxes:.1f} boxes")
    # The episode held these rounds' trainers, but released them early in the box.
    for row in check.record.rows("punctual"):
        current = check.rounds[row["study"], row["round"]]
        missing = current.invited - current.counted
        check.require("counted.healthy_site", "saved" in current.times and not missing, row, missing)
    for row in check.record.rows("outages"):
        current = check.rounds[row["study"], row["round"]]
        check.require("waits.outage_aborts_nothing", "saved" in current.times, row, current.reason)
    for row in check.record.rows("returns"):
        saved = [line for line in check.versions[row["study"]][1:] if line["kind"] == "saved"]
        waits = [line["at"] / 1000 - row["t"] for line in saved if f"s{row['site']}" in line["sites"]]
        check.require("sites.are_counted_again", any(0 < wait < row["limit_s"] for wait in waits), row)
