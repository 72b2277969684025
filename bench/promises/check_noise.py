"""The episodes' rules for steps that have noise in them, from blurring or from differential privacy."""

import itertools
import math

import numpy as np
from check_episode import Check, Round, Vector
from check_models import epsilon_of
from trials import LEAST_TRAINING_S, NOISED_UPLOADS, Trial
from workload import EPSILON

import wardround

#: A statistic may be this many standard errors from its expectation.
ERRORS = 6


def check_noise(check: Check) -> None:
    for trial in check.trials.values():
        if trial.sign_sites:
            _check_blur(check, trial)
        if trial.has_noise:
            _check_privacy(check, trial)
    for row in check.record.rows("silences"):
        current = check.rounds[row["study"], row["round"]]
        ended = current.times.get("aborted" if row["is_aborted"] else "saved", 0)
        is_right = ended > row["t1"] and len(current.counted) == current.trial.sites
        check.require("noise.waits_for_a_needed_holder", is_right, row, list(current.times))


def _saved_rounds(check: Check, trial: Trial) -> list[Round]:
    return [it for it in check.rounds.values() if it.trial is trial and "saved" in it.times]


def _cosine(first: Vector, second: Vector) -> float:
    return float((first * second).sum() / math.sqrt((first * first).sum() * (second * second).sum()))


def _blur_in(check: Check, current: Round, model: Vector) -> Vector:
    """What a step has beside the true mean. Each blurring site may move a value by up to its own update."""
    trial, sites = current.trial, sorted(current.counted)
    base, weights = check.fingerprint(trial.name, current.base), trial.weights(sites)
    parts = [
        check.update(trial, current.number, site, base) * weight / sum(weights)
        for site, weight in zip(sites, weights, strict=True)
    ]
    step = model - check.model(trial.name, current.base)
    blur, chance = step - sum(parts), ERRORS / math.sqrt(trial.values)
    sizes = [abs(part[0]) for site, part in zip(sites, parts, strict=True) if site < trial.sign_sites]
    spread = blur.std() / (math.hypot(*sizes) / math.sqrt(3))
    bias = max(abs(_cosine(blur, part)) for part in [*parts, np.ones(trial.values)])
    # Rounding may add 1e-3 of the step, on average over its values.
    is_bounded = abs(blur).max() <= sum(sizes) + ERRORS * 1e-3 * step.std()
    is_right = is_bounded and abs(spread - 1) < chance / math.sqrt(2) and bias < chance
    check.require("blur.is_as_stated", is_right, trial.name, current.number, is_bounded, spread, bias)
    # A factor that is used again shows only beside its site's signs.
    return blur * np.sign(parts[0])


def _check_blur(check: Check, trial: Trial) -> None:
    name = trial.name
    blurs = {
        it.base: _blur_in(check, it, check.model(name, it.base + 1)) for it in _saved_rounds(check, trial)
    }
    for (base, first), (_, second) in itertools.pairwise(blurs.items()):
        is_new = abs(_cosine(first, second)) < ERRORS / math.sqrt(trial.values)
        check.require("blur.is_as_stated", is_new, name, base)
    for file in check.record.folder.glob(f"shown-{name}-*"):
        if "aborted" in (lost := check.rounds[name, int(file.name.rpartition("-")[2])]).times:
            likeness = _cosine(_blur_in(check, lost, wardround.load_model(file)["w"]), blurs[lost.base])
            check.require("blur.is_kept_for_a_version", likeness > 0.999, name, lost.number, likeness)


def _check_privacy(check: Check, trial: Trial) -> None:
    """Finds by least squares whose updates are in each sum. What is left over is its noise."""
    name, record, paid = trial.name, check.record, {}
    for site in range(trial.sites):
        entries = [row["entry"] for row in record.rows(f"kept-s{site}-budget-*")]
        terms = next(entry["study"]["terms"] for entry in entries if "study" in entry)
        paid[site] = [it["upload"]["round"] for it in entries if it.get("upload", {}).get("holds_update")]
        share = terms["noise_steps"] / terms["clip_steps"]
        cost = 1 / (2 * terms["honest_sites"] * share**2)
        is_enough = terms["honest_sites"] < trial.quorum and epsilon_of(NOISED_UPLOADS * cost) <= EPSILON
        check.require("noise.is_paid_for", is_enough and len(paid[site]) <= NOISED_UPLOADS, site)
    uploads = {site: set[int]() for site in paid}
    for line in (line for line in check.lines if line.get("study") == name):
        if line["kind"] == "accepted":
            uploads[site := int(line["site"][1:])].add(line["round"])
            check.require("noise.is_paid_for", line["round"] in paid[site], line["seq"])
        elif line["kind"] == "saved":
            spent = epsilon_of(max(map(len, uploads.values())) * cost)
            is_true = math.isclose(line["epsilon_spent"], spent, rel_tol=0.02)
            check.require("noise.is_paid_for", is_true, line["seq"], line["epsilon_spent"], spent)
    for current in _saved_rounds(check, trial):
        number, count = current.number, len(current.counted)
        updates = np.stack([check.update(trial, number, site) for site in paid], 1)
        updates /= np.linalg.norm(updates, axis=0)
        total = (check.model(name, current.base + 1) - check.model(name, current.base)) * count
        times = np.round(np.linalg.lstsq(updates, total, rcond=None)[0])
        for site in paid:
            # A site whose trainer is late sends noise alone.
            call = check.trainings.call(name, number, site) or {"t": 0}
            took = (check.trainings.submitted(name, number, site) or math.inf) - call["t"]
            is_counted = site in current.counted
            is_right = (is_counted and took < LEAST_TRAINING_S) <= times[site] <= is_counted
            check.require("noise.is_whole", is_right, name, number, site, times[site])
        deviation = (total - updates @ times).std() / math.sqrt(count) / share
        is_whole = abs(deviation - 1) < ERRORS / math.sqrt(2 * trial.values)
        check.require("noise.is_whole", is_whole, name, number, deviation)
