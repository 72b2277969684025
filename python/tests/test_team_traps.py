"""Ways round the teams that a hospital or the nodes could try, each on real processes."""

import numpy as np

import wardround
from cluster import wait_for
from mishaps import within
from scripted import cosine
from test_teams import VALUES, likeness

# Each site's update is the same in every version, which is the worst case.
# A file `idle-N` or `away-N` says what site N does.
TRAINER = f"""
if os.path.exists(f"away-{{site}}"):
    continue
if not os.path.exists(f"idle-{{site}}"):
    new["w"] += 1e-3 * draw({VALUES}, site)
"""
FIRST = {"w": np.zeros(VALUES, np.float32)}
TWELVE = [2000, 1700, 1500, 1200, 1000, 900, 700, 600, 500, 400, 300, 200]


def update(site: int) -> np.ndarray:
    return np.random.default_rng((site,)).normal(size=VALUES)


def shown(scripted, steps: list[np.ndarray]) -> set[int]:
    """The sites whose update another hospital gets from these steps and its own update."""
    sites = range(len(scripted.sites))
    assert min(likeness([update(site) for site in sites], step) for step in steps) > 0.99
    return {
        it
        for spy in sites
        for it in sites
        if it != spy and likeness([*steps, update(spy)], update(it)) > 0.99
    }


def steps(scripted) -> list[np.ndarray]:
    return [scripted.step(line["version"]) for line in scripted.audit("saved")]


def advance_without(scripted, site: int) -> None:
    scripted.write(f"away-{site}")
    scripted.advance(1)
    (scripted.folder / f"away-{site}").unlink()


def test_a_leaver_shows_only_its_own_team_although_dropouts_have_given_every_teams_sum(scripted):
    scripted.open(TRAINER, TWELVE)
    scripted.play(1, FIRST, teams=True, quorum=6, sites=scripted.sites)
    for site in 0, 3, 6:
        advance_without(scripted, site)
    assert shown(scripted, steps(scripted)) == set()

    staying = [site for site in scripted.sites if site != "s2"]
    scripted.revise(staying, sites=staying, invite=11)
    wait_for(lambda: not scripted.status()["revision"]["awaited"], "the approvals")
    scripted.advance(1)
    for site in 0, 6:
        advance_without(scripted, site)
    assert {2} <= shown(scripted, steps(scripted)) <= {0, 1, 2}
    assert scripted.audit("revised")[0]["exposed"] == ["s0", "s1", "s2"]


def test_a_cluster_that_is_restored_from_before_its_teams_does_not_cut_them_anew(scripted):
    scripted.open(TRAINER, TWELVE[:7])
    assert scripted.sign(FIRST, teams=True, quorum=3, sites=scripted.sites)
    scripted.operate("study start study.toml --charter charter.json")
    scripted.operate("cluster backup backup")
    scripted.allow(1)
    scripted.start_agents(*scripted.sites[:6])
    wait_for(lambda: scripted.status()["sites_online"] == 6, "six sites")
    scripted.operate("study form-teams")
    scripted.wait_for_version(1)

    # The seventh site would be the difference of the first steps of the two clusters.
    scripted.end(*scripted.sites[:6])
    scripted.restore()
    scripted.waive()
    scripted.start_agents(*scripted.sites)
    wait_for(lambda: all(map(scripted.has_exited, scripted.sites[:6])), "the agents to notice the restore")
    for site in scripted.sites[:6]:
        scripted.run(f"enrol accept-restore --state {site}.state")
        scripted.start_agents(site)
    wait_for(lambda: scripted.status()["sites_online"] == 7, "the sites")
    goal = scripted.allow(1)
    assert not within(3, lambda: scripted.audit("teams_formed"))
    assert "--renew-teams" in scripted.attempt("status --kit operator").stdout
    scripted.revise(scripted.sites, "--renew-teams")
    scripted.wait_for_version(goal)
    assert scripted.audit("revised")[0]["exposed"] == scripted.sites
    scripted.verify()


def test_a_rejected_sum_and_its_retry_differ_by_a_whole_team(scripted):
    """The nodes' check of a model sees a sum that no hospital gets."""
    keep = f"cp $1 {scripted.folder}/rejected.safetensors && touch {scripted.folder}/away-4 && exit 1"
    scripted.write("validate.sh", f"rm {scripted.folder}/veto || exit 0\n{keep}\n")
    scripted.node_options = f"--validate 'sh {scripted.folder}/validate.sh'"
    scripted.open(TRAINER, TWELVE[:9])
    scripted.play(1, FIRST, teams=True, quorum=3)
    scripted.write("veto")
    scripted.advance(1)
    rejected = wardround.load_model(scripted.folder / "rejected.safetensors")["w"] - scripted.model(1)["w"]
    assert "s3" not in scripted.audit("saved")[1]["sites"]
    assert shown(scripted, [rejected, *steps(scripted)]) == set()


def test_a_warm_up_of_zeros_is_saved_and_one_site_that_starts_early_is_not_shown(scripted):
    scripted.open(TRAINER, TWELVE[:6])
    for site in range(6):
        scripted.write(f"idle-{site}")
    scripted.play(1, FIRST, teams=True, quorum=3)
    (scripted.folder / "idle-0").unlink()
    scripted.allow(1)
    wait_for(lambda: len(scripted.audit("aborted")) >= 2, "two attempts")
    assert len(scripted.audit("opened")) == 1
    for site in 1, 2, 3:
        (scripted.folder / f"idle-{site}").unlink()
    scripted.wait_for_version(2)
    assert cosine(scripted.step(2), np.average([update(site) for site in range(3)], 0, TWELVE[:3])) > 0.999


def test_a_site_that_joins_the_heaviest_and_stays_away_holds_only_its_team_until_a_revision(scripted):
    scripted.open(TRAINER, [2000, 1700, 10**9, *TWELVE[3:6]])
    scripted.write("away-2")
    scripted.play(2, FIRST, teams=True, quorum=3, max_samples=2000, sites=scripted.sites)
    assert scripted.audit("saved")[1]["sites"] == ["s3", "s4", "s5"]
    staying = [site for site in scripted.sites if site != "s2"]
    scripted.revise(staying, sites=staying, invite=5)
    scripted.advance(1)
    assert scripted.audit("saved")[2]["sites"] == staying


def test_a_shown_site_is_not_among_a_teams_three(scripted):
    scripted.open(TRAINER, TWELVE[:7])
    scripted.play(1, FIRST, teams=True, quorum=4, disclosure={"shown_sites": ["s0"]})
    assert scripted.status()["teams"] == [scripted.sites[:4], scripted.sites[4:]]
