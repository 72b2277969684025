"""Two studies that train on one model give away the update of a site that is in only one of them."""

import shutil

import numpy as np
import pytest

import study
from alliance import NODES, SMALLEST_STUDY
from cluster import wait_for
from known_issue import known_issue, promise
from scripted import Scripted, cosine

pytestmark = known_issue("two-studies")


@pytest.fixture
def piloted(scripted: Scripted) -> Scripted:
    """A study of one round, which four sites have finished."""
    scripted.open(samples=[100] * 4)
    scripted.play(1, rounds=1, max_rounds=5)
    wait_for(lambda: all(map(scripted.has_exited, scripted.sites)), "the agents to finish")
    shutil.copy(scripted.folder / "study.toml", scripted.folder / "pilot.toml")
    for site in scripted.sites:
        (scripted.folder / f"{site}.state").rename(scripted.folder / f"{site}.pilot")
    return scripted


def start_second(scripted: Scripted, first=None) -> bool:
    """Whether a study was started whose quorum is one site smaller."""
    assert scripted.sign(first, name="second", rounds=1, invite=3, quorum=3)
    start = scripted.attempt("study start study.toml --charter charter.json --kit operator --timeout 300s")
    return start.returncode == 0


def subtract_the_second(scripted: Scripted, pilots_step: np.ndarray) -> None:
    sites = scripted.sites[:3]
    scripted.start_agents(*sites, options="--study second")
    wait_for(lambda: any(map(scripted.has_exited, sites)) or scripted.audit("withdrew"), "the agents' answer")
    if scripted.operate("status --study second")["version"]:
        estimate = 4 * pilots_step - 3 * scripted.step(1, "--study second --kit s0")
        found = cosine(estimate, scripted.update(1, 3))
        promise(found < 0.9, f"another hospital's estimate has a cosine of {found:.6f} with its update")


def test_a_second_study_from_the_same_model_gives_no_sites_update(piloted):
    step = piloted.step(1)
    if start_second(piloted):
        subtract_the_second(piloted, step)


def test_nor_does_one_in_another_cluster(piloted):
    step = piloted.step(1)
    piloted.lose(*NODES)
    for kit in ("operator", *piloted.sites):
        piloted.forget_versions(kit)
    piloted.start_nodes()
    piloted.operate("cluster wait")
    piloted.operate("roster add " + " ".join(f"{site}.admission" for site in piloted.sites))
    assert start_second(piloted)
    subtract_the_second(piloted, step)


def test_a_finished_study_is_not_reopened_once_another_has_started_from_its_last_version(piloted):
    assert start_second(piloted, piloted.model(1))
    pilot = piloted.folder / "pilot.toml"
    pilot.write_text(pilot.read_text().replace("\nrounds = 1\n", "\nrounds = 2\n"))
    piloted.attempt("study amend pilot.toml --kit operator --timeout 300s")
    promise(piloted.operate("status --study test")["finished"], "both studies now train on that version")


def test_a_series_whose_runs_share_a_model_is_refused(scripted):
    scripted.open()
    scripted.write_study()
    study.write(scripted.folder, SMALLEST_STUDY | {"runs": 2})
    if scripted.attempt("study sign study.toml --root root --out charter.json").returncode == 0:
        start = "study start study.toml --charter charter.json --kit operator --timeout 300s --run"
        codes = [scripted.attempt(f"{start} {run}").returncode for run in (1, 2)]
        promise(any(codes), "both runs have started from it")
