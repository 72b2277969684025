"""Attacks that still work, as the threat model says. If one of them fails, correct that page."""

import json
import shutil
import sys
from hashlib import sha256
from itertools import combinations, product
from math import isqrt

from alliance import NODES, SITES, Alliance, command
from cluster import wait_for

GUESSED_STUDIES = ["sepsis", "hiv", "stroke"]
GUESSED_SITES = ["a", "b", "c", "d", "e"]

# Sites b and c report 0, which stays 0. That stands in for solving many rounds for site a's blurred figure.
COUNTING_TRAINER = """
import os, wardround
for task in wardround.connect(samples=10_000):
    for name in task.metrics:
        count = int(name.removeprefix("alarms_")) if task.version else 10_000
        task.report({name: count if os.environ.get("VICTIM") else 0})
    task.submit({name: array + 0.125 for name, array in task.weights.items()})
"""

# The helper gives up after ten minutes.
LINGERING_TRAINER = """
import contextlib, os, pathlib, time
if os.fork() == 0:
    os.setsid()
    pathlib.Path("work/helper").touch()
    for _ in range(6000):
        time.sleep(0.1)
        with contextlib.suppress(FileNotFoundError):
            pathlib.Path("work/read").write_bytes(pathlib.Path("later/state/memory").read_bytes())
            break
    os._exit(0)
time.sleep(600)
"""


def export(alliance: Alliance, kit: str) -> list[dict]:
    return list(
        map(json.loads, alliance.attempt(f"audit export --kit {kit}", check=True).stdout.splitlines())
    )


def search(lines: list[dict], times: range, guesses: list[dict]) -> dict:
    """The latest of the guesses that has a withheld line's hash."""
    for at, line, guess in ((at, *rest) for at in times for rest in product(lines, guesses)):
        found = {"seq": line["seq"], "at": at} | guess
        if sha256(b"\0" + json.dumps(found, separators=(",", ":")).encode()).hexdigest() == line["leaf"]:
            return found
    raise AssertionError("no guess fits")


def test_a_site_finds_another_studys_name_and_counted_sites_in_its_export(alliance):
    alliance.start_nodes()
    alliance.enrol()
    alliance.admit("spy")
    alliance.operate("roster add spy.admission")
    alliance.start_study(name="hiv", sites=list(SITES), rounds=1)
    alliance.start_sites()
    alliance.finish()

    lines = export(alliance, "spy")
    assert "hiv" not in json.dumps(lines)
    withheld = [line for line in lines if line["kind"] == "withheld"]
    shown = [line["at"] for line in lines if "at" in line]
    # The shortest line gives the name and the time, and these narrow the search for a longer one.
    ends = [{"study": name, "kind": "study_finished", "version": 1} for name in GUESSED_STUDIES]
    end = search(withheld, range(max(shown) + 1000, min(shown), -1), ends)
    sets = [list(sites) for size in (3, 4, 5) for sites in combinations(GUESSED_SITES, size)]
    seals = [
        {"study": end["study"], "kind": "sealed", "round": number, "sites": sites}
        for number, sites in product((1, 2, 3), sets)
    ]
    seal = search(withheld, range(end["at"] + 50, min(shown), -1), seals)
    assert seal in alliance.audit("sealed") and (seal["study"], seal["sites"]) == ("hiv", list(SITES))

    # After a restore it need not guess the name.
    alliance.operate("cluster backup backup")
    for node in NODES:
        alliance.processes[f"node-{node}"].kill()
        alliance.processes[f"node-{node}"].wait()
        shutil.rmtree(alliance.folder / f"data-{node}")
    alliance.run("cluster restore backup --kit node-1 --data data-1")
    alliance.start_nodes()
    told = '"kind":"cluster_restored","versions":{"hiv":1}'
    wait_for(lambda: told in alliance.attempt("audit export --kit spy").stdout, "the restore's line")


def test_one_known_count_undoes_the_blur_of_that_metrics_other_counts(alliance):
    def reach(count: int) -> int:
        return min(count, isqrt(count) + 2)

    counts = {f"alarms_{count}": count for count in range(5, 100, 2)}
    alliance.start_nodes()
    alliance.enrol()
    alliance.start_study(metrics=dict.fromkeys(counts, "sum"))
    (alliance.folder / "train.py").write_text(COUNTING_TRAINER)
    alliance.start_sites(sites=SITES[:1], VICTIM="1")
    alliance.start_sites(sites=SITES[1:])
    alliance.finish()
    first, second = map(json.loads, alliance.attempt("--json metrics --kit operator").stdout.splitlines())

    def unblur(name: str) -> int:
        # The first model raises an alarm for every record, and the number of records is public.
        draw = (first[name] - 10_000 + reach(10_000) + 0.5) / (2 * reach(10_000) + 1)
        return min(
            range(200), key=lambda it: abs(it - reach(it) + int(draw * (2 * reach(it) + 1)) - second[name])
        )

    as_sent = sum(second[name] == count for name, count in counts.items())
    unblurred = sum(unblur(name) == count for name, count in counts.items())
    print(f"of {len(counts)} counts, {as_sent} were right as sent, and {unblurred} after the attack")
    assert as_sent < len(counts) / 2 < unblurred


def test_a_helper_of_the_trainer_outlives_the_agent_and_reads_a_later_state_folder(alliance):
    folder = alliance.folder
    alliance.admit("a")
    alliance.write_study()
    alliance.run("study sign study.toml --root root --out charter.json")
    alliance.run("approve charter.json --kit a")
    for name in ("work", "later"):
        (folder / name).mkdir()
    (folder / "train.py").write_text(LINGERING_TRAINER)
    first = alliance.start("first", command(f"site --kit a --state a.state -- {sys.executable} train.py"))
    wait_for((folder / "work/helper").exists, "the helper")
    first.kill()
    first.wait()
    alliance.start("second", command("site --kit a --state later/state -- sleep 600"))
    wait_for((folder / "work/read").exists, "the helper's reading")
