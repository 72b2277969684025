"""Prints where one round's time went, as tables in Markdown. See testing/sim/README.md.

The folder may hold, at any depth: the simulator's `record.jsonl`, the nodes' logs as `node-N.log`, and
the files of `meter.py`. Meters whose names begin alike, such as `host-1.meter` and `host-2.meter`, are
one kind of machine.
"""

import argparse
import json
import re
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from datetime import datetime
from math import ceil
from pathlib import Path
from statistics import mean, median
from typing import Any

Fact = dict[str, Any]

# Each of a site's phases, and what the site does until it has finished that phase.
WAY_OF_AN_UPDATE = {
    "Heard the invitation": "waiting for the invitation",
    "Has the model": "downloading and applying the model",
    "Has trained": "training",
    "Knows the cohort": "waiting for the others' keys and shares",
    "Has masked, and offers": "encoding and masking",
    "May send": "waiting for room at a node",
    "Has sent its last byte": "sending and proving",
    "Is verified": "waiting for the node to verify",
    "Has its receipt": "waiting for its team, and for the batch's copy",
    "Heard the seal": "waiting for the other sites",
}
BESIDE_TRAINING = ["Has sent keys", "Has dealt shares"]
AFTER_THE_SEAL = ["Has confirmed", "Has released mask keys", "Has released self seeds", "Heard of the end"]
NODE_PHASES = {
    "Node has its last upload": r"the upload of \S+ for round {} has arrived",
    "Node has unmasked its rows": r"of round {} are unmasked",
    "Node has the step": r"the step of round {} is here",
    "A majority has the version": r"a majority has made the version of round {}$",
}


@dataclass
class Site:
    name: str
    finished: dict[str, float] = field(default_factory=dict)
    node: int = 0
    troubles: int = 0


@dataclass
class Round:
    number: int
    start: float
    end: float
    dropouts: set[str]
    sites: dict[str, Site]
    requests: dict[str, list[float]] = field(default_factory=lambda: defaultdict(list))
    bytes_up: int = 0
    bytes_down: int = 0

    def times(self, phase: str) -> list[float]:
        return sorted(site.finished[phase] for site in self.sites.values() if phase in site.finished)


def quantile(ordered: Sequence[float], share: float) -> float:
    return ordered[ceil(share * len(ordered)) - 1]


def table(*rows: Iterable[object]) -> None:
    cells = [[f"{cell:.2f}" if isinstance(cell, float) else str(cell) for cell in row] for row in rows]
    cells.insert(1, ["---"] + ["--:"] * (len(cells[0]) - 1))
    print("\n".join(f"| {' | '.join(row)} |" for row in cells), end="\n\n")


def phases_ended_by(exchange: Fact, number: int) -> list[tuple[str, int]]:
    """The phases of round `number` that this request ends, each with its time."""
    request, reply, sent, at = (exchange[key] for key in ("request", "reply", "sent_us", "at_us"))
    kind, answer = request["kind"], reply["kind"]
    if answer == "site_events":
        heard, stage = reply["cursor"]["round"], reply["cursor"]["stage"]
        if heard > number or (heard, stage) == (number, "ended"):
            return [("Heard of the end", at)]
        stages = {"upload": ["Knows the cohort"], "confirm": ["Heard the seal"]}
        return [(phase, at) for phase in ["Heard the invitation", *stages.get(stage, [])] if heard == number]
    if request.get("upload", request).get("round") != number:
        return []
    if answer == "done":
        names = {"keys": "Has sent keys", "deal": "Has dealt shares", "confirm": "Has confirmed"}
        names |= {"mask_key": "Has released mask keys", "self_seed": "Has released self seeds"}
        return [(names[key], at) for key in [request.get("secret", kind)] if key in names]
    ends = [("Has masked, and offers", sent)] if kind in ("offer", "upload") else []
    ends += [("May send", sent)] if kind == "upload" else []
    ends += [("Has sent its last byte", exchange["last_byte_us"])] if "last_byte_us" in exchange else []
    ends += [("Is verified", at)] if answer in ("parked", "accepted") else []
    return ends + ([("Has its receipt", at)] if answer == "accepted" else [])


def read_round(facts: list[Fact], number: int) -> Round:
    (attempt,) = [fact for fact in facts if fact["fact"] == "attempt" and fact["round"] == number]
    sites = {name: Site(name) for name, _ in attempt["training_s"]}
    played = Round(number, attempt["at_us"] / 1e6, 0.0, set(attempt["dropouts"]), sites)
    for fact in facts:
        site = sites.get(fact.get("party", fact.get("site")))
        ends = []
        if site and fact["fact"] in ("began_training", "trained") and fact["round"] == number:
            ends = [("Has trained" if fact["fact"] == "trained" else "Has the model", fact["at_us"])]
        elif site and fact["fact"] == "exchange":
            ends = phases_ended_by(fact, number)
            if "Heard the invitation" in site.finished and "Heard of the end" not in site.finished:
                count_request(played, site, fact)
        for phase, at_us in ends:
            site.finished.setdefault(phase, max(0.0, at_us / 1e6 - played.start))
    played.end = played.start + played.times("Heard of the end")[0]
    # A dropout comes back when the round has ended, and only then finishes what it had begun.
    for site in map(sites.__getitem__, played.dropouts):
        site.finished = {
            phase: at for phase, at in site.finished.items() if at < played.times("Heard the seal")[0]
        }
    return played


def count_request(played: Round, site: Site, exchange: Fact) -> None:
    kind, answer = exchange["request"]["kind"], exchange["reply"]["kind"]
    played.bytes_up += exchange["up_bytes"]
    played.bytes_down += exchange["down_bytes"]
    site.node = exchange["node"] if kind == "upload" else site.node
    site.troubles += answer == "trouble"
    # A node holds polls, and the offers of parked uploads, on purpose.
    if kind in ("keys", "deal", "confirm", "release", "model") and answer in ("done", "model"):
        played.requests[kind].append((exchange["at_us"] - exchange["sent_us"]) / 1e6)


def show_limit(played: Round, meters: dict[str, list[list[Fact]]], rates: Sequence[float] | None) -> None:
    seconds = played.end - played.start
    rows: list[list[object]] = [["The round", "", seconds]]
    if rates:
        for way, size, gbit in zip(
            ("Uploads", "Downloads"), (played.bytes_up, played.bytes_down), rates, strict=True
        ):
            rows.append(
                [
                    f"{way} at the speed of the nodes' links",
                    f"{size / 1e9:.1f} GB at {gbit} Gbit/s",
                    size * 8e-9 / gbit,
                ]
            )
    for kind, machines in meters.items():
        spans = [span(notes, played.start, played.end) for notes in machines]
        used, cores = sum(b["own_user"] - a["own_user"] for a, b in spans), sum(a["count"] for a, _ in spans)
        rows.append(
            [
                f"The {kind}s' computing, spread evenly",
                f"{used:.0f} CPU seconds on {cores} cores",
                used / cores,
            ]
        )
    table(["What", "How it is counted", "Seconds"], *rows)


def show_phases(played: Round, logs: list[str]) -> None:
    way = list(WAY_OF_AN_UPDATE)
    phases = {phase: played.times(phase) for phase in way[:3] + BESIDE_TRAINING + way[3:] + AFTER_THE_SEAL}
    for phase, pattern in NODE_PHASES.items():
        found = [re.findall(rf"(?m)^(\S+)Z .*{pattern.format(played.number)}", log) for log in logs]
        times = [datetime.fromisoformat(stamps[-1] + "+00:00").timestamp() for stamps in found if stamps]
        phases[phase] = sorted(time - played.start for time in times)
    rows = [
        [
            phase,
            len(times),
            times[0],
            quantile(times, 0.5),
            quantile(times, 0.9),
            times[-1],
            times[-1] - quantile(times, 0.9),
        ]
        for phase, times in phases.items()
        if times
    ]
    table(
        ["Phase, in seconds from the invitation", "Machines", "First", "Half", "90%", "Last", "Tail"], *rows
    )
    requests = {kind: sorted(times) for kind, times in played.requests.items()}
    rows = [
        [kind, len(times), quantile(times, 0.5), quantile(times, 0.99)] for kind, times in requests.items()
    ]
    table(["Request", "Count", "Median, s", "Slowest 1%, s"], *rows)


def durations(site: Site, until: float) -> dict[str, float]:
    """How long the site did each thing. One that never finishes a phase stays in it."""
    spent, last = {}, 0.0
    # A site that sends the update of an earlier attempt again skips these.
    finished = {"Has the model": 0.0, "Has trained": 0.0} | site.finished
    for phase, activity in WAY_OF_AN_UPDATE.items():
        end = min(until, max(last, finished.get(phase, until)))
        spent[activity], last = end - last, end
    return spent


def show_sites(played: Round, until: float, hosts: int) -> None:
    verified = sorted(
        (site for site in played.sites.values() if "Is verified" in site.finished),
        key=lambda site: site.finished["Is verified"],
    )
    last = [site for site in verified if site.finished["Is verified"] > until] or verified[-1:]
    early = [durations(site, until) for site in verified]
    whole = {site.name: durations(site, played.end - played.start) for site in verified}
    rows = [
        [
            activity.capitalize(),
            f"{mean(spent[activity] for spent in early) / until:.0%}",
            median(spent[activity] for spent in whole.values()),
            median(whole[site.name][activity] for site in last),
        ]
        for activity in WAY_OF_AN_UPDATE.values()
    ]
    table(
        ["A site is", f"Share up to {until:.1f} s", "Median site, s", f"The last {len(last)} sites, s"], *rows
    )
    nodes, all_nodes = (Counter(site.node for site in sites) for sites in (last, verified))
    at_nodes = ", ".join(
        f"{nodes[node]} of {count} at node {node}" for node, count in sorted(all_nodes.items())
    )
    troubled = sum(site.troubles > 0 for site in last)
    print(f"The last sites to be verified were {at_nodes}. {troubled} of them had a request fail.")
    if hosts > 1:
        by_host = Counter(int(site.name.removeprefix("site-")) % hosts for site in last)
        print(f"They were on {len(by_host)} of {hosts} hosts, with {sorted(by_host.values())[::-1]} on each.")
    idle = played.times("Heard the seal")[0] - verified[-1].finished["Is verified"]
    print(
        f"The seal came {idle:.2f} s after the last of them. {len(played.dropouts)} sites were to drop out.\n"
    )


def span(notes: list[Fact], start: float, end: float) -> tuple[Fact, Fact]:
    first, last = (
        min(bisect_left(notes, at, key=lambda note: note["at"]), len(notes) - 1) for at in (start, end)
    )
    return notes[first], notes[max(last, first + 1)]


def use_of(before: Fact, after: Fact) -> dict[str, float]:
    """What a machine did between two notes: shares of its cores, and rates."""
    seconds = after["at"] - before["at"]
    cores = {state: (after["cores"][state] - count) for state, count in before["cores"].items()}
    total = sum(cores.values())
    busy = total - cores["idle"] - cores["iowait"] - cores["steal"]
    own, kernel = (after[key] - before[key] for key in ("own_user", "own_system"))

    def growths(key: str, column: int) -> list[float]:
        return [(after[key][name][column] - row[column]) / seconds for name, row in before[key].items()]

    return {
        "Computing": own / total,
        "Its system calls and page faults": kernel / total,
        "The network's stack, tunnels and all else": (busy - own - kernel) / total,
        "Taken by other tenants": cores["steal"] / total,
        "Idle, awaiting the disk": cores["iowait"] / total,
        "Idle otherwise": cores["idle"] / total,
        "Disk busy": max(growths("disks", 1), default=0.0),
        "MB/s in": sum(growths("links", 0)) / 1e6,
        "MB/s out": sum(growths("links", 1)) / 1e6,
        "MB/s to disk": max(growths("disks", 0), default=0.0) / 1e6,
    }


def show_machines(
    played: Round, meters: dict[str, list[list[Fact]]], stretches: dict[str, tuple[float, float]]
) -> None:
    rows, uses = [], []
    for kind, machines in meters.items():
        for name, (start, end) in stretches.items():
            uses = [use_of(*span(notes, played.start + start, played.start + end)) for notes in machines]
            means = {key: mean(use[key] for use in uses) for key in uses[0]}
            idle = sorted(use["Idle otherwise"] + use["Idle, awaiting the disk"] for use in uses)
            cells = [f"{value:.0f}" if "MB" in key else f"{value:.0%}" for key, value in means.items()]
            rows.append([f"{kind.capitalize()}s, {name}", *cells, f"{1 - idle[-1]:.0%} to {1 - idle[0]:.0%}"])
    if uses:
        table(["Shares of all cores", *uses[0], "Least and most busy"], *rows)


def show_space(played: Round, meters: dict[str, list[list[Fact]]]) -> None:
    for kind, machines in meters.items():
        during = [[note for note in notes if played.start <= note["at"] <= played.end] for notes in machines]
        memory = max(note["own_memory"] for notes in during for note in notes)
        used = [[note["disk_used"] for note in notes] for notes in during]
        ends = [(notes[0]["disks"], notes[-1]["disks"]) for notes in during]
        written = sum(
            max((last[name][0] - first[name][0] for name in first), default=0) for first, last in ends
        )
        print(
            f"A {kind} took up to {memory / 1e9:.1f} GB of memory in this round, and its use of the disk "
            f"varied by up to {max(max(it) - min(it) for it in used) / 1e9:.1f} GB. "
            f"The {kind}s wrote {written / played.bytes_up:.2f} bytes for each uploaded byte."
        )


def read_lines(path: Path) -> list[Fact]:
    with path.open() as lines:
        return [json.loads(line) for line in lines if line.endswith("\n")]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--round", type=int, default=2)
    parser.add_argument(
        "--gbit", type=float, nargs=2, metavar=("IN", "OUT"), help="of all nodes' links together"
    )
    parser.add_argument("--interface", default="lo", help="the one that carries the study's traffic")
    args = parser.parse_args()
    (record,) = args.folder.rglob("record.jsonl")
    played = read_round(sorted(read_lines(record), key=lambda fact: fact["at_us"]), args.round)
    meters = defaultdict(list)
    for path in sorted(args.folder.rglob("*.meter")):
        notes = [note | {"links": {"": note["links"][args.interface]}} for note in read_lines(path)]
        meters[path.stem.partition("-")[0]].append(notes)
    meters.pop("runner", None)
    has_model = quantile(played.times("Has the model"), 0.9)
    most, sealed = quantile(played.times("Is verified"), 0.9), played.times("Heard the seal")[0]
    stretches = {
        "until 90% are verified": (0.0, most),
        "until 90% have the model": (0.0, has_model),
        "from there until 90% are verified": (has_model, most),
        "from there to the seal": (most, sealed),
        "from the seal to the end": (sealed, played.end - played.start),
    }
    show_limit(played, meters, args.gbit)
    show_phases(played, [path.read_text() for path in args.folder.rglob("node-*.log")])
    show_sites(played, most, len(meters.get("host", [])))
    show_machines(played, meters, stretches)
    show_space(played, meters)


if __name__ == "__main__":
    main()
