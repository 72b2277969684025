"""The episodes' rules for trainers' terms, code and local tensors, lost sums, float16 and noted outcomes."""

import tarfile
from pathlib import Path

import numpy as np
from check_episode import Check, Round
from history import site_numbers
from record import Row
from trials import Trial, digest_of

import wardround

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
    for trial in (trial for trial in check.trials.values() if trial.has_code):
        _check_code(check, trial)
    for file in check.record.folder.glob("shown-*"):
        _, name, number = file.name.split("-")
        _check_lost_sum(check, check.rounds.get((name, int(number))), file)


def _check_code(check: Check, trial: Trial) -> None:
    """A trainer records a digest of its files, as they were at its start and at each task."""
    signed = {it["edition"]: it["code"] for it in check.record.rows("codes") if it["study"] == trial.name}
    for task in (task for task in check.record.rows("tasks") if task["study"] == trial.name):
        check.require("code.only_approved_bytes_run", task["code"] == [signed[task["edition"]]], task)
    for line in (line for line in check.versions[trial.name][1:] if line["kind"] == "saved"):
        named = _code_in_archive(check.record.folder / f"code-{line.get('code')}")
        calls = [check.trainings.call(trial.name, line["round"], it) for it in site_numbers(line["sites"])]
        check.require("code.versions_name_it", all(it and it["code"] == [named] for it in calls), line["seq"])


def _code_in_archive(file: Path) -> str | None:
    """The record keeps the kits' archives under their BLAKE3."""
    if not file.exists():
        return None
    with tarfile.open(file) as archive:
        return digest_of({it.name: archive.extractfile(it).read() for it in archive if it.isfile()})


def _check_lost_sum(check: Check, lost: Round | None, file: Path) -> None:
    """`--validate` was shown a sum that was never saved. It must hold the same calls as the seal's tags."""
    if not lost or "aborted" not in lost.times:
        return
    trial, sites = lost.trial, sorted(lost.counted)
    if trial.optimizer or trial.has_noise or trial.sign_sites or trial.is_half or trial.outlier is not None:
        return
    version = max(it for it, step in check.steps[trial.name].items() if step == lost.base)
    updates = [check.update(trial, lost.number, it, check.fingerprint(trial.name, version)) for it in sites]
    weights = [check.trainings.accepted[trial.name, lost.number, it]["weight"] for it in sites]
    mean = np.average(updates, axis=0, weights=weights)
    error = wardround.load_model(file)["w"] - check.model(trial.name, version) - mean
    is_right = (error * error).sum() <= 1e-6 * (mean * mean).sum()
    check.require("again.sums_hold_the_same_updates", is_right, trial.name, lost.number)


def _check_local(check: Check, task: Row) -> None:
    """A trainer gets local tensors from the way to its version, and none older than the last that counted."""
    study, site, version = task["study"], task["site"], task["version"]
    given_up = [
        it["version"] for it in check.record.rows("given-up") if it["site"] == site and it["t"] < task["t"]
    ]
    allowed, was_counted = [], False
    while version and version not in given_up and not was_counted:
        line = check.versions[study][check.steps[study][version]]
        allowed += [-check.trainings.number[study, line["round"]]] if line["kind"] == "saved" else []
        was_counted, version = f"s{site}" in line.get("sites", []), line.get("from_version", version - 1)
    allowed += [] if was_counted else [FIRST_LOCAL]
    check.require("tensors.local_are_current", task["local"] in allowed, task, allowed)


def _check_half(check: Check, trial: Trial) -> None:
    """Each value is off by at most the format noise and the version's rounding. Neither has a bias."""
    for line in check.versions[trial.name][1:]:
        base, sites = check.model(trial.name, line["version"] - 1), site_numbers(line["sites"])
        updates = [check.update(trial, line["round"], site).astype("f4") for site in sites]
        trained = [(base.astype("f4") + update).astype("f2") for update in updates]
        mean = np.average(np.array(trained, float), axis=0, weights=trial.weights(sites)) - base
        error = check.model(trial.name, line["version"]) - base - mean
        # Six standard errors, since one value's rounding has a deviation of at most half a step.
        bias = abs((error * mean).sum()) / np.sqrt((mean * mean).sum())
        is_right = abs(error).max() < 1.5 * HALF_STEP and bias < 3 * HALF_STEP
        check.require("steps.half_has_no_bias", is_right, line["seq"], abs(error).max(), bias)
