"""Where the time goes between a round's last uploaded byte and its saved version.

WARDROUND_LOG=wardround=info,wardround_coordinator=debug wardround sim FILE --keep FOLDER
python bench/saving.py FOLDER
"""

import json
import re
import sys
from collections import defaultdict
from datetime import datetime
from pathlib import Path

# Each stage, with the line that the nodes log for it. The last such line before the save counts.
STAGES = {
    "last byte": r"upload of \S+ for round (\d+) has arrived",
    "unmasked": r"of round (\d+) are unmasked",
    "judged": r"the sum of round (\d+) has been checked",
    "exchanged": r"the step of round (\d+) is here",
    "durable": r"a majority has made the version of round (\d+)",
    "saved": r"the leader's work on round (\d+) has ended",
}


def read(folder: Path) -> dict[int, dict[str, list[float]]]:
    """By round and stage, the times in the nodes' logs and in the sites' record."""
    times: dict[int, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    for line in (line for log in folder.glob("logs/node-*.log") for line in log.open()):
        for stage, pattern in STAGES.items():
            if found := re.search(pattern, line):
                at = datetime.fromisoformat(line.split()[0].replace("Z", "+00:00"))
                times[int(found[1])][stage].append(at.timestamp())
    for fact in map(json.loads, (folder / "record.jsonl").open()):
        if fact["fact"] == "attempt":
            number = fact["round"]
        elif fact["fact"] == "exchange" and fact["reply"]["kind"] == "accepted":
            times[number]["receipt"].append(fact["at_us"] / 1e6)
        elif fact["fact"] == "exchange" and fact["request"]["kind"] == "release":
            times[number]["last share sent"].append(fact["sent_us"] / 1e6)
    return times


def main(folder: Path) -> None:
    for number, stages in sorted(read(folder).items()):
        if stages["durable"] and stages["saved"]:
            saved = max(stages["saved"])
            ends = {
                stage: max((at for at in all_ if at <= saved), default=saved)
                for stage, all_ in stages.items()
            }
            start = ends.pop("last byte")
            in_order = sorted(ends.items(), key=lambda end: end[1])
            print(f"round {number}:", ", ".join(f"{stage} {at - start:.2f}" for stage, at in in_order))
    report = json.loads((folder / "report.json").read_text())
    print("versions:", [round(version["seconds"], 1) for version in report["versions"]])
    print({name: round(figure or 0) for name, figure in report["coordinator"].items()})
    print({name: report[name] for name in ("violations", "aborted_rounds", "elections", "max_rel_l2_error")})


if __name__ == "__main__":
    main(Path(sys.argv[1]))
