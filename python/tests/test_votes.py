"""The sites' votes on the best version, with real nodes and agents. `test_choosing.py` has the rest."""

import re

import numpy as np
import pytest

from cluster import wait_for
from scripted import SMALL_STEPS

SAY = 'print(f"task {task.version} {task.scoring}", flush=True)'


def open_study(scripted, lines: str, sites: int) -> None:
    scripted.open(f"{SAY}\n{lines}\n{SMALL_STEPS}", samples=[100] * sites)


def run_to_the_end(scripted, **keys) -> dict:
    assert scripted.sign(**keys)
    scripted.launch()
    scripted.operate("study resume")
    return wait_for(lambda: (status := scripted.status())["finished"] and status, "the study to end")


def results(scripted) -> dict[int, str]:
    return {line["version"]: line["result"] for line in scripted.audit("voted")}


def scored_again(scripted, site: str) -> list[int]:
    return [int(version) for version in re.findall(r"task (\d+) True", scripted.log(site))]


@pytest.mark.parametrize("lie", ["100.0 * task.version", "-100.0 * task.version"])
def test_one_sites_false_loss_neither_picks_the_best_version_nor_ends_the_training(scripted, lie):
    loss = f"{lie} if site == 0 else 0.123 + abs(task.version - 3)"
    open_study(scripted, f"task.evaluate(loss={loss}, records=100)", 3)
    status = run_to_the_end(scripted, rounds=9, best={"metric": "loss", "patience": 2})
    assert (status["best"]["version"], status["version"]) == (3, 6)
    assert all(set(line) >= {"against", "result"} and "sites" not in line for line in scripted.audit("voted"))


def test_a_round_that_lacks_the_hardest_sites_does_not_choose_the_best_version(scripted):
    """The pooled loss is by far the least for version 1, on which the two hard sites fail."""
    lines = """
assert site < 4 or task.version != 1 or task.scoring
task.evaluate(loss=(10.123 if site >= 4 else 1.123) + abs(task.version - 3) / 10, records=100)"""
    open_study(scripted, lines, 6)
    keys = {"rounds": 5, "quorum": 4, "accepted_risks": ["changing_sites"], "best": {"metric": "loss"}}
    assert run_to_the_end(scripted, **keys)["best"]["version"] == 3
    assert len(scripted.audit("saved")[1]["sites"]) == 4
    assert 1 not in scored_again(scripted, "s0")


def test_a_version_whose_mistakes_are_all_at_two_sites_is_the_best(scripted):
    open_study(scripted, "task.report(mistakes=[20, 9 * (site < 2), 14][task.version])", 3)
    keys = {"metrics": {"mistakes": "sum"}, "best": {"metric": "mistakes", "mode": "min"}}
    best = run_to_the_end(scripted, rounds=2, exact_metrics=True, **keys)["best"]
    assert (best["version"], best["value"]) == (1, None)


@pytest.mark.parametrize(("voters", "best"), [(3, 1), (2, None)])
def test_sites_without_a_case_abstain_and_scores_that_lie_close_together_are_compared(scripted, voters, best):
    lines = f"""
labels = np.arange(50) < (2 if site < {voters} else 0)
ranks = np.where(labels, [20.5, 45.5, 30.5][task.version], np.arange(50))
task.evaluate(labels, 0.5 + 1e-6 * ranks, loss=0.7)"""
    open_study(scripted, lines, 5)
    status = run_to_the_end(scripted, rounds=2, best={"metric": "auroc"})
    assert (status["best"] or {}).get("version") == best


def test_agents_that_restart_score_the_best_version_again_with_its_own_local_tensors(scripted):
    lines = 'task.evaluate(loss=[0.9, 0.3, 0.7, 0.5, 0.2][int(new["own"][0])], records=100)\nnew["own"] += 1'
    open_study(scripted, lines, 3)
    first = {"w": np.zeros(1000, np.float32), "own": np.zeros(1, np.float32)}
    scripted.play(3, first, local=["own"], best={"metric": "loss"})
    scripted.end(*scripted.sites)
    scripted.start_agents(*scripted.sites)
    scripted.advance(2)
    assert results(scripted) == {0: "won", 1: "won", 2: "lost", 3: "lost", 4: "won"}
    assert scored_again(scripted, "s0") == [1]
    assert scripted.noted("given", 4, 0)["own"][0] == 4


def test_a_figure_of_other_records_is_not_compared(scripted):
    """From version 2 on the sites have more records, and easier ones. Version 1 is the best on either."""
    lines = """
has_more = os.path.exists("more")
task.evaluate(loss=[0.9, 0.5, 0.7, 0.8, 0.6][task.version] - 0.4 * has_more, records=100 + has_more)"""
    open_study(scripted, lines, 3)
    scripted.play(2, best={"metric": "loss"})
    scripted.write("more")
    scripted.advance(3)
    assert results(scripted) == {0: "won", 1: "won", 3: "lost", 4: "lost"}
    assert scored_again(scripted, "s0") == [1]


def test_only_a_gain_of_more_than_the_least_that_is_signed_wins(scripted):
    open_study(
        scripted, "task.evaluate(loss=[0.9, 0.85, 0.78, 0.75, 0.72, 0.7][task.version], records=100)", 3
    )
    status = run_to_the_end(scripted, rounds=9, best={"metric": "loss", "patience": 2, "min_delta": 0.1})
    assert (status["best"]["version"], status["version"]) == (2, 5)
