"""Episodes in which a site is revoked, restored, failing, hung, late or cut off."""

import contextlib
import shutil
import time
from dataclasses import replace
from pathlib import Path

from blake3 import blake3
from episodes import episode, storm, while_the_leader_dies
from record import now
from stage import PATIENCE_S, GaveUp, Stage
from trials import SLOW_START_S, Trial


def revoke(stage: Stage, site: int) -> None:
    stage.operate("roster", "revoke", f"s{site}", logs={"kind": "revoked", "site": f"s{site}"})


@episode
def revoked_after_acceptance(stage: Stage) -> None:
    """Sites are revoked after their acceptance: with no fault, as the leader dies, and once opened."""
    stage.begin(3, [Trial("mean", 7, 4, box_s=40)])
    stage.hold_round_open("mean", 0)
    revoke(stage, 6)
    stage.release("mean", 0)
    stage.expect_progress("after a revocation")
    stage.hold_round_open("mean", 0)
    while_the_leader_dies(stage, lambda: revoke(stage, 5))
    stage.release("mean", 0)
    stage.expect_progress("after a revocation and a failover")
    with stage.gate("mean"):
        revoke(stage, 4)
    stage.expect_progress("after a revocation that came after the opening")


@episode
def restored_site(stage: Stage) -> None:
    """A site's state folder goes back to before its upload, and its trainer then makes another update."""
    stage.begin(3, [Trial("mean", 6, 4, box_s=40)])
    number, state, hashes = stage.hold_round_open("mean", 0, 5), Path("state-mean-5"), set()

    def note_upload() -> None:
        if words := (state / "masked-upload").read_bytes():
            hashes.add(blake3(words).hexdigest())

    shutil.copytree(state, "old-state")
    (stage.record.folder / "hold-5").unlink()
    stage.until("its upload is accepted", lambda: stage.lines("accepted", site="s5", round=number))
    note_upload()
    stage.kill_sites(5)
    shutil.rmtree(state)
    Path("old-state").rename(state)
    stage.hold("mean", 5, how="other")
    stage.start_sites(5)
    for _ in range(40):
        time.sleep(0.25)
        with contextlib.suppress(OSError):
            note_upload()
    stage.record.add("masked", site=5, round=number, hashes=sorted(hashes))
    stage.release("mean", 5, how="other")
    stage.release("mean", 0)
    stage.expect_progress("after the site was restored")


@episode
def failing_site(stage: Stage) -> None:
    """The model of five sites of seven is rejected. A trainer outside it, or in it, keeps failing."""
    stage.begin(3, [Trial("small", 7, 5, invite=5, repeats_itself=True)])
    for how, is_in_the_sum in [("skip", False), ("fail", False), ("fail", True)]:
        with stage.gate("small") as held:
            counted = stage.lines("sealed", round=held)[0]["sites"]
            site = stage.draws.choice([it for it in range(7) if (f"s{it}" in counted) == is_in_the_sum])
            stage.hold("small", site, how=how)
            stage.veto("small", held)
        stage.expect_progress("with one failing site, and six healthy ones")
        stage.release("small", site, how=how)
        stage.expect_progress("after its trainer was mended")


@episode
def retry_without_a_revoked_site(stage: Stage) -> None:
    """A site is revoked as its opened round is aborted."""
    stage.begin(3, [Trial("small", 9, 4, repeats_itself=True, has_teams=True)])
    with stage.gate("small") as held:
        revoke(stage, 5)
        stage.steer("small", "abort-round", held, kind="aborted", round=held)
    stage.expect_progress("without that site")


@episode
def late_answer(stage: Stage) -> None:
    """A trainer's child process answers one round's task while the next round is under way."""
    stage.begin(3, [Trial("mean", 6, 4)])
    for site in (1, 4):
        stage.hold("mean", site, how="late")
        stage.expect_progress("with a late answer")
        stage.expect_progress("after a late answer")
        stage.release("mean", site, how="late")


@episode
def unapproved_site(stage: Stage) -> None:
    """One hospital has approved another charter of the same name. Later it approves the true one."""
    stage.begin(3, [Trial("parts", 6, 4, has_other_tensors=True)], absent=[5], unapproved=[5])
    Path("other.toml").write_text(replace(stage.trials["parts"], quorum=5).text())
    stage.offline("study", "sign", "other.toml", "--out", "other.json")
    stage.run("approve", "other.json", "--kit", "s5")
    began = now()
    stage.note("hold", ("parts", 5))
    stage.start_sites(5)
    for _ in range(3):
        stage.expect_progress("without the site that has not approved")
    stage.kill_sites(5)
    stage.record.add("stops", site=5, cause="approv", t0=began, t1=now())
    stage.record.add("unapproved", site=5, until=now())
    stage.run("approve", "parts.json", "--kit", "s5")
    stage.start_sites(5)
    stage.until("it is counted", lambda: "s5" in stage.lines("saved")[-1]["sites"])
    stage.note("release", ("parts", 5))


@episode
def hung_trainer(stage: Stage) -> None:
    """A site with a third of the records hangs, first with a quorum beside it and then without."""
    stage.begin(3, [Trial("mean", 4, 3, box_s=3)])

    def wait_out(why: str, number: int) -> None:
        stage.record.add("hangs", study="mean", round=number, why=why)
        with contextlib.suppress(GaveUp):
            stage.until("the round ends", lambda: stage.lines("sealed", "aborted", round=number), limit_s=45)

    wait_out("with a quorum", stage.hold_round_open("mean", 3))
    number = stage.hold_round_open("mean", 3)
    time.sleep(15)
    while_the_leader_dies(stage, lambda: None)
    wait_out("with a quorum and a new leader", number)
    stage.release("mean", 3)
    stage.expect_progress("after the trainer has gone on")
    number = stage.hold_round_open("mean", 2, 3)
    stage.kill_sites(2)
    wait_out("with a quorum that needs it", number)
    stage.release("mean", 2, 3)
    stage.start_sites(2)
    stage.expect_progress("after the trainer has gone on")


@episode
def outage_of_sites(stage: Stage) -> None:
    """Half of the sites lose their links in mid-round, for five time boxes."""
    away = [3, 4, 5]
    stage.switched = {f"s{site}" for site in away}
    stage.begin(3, [Trial("mean", 6, 4, box_s=8)])
    number = stage.hold_round_open("mean", *away)
    stage.switch.cuts |= {(name, stage.port + node) for name in stage.switched for node in stage.nodes}
    for site in away:
        (stage.record.folder / f"hold-{site}").unlink()
    time.sleep(40)
    stage.switch.cuts.clear()
    stage.record.add("outages", study="mean", round=number)
    stage.expect_progress("after the links have returned")
    stage.release("mean", *away)


@episode
def one_site_in_a_sum(stage: Stage) -> None:
    """A second study starts from the same model. One trainer sends signs. Then only two trainers move."""
    trial = Trial("mean", 6, 4)
    stage.begin(3, [trial])
    for name, model in [("twin", "mean.safetensors"), ("later", "later.safetensors")]:
        stage.run("model", "get", "--study=mean", "--version=1", "--out=later.safetensors", "--kit=operator")
        text = replace(trial, name=name, sites=5).text().replace(f"{name}.safetensors", model)
        Path(f"{name}.toml").write_text(text)
        stage.offline("study", "sign", f"{name}.toml", "--out", f"{name}.json")
        reply = stage.call("study", "start", f"{name}.toml", "--charter", f"{name}.json", "--kit", "operator")
        stage.record.add("twins", study=name, code=reply.returncode, said=reply.stderr.decode()[-200:])
    stage.hold("mean", 5, how="signs")
    stage.expect_progress("with a site that sends signs")
    stage.until("it has sent them", lambda: stage.record.rows("signs"))
    stage.release("mean", 5, how="signs")
    stage.pause("mean")
    stage.hold("mean", 0, 1, 2, 3, how="still")
    stage.steer("mean", "resume", kind="resumed")
    stage.until("they have not moved", lambda: stage.record.rows("still"))
    stage.pause("mean")
    stage.release("mean", 0, 1, 2, 3, how="still")
    stage.steer("mean", "resume", kind="resumed")
    stage.expect_progress("after the trainers were mended")


def lose_the_large_sites(stage: Stage, has_teams: bool) -> None:
    stage.begin(3, [Trial("mean", 7, 4, box_s=3, light_sites=3, has_teams=has_teams)])
    for away in ([3, 4], [3, 4, 5]):
        stage.kill_sites(*away)
        time.sleep(15)
        stage.start_sites(*away)
        for _ in range(3):
            stage.expect_progress("after the large sites have returned")
        expect_return(stage, 6, "beside the other large sites")


@episode
def heavy_sites(stage: Stage) -> None:
    """Three sites have three records each. The four large ones leave until two are left, and then one."""
    lose_the_large_sites(stage, has_teams=True)


@episode
def heavy_changing_sites(stage: Stage) -> None:
    """The same in a study that counts whoever delivers."""
    lose_the_large_sites(stage, has_teams=False)


@episode
def go_back_without_a_site(stage: Stage) -> None:
    """A site is revoked, and a step that counted it is to be repeated. The leader dies during the restore."""
    stage.begin(3, [Trial("small", 9, 4, repeats_itself=True, has_teams=True)])
    newest = stage.pause("small")
    revoke(stage, 4)
    numbers = ["--from-version", newest - 1, "--at-version", newest]
    stage.offline("study", "sign-restore", "small.json", *numbers, "--out", "restore.json")
    restore = ["study", "restore", "restore.json"]
    while_the_leader_dies(stage, lambda: stage.operate(*restore, logs={"kind": "restored"}))
    stage.steer("small", "resume", kind="resumed")
    stage.expect_progress("after `study restore`")


def expect_return(stage: Stage, site: int, why: str, limit_s: float = PATIENCE_S) -> None:
    """Tells the checker that a version should now count this site, and waits for that."""
    known = len(stage.lines("saved"))
    stage.record.add("returns", study="mean", site=site, why=why, t=now(), limit_s=limit_s)
    with contextlib.suppress(GaveUp):
        stage.until(
            why, lambda: any(f"s{site}" in it["sites"] for it in stage.lines("saved")[known:]), limit_s
        )


@episode
def slow_start(stage: Stage) -> None:
    """A trainer that had started at once crashes, and from then on needs 65 s to start."""
    stage.begin(3, [Trial("mean", 6, 4, box_s=5, training_s=1.5)])
    stage.hold("mean", 5, how="slow")
    stage.hold("mean", 5, how="crash")
    stage.until("it crashes", lambda: not (stage.record.folder / "crash-5").exists())
    expect_return(stage, 5, "after a slow start", limit_s=2 * SLOW_START_S + PATIENCE_S)


@episode
def reboot_without_a_trainer(stage: Stage) -> None:
    """Two of five sites reboot after their acceptance. Their agents run, and their trainers cannot start."""
    stage.begin(3, [Trial("mean", 5, 4, box_s=40)])
    stage.hold_round_open("mean", 0)
    stage.kill_sites(3, 4)
    stage.hold("mean", 3, 4, how="stuck")
    stage.start_sites(3, 4)
    stage.release("mean", 0)
    expect_return(stage, 4, "in the round that had accepted it")
    stage.release("mean", 3, 4, how="stuck")
    stage.expect_progress("after the trainers have started")


@episode
def renamed_state(stage: Stage) -> None:
    """A hospital renames its agent's state folder and begins a new one. Its trainer tries to read the old."""
    stage.begin(3, [Trial("mean", 6, 4)])
    stage.pause("mean")
    stage.kill_sites(5)
    Path("state-mean-5").rename("earlier-state-5")
    known = len(stage.record.rows("reaches"))
    stage.start_sites(5)
    stage.steer("mean", "resume", kind="resumed")
    stage.until("it has tried", lambda: any(it["site"] == 5 for it in stage.record.rows("reaches")[known:]))


@episode
def sites_in_bulk(stage: Stage) -> None:
    """Twenty sites are admitted at once, and all that are not revoked are renewed, while leaders die."""
    stage.begin(3, [Trial("mean", 6, 4)])
    names = [f"new-{number}" for number in range(20)]
    Path("requests").mkdir()
    for name in names:
        stage.run("enrol", "request", "--kit", name, "--name", name, "--out", f"requests/{name}.request")
    stage.offline("alliance", "admit", "requests", "--out", "admissions")
    while_the_leader_dies(stage, lambda: stage.operate("roster", "add", "admissions", tries=3), True)
    stage.record.add("rosters", admitted=names, revoked=[])
    Path("roster.json").write_bytes(stage.run("roster", "list", "--json", "--kit", "operator"))
    revoke(stage, 5)
    stage.offline("alliance", "renew", "roster.json", "--out", "renewed")
    began = now()
    # The guide asks for a fresh roster. This one is not, and must not bring the revoked site back.
    stage.call("roster", "add", "renewed", "--kit", "operator")
    Path("roster.json").write_bytes(stage.run("roster", "list", "--json", "--kit", "operator"))
    stage.offline("alliance", "renew", "roster.json", "--out", "fresh")
    while_the_leader_dies(stage, lambda: stage.operate("roster", "add", "fresh", tries=3))
    renewed = [*names, *(f"s{site}" for site in range(5))]
    stage.record.add("rosters", admitted=renewed, revoked=["s5"], since=began)
    stage.start_sites(*[5] * (("mean", 5) not in stage.processes))
    storm(stage, 2)
