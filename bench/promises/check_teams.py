"""The rules for teams, as `spec/teams.md` and `docs/revisions.md` give them. They need only an audit log."""

import itertools
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable

import numpy as np
from history import Findings, site_numbers
from record import Row

Team = frozenset[int]


def follow_teams(
    lines: list[Row], study: str, weight: Callable[[int, int], int], found: Findings
) -> dict[int, list[Team]]:
    """Checks a study that must have teams. Returns the teams of each round.

    `weight` gives a site's weight as of a line's `seq`.
    """
    weights: dict[str, int] = {}
    teams, by_round, sealed = list[Team](), dict[int, list[Team]](), dict[int, Team]()
    sums, exposed, approvers = set[Team](), set[int](), defaultdict[str, set[int]](set)
    for line in (line for line in lines if line.get("study") == study):
        kind, seq = line["kind"], line["seq"]
        if kind in ("teams_formed", "revised") and line.get("teams") is not None:
            new = [Team(site_numbers(list(team))) for team in line["teams"]]
            teams = teams + new if kind == "teams_formed" else new
            is_a_partition = sum(map(len, teams)) == len(Team().union(*teams))
            found.require("teams.are_sound", is_a_partition and all(len(it) >= 3 for it in new), seq)
            for team in line["teams"]:
                is_true = all(it == weight(int(name[1:]), seq) for name, it in team.items())
                found.require("teams.are_sound", is_true and not is_lopsided(team.values()), seq, team)
                if any(weights.get(name, it) != it for name, it in team.items()):
                    is_named = set(team) <= set(line.get("exposed", []))
                    found.require("revisions.exposed_sites_agree", is_named, seq, team)
                weights |= team
        if kind == "approved":
            approvers[line["terms"]].update(site_numbers([line["site"]]))
        elif kind == "revised":
            named = set(site_numbers(line["exposed"]))
            exposed |= named
            gone = site_numbers([it["site"] for it in lines[:seq] if it["kind"] in ("revoked", "convicted")])
            staying = (named & Team().union(*teams)) - set(gone)
            found.require("revisions.exposed_sites_agree", staying <= approvers[line["terms"]], seq, staying)
        elif kind == "invited":
            by_round[line["round"]] = teams
        elif kind == "sealed":
            sealed[line["round"]] = Team(site_numbers(line["sites"]))
        elif kind == "opened":
            counted = sealed[line["round"]]
            is_whole = in_whole_teams(counted, by_round[line["round"]]) == counted
            found.require("teams.sums_are_whole", is_whole, seq, sorted(counted))
            sums.add(counted)
            bared = isolated(sums, exposed)
            found.require("teams.reveal_nobody", not bared, seq, bared)
    return by_round


def is_lopsided(weights: Iterable[int]) -> bool:
    """Whether one site is nine tenths of the sum without the second heaviest."""
    ordered = sorted(weights, reverse=True)
    return ordered[0] >= 9 * sum(ordered[2:])


def in_whole_teams(sites: Iterable[int], teams: list[Team] | None) -> set[int]:
    """Those of these sites whose mates are all among them. Without teams, that is all of them."""
    chosen = set(sites)
    return chosen if teams is None else {site for team in teams if team <= chosen for site in team}


def isolated(sums: Collection[Team], exposed: Collection[int] = ()) -> set[int]:
    """One or two sites, not both exposed, that a combination of the sums holds alone if no update changes."""
    everyone = sorted(Team().union(*sums))
    matrix = np.array([[site in each for site in everyone] for each in sums], float)
    projection = np.linalg.pinv(matrix) @ matrix
    hidden = [at for at, site in enumerate(everyone) if site not in exposed]
    pairs = [(at, other) for at in hidden for other in range(len(everyone)) if other != at]
    for few in [*itertools.combinations(hidden, 1), *pairs]:
        values, vectors = np.linalg.eigh(projection[np.ix_(few, few)])
        # A combination that holds only the exposed one of two does not count.
        if (abs(vectors[0, values > 1 - 1e-9]) > 1e-6).any():
            return {everyone[at] for at in few}
    return set()
