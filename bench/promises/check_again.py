"""The rules for sending an update again, as `spec/protocol.md` gives them, for timetables and episodes."""

import itertools
from collections import Counter, defaultdict
from collections.abc import Callable

from history import Findings, site_numbers
from record import Row
from trainings import Trainings

#: Lines after which the trainers have other inputs.
NEW_INPUTS = {"amended", "revised", "restored", "cluster_restored", "migrated", "upgraded"}
#: The reasons of an abort that lie in the updates themselves.
FAULTS_OF_UPDATES = {"rejected_by_validation", "some_idle", "too_few_moved", "sites_disagree"}
FAULTS_OF_UPDATES |= {"one_site_outweighs"}
#: The reasons of an abort after which a trainer that is at work must go on.
SPARES_TRAINERS = {"site_returned", "recalibrate", "garbage"}
#: The causes of a repeat that lie in the words, and not in the clipping. None costs a training.
REPEATS_OF_WORDS = {"no_levels", "misfit", "failed_check"}
MOST_SEALS = 4

#: Tells whether a study's agent at a site was started between two moments.
HasRestarted = Callable[[str, int, float, float], bool]


def check_again(lines: list[Row], trainings: Trainings, has_restarted: HasRestarted, found: Findings) -> None:
    upgrades = [line["seq"] for line in lines if line["kind"] in ("migrated", "upgraded")]
    lines = lines[max(upgrades, default=0) :]
    for study in sorted({line["study"] for line in lines if line["kind"] == "invited"}):
        own = [line for line in lines if line.get("study", study) == study]
        _check_attempts(_without_server_amendments(own), found)
        _check_uploads(study, own, trainings, found)
        _check_calls(study, own, trainings, has_restarted, found)
    found.figures["further attempts"] = sum(bool(line.get("training")) for line in lines)
    found.figures["trainers called again"] = sum(len(calls) - 1 for calls in trainings.calls.values())


def _without_server_amendments(lines: list[Row]) -> list[Row]:
    """An amendment that changes only the server's optimizer gives the trainers nothing new."""
    kept, settings = list[Row](), None
    for line in lines:
        before, settings = (
            settings,
            line["settings"] | {"optimizer": None} if "settings" in line else settings,
        )
        kept += [] if line["kind"] == "amended" and before == settings else [line]
    return kept


def _check_attempts(lines: list[Row], found: Findings) -> None:
    """`since` has the lines from the invitation that began the latest training."""
    since: list[Row] = []
    for line in lines:
        if line["kind"] == "invited" and line.get("training"):
            kinds, first = Counter(it["kind"] for it in since), since[0] if since else {}
            is_same = (first.get("round"), first.get("base_version")) == (
                line["training"],
                line["base_version"],
            )
            is_over = {*NEW_INPUTS, "saved", "scored"} & set(kinds) or kinds["sealed"] >= MOST_SEALS
            is_over = is_over or any(it.get("reason") == "rejected_by_validation" for it in since)
            found.require("again.serves_one_version", is_same and not is_over, line["seq"])
        elif line["kind"] == "invited":
            if since and not any(it["kind"] in ("saved", "scored") for it in since):
                reasons = [it["reason"] for it in since if it["kind"] == "aborted"]
                found.require("again.all_train_for_a_cause", _has_cause(since), line["seq"], reasons)
            since = [line]
            continue
        since += [line] if since else []
        if line.get("reason") == "site_returned":
            # Only a site's first restart in a training may cost a round, and the site must have said so.
            restarted = {it["site"] for it in since if it.get("cause") == "update_lost"}
            returns = sum(it.get("reason") == "site_returned" for it in since)
            found.require("kept.no_abort", returns <= len(restarted), line["seq"], "site_returned")


def _has_cause(since: list[Row]) -> bool:
    kinds = Counter(line["kind"] for line in since)
    reason = next((it.get("reason") for it in reversed(since) if it["kind"] in ("aborted", "measured")), None)
    sealed = {site for line in since if line["kind"] == "sealed" for site in line["sites"]}
    withdrawals = [line for line in since if line["kind"] == "withdrew"]
    failures = Counter(line["site"] for line in withdrawals if line["cause"] != "update_lost")
    cause = next((line["cause"] for line in reversed(since) if line["kind"] == "recalibrated"), None)
    return bool(
        NEW_INPUTS & set(kinds)
        or kinds["sealed"] >= MOST_SEALS
        or (reason == "recalibrate" and cause not in REPEATS_OF_WORDS and kinds["opened"])
        or reason in FAULTS_OF_UPDATES
        or any(line["site"] in sealed for line in withdrawals)
        or max(failures.values(), default=0) >= 2
    )


def _check_uploads(study: str, lines: list[Row], trainings: Trainings, found: Findings) -> None:
    """Holds the log's tags against the calls that the trainers have recorded."""
    bases, draws, tags = dict[int, int](), dict[tuple[str, int], int](), dict[int, int]()
    #: By training, the call and the tag of each site in each seal.
    seals = defaultdict[int, list[dict[int, tuple[int, int]]]](list)
    for line in lines:
        kind, number = line["kind"], line.get("round")
        if kind == "invited":
            bases[number] = line["base_version"]
        elif kind == "accepted" and (call := trainings.call(study, number, int(line["site"][1:]))):
            is_own = call["version"] == bases[number]
            is_own &= draws.setdefault((line["site"], line["update"]), call["draw"]) == call["draw"]
            is_own &= tags.setdefault(call["draw"], line["update"]) == line["update"]
            found.require("again.serves_one_version", is_own, line["seq"], line["site"])
        elif kind == "sealed":
            sealed = {
                site: (trainings.draw(study, number, site), trainings.accepted[study, number, site]["update"])
                for site in site_numbers(line["sites"])
            }
            earlier = seals[trainings.number[study, number]]
            for other in earlier:
                retrained = [site for site in sealed if other.get(site, sealed[site]) != sealed[site]]
                found.require("again.sums_hold_the_same_updates", not retrained, line["seq"], retrained)
            earlier.append(sealed)


def _check_calls(
    study: str, lines: list[Row], trainings: Trainings, has_restarted: HasRestarted, found: Findings
) -> None:
    """A trainer is called again only after a restart of its agent, a failure, or being given up as hung."""
    mishaps = [line for line in lines if line["kind"] in ("withdrew", "aborted")]
    for (name, number, site), calls in trainings.calls.items():
        if name != study:
            continue
        found.require("again.only_a_restarted_site_trains", True)
        for earlier, later in itertools.pairwise(calls):
            between = [it for it in mishaps if earlier["t"] - 1 < it["at"] / 1000 < later["t"] + 1]
            has_failed = any(it.get("site") == f"s{site}" and it["cause"] != "update_lost" for it in between)
            done = trainings.finished.get(earlier["draw"], float("inf"))
            aborts = [it for it in between if it["kind"] == "aborted" and it["reason"] not in SPARES_TRAINERS]
            was_cancelled = any(it["at"] / 1000 < done for it in aborts)
            is_due = has_restarted(study, site, earlier["t"], later["t"]) or has_failed or was_cancelled
            found.require("again.only_a_restarted_site_trains", is_due, study, number, site)
