"""A record, read into the shapes that the rules need."""

import json
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from datetime import datetime

from plan import Plan
from record import Record, Row, read_rows
from trainings import Trainings
from workload import REVOKED_SITE, STUDIES, Study

#: A fault can still be felt for this long after it has ended, as nodes start and elect a leader.
AFTERMATH_S = 3


class Findings:
    """Counts how often each rule was applied, and keeps the cases that broke it."""

    def __init__(self) -> None:
        self.applied: Counter[str] = Counter()
        self.broken: dict[str, list[tuple[object, ...]]] = defaultdict(list)
        self.figures: dict[str, object] = {}

    def require(self, rule: str, holds: object, *case: object) -> None:
        self.applied[rule] += 1
        if not holds:
            self.broken[rule].append(case)


@dataclass
class Round:
    """What the audit log says of one round. Times are seconds from the start of the run."""

    study: Study
    number: int
    base_version: int
    invited: set[int]
    #: The time of its last line of each kind.
    times: dict[str, float] = field(default_factory=dict)
    context: str = ""
    cohort_size: int = 0
    counted: set[int] = field(default_factory=set)
    #: The hash of each upload that was ever accepted.
    uploads: dict[int, str] = field(default_factory=dict)
    abort_reason: str = ""
    teams: list[frozenset[int]] | None = None

    @property
    def has_ended(self) -> bool:
        return bool({"saved", "aborted", "measured"} & set(self.times))


@dataclass
class Span:
    first_s: float
    last_s: float
    name: str
    machine: int | None = None
    #: How many nodes it struck there. A machine runs two while one replaces the other.
    nodes: int = 1

    def meets(self, first_s: float, last_s: float) -> bool:
        return self.first_s < last_s and first_s < self.last_s


def site_numbers(names: list[str]) -> list[int]:
    return sorted(int(name[1:]) for name in names)


class History:
    def __init__(self, record: Record) -> None:
        self.record, self.plan = record, Plan.load(record.folder)
        self.start = record.rows("start")[0]["t"]
        self.end_s = record.rows("end")[-1]["t"] - self.start
        self.log = (record.folder / "audit-1.jsonl").read_bytes()
        self.raw_lines = self.log.splitlines()
        self.lines: list[Row] = [json.loads(line) for line in self.raw_lines]
        #: Each study's `saved` lines. These two are filled in as the log is checked.
        self.versions: dict[str, list[Row]] = {study.name: [] for study in self.plan.studies}
        self.rounds: dict[tuple[str, int], Round] = {}
        self.trainings = Trainings(self.lines, record)
        self.agent_faults = record.rows("agent-faults")
        # `outside.jsonl` is written by whoever adds faults of their own, such as partitions.
        self.node_faults = record.rows("faults-*") + record.rows("begun-faults-*") + record.rows("outside")
        self.troubles = [
            Span(
                *self.span_of(row, AFTERMATH_S),
                f"{row['action']} {row['who']}",
                row.get("machine"),
                len(row.get("nodes", [0])),
            )
            for row in self.node_faults
        ]
        self.unready = self._unready()
        #: When each agent's trainer was ready for the first time.
        self.first_ready = {
            (study.name, site): at_s
            for study, site, at_s, row in reversed(self.heard())
            if "is ready" in row["message"]
        }

    def span_of(self, row: Row, aftermath_s: float = 0) -> tuple[float, float]:
        return row["t0"] - self.start - 0.2, row["t1"] - self.start + aftermath_s

    def time_of(self, line: Row) -> float:
        return float(line["at"] / 1000 - self.start)

    def version_hash(self, study: str, version: int) -> str | None:
        saved = self.versions[study]
        if version > len(saved) or not saved:
            return None
        return str(saved[version - 1]["hash"] if version else saved[0]["parent"])

    def heard(self) -> list[tuple[Study, int, float, Row]]:
        """Each line that an agent logged, with its study, its site and its time."""
        heard = []
        for path in self.record.folder.glob("agent-*.log"):
            _, study, site = path.stem.split("-")
            for row in read_rows(path):
                at_s = datetime.fromisoformat(row["timestamp"]).timestamp() - self.start
                heard.append((STUDIES[study], int(site), at_s, row))
        return heard

    def troubles_in(self, first_s: float, last_s: float) -> list[Span]:
        return [span for span in self.troubles + self.unready if span.meets(first_s, last_s)]

    def is_site_struck(self, study: str, site: int, first_s: float, last_s: float) -> bool:
        if site == REVOKED_SITE and last_s > 0.6 * self.plan.length_s:
            return True
        return any(
            Span(*self.span_of(row, AFTERMATH_S), "").meets(first_s, last_s)
            for row in self.agent_faults
            if (row.get("study", study), row.get("site", site)) == (study, site)
        )

    def has_restarted(self, study: str, site: int, first: float, last: float) -> bool:
        return any(
            row["action"] != "freeze" and first < row["t1"] and row["t0"] < last
            for row in self.agent_faults
            if (row.get("study", study), row.get("site", site)) == (study, site)
        )

    def _unready(self) -> list[Span]:
        spans, since = [], dict[int, float]()
        for row in self.record.rows("readiness"):
            machine, at_s = row["machine"], row["t"] - self.start
            if not row["is_ready"]:
                since.setdefault(machine, at_s)
            elif machine in since:
                spans.append(Span(since.pop(machine), at_s, "unready", machine))
        return spans + [Span(at_s, self.end_s, "unready", machine) for machine, at_s in since.items()]
