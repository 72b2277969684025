"""What a run will do: its machines, its studies, and a timetable of faults that a seed fixes.

Every machine works the timetable out for itself, and strikes its own replica when the time comes.
"""

import json
import random
import urllib.request
from dataclasses import asdict, dataclass
from functools import cached_property
from pathlib import Path

from workload import STUDIES, WORKLOADS, Study

#: An action, whom it strikes, and what then happens to the disks of a minority.
COMMON = [
    *[(action, who, "own") for action in ["kill", "freeze"] for who in ["leader", "follower"]],
    *[("kill", who, disk) for who in ["minority", "all"] for disk in ["old", "empty", "damaged"]],
    ("kill", "all", "torn"),
    ("freeze", "majority", "own"),
    ("stop", "leader", "own"),
    ("replace", "leader", "own"),
    ("replace", "all", "own"),
    ("replace-dead", "nobody", "own"),
    ("revoke", "nobody", "own"),
    ("revoke", "all", "own"),
]
#: These need root. Power loss needs disk images, and the last group needs a machine for each replica.
DISKS = [("fill", who, "own") for who in ["leader", "follower", "all"]]
POWER = [
    *[("power", who, "own") for who in ["leader", "majority", "all", "all", "all"]],
    *[("power", "all", disk) for disk in ["torn", "empty"]],
]
NETWORK = [
    *[(action, who, "own") for action in ["cut", "deaf"] for who in ["leader", "follower"]],
    ("mute", "leader", "own"),
    ("clock", "leader", "own"),
]
CHANGES = {"replace", "replace-dead", "revoke"}


@dataclass
class Fault:
    at_s: float
    action: str
    who: str
    disk: str
    lasts_s: float
    #: Chooses among the replicas.
    draw: float
    #: The node that each machine runs before this fault.
    nodes: list[int]
    #: For a change of nodes: the machine, its new node, and how long after the order the fault strikes.
    machine: int = 0
    new_node: int = 0
    delay_s: float = 0


@dataclass
class Plan:
    seed: int
    faults: int
    hosts: list[str]
    port: int
    workload: str
    #: The mean pause between faults. A short one strikes nodes that are still recovering.
    pause_s: float
    #: Each replica's disk is a file system in a file, which can lose power.
    disk_images: bool
    #: Only faults with these actions are drawn, if any are named.
    only: list[str]
    #: The studies count whoever delivers, and not fixed teams.
    changing_sites: bool

    @staticmethod
    def load(folder: Path) -> "Plan":
        return Plan(**json.loads((folder / "plan.json").read_text()))

    def save(self, folder: Path) -> None:
        (folder / "plan.json").write_text(json.dumps(asdict(self)))

    @property
    def studies(self) -> list[Study]:
        return [STUDIES[name] for name in WORKLOADS[self.workload]]

    def has_teams(self, study: Study) -> bool:
        return not self.changing_sites and study.name != "private"

    @property
    def sites(self) -> int:
        return max(study.sites for study in self.studies)

    @property
    def is_separate(self) -> bool:
        return len(set(self.hosts)) > 1

    @property
    def length_s(self) -> float:
        return self.timetable[-1].at_s

    @cached_property
    def timetable(self) -> list[Fault]:
        """The last entry is no fault, and marks the end."""
        draws, nodes = random.Random(self.seed), list(range(1, len(self.hosts) + 1))
        kinds = COMMON + POWER * self.disk_images + NETWORK * self.is_separate
        kinds += DISKS * (self.disk_images or self.is_separate)
        kinds = [kind for kind in kinds if not self.only or kind[0] in self.only]
        at_s, deck, faults = 15.0, kinds[:0], []
        for _ in range(self.faults):
            deck = deck or draws.sample(kinds, len(kinds))
            action, who, disk = deck.pop()
            lasts_s = draws.choice([0.2, 1, 3, 5])
            if action in ("deaf", "mute", "clock", "fill") or (action, who) == ("freeze", "majority"):
                lasts_s = 7
            fault = Fault(at_s, action, who, disk, lasts_s, draws.random(), list(nodes))
            if action in CHANGES:
                # The first machine keeps its node, so that every kit always knows one.
                fault.machine, fault.new_node = draws.randrange(1, len(nodes)), max(nodes) + 1
                fault.delay_s, fault.lasts_s = draws.uniform(0.2, 3), min(lasts_s, 1)
                nodes[fault.machine] = fault.new_node
                at_s += 10
            faults.append(fault)
            at_s += fault.lasts_s + self.pause_s * draws.uniform(0.6, 1.4)
        return [*faults, Fault(at_s + 10, "end", "nobody", "own", 0, 0, nodes)]

    @cached_property
    def machine_of(self) -> dict[int, int]:
        return {node: machine for fault in self.timetable for machine, node in enumerate(fault.nodes)}

    def nodes_at(self, elapsed_s: float) -> list[int]:
        """A new node counts from the moment at which its change is ordered."""
        return next((fault for fault in self.timetable if elapsed_s < fault.at_s), self.timetable[-1]).nodes

    def url(self, node: int) -> str:
        return f"https://{self.hosts[self.machine_of[node]]}:{self.port + node}"

    def monitor_port(self, node: int) -> int:
        return self.port + 100 + node

    def probe(self, node: int, path: str) -> str | None:
        url = f"http://{self.hosts[self.machine_of[node]]}:{self.monitor_port(node)}/{path}"
        try:
            with urllib.request.urlopen(url, timeout=0.5) as reply:
                return str(reply.read().decode())
        except OSError:
            return None
