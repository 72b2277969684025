"""Which call of a site's trainer each accepted upload must hold.

Every call draws a number that its update depends on, and records it. So a step shows a retraining,
whatever the agents and the nodes say of it.
"""

from collections import defaultdict

from record import Record, Row


class Trainings:
    def __init__(self, lines: list[Row], record: Record) -> None:
        #: By study and round, the number of the training that the round is an attempt at.
        self.number: dict[tuple[str, int], int] = {}
        #: By study, training and site, the tasks that the trainer was given, in order.
        self.calls = defaultdict[tuple[str, int, int], list[Row]](list)
        #: By study, round and site, the last acceptance.
        self.accepted: dict[tuple[str, int, int], Row] = {}
        #: By study, training and site, the first round whose seal has counted it.
        self.first_sealed: dict[tuple[str, int, str], int] = {}
        #: By draw, when the trainer had submitted.
        self.finished: dict[int, float] = {row["draw"]: row["t"] for row in record.rows("submissions")}
        for task in record.rows("tasks"):
            self.calls[task["study"], task["round"], task["site"]].append(task)
        for line in lines:
            if line["kind"] == "invited":
                self.number[line["study"], line["round"]] = line.get("training") or line["round"]
            elif line["kind"] == "sealed":
                for site in line["sites"]:
                    key = line["study"], self.number[line["study"], line["round"]], site
                    self.first_sealed.setdefault(key, line["round"])
            elif line["kind"] == "accepted":
                self.accepted[line["study"], line["round"], int(line["site"][1:])] = line

    def call(self, study: str, round_number: int, site: int) -> Row | None:
        """The last that began before the site's acceptance in this round, if there was one."""
        calls = self.calls.get((study, self.number.get((study, round_number), round_number), site), [])
        accepted = self.accepted.get((study, round_number, site))
        earlier = [it for it in calls if not accepted or it["t"] < accepted["at"] / 1000]
        # A node's clock may be slightly behind.
        return earlier[-1] if earlier else next(iter(calls), None)

    def bound_since(self, study: str, round_number: int, site: int) -> float | None:
        """When the site began the update to which an earlier seal binds it. A restart after that loses it."""
        sealed = self.first_sealed.get((study, self.number[study, round_number], f"s{site}"), round_number)
        call = self.call(study, sealed, site) if sealed < round_number else None
        return call["t"] if call else None

    def draw(self, study: str, round_number: int, site: int) -> int:
        call = self.call(study, round_number, site)
        return call["draw"] if call else 0

    def submitted(self, study: str, round_number: int, site: int) -> float | None:
        return self.finished.get(self.draw(study, round_number, site))
