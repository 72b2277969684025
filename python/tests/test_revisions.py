"""A running study takes other sites, weights and rounds, once the hospitals that it may expose agree."""

import numpy as np
import pytest

from cluster import wait_for
from mishaps import within
from scripted import SMALL_STEPS, Scripted, error

SIX = [600, 500, 400, 300, 200, 100]


def start(scripted: Scripted, listed: int = 6, lines: str = SMALL_STEPS, **changes) -> None:
    """Saves version 1 of a study of the first sites, in teams."""
    scripted.open(lines, SIX)
    sites = scripted.sites[:listed]
    assert scripted.sign(**{"sites": sites, "invite": listed, "quorum": 3, "teams": True} | changes)
    scripted.operate("study start study.toml --charter charter.json")
    scripted.allow(1)
    scripted.start_agents(*sites)
    scripted.wait_for_version(1)


def next_version(scripted: Scripted, sites: int, cap: int = 20000) -> None:
    """It must be the mean of exactly the first so many sites."""
    scripted.wait_for_version(version := scripted.allow(1))
    weights = np.minimum(scripted.samples[:sites], cap)
    mean = np.average([scripted.update(version, site) for site in range(sites)], 0, weights)
    assert error(scripted.step(version), mean) < 1e-3


def wait_until_all_have_approved(scripted: Scripted) -> None:
    def have_approved() -> bool:
        revision = scripted.status()["revision"]
        return revision["in_force"] and not revision["awaited"]

    wait_for(have_approved, "the approvals")


def test_a_hospital_leaves_once_its_team_has_approved(scripted):
    start(scripted)
    first = scripted.versions()
    shown = scripted.sign_revision(sites=scripted.sites[:5], invite=5)
    assert "may expose the updates of s0, s1, s2, s3, s4, s5" in shown
    assert scripted.operate("study revise charter.json")["revision"]["awaited"] == ["s3", "s4"]
    assert "only with the approval of s3, s4" in scripted.attempt("status --kit operator").stdout
    next_version(scripted, 6)

    assert "may expose" in scripted.attempt("approve charter.json --kit s3", check=True).stdout
    scripted.approve("s4")
    wait_for(lambda: scripted.status()["revision"]["in_force"], "the revision")
    assert scripted.status()["revision"]["awaited"] == ["s0", "s1", "s2"]
    scripted.approve("s0", "s1", "s2")
    next_version(scripted, 5)
    wait_for(lambda: scripted.has_exited("s5"), "the leaver's agent to stop")
    assert first.items() <= scripted.versions().items()
    assert scripted.audit("revised")[0]["exposed"] == ["s3", "s4", "s5"]
    scripted.verify()


def test_a_hospital_that_was_not_listed_fetches_the_revision_and_joins(scripted):
    start(scripted, listed=5)
    assert scripted.run("approve --pending --kit s5") == {"pending": []}
    assert "may expose the updates of s5." in scripted.sign_revision(sites=scripted.sites, invite=6)
    digest = scripted.operate("study revise charter.json")["revision"]["digest"]
    assert scripted.attempt(f"approve --study test --digest {'0' * 64} --kit s5").returncode != 0
    for site in scripted.sites:
        pending = scripted.run(f"approve --pending --kit {site}")["pending"]
        assert pending == [{"study": "test", "digest": digest, "revision": 1}]
        scripted.run(f"approve --study test --digest {digest} --kit {site}")
        assert scripted.run(f"approve --pending --kit {site}") == {"pending": []}
    scripted.start_agents("s5")
    wait_until_all_have_approved(scripted)
    next_version(scripted, 6)
    scripted.verify()


def test_other_settings_need_each_hospitals_approval_and_fewer_rounds_need_none(scripted):
    start(scripted, listed=3, settings={"lr": 1})
    scripted.revise([], rounds=500)
    next_version(scripted, 3)

    scripted.revise(["s0", "s1"], settings={"lr": 2})
    scripted.allow(1)
    assert not within(3, lambda: list(scripted.folder.glob("notes/test-2-*")))
    assert "Sitting out until they approve it: s2" in scripted.attempt("status --kit operator").stdout
    assert "wardround approve" in scripted.log("s2")
    scripted.approve("s2")
    scripted.wait_for_version(3)
    scripted.verify()


def test_a_finished_study_goes_on_with_its_optimizer_and_its_local_tensors(scripted):
    scripted.open(f'{SMALL_STEPS}\nnew["own"] += 1')
    first = {"w": np.zeros(1000, np.float32), "own": np.zeros(1, np.float32)}
    optimizer = {"name": "fedavgm", "momentum": 0.5}
    scripted.play(2, first, rounds=2, max_rounds=2, local=["own"], optimizer=optimizer)
    wait_for(lambda: all(map(scripted.has_exited, scripted.sites)), "the agents to finish")
    scripted.sign_revision(rounds=3, max_rounds=3)
    scripted.operate("study revise charter.json")
    scripted.operate("study resume")
    scripted.start_agents(*scripted.sites)
    scripted.wait_for_version(3)
    assert error(scripted.step(3), 0.5 * scripted.step(2) + scripted.mean_update(3)) < 2e-3
    assert scripted.noted("given", 2, 0)["own"] == 2
    scripted.verify()


def test_the_spent_budget_stays_spent(scripted):
    privacy = {"unit": "hospital", "epsilon": 8, "delta": 1e-6, "clip": 1.0, "uploads": 10}
    scripted.open(samples=[100] * 4)
    scripted.play(1, rounds=3, expected_training_s=5, privacy=privacy, settings={"lr": 1})
    scripted.revise(scripted.sites, settings={"lr": 2})
    scripted.advance(1)
    first, second = (line["epsilon_spent"] for line in scripted.audit("saved"))
    assert second > first > 0
    with pytest.raises(AssertionError, match=r"cannot change \[privacy\]"):
        scripted.sign_revision(privacy=privacy | {"epsilon": 9.0})
    scripted.verify()


def test_a_site_leaves_after_a_sum_was_opened_and_not_saved(scripted):
    scripted.write("check.sh", "if rm veto; then touch rejected; exit 1; fi")
    scripted.node_options = "--validate 'sh check.sh'"
    hangs = 'while site == 3 and os.path.exists("rejected"): __import__("time").sleep(0.1)'
    start(scripted, listed=4, lines=f"{hangs}\n{SMALL_STEPS}")
    scripted.write("veto")
    scripted.allow(1)
    wait_for(lambda: "rejected_by_validation" in str(scripted.audit("aborted")), "the rejection")
    scripted.end("s3")
    scripted.revise(["s0", "s1", "s2"], sites=["s0", "s1", "s2"], invite=3)
    scripted.wait_for_version(2)
    assert scripted.audit("saved")[-1]["sites"] == ["s0", "s1", "s2"]
    assert scripted.audit("revised")[0]["exposed"] == ["s0", "s1", "s2", "s3"]
    scripted.verify()


@pytest.mark.parametrize("is_in_the_backup", [True, False])
def test_a_restored_study_goes_on_only_under_the_latest_revision(scripted, is_in_the_backup):
    start(scripted, listed=3)
    if not is_in_the_backup:
        scripted.operate("cluster backup backup")
    scripted.revise(scripted.sites[:3], max_samples=450)
    next_version(scripted, 3, cap=450)
    if is_in_the_backup:
        scripted.operate("cluster backup backup")
    scripted.restore()
    if not is_in_the_backup:
        with pytest.raises(AssertionError, match="study revise"):
            scripted.waive()
        scripted.operate("study revise charter.json")
    scripted.waive()
    scripted.advance_after_restore(1, scripted.sites[:3])
    assert sorted(line["weight"] for line in scripted.audit("accepted")[-3:]) == [400, 450, 450]
    scripted.verify()


def test_after_a_restore_a_newcomer_joins_only_by_a_revision_that_names_the_hospitals_outside(scripted):
    """A study that the restore has lost may have made them its mates."""
    start(scripted, listed=3)
    scripted.operate("cluster backup backup")
    sites = scripted.sites[:4]
    scripted.sign_revision(sites=sites, invite=4)
    scripted.operate("study revise charter.json")
    scripted.approve(*sites)
    scripted.start_agents("s3")
    wait_until_all_have_approved(scripted)
    next_version(scripted, 4)

    scripted.end("s3")
    scripted.restore()
    refusal = scripted.attempt("study revise charter.json --kit operator").stderr
    assert "could expose s4,s5," in refusal and "--renew-teams" in refusal
    scripted.renew_teams(sites)
    scripted.start_agents("s3")
    scripted.waive()
    scripted.advance_after_restore(1, sites)
    assert scripted.audit("revised")[-1]["exposed"] == ["s3", "s4", "s5"]
    assert scripted.audit("saved")[-1]["sites"] == sites
    scripted.verify()


def test_an_agent_never_goes_back_to_an_earlier_charter(scripted):
    """The backup is from before the revision, and the root waives under the first charter."""
    start(scripted, listed=3)
    scripted.operate("cluster backup backup")
    first = (scripted.folder / "charter.json").read_text()
    scripted.revise(sites := scripted.sites[:3], max_samples=450)
    scripted.advance(1)
    scripted.restore()
    scripted.write("charter.json", first)
    scripted.waive()
    scripted.allow(1)

    def all_sit_out() -> bool:
        for site in filter(scripted.has_exited, sites):
            scripted.run(f"enrol accept-restore --state {site}.state")
            scripted.start_agents(site)
        return all("has worked under a later one" in scripted.log(site) for site in sites)

    wait_for(all_sit_out, "the warnings")
    assert not within(3, lambda: len(scripted.audit("accepted")) > 3)
