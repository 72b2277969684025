"""The episodes' rules for pooled and shown figures, the best version, patience and the scoring round."""

import math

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


def _figure(check: Check, trial: Trial, line: Row) -> float | None:
    """Holds a line's losses against what the trainers reported. Returns the one that the rule goes by."""
    own = {"study": trial.name, "round": line["round"]}
    reported = {
        it["site"]: it["loss"] for it in check.record.rows("evaluations") if own.items() <= it.items()
    }
    sites, metrics, figures = site_numbers(line["sites"]), line["metrics"], {}
    groups = {f"s{site}": [site] for site in sites if site in trial.shown_sites}
    for name, group in [(None, [site for site in sites if site not in trial.shown_sites]), *groups.items()]:
        reporters = [site for site in group if reported[site] is not None]
        weights = trial.weights(reporters, None)
        true = float(np.average([reported[site] for site in reporters], weights=weights))
        logged, is_whole = metrics["by_site"][name] if name else metrics, reporters == group
        if logged.get("loss") is None:
            is_right = not is_whole
        else:
            is_right = math.isclose(logged["loss"], true, rel_tol=1e-12) and logged["records"] == sum(weights)
        check.require("figures.are_exact", is_right, line["seq"], name, true, logged.get("loss"))
        figures[name] = true if is_whole else None
    return figures.get(trial.best.get("site"))


def _follow(check: Check, trial: Trial) -> None:
    """Applies the signed rule as `docs/choosing-a-model.md` gives it."""
    #: When each version became the best, with its figure.
    bests: list[tuple[float, int, float]] = []
    to_beat, misses, newest, kinds, scoring = math.inf, 0, 0, list[str](), dict[int, bool]()
    panel, passed_over, candidates = set[str](), 0, dict[int, float]()
    for line in (line for line in check.lines if line.get("study") == trial.name):
        kind, seq, has_run_out = line["kind"], line["seq"], misses >= trial.best["patience"]
        figure = _figure(check, trial, line) if kind in ("saved", "scored") else None
        if figure is not None and "site" not in trial.best and set(line["sites"]) < panel and passed_over < 3:
            passed_over += 1
        elif figure is not None:
            panel, passed_over = set(line["sites"]), 0
            candidates[newest] = figure
            if not bests or figure < bests[-1][2]:
                bests.append((line["at"] / 1000, newest, figure))
            if kind == "saved":
                has_improved = figure < to_beat - trial.best.get("min_delta", 0)
                to_beat, misses = (figure, 0) if has_improved else (to_beat, misses + 1)
        if kind == "saved":
            check.require("best.patience_ends_training", not has_run_out, seq)
            newest = line["version"]
        elif kind == "patience_ran_out":
            is_due = has_run_out and line["version"] == newest and kind not in kinds
            check.require("best.patience_ends_training", is_due, seq, misses)
        elif kind == "invited":
            scoring[line["round"]] = has_run_out
            check.require("best.patience_ends_training", has_run_out == ("patience_ran_out" in kinds), seq)
        elif kind == "scored":
            is_due = has_run_out and line["version"] == newest and kind not in kinds
            check.require("best.last_version_is_scored", is_due, seq)
        elif kind == "study_finished":
            check.require("best.last_version_is_scored", {"scored", "stopped"} & set(kinds), seq)
        elif kind == "deleted":
            candidates = {it: candidates[it] for it in candidates if not line["from"] <= it < line["before"]}
        elif kind == "restored":
            candidates = {it: candidates[it] for it in candidates if it <= line["from_version"]}
            if bests and bests[-1][1] not in candidates:
                bests.append((line["at"] / 1000, *min(candidates.items(), key=lambda it: it[1])))
            newest, to_beat, misses, kinds = line["version"], math.inf, 0, []
        elif kind == "amended" and has_run_out:
            to_beat, misses, kinds = math.inf, 0, []
        kinds.append(kind)
    for row in (row for row in check.record.rows("evaluations") if row["study"] == trial.name):
        check.require("best.last_version_is_scored", row["is_scoring"] == scoring[row["round"]], row)
    for row in (row for row in check.record.rows("bests") if row["study"] == trial.name):
        _, version, _ = [best for best in bests if best[0] < row["t"]][-1]
        is_right = (row["version"], row.get("hash")) == (version, check.hash_of(trial.name, version))
        check.require("best.follows_the_rule", is_right, version, row)
