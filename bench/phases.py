"""Where each round's time went, from the record of `wardround sim FILE --keep FOLDER`.

python bench/phases.py FOLDER
"""

import json
import sys
from collections import defaultdict
from itertools import pairwise
from pathlib import Path
from statistics import median

HEADINGS = """round; ideal; the median site's model, deal, training to offer, offer to receipt;
the last offer and receipt; the first confirmation and release; the next round. In seconds."""


def read(folder: Path) -> tuple[list[dict], dict]:
    """The attempts in order; and by round, step and site, when the step began and ended."""
    attempts, steps = [], defaultdict(lambda: defaultdict(dict))
    for fact in map(json.loads, (folder / "record.jsonl").open()):
        at = fact["at_us"] / 1e6
        if fact["fact"] == "attempt":
            attempts.append({**fact, "at": at})
        elif fact["fact"] == "trained":
            steps[fact["round"]]["trained"][fact["site"]] = (at, at)
        elif fact["fact"] == "exchange" and fact["party"].startswith("site-") and attempts:
            request = fact["request"]
            if request["kind"] != "upload" or fact["reply"]["kind"] == "accepted":
                number = request.get("upload", request).get("round", attempts[-1]["round"])
                steps[number][request["kind"]].setdefault(fact["party"], (fact["sent_us"] / 1e6, at))
    return attempts, steps


def row(attempt: dict, following: dict, steps: dict) -> str:
    counted = [site for site in steps["upload"] if site in steps["trained"]]
    # A quick study's upload goes without an offer.
    steps["offer"] = steps["upload"] | steps["offer"]

    def times(step: str, end: int, sites=counted) -> list[float]:
        return [steps[step][site][end] - attempt["at"] for site in sites if site in steps[step]]

    def gap(later: list[float], earlier: list[float]) -> float:
        return median(a - b for a, b in zip(later, earlier, strict=True))

    trained, offered, accepted = times("trained", 0), times("offer", 0), times("upload", 1)
    figures = [
        attempt["ideal_s"],
        median(times("model", 1) or [0]),
        median(times("deal", 1)),
        gap(offered, trained),
        gap(accepted, offered),
        max(offered),
        max(accepted),
        *(min(times(step, 0, steps[step])) for step in ("confirm", "release")),
        following["at"] - attempt["at"],
    ]
    return f"{attempt['round']:3} " + " ".join(f"{figure:6.2f}" for figure in figures)


def main() -> None:
    attempts, steps = read(Path(sys.argv[1]))
    print(HEADINGS)
    for attempt, following in pairwise(attempts):
        if steps[attempt["round"]]["release"]:
            print(row(attempt, following, steps[attempt["round"]]))


if __name__ == "__main__":
    main()
