"""Each target, worked out from the simulator's reports and held against its yardstick."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass
from operator import itemgetter
from statistics import mean, median

UPDATE_GB = 0.08
# Flower 1.42 on one core, for a round like flat_out's. `flower_secagg.py` measures it on this machine.
FLOWER_UNMASK_S = 232.0

# What a round of flat_out.toml must do, in passes over one update, on a ring of 48 neighbours.
INVITED, COUNTED, NEIGHBOURS, REPLICAS = 300, 270, 48, 3
TRANSFERS = INVITED + COUNTED
PASSES = {
    "mask": COUNTED * (NEIGHBOURS + 2) + (INVITED - COUNTED) * NEIGHBOURS * COUNTED / INVITED,
    "hash": INVITED + 2 * COUNTED,
    "encrypt": 2 * TRANSFERS,
    "fold": COUNTED,
    "loopback": TRANSFERS,
}


@dataclass
class Target:
    what: str
    scenarios: tuple[str, ...]
    # Takes one report for each scenario.
    figure: Callable[..., float]
    bound: float | None = None
    yardstick: str = ""
    at_least: bool = False

    def is_measured_by(self, reports: dict) -> bool:
        return all(name in reports for name in self.scenarios)

    def is_met(self, figure: float) -> bool:
        return figure >= self.bound if self.at_least else figure <= self.bound


def fixed_targets() -> list[Target]:
    """Those whose bounds are the same on every machine."""
    return [
        *resources("flat_out"),
        *resources("larkspur")[:1],
        *resources("slow_uploads")[:3],
        Target("larkspur: wall / ideal", ("larkspur",), over_ideal, 1.25, "ideal_s"),
        Target("larkspur: worst round over ideal, s", ("larkspur",), worst_excess_s, 5, "ideal_s"),
        Target("slow_uploads: wall / ideal", ("slow_uploads",), over_ideal),
        Target("fanout: node CPU-s", ("fanout",), node_cpu_s),
        Target("fanout: node CPU / a tenth's", ("fanout", "fanout_tenth"), cpu_ratio, 15, "10 if linear"),
        Target("small_rounds: versions a second", ("small_rounds",), versions_per_s, 10, at_least=True),
        *slow_hospitals(),
        *consortium(),
        *slow_links(),
        *beyond_training("every_gradient", 1.0, range(1, 31)),
        *beyond_training("short_rounds", 3.6, (2, 3, 5)),
        *beyond_training("satellites", 4.6, (2, 3, 5)),
    ]


def full_size_round(limits: dict, flower_s: float) -> list[Target]:
    floor_s, shared_s = floors_s(limits)
    floors = f"floor {floor_s:.1f} s, or {shared_s:.1f} s at the rates of all cores at once"
    flower, run = f"Flower {flower_s:.0f} s on one core", ("flat_out",)
    return [
        Target("flat_out: round, s", run, each_round(lambda r: r["wall_s"]), 2 * floor_s, floors),
        Target("flat_out: version 3, s", run, of_versions("seconds", [3]), yardstick="1.5 times dfb7a2d's"),
        Target("flat_out: last upload to saved, s", run, close_to_saved_s, flower_s / 100, flower),
        Target("flat_out: unmasking CPU-s", run, each_round(unmask_cpu_s), yardstick=flower),
        Target("flat_out: node CPU-s a round", run, each_round(node_cpu_s)),
    ]


def slow_hospitals() -> list[Target]:
    """`long_tail` is played with rounds that close at their quorum, which is as fast as it can be unboxed."""
    whole, boxed = ("long_tail",), ("time_boxed",)
    never_counted = itemgetter("sites_never_counted")
    return [
        Target("long_tail: wall / ideal", whole, over_ideal, 1.1, "ideal_s"),
        Target("long_tail: versions an hour", whole, versions_per_hour),
        Target("long_tail: sites never counted", whole, never_counted),
        Target("time_boxed: versions an hour", boxed, versions_per_hour),
        Target("time_boxed: pace / long_tail's", boxed + whole, pace_ratio, 1.8, at_least=True),
        Target("time_boxed: sites never counted", boxed, never_counted, 0),
        Target("time_boxed: rural share / city's", boxed, rural_over_city, 0.9, at_least=True),
    ]


def consortium() -> list[Target]:
    """Versions 3 and 5 have neither the wide words of the first rounds nor the leader's death."""

    def steady(key: str) -> Callable[[dict], float]:
        return lambda report: max(report["versions"][version - 1][key] for version in (3, 5))

    run = ("consortium",)
    return [
        Target("consortium: a version, s", run, steady("seconds"), 27, "10 s of training"),
        Target("consortium: last upload to saved, s", run, steady("close_to_saved_s"), 2.5),
        Target("consortium: node resident, MB", run, lambda r: r["coordinator"]["peak_rss_mb"], 1500),
        Target("consortium: site CPU-s a round", run, lambda r: r["site"]["cpu_s_per_round"], 6),
        Target("consortium: bits up", run, steady("bits_up"), 18),
        Target("consortium: bits up in round 1", run, of_versions("bits_up", [1]), 18),
        Target("consortium: site upload, MB", run, lambda r: r["site"]["up_mb_per_round"]),
    ]


def beyond_training(name: str, goal_s: float, versions: Iterable[int]) -> list[Target]:
    """The scenario's own comment has the floor, and says which versions count."""
    run = (name,)
    return [
        Target(f"{name}: beyond training, s", run, of_versions("overhead_s", versions), goal_s),
        Target(f"{name}: bits up", run, of_versions("bits_up", versions)),
        Target(f"{name}: bits up in round 1", run, of_versions("bits_up", [1])),
    ]


def of_versions(key: str, versions: Iterable[int]) -> Callable[[dict], float]:
    return lambda report: median(report["versions"][version - 1][key] for version in versions)


def slow_links() -> list[Target]:
    wall_s, kept, aborted = map(itemgetter, ("wall_s", "training_kept", "aborted_rounds"))
    return [
        Target("far_rounds: median round, s", ("far_rounds",), median_round_s, 0.55, "floor 0.47 s"),
        Target("slow_transfers: training kept", ("slow_transfers",), kept, 0.8, at_least=True),
        Target("slow_transfers: wall, s", ("slow_transfers",), wall_s, 80),
        Target("larkspur_links: wall, s", ("larkspur_links",), wall_s),
        Target("larkspur_links: aborted rounds", ("larkspur_links",), aborted, 0),
    ]


def resources(name: str) -> list[Target]:
    def field(part: str, key: str) -> Callable[[dict], float]:
        return lambda report: report[part][key]

    run, update_mb = (name,), UPDATE_GB * 1000
    return [
        Target(f"{name}: node resident, MB", run, field("coordinator", "peak_rss_mb"), 2000),
        Target(
            f"{name}: node scratch, MB", run, field("coordinator", "peak_scratch_mb"), INVITED * update_mb
        ),
        Target(f"{name}: disk writes / uploaded", run, written_share, 0.1),
        Target(f"{name}: site CPU-s a round", run, field("site", "cpu_s_per_round"), 0.6),
        Target(f"{name}: site resident, MB", run, field("site", "peak_rss_mb"), 300),
        Target(f"{name}: site upload, MB", run, field("site", "up_mb_per_round"), 1.01 * update_mb, "80 MB"),
    ]


def floors_s(limits: dict) -> tuple[float, float]:
    """The least time for a round if every core were as fast as one alone, and at the rates that all reach."""

    def work_s(rates: dict, cores_per_transfer: int) -> float:
        passes = PASSES | {"loopback": cores_per_transfer * PASSES["loopback"]}
        return sum(count * UPDATE_GB / rates[kind] for kind, count in passes.items())

    disk_s = REPLICAS * UPDATE_GB / limits["disk"]
    return work_s(limits["one"], 2) / limits["cores"] + disk_s, work_s(limits["all"], 1) + disk_s


def each_round(total: Callable[[dict], float]) -> Callable[[dict], float]:
    return lambda report: total(report) / report["saved_versions"]


def node_cpu_s(report: dict) -> float:
    return report["coordinator"]["cpu_s"]


def unmask_cpu_s(report: dict) -> float:
    return report["coordinator"]["unmask_cpu_s"]


def cpu_ratio(large: dict, small: dict) -> float:
    return node_cpu_s(large) / node_cpu_s(small)


def close_to_saved_s(report: dict) -> float:
    return mean(version["close_to_saved_s"] for version in report["versions"])


def median_round_s(report: dict) -> float:
    return median(version["seconds"] for version in report["versions"])


def over_ideal(report: dict) -> float:
    return report["wall_s"] / report["ideal_s"]


def worst_excess_s(report: dict) -> float:
    return max(version["seconds"] - version["ideal_s"] for version in report["versions"])


def written_share(report: dict) -> float:
    uploaded_mb = sum(version["counted"] for version in report["versions"]) * UPDATE_GB * 1000
    return report["coordinator"]["disk_written_mb"] / uploaded_mb


def versions_per_s(report: dict) -> float:
    return report["saved_versions"] / report["wall_s"]


def versions_per_hour(report: dict) -> float:
    return 3600 * versions_per_s(report)


def pace_ratio(boxed: dict, whole: dict) -> float:
    return versions_per_s(boxed) / versions_per_s(whole)


def rural_over_city(report: dict) -> float:
    shares = report["counted_share_by_region"]
    return shares["rural"] / shares["city"]
