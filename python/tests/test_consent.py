"""A hospital consents to charters, whatever their names look like, and nothing takes its place or kit."""

import sys

import numpy as np
import pytest

import wardround
from alliance import SITES, Alliance, command
from cluster import TIMEOUT_S, wait_for

AGENT = f"site --kit a --state a.state --study {{}} -- {sys.executable} train.py"


def sign(alliance: Alliance, out: str, **changes) -> None:
    """Leaves the study file in `{out}.toml`, and the charter in `{out}.json`."""
    for run in range(1, changes.get("runs", 0) + 1):
        wardround.save_model({"w": np.full(4, run, np.float32)}, alliance.folder / f"first-{run}.safetensors")
        changes["model"] = "first-{run}.safetensors"
    alliance.write_study(**changes)
    (alliance.folder / "study.toml").rename(alliance.folder / f"{out}.toml")
    alliance.run(f"study sign {out}.toml --root root --out {out}.json")


def approve(alliance: Alliance, name: str, as_release_0_4: bool = False, **changes) -> None:
    sign(alliance, out := f"{name}-of-{changes.get('runs', 0)}", name=name, **changes)
    alliance.run(f"approve {out}.json --kit a")
    for path in (alliance.folder / "a").glob("approved-*") if as_release_0_4 else []:
        path.write_text(path.read_text().splitlines()[0] + "\n")


def approved(alliance: Alliance) -> list[str]:
    return sorted(path.name.removeprefix("approved-") for path in (alliance.folder / "a").glob("approved-*"))


def complaint(alliance: Alliance, line: str) -> str:
    """Of a command that must fail by itself, where an agent that is wrongly started would run for ever."""
    run = alliance.attempt(line, under=["timeout", "60"])
    assert run.returncode == 1, run.stdout + run.stderr
    return run.stderr


either_release = pytest.mark.parametrize("as_release_0_4", [False, True])


@either_release
def test_a_withdrawal_covers_the_study_and_the_series_of_that_name_and_no_other_study(
    alliance, as_release_0_4
):
    alliance.admit("a")
    for name, runs in [("sweep", {}), ("sweep", {"runs": 2}), ("sepsis", {}), ("sepsis-2", {})]:
        approve(alliance, name, as_release_0_4, **runs)
    assert "both a study and a series" in complaint(alliance, AGENT.format("sweep"))
    assert alliance.run("approve --withdraw sweep --kit a")["withdrawn"] == ["sweep", "sweep-1", "sweep-2"]
    alliance.run("approve --withdraw sepsis --kit a")
    assert approved(alliance) == ["sepsis-2"]


def test_a_study_whose_name_ends_in_a_number_is_no_run_of_a_series(alliance):
    alliance.admit("a")
    approve(alliance, "sepsis-1")
    for line in (AGENT.format("sepsis"), "approve --withdraw sepsis --kit a"):
        assert "has not approved a study called sepsis" in complaint(alliance, line)


@pytest.mark.parametrize("other", ["sepsis", "hiv"])
def test_a_service_that_waited_for_a_withdrawn_study_takes_no_other_by_itself(alliance, other):
    def is_waiting(line: str, name: str) -> bool:
        agent = alliance.start(name, command(line), SITE="a")
        wait_for(lambda: agent.poll() is not None or "waiting for an inv" in alliance.log(name), "the agent")
        agent.kill()
        return agent.wait() != 1

    alliance.start_nodes()
    alliance.operate("cluster wait")
    alliance.enrol()
    approve(alliance, "hiv")
    assert is_waiting(service := AGENT.replace("--study {} ", ""), "first")
    alliance.run("approve --withdraw hiv --kit a")
    sign(alliance, "second", name=other, rounds=7)
    alliance.run("approve second.json --kit a")
    assert is_waiting(service, "again") == (other == "hiv")
    assert ("--study sepsis" in alliance.log("again")) == (other == "sepsis")
    assert is_waiting(AGENT.format(other), "told") and is_waiting(service, "last")


def test_an_old_approval_of_such_a_study_gives_it_no_update_from_another_studys_agent(mishaps):
    mishaps.start_nodes()
    mishaps.enrol_sites(SITES)
    approve(mishaps, "sepsis-2", as_release_0_4=True)
    mishaps.operate("study start sepsis-2-of-0.toml --charter sepsis-2-of-0.json")
    (mishaps.folder / "sepsis-2-of-0.json").rename(mishaps.folder / "charter.json")
    mishaps.start_agents("b", "c")
    assert mishaps.start("a", command(AGENT.format("sepsis")), SITE="a").wait(TIMEOUT_S) == 1
    assert "no run of the series sepsis" in mishaps.log("a") and not mishaps.given("a")


@either_release
def test_a_series_that_is_signed_again_leaves_no_run_of_the_old_one_approved(alliance, as_release_0_4):
    alliance.admit("a")
    approve(alliance, "sweep", as_release_0_4, runs=3)
    approve(alliance, "sweep", runs=2)
    assert approved(alliance) == ["sweep-1", "sweep-2"]


@pytest.mark.parametrize(
    "others", [["sepsis-2025", "sepsis-2026"], ["sepsis-19"], ["sepsis-3"], ["sepsis-19", "sepsis-20"]]
)
def test_approving_a_series_ends_no_old_approval_of_a_study_whose_name_ends_in_a_number(alliance, others):
    alliance.admit("a")
    for other in others:
        approve(alliance, other, as_release_0_4=True)
    for _ in range(2):
        approve(alliance, "sepsis", runs=2)
    assert alliance.run("approve --withdraw sepsis --kit a")["withdrawn"] == ["sepsis-1", "sepsis-2"]
    assert approved(alliance) == others


@pytest.mark.parametrize("is_a_run", [True, False])
def test_such_an_approval_ends_only_if_its_charter_turns_out_to_be_a_run_of_the_old_series(mishaps, is_a_run):
    mishaps.start_nodes()
    mishaps.enrol_sites(SITES)
    if is_a_run:
        approve(mishaps, "sepsis", as_release_0_4=True, runs=3)
        for run in (1, 2):
            mishaps.run(f"approve --withdraw sepsis-{run} --kit a")
    else:
        approve(mishaps, "sepsis-3", as_release_0_4=True)
    old, option = ("sepsis-of-3", "--run 3") if is_a_run else ("sepsis-3-of-0", "")
    mishaps.operate(f"study start {old}.toml --charter {old}.json {option}")
    approve(mishaps, "sepsis", runs=2)
    (mishaps.folder / f"{old}.json").rename(mishaps.folder / "charter.json")
    mishaps.start_agents("b", "c", options="--study sepsis-3")
    agent = mishaps.start("a", command(AGENT.format("sepsis-3")), SITE="a")
    wait_for(lambda: agent.poll() is not None or mishaps.given("a"), "the invitation")
    assert bool(mishaps.given("a")) == ("sepsis-3" in approved(mishaps)) == (not is_a_run)


def test_nor_does_it_beside_an_old_study_with_the_name_of_the_series(alliance):
    alliance.admit("a")
    for other in ("sepsis", "sepsis-7"):
        approve(alliance, other, as_release_0_4=True)
    for _ in range(2):
        approve(alliance, "sepsis", runs=2)
    assert "sepsis-7" in approved(alliance)


def test_a_limit_that_does_not_fit_on_the_disk_leaves_the_budget_as_it_was(alliance):
    alliance.admit("a")
    before = alliance.run("budget --kit a --epsilon 8")
    room = (alliance.folder / "a/budget-records.jsonl").stat().st_size + 80
    under = ["sh", "-c", f'trap "" XFSZ; exec prlimit --fsize={room} "$@"', "sh"]
    refused = alliance.attempt("budget --kit a --epsilon 1", under=under)
    assert "cannot use the privacy budget" in refused.stderr
    assert alliance.run("budget --kit a") == before


def test_showing_a_series_names_the_runs_that_are_still_approved(alliance):
    alliance.admit("a")
    approve(alliance, "sweep", runs=2)
    alliance.run("approve --withdraw sweep-1 --kit a")
    show = "approve sweep-of-2.json --kit a --show"
    assert alliance.run(show)["approved"] and "only for sweep-2" in alliance.attempt(show).stdout


def test_a_budget_is_judged_against_all_the_runs_of_a_series(alliance):
    alliance.admit("a")
    alliance.run("budget --kit a --epsilon 3.2 --unit hospital")
    sign(alliance, "sweep", runs=3, privacy={"unit": "hospital", "epsilon": 3, "delta": 1e-6, "clip": 0.01})
    assert "leaves room for only" in alliance.attempt("approve sweep.json --kit a", check=True).stdout


def test_the_uploads_made_in_one_run_are_charged_to_no_other(alliance):
    alliance.admit("a")
    sign(alliance, "sweep", runs=2, privacy={"unit": "hospital", "epsilon": 3, "delta": 1e-6, "clip": 0.01})
    assert "one for each run" in complaint(alliance, "approve sweep.json --kit a --uploads-made 2")
    alliance.run("approve sweep.json --kit a --uploads-made 2,0")
    assert [run["uploads"] for run in alliance.run("budget --kit a")[0]["studies"]] == [2, 0]


def test_the_agents_of_a_series_notice_that_a_restore_has_taken_back_a_finished_run(mishaps):
    mishaps.start_nodes()
    mishaps.enrol_sites(SITES)
    sign(mishaps, "charter", runs=2)
    mishaps.operate("study start charter.toml --charter charter.json --run 1")
    mishaps.operate("cluster backup backup")
    mishaps.start_agents(*SITES, options="--study test")
    wait_for(lambda: all("study=test-2" in mishaps.log(site) for site in SITES), "the end of run 1")
    mishaps.restore()
    assert [mishaps.processes[site].wait(TIMEOUT_S) for site in SITES] == [1, 1, 1]
    assert "a.state/test-1" in mishaps.run("enrol accept-restore --state a.state")["evidence"]
    assert mishaps.run("report --kit a --offline")["studies"]["test-1"]["bytes_sent"]["masked_updates"] > 0


def test_so_they_do_if_the_next_run_was_started_before_the_backup(mishaps):
    mishaps.start_nodes()
    mishaps.enrol_sites(SITES)
    sign(mishaps, "charter", runs=2)
    for run in (1, 2):
        mishaps.operate(f"study start charter.toml --charter charter.json --run {run}")
    mishaps.operate("study pause --study test-2")
    mishaps.operate("cluster backup backup")
    mishaps.start_agents(*SITES, options="--study test")
    wait_for(lambda: all("study=test-2" in mishaps.log(site) for site in SITES), "the end of run 1")
    mishaps.restore()
    assert [mishaps.processes[site].wait(TIMEOUT_S) for site in SITES] == [1, 1, 1]
    assert "a.state/test-1" in mishaps.run("enrol accept-restore --state a.state")["evidence"]


def test_an_admission_of_another_alliance_or_member_leaves_a_kit_as_it_is(alliance):
    alliance.admit("a")
    alliance.run("alliance create --root other --node https://127.0.0.1:1")
    kit = alliance.folder / "a"
    before = {path: path.read_bytes() for path in kit.iterdir()}
    for root, name, why in [("other", "a", "another root key"), ("root", "b", "the kit of a")]:
        alliance.run(f"enrol request --kit a --name {name} --out second.request")
        alliance.run(f"alliance admit second.request --root {root} --out second.admission")
        assert why in complaint(alliance, "enrol accept second.admission --kit a")
        assert {path: path.read_bytes() for path in kit.iterdir()} == before


def test_consent_can_be_withdrawn_from_a_kit_that_does_not_load(alliance):
    alliance.admit("a")
    approve(alliance, "sepsis")
    (alliance.folder / "a/cluster.toml").write_text("pinned = True")
    alliance.run("approve --withdraw sepsis --kit a")
    assert not approved(alliance)


def test_a_second_key_takes_a_members_name_only_if_the_root_and_the_operator_say_so(alliance):
    alliance.start_nodes()
    alliance.enrol()
    key = alliance.run("enrol request --kit other --name a --out other.request")["key"]
    admit = f"alliance admit other.request --expect-key {key} --root root --out other.admission"
    assert "--new-key a" in complaint(alliance, admit) and not (alliance.folder / "other.admission").exists()
    alliance.run(f"{admit} --new-key a")
    assert "roster revoke a" in complaint(alliance, "roster add other.admission --kit operator")
    alliance.run("status --kit a")
    alliance.operate("roster revoke a")
    alliance.operate("roster add other.admission")
    assert alliance.operate("roster list")[0]["membership"]["key"] == key


def test_an_old_admission_undoes_no_renewal(alliance):
    alliance.start_nodes()
    alliance.enrol("--member-for 30days")
    alliance.run("alliance admit a.request --root root --out renewed.admission")
    alliance.operate("roster add renewed.admission")
    renewed = alliance.operate("roster list")[0]["membership"]
    alliance.admit("d")
    assert alliance.operate("roster add a.admission d.admission") == {"added": 1, "kept": ["a"]}
    assert alliance.operate("roster list")[0]["membership"] == renewed
    alliance.operate("roster add a.admission --shorten")
    assert alliance.operate("roster list")[0]["membership"]["not_after"] < renewed["not_after"]


def test_a_setting_cannot_move_the_cursor_over_the_terms(alliance):
    alliance.admit("a")
    sign(alliance, "charter", settings={"note": "Zürich \x9b9A\x9b2K \u202e"})
    terms = alliance.attempt("approve charter.json --kit a --show", check=True).stdout
    assert terms.replace("\n", "").isprintable() and '{"note":"Zürich ' in terms


def test_the_least_quorum_of_a_policy_holds_for_the_pooled_figures_too(alliance):
    for site in "ab":
        alliance.admit(site)
        (alliance.folder / site / "policy.toml").write_text("least_quorum = 4")
    sign(alliance, "charter", invite=4, quorum=4, disclosure={"shown_sites": ["b"]})
    assert "over as few as 3 hospitals" in complaint(alliance, "approve charter.json --kit a")
    assert alliance.run("approve charter.json --kit b")["approved"]
