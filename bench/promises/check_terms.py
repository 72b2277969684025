"""The episodes' rules for the terms and the local tensors that trainers get, float16, and noted outcomes."""

import numpy as np
from check_episode import Check
from history import site_numbers
from record import Row
from trials import Trial

#: A step of float16 between 1 and 2.
HALF_STEP = 2.0**-10
#: The first model's local value.
FIRST_LOCAL = 1


def check_terms(check: Check) -> None:
    for row in check.record.rows("outcomes"):
        check.require(row["rule"], row["seen"] == row["owed"], row["seen"], row["owed"], row["what"])
    approved = {(it["study"], it["site"], it["edition"]): it["t"] for it in check.record.rows("approvals")}
    newest: dict[tuple[str, int], int] = {}
    for task in check.record.rows("tasks"):
        study, site, edition = task["study"], task["site"], task["edition"]
        if approved:
            is_approved = not edition or approved.get((study, site, edition), np.inf) < task["t"]
            check.require("revisions.train_only_if_approved", is_approved, task)
            check.require("revisions.never_go_back", edition >= newest.get((study, site), 0), task)
            newest[study, site] = edition
        if check.trials[study].dates_local:
            _check_local(check, task)
    for trial in (trial for trial in check.trials.values() if trial.is_half):
        _check_half(check, trial)


def _check_local(check: Check, task: Row) -> None:
    """A trainer gets local tensors from the way to its version, and none older than the last that counted."""
    study, site, version = task["study"], task["site"], task["version"]
    given_up = [
        it["version"] for it in check.record.rows("given-up") if it["site"] == site and it["t"] < task["t"]
    ]
    allowed, was_counted = [], False
    while version and version not in given_up and not was_counted:
        line = check.versions[study][check.steps[study][version]]
        allowed += [-line["round"]] if line["kind"] == "saved" else []
        was_counted, version = f"s{site}" in line.get("sites", []), line.get("from_version", version - 1)
    allowed += [] if was_counted else [FIRST_LOCAL]
    check.require("tensors.local_are_current", task["local"] in allowed, task, allowed)


def _check_half(check: Check, trial: Trial) -> None:
    """Each value is off by at most the format noise and the version's rounding. Neither has a bias."""
    for line in check.versions[trial.name][1:]:
        base, sites = check.model(trial.name, line["version"] - 1), site_numbers(line["sites"])
        trained = [(base.astype("f4") + trial.update(site, line["round"], "")).astype("f2") for site in sites]
        mean = np.average(np.array(trained, float), axis=0, weights=trial.weights(sites)) - base
        error = check.model(trial.name, line["version"]) - base - mean
        # Six standard errors, since one value's rounding has a deviation of at most half a step.
        bias = abs((error * mean).sum()) / np.sqrt((mean * mean).sum())
        is_right = abs(error).max() < 1.5 * HALF_STEP and bias < 3 * HALF_STEP
        check.require("steps.half_has_no_bias", is_right, line["seq"], abs(error).max(), bias)
