"""By default no hospital can work another's update out of the versions, whoever comes or goes."""

import numpy as np
import pytest

from cluster import wait_for

VALUES, VERSIONS = 4000, 4
SIMILAR = range(720, 480, -20)
TEAMS = [[f"s{site}" for site in range(first, first + 3)] for first in range(0, 12, 3)]

# Each site pulls the model towards a point of its own, so its updates are all much alike.
TRAINER = f"""
update = 1e-3 * (draw({VALUES}, site) - new["w"] + 0.01 * draw({VALUES}, site, task.version, 1))
if site == 3 and task.version == 2 and os.path.exists("away"):
    continue
if not (site == 3 and task.version == 2 and os.path.exists("idle")):
    new["w"] += update
"""


def play(scripted, scene: str, **changes) -> None:
    """Something happens to the fourth site in the making of version 3."""
    samples, quorum = ([500] * 5, 4) if scene == "five" else (SIMILAR, 6)
    scripted.open(TRAINER, samples)
    first = {"w": np.random.default_rng(99).normal(0, 0.01, VALUES).astype(np.float32)}
    scripted.play(2, first, **{"teams": True, "quorum": quorum, "max_abs_update": 10.0} | changes)
    if scene == "revoked":
        scripted.operate("roster revoke s3")
    elif scene != "quiet":
        scripted.write("idle" if scene == "idle" else "away", "")
    scripted.allow(VERSIONS - 2)
    if scene == "five":
        wait_for(lambda: any(it["site"] == "s3" for it in scripted.audit("withdrew")), "the absence")
        assert scripted.status()["version"] == 2
        (scripted.folder / "away").unlink()
    scripted.wait_for_version(VERSIONS)


def likeness(known: list[np.ndarray], update: np.ndarray) -> float:
    """The cosine of an update with the best linear combination of the known vectors."""
    columns = np.array(known).T
    fit = columns @ np.linalg.lstsq(columns, update, rcond=None)[0]
    return float(np.linalg.norm(fit) / np.linalg.norm(update))


def best_guess(scripted) -> float:
    """How closely the best placed hospital gets another's update, from the steps and its own updates."""
    sites = range(len(scripted.sites))
    steps = [scripted.step(version, "--kit s0") for version in range(1, VERSIONS + 1)]
    trained = [[it for it in range(VERSIONS) if noted(scripted, it, site)] for site in sites]
    updates = [[scripted.update(version + 1, site) for version in trained[site]] for site in sites]
    # Noise alone, or no step, must not pass.
    assert min(likeness([own[0] for own in updates], step) for step in steps) > 0.99
    return max(likeness(steps + updates[spy], updates[it][0]) for spy in sites for it in sites if it != spy)


def noted(scripted, version: int, site: int) -> bool:
    return (scripted.folder / f"notes/test-{version}-{site}.new").exists()


@pytest.mark.parametrize("scene", ["quiet", "dropout", "idle", "five", "revoked"])
def test_no_hospital_gets_another_sites_update(scripted, scene):
    play(scripted, scene)
    assert best_guess(scripted) < 0.9
    counted = set(scripted.audit("saved")[2]["sites"])
    assert set(scripted.sites) - counted == (set() if scene in ("quiet", "five") else set(TEAMS[1]))
    scripted.write("audit.jsonl", scripted.attempt("audit export --kit operator", check=True).stdout)
    scripted.attempt("audit verify audit.jsonl --kit operator", check=True)


def test_with_teams_of_one_a_dropout_shows_its_update(scripted):
    play(scripted, "dropout", teams=False)
    assert best_guess(scripted) > 0.99
    assert scripted.status()["teams"] == []


def test_named_sums_wait_for_a_site_that_is_late_for_the_first_round(scripted):
    scripted.open('new["w"] += 1e-3 * draw(1000, task.version, site)\ntask.add(n=100)', samples=[100] * 5)
    assert scripted.sign(quorum=3, expected_training_s=1, sums={"n": {"limit": 1e6}})
    scripted.operate("study start study.toml --charter charter.json")
    scripted.allow(2)
    scripted.start_agents(*scripted.sites[:4])
    wait_for(lambda: scripted.status()["sites_online"] == 4, "four sites")
    assert "the study waits for s4 to come online" in scripted.attempt("status --kit operator").stdout
    scripted.start_agents("s4")
    scripted.wait_for_version(2)
    assert [line["sites"] for line in scripted.audit("saved")] == [scripted.sites] * 2


def test_the_operator_forms_the_teams_and_the_status_says_who_has_none(scripted):
    scripted.open(samples=[300, 290, 280, 30, 20, 10, 100])
    assert scripted.sign(quorum=3, teams=True)
    scripted.operate("study start study.toml --charter charter.json")
    scripted.allow(1)
    scripted.start_agents(*scripted.sites[:6])
    wait_for(lambda: scripted.status()["sites_online"] == 6, "six sites")
    assert "The teams form once s6 come" in scripted.attempt("status --kit operator").stdout
    scripted.operate("study form-teams")
    scripted.wait_for_version(1)
    scripted.start_agents("s6")
    wait_for(lambda: "No team yet: s6" in scripted.attempt("status --kit operator").stdout, "the latecomer")
    assert scripted.status()["teams"] == TEAMS[:2]
    assert "s3 50%, s4 33%, s5 17%" in scripted.attempt("status --kit operator").stdout
    assert scripted.run("status --kit s4")["teams"] == TEAMS[1:2]
    assert "No team yet: s6" in scripted.attempt("status --kit s6").stdout


def test_signing_and_approving_say_what_teams_cost_and_what_teams_of_one_give_away(alliance):
    sign = "study sign study.toml --root root --out charter.json"
    alliance.admit("a")
    alliance.write_study(invite=6, quorum=3, teams=True)
    signed = alliance.attempt(f"{sign} --samples 10,600,20,300,70,100", check=True).stdout
    assert "hospital-2 60%, hospital-4 30%, hospital-6 10%" in signed
    assert "7% of the rounds lack their quorum" in signed
    assert "counted in fixed teams" in alliance.attempt("approve charter.json --show --kit a").stdout
    alliance.write_study(invite=6, quorum=3, teams=False)
    alliance.run(sign)
    assert (
        "get that hospital's exact update" in alliance.attempt("approve charter.json --show --kit a").stdout
    )
