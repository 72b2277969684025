"""No two studies train on one model, since their steps would give the update of a site in only one."""

import json
import shutil
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import safetensors.numpy

import study
import wardround
from alliance import NODES, SMALLEST_STUDY, command, with_counting
from cluster import TIMEOUT_S, wait_for
from known_issue import known_issue, promise
from mishaps import lose_memory
from scripted import SMALL_STEPS, Scripted

START = "study start study.toml --charter charter.json --kit operator --timeout 300s"
REFUSAL = "trains or has trained on this model"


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


def sign_second(scripted: Scripted, first: wardround.Weights, **changes) -> None:
    """Signs a study whose quorum is one site smaller. Its model's file is unlike any that has been used."""
    safetensors.numpy.save_file(first, scripted.folder / "again.safetensors", {"saved": "again"})
    terms = {"name": "second", "model": "again.safetensors", "rounds": 1, "teams": "sums" in changes}
    study.write(scripted.folder, with_counting(SMALLEST_STUDY | terms | changes))
    scripted.run("study sign study.toml --root root --out charter.json")


def found_another_cluster(scripted: Scripted) -> None:
    scripted.lose(*NODES)
    scripted.accept_loss(*NODES)
    for kit in ("operator", *scripted.sites):
        scripted.forget_versions(kit)
    scripted.start_nodes()
    scripted.operate("cluster wait")
    scripted.operate("roster add " + " ".join(f"{site}.admission" for site in scripted.sites))


def test_a_second_study_from_the_same_values_starts_only_if_its_charter_accepts_the_risk(piloted):
    first = piloted.model(0)
    sign_second(piloted, first)
    refused = piloted.attempt(START)
    assert refused.returncode != 0 and REFUSAL in refused.stderr and "same_model" in refused.stderr

    sign_second(piloted, first, accepted_risks=["same_model"])
    assert "ACCEPTED RISK" in piloted.attempt("approve charter.json --kit s0 --show").stdout
    piloted.attempt(START, check=True)
    piloted.start_agents(*piloted.sites[:3], options="--study second")
    wait_for(lambda: piloted.operate("status --study second")["finished"], "the second study")
    piloted.write("audit.jsonl", piloted.attempt("audit export --kit operator", check=True).stdout)
    piloted.run("audit verify audit.jsonl --kit operator")


def test_the_sites_refuse_one_in_another_cluster(piloted):
    first = piloted.model(0)
    found_another_cluster(piloted)
    sign_second(piloted, {"w": -first["w"].astype(np.float64)})
    piloted.attempt(START, check=True)
    piloted.start_agents(*piloted.sites[:3], options="--study second")
    wait_for(lambda: {line["site"] for line in piloted.audit("withdrew")}, "a withdrawal")
    wait_for(lambda: "same_model" in piloted.attempt("status --kit operator").stdout, "the advice")
    assert {line["cause"] for line in piloted.audit("withdrew")} == {"same_model"}
    assert not piloted.audit("accepted")
    assert not list(piloted.folder.glob("notes/second-*")), "a trainer was given the model"


def test_a_site_sends_nothing_for_a_later_version_that_another_study_has_used(scripted):
    waits = 'site == 0 and task.step == 1 and not os.path.exists("notes/go")'
    scripted.open(f'{SMALL_STEPS}\nwhile {waits}: __import__("time").sleep(0.1)')
    scripted.play(1)
    scripted.allow(1)
    own, theirs = (scripted.folder / site / "used-models.jsonl" for site in ("s0", "s1"))
    wait_for(lambda: theirs.read_text().count("}") == 2, "another site's use of version 1")
    use = json.loads(theirs.read_text().splitlines()[-1])
    with own.open("a") as record:
        record.write("\n" + json.dumps(use | {"study": "other", "charter": use["values"]}, separators=",:"))
    scripted.write("notes/go", "")
    wait_for(lambda: scripted.audit("withdrew") or len(scripted.audit("saved")) == 2, "the round")
    assert {(line["site"], line["cause"]) for line in scripted.audit("withdrew")} == {("s0", "same_model")}
    assert [line["site"] for line in scripted.audit("accepted")].count("s0") == 1


def test_a_finished_study_is_not_reopened_once_another_has_started_from_its_last_version(piloted):
    sign_second(piloted, piloted.model(1))
    piloted.attempt(START, check=True)
    pilot = piloted.folder / "pilot.toml"
    pilot.write_text(pilot.read_text().replace("\nrounds = 1\n", "\nrounds = 2\n"))
    assert REFUSAL in piloted.attempt("study amend pilot.toml --kit operator --timeout 300s").stderr
    assert piloted.operate("status --study test")["finished"]


def begin_a_round_that_waits(scripted: Scripted, sites: int, quorum: int) -> None:
    """One upload is missing for as long as the file `notes/go` is."""
    waits = f'site >= {quorum - 1} and task.study == "test" and not os.path.exists("notes/go")'
    held = f'while {waits} and not task.cancelled: __import__("time").sleep(0.1)'
    scripted.open(f"{SMALL_STEPS}\n{held}", samples=[100 - 7 * site for site in range(sites)])
    assert scripted.sign(quorum=quorum, expected_training_s=600)
    scripted.launch()
    scripted.allow(1)
    wait_for(lambda: len(scripted.audit("accepted")) == quorum - 1, "the uploads")


def stop_and_wait(scripted: Scripted) -> None:
    scripted.operate("study stop --now")
    wait_for(lambda: all(map(scripted.has_exited, scripted.sites)), "the agents to finish")


def sites_that_refuse(scripted: Scripted, version: int, sites: list[str]) -> set[str]:
    """Starts a second study from it, which needs all these sites."""
    for site in sites:
        (scripted.folder / f"{site}.state").rename(scripted.folder / f"{site}.pilot")
    sign_second(scripted, scripted.model(version), invite=len(sites), quorum=len(sites))
    scripted.attempt(START, check=True)
    scripted.start_agents(*sites, options="--study second")

    def refusing() -> set[str]:
        return {line["site"] for line in scripted.audit("withdrew") if line["cause"] == "same_model"}

    wait_for(lambda: scripted.operate("status --study second")["finished"] or refusing(), "its first round")
    return refusing()


@pytest.mark.parametrize(("sites", "quorum"), [(3, 3), (5, 4), (6, 4), (8, 5), (12, 8)])
def test_a_study_starts_from_the_last_version_of_one_that_was_stopped_in_mid_round(scripted, sites, quorum):
    begin_a_round_that_waits(scripted, sites, quorum)
    stop = scripted.start("stop", command("study stop --kit operator --timeout 300s"))
    wait_for(lambda: "--now" in scripted.log("stop"), "the command to say what it waits for")
    scripted.write("notes/go", "")
    assert stop.wait(TIMEOUT_S) == 0
    assert (scripted.status()["finished"], scripted.status()["version"]) == (True, 1)
    wait_for(lambda: all(map(scripted.has_exited, scripted.sites)), "the agents to finish")
    assert not sites_that_refuse(scripted, 1, scripted.sites)


def test_no_study_starts_from_a_model_whose_round_was_cut_off_after_some_uploads(scripted):
    begin_a_round_that_waits(scripted, 4, 4)
    stop_and_wait(scripted)
    sign_second(scripted, scripted.model(0))
    assert REFUSAL in scripted.attempt(START).stderr


@pytest.mark.parametrize("are_agents_ended", [False, True])
def test_a_model_stays_taken_if_the_cluster_stops_a_round_whose_sum_it_has_forgotten(
    scripted, are_agents_ended
):
    """The nodes' disks and kits go back to the middle of the round."""
    begin_a_round_that_waits(scripted, 4, 4)
    folders = [scripted.folder / f"{kind}-{node}" for kind in ("data", "node") for node in NODES]
    scripted.end(*(f"node-{node}" for node in NODES))
    for folder in folders:
        shutil.copytree(folder, folder.with_suffix(".old"))
    scripted.start_nodes()
    scripted.write("notes/go", "")
    wait_for(lambda: scripted.audit("saved"), "the version")
    scripted.end(*scripted.sites * are_agents_ended)
    scripted.end(*(f"node-{node}" for node in NODES))
    for folder in folders:
        lose_memory(folder)
        shutil.rmtree(folder)
        folder.with_suffix(".old").rename(folder)
    scripted.forget_versions("operator")
    for node in NODES:
        scripted.start_node(node, "--trust-disk")
    scripted.operate("cluster wait")
    stop_and_wait(scripted)
    assert (are_agents_ended or "the study has ended" in scripted.log("s0")) and not scripted.audit("saved")
    sign_second(scripted, scripted.model(0))
    assert REFUSAL in scripted.attempt(START).stderr


def test_the_sites_still_refuse_a_model_on_which_the_finished_study_opened_a_sum(piloted):
    """With negative zeros, the cluster does not recognize it."""
    sign_second(piloted, {"w": -piloted.model(0)["w"]})
    piloted.attempt(START, check=True)
    piloted.start_agents(*piloted.sites[:3], options="--study second")
    wait_for(lambda: piloted.audit("withdrew"), "a withdrawal")
    assert {line["cause"] for line in piloted.audit("withdrew")} == {"same_model"}
    assert not list(piloted.folder.glob("notes/second-*")), "a trainer was given the model"


@pytest.mark.parametrize("way_back", ["restore", "restore_and_waiver", "new_cluster", "lagging_disk"])
def test_the_sites_still_refuse_a_model_whose_opened_sum_was_lost_with_the_cluster(scripted, way_back):
    scripted.open(samples=[100] * 4)
    assert scripted.sign()
    scripted.launch()
    scripted.operate("cluster backup backup")
    if way_back == "lagging_disk":
        wait_for(lambda: (scripted.ask_afresh(3, "status") or {}).get("paused"), "node 3 to have the study")
        wait_for((scripted.folder / "data-3/models" / scripted.versions()[0]).exists, "its first model")
        scripted.end("node-3")
    scripted.advance(1)
    first = scripted.model(0)
    scripted.end(*scripted.sites)
    if way_back == "new_cluster":
        found_another_cluster(scripted)
        scripted.attempt(START, check=True)
    elif way_back == "lagging_disk":
        scripted.lose(1, 2)
        scripted.accept_loss(1, 2)
        scripted.forget_versions("operator")
        for node in NODES:
            scripted.start_node(node, "--trust-disk" if node == 3 else "")
        scripted.operate("cluster wait")
    else:
        scripted.restore()
    if way_back == "restore_and_waiver":
        scripted.waive()
    scripted.operate("study stop --now")
    for site in scripted.sites:
        (scripted.folder / f"{site}.state").rename(scripted.folder / f"{site}.pilot")
    sign_second(scripted, first)
    scripted.attempt(START, check=True)
    scripted.start_agents(*scripted.sites[:3], options="--study second")
    wait_for(lambda: scripted.audit("withdrew") or scripted.audit("accepted"), "the second study's round")
    assert not scripted.audit("accepted"), "the sites sent a second update for that model"
    assert {line["cause"] for line in scripted.audit("withdrew")} == {"same_model"}


def repeat_a_forgotten_sum(scripted: Scripted, samples, quorum, unaware, idle=()) -> None:
    """The `unaware` sites miss a sum's opening, and join a second study once the cluster has forgotten it."""
    waits = f'task.study == "test" and site >= {len(unaware)} and not os.path.exists("notes/go")'
    held = f'while {waits}: __import__("time").sleep(0.1)'
    absent = f'if task.study == "test" and site >= {quorum}: continue'
    scripted.open(f"if site not in {idle}: {SMALL_STEPS}\n{held}\n{absent}", samples=[*samples, 30])
    *sites, newcomer = scripted.sites
    assert scripted.sign(sites=sites, invite=len(sites), quorum=quorum, clip_norm="none")
    scripted.operate("study start study.toml --charter charter.json")
    scripted.operate("study pause")
    scripted.start_agents(*sites)
    wait_for(lambda: scripted.status()["sites_online"] == len(sites), "the sites")
    wait_for(lambda: (scripted.ask_afresh(3, "status") or {}).get("paused"), "node 3 to have the study")
    wait_for((scripted.folder / "data-3/models" / scripted.versions()[0]).exists, "its first model")
    first = scripted.model(0)
    scripted.end("node-3")
    scripted.allow(1)
    wait_for(lambda: len(scripted.audit("accepted")) == len(unaware), "the first uploads")
    scripted.end(*unaware)
    scripted.write("notes/go", "")
    wait_for(lambda: scripted.audit("saved"), "the version")
    scripted.end(*sites)
    scripted.lose(1, 2)
    scripted.accept_loss(1, 2)
    scripted.forget_versions("operator")
    for node in NODES:
        scripted.start_node(node, "--trust-disk" if node == 3 else "")
    scripted.operate("cluster wait")
    scripted.operate("study stop --now")
    for site in sites:
        (scripted.folder / f"{site}.state").rename(scripted.folder / f"{site}.pilot")
    sign_second(scripted, first, accepted_risks=["dominant_site"])
    scripted.attempt(START, check=True)
    scripted.start_agents(*[*unaware, "s4", newcomer][:3], options="--study second")
    wait_for(lambda: scripted.audit("withdrew") or scripted.audit("saved"), "the second study's round")


@pytest.mark.parametrize(
    ("samples", "unaware"), [([200, 200, 1500, 30, 30, 30], ["s0", "s1"]), ([400, 400, 3000, 30, 30], ["s0"])]
)
def test_sites_that_missed_a_forgotten_sum_keep_its_model_if_they_hid_a_heavy_site(
    scripted, samples, unaware
):
    repeat_a_forgotten_sum(scripted, samples, 4, unaware)
    assert not scripted.audit("saved"), "the sites sent a second update for that model"
    assert {line["cause"] for line in scripted.audit("withdrew")} == {"same_model"}


def test_so_they_do_if_they_hid_the_only_other_site_that_moved(scripted):
    repeat_a_forgotten_sum(scripted, [100] * 9, 6, ["s0", "s1", "s2"], idle=(4, 5))
    assert not scripted.audit("saved"), "the sites sent a second update for that model"


def test_a_series_whose_runs_share_their_values_is_not_signed(alliance):
    for run in (1, 2):
        path = alliance.folder / f"first-{run}.safetensors"
        safetensors.numpy.save_file({"w": np.ones(4, np.float32)}, path, {"run": str(run)})
    study.write(alliance.folder, SMALLEST_STUDY | {"runs": 2, "model": "first-{run}.safetensors"})
    signed = alliance.attempt("study sign study.toml --root root --out charter.json")
    assert signed.returncode != 0 and "runs 1 and 2 start from the same model" in signed.stderr


@pytest.mark.parametrize(("pilot_has_sums", "version"), [(False, 0), (True, 0), (True, 1)])
def test_named_sums_do_not_make_the_same_values_another_model(scripted, pilot_has_sums, version):
    sums = {"sums": {"cases": {"limit": 1e6}}}
    scripted.open(SMALL_STEPS + "\ntask.add(cases=20 + site)" * pilot_has_sums)
    scripted.play(2, rounds=2, **(sums if pilot_has_sums else {}))
    trained_on, last = ({"w": scripted.model(it)["w"]} for it in (version, 2))
    for terms in sums, {}:
        sign_second(scripted, trained_on, **terms)
        assert REFUSAL in scripted.attempt(START).stderr
    sign_second(scripted, last, **sums)
    if pilot_has_sums:
        # A site that enrolled later would be all that the two studies' totals differ in.
        assert "the same named sums" in scripted.attempt(START).stderr
        sign_second(scripted, last, sites=scripted.sites, **sums)
    scripted.attempt(START, check=True)


@known_issue("nearly-equal-models")
def test_a_second_study_does_not_start_from_the_same_values_but_one(piloted):
    first = piloted.model(0)
    first["w"][0] += 1e-6
    sign_second(piloted, first)
    promise(piloted.attempt(START).returncode != 0, "one changed value has passed the rule")


def test_of_two_studies_that_start_at_once_from_the_same_values_one_is_refused(scripted):
    scripted.open()
    starts = []
    for attempt in range(3):
        draws = np.random.default_rng(attempt)
        first = {"body": draws.random(500_000, np.float32), "head": draws.random(1000, np.float32)}
        for name, terms in (f"all{attempt}", {}), (f"body{attempt}", {"frozen": ["head"]}):
            assert scripted.sign(first, name=name, **terms)
            (folder := scripted.folder / name).mkdir()
            for file in "study.toml", "charter.json", SMALLEST_STUDY["model"]:
                shutil.move(scripted.folder / file, folder)
            starts.append(
                START.replace("study.toml", f"{name}/study.toml").replace("charter.j", f"{name}/charter.j")
            )
    with ThreadPoolExecutor(len(starts)) as pool:
        refused = [REFUSAL in reply.stderr for reply in pool.map(scripted.attempt, starts)]
    assert [sum(refused[pair : pair + 2]) for pair in (0, 2, 4)] == [1, 1, 1]
    assert len(scripted.audit("study_started")) == 3
