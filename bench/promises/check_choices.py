"""The episodes' rules for pooled and shown figures, the best version, patience and the scoring round."""

import math
from collections import defaultdict

import numpy as np
from check_episode import Check
from history import site_numbers
from record import Row
from trials import Trial


def check_choices(check: Check) -> None:
    for line in (line for line in check.lines if line.get("metrics") and line["kind"] in ("saved", "scored")):
        shown = set(site_numbers(list(line["metrics"].get("by_site") or {})))
        owed = set(check.trials[line["study"]].shown_sites) & set(site_numbers(line["sites"]))
        check.require("figures.only_of_shown_sites", shown == owed, line["seq"], shown)
    for trial in (trial for trial in check.trials.values() if trial.best):
        _follow(check, trial)


def _vote(trial: Trial, sites: list[int], version: int, rival: int | None) -> str | None:
    only = trial.best.get("site")
    voters = [site for site in sites if (f"s{site}" == only if only else site not in trial.shown_sites)]
    pairs = [
        (trial.loss(site, version), math.inf if rival is None else trial.loss(site, rival)) for site in voters
    ]
    gains = [
        old - new - trial.best.get("min_delta", 0)
        for new, old in pairs
        if new is not None and old is not None
    ]
    if len(gains) < (1 if only else 3):
        return None
    return "won" if version == rival or np.sign(gains).sum() > 0 else "lost"


def _check_figures(check: Check, trial: Trial, line: Row) -> None:
    """Holds a line's losses against what the trainers reported."""
    own = {"study": trial.name, "round": check.trainings.number[trial.name, line["round"]]}
    reported = {
        it["site"]: it["loss"] for it in check.record.rows("evaluations") if own.items() <= it.items()
    }
    sites, metrics = site_numbers(line["sites"]), line["metrics"]
    groups = {f"s{site}": [site] for site in sites if site in trial.shown_sites}
    for name, group in [(None, [site for site in sites if site not in trial.shown_sites]), *groups.items()]:
        reporters = [site for site in group if reported[site] is not None]
        weights = trial.weights(reporters)
        true = float(np.average([reported[site] for site in reporters], weights=weights))
        logged, is_whole = metrics["by_site"][name] if name else metrics, reporters == group
        if logged.get("loss") is None:
            is_right = not is_whole
        else:
            is_right = math.isclose(logged["loss"], true, rel_tol=1e-12) and logged["records"] == sum(weights)
        check.require("figures.are_exact", is_right, line["seq"], name, true, logged.get("loss"))


def _follow(check: Check, trial: Trial) -> None:
    """Counts the sites' votes as `spec/choosing.md` gives them."""
    #: When the best version changed, and to which.
    bests: list[tuple[float, int | None]] = []
    misses, is_fresh, newest, kinds, scoring = 0, True, 0, list[str](), dict[int, bool]()
    winners, deleted, owed = list[int](), set[int](), None
    #: By training, the best version at each of its attempts.
    rivals = defaultdict[int, set[int | None]](set)
    for line in (line for line in check.lines if line.get("study") == trial.name):
        kind, seq, has_run_out = line["kind"], line["seq"], misses >= trial.best["patience"]
        rival = next((it for it in reversed(winners) if it not in deleted), None)
        if kind in ("saved", "scored"):
            _check_figures(check, trial, line)
            owed = _vote(trial, site_numbers(line["sites"]), newest, rival)
        elif kind == "voted":
            check.require("best.follows_the_rule", (line["result"], line["against"]) == (owed, rival), seq)
            winners.append(line["version"] if owed == "won" or rival is None else rival)
            bests.append((line["at"] / 1000, winners[-1]))
            if line["version"] < newest:
                misses, is_fresh = 0 if owed == "won" or is_fresh else misses + 1, False
            owed = None
        elif kind in ("invited", "study_finished"):
            check.require("best.follows_the_rule", owed is None, seq, "no vote was logged")
        if kind == "saved":
            check.require("best.patience_ends_training", not has_run_out, seq)
            newest = line["version"]
        elif kind == "patience_ran_out":
            is_due = has_run_out and line["version"] == newest and kind not in kinds
            check.require("best.patience_ends_training", is_due, seq, misses)
        elif kind == "invited":
            scoring[line["round"]] = has_run_out
            rivals[check.trainings.number[trial.name, line["round"]]].add(rival)
            check.require("best.patience_ends_training", has_run_out == ("patience_ran_out" in kinds), seq)
        elif kind == "scored":
            is_due = has_run_out and line["version"] == newest and kind not in kinds
            check.require("best.last_version_is_scored", is_due, seq)
        elif kind == "study_finished":
            check.require("best.last_version_is_scored", {"scored", "stopped"} & set(kinds), seq)
        elif kind == "deleted":
            deleted |= {it for it in winners if line["from"] <= it < line["before"]}
        elif kind == "restored":
            winners = [it for it in winners if it <= line["from_version"]]
            bests.append((line["at"] / 1000, next((it for it in winners[-1:] if it not in deleted), None)))
            newest, misses, is_fresh, kinds = line["version"], 0, True, []
        elif kind == "amended" and has_run_out:
            misses, is_fresh, kinds = 0, True, []
        kinds.append(kind)
    for row in (row for row in check.record.rows("evaluations") if row["study"] == trial.name):
        check.require("best.last_version_is_scored", row["is_scoring"] == scoring[row["round"]], row)
    for row in (row for row in check.record.rows("rivals") if row["study"] == trial.name):
        # A restore from a backup may have lost the round.
        if row["round"] in rivals or not check.restores:
            check.require("best.follows_the_rule", row["version"] in rivals[row["round"]], row)
    for row in (row for row in check.record.rows("bests") if row["study"] == trial.name):
        _, version = [best for best in bests if best[0] < row["t"]][-1]
        is_right = row["version"] == version and (
            version is None or row.get("hash") == check.hash_of(trial.name, version)
        )
        check.require("best.follows_the_rule", is_right, version, row)
