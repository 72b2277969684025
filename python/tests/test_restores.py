"""What sites, readers and figures show after `cluster restore`."""

import json
import re
import signal
from types import SimpleNamespace

import pytest

from agent import ROOT
from alliance import NODES, SITES, command
from cluster import wait_for
from mishaps import UNPRIVILEGED, Mishaps
from watched import fetch

# It is given each model and sends no update, so it has no receipt by which it could notice a restore.
ONLOOKER = "d"
# The second sleeps until the restored audit log is longer than the one that it has read.
DASHBOARDS = "watching", "sleeping"


def lose_versions(mishaps: Mishaps, **changes) -> None:
    """Takes a backup, and goes on until the onlooker has been given a later version."""
    mishaps.write(f"skip-{ONLOOKER}")
    mishaps.begin([*SITES, ONLOOKER], expected_training_s=40, **changes)
    mishaps.advance(1)
    mishaps.operate("cluster backup backup")
    while max(mishaps.given(ONLOOKER), default=0) <= 1:
        mishaps.advance(1)


@pytest.fixture(scope="module")
def history(tmp_path_factory):
    """A restored cluster that has overtaken the lost one while the onlooker was away."""
    with Mishaps(tmp_path_factory.mktemp("restored")) as mishaps:
        mishaps.write("report")
        lose_versions(mishaps, metrics={"level": "mean"}, exact_metrics=True, disclosure={"least_cell": 1})
        # The restore's own lines must not push every new version past the lines that the dashboard has read.
        mishaps.advance(6)
        for role in ("reader", "auditor"):
            mishaps.run(f"alliance issue {role} {role} --root root --out {role}")
        views = {name: start_dashboard(mishaps, name) for name in DASHBOARDS}
        shown = levels(mishaps).keys()
        wait_for(lambda: all(view().keys() == shown for view in views.values()), "the dashboards")
        mishaps.processes["sleeping"].send_signal(signal.SIGSTOP)
        lost = SimpleNamespace(versions=mishaps.versions("reader"), saved=mishaps.audit("saved"))
        mishaps.end(ONLOOKER)
        mishaps.write("step", "0.2")
        mishaps.restore()
        mishaps.waive()
        mishaps.advance_after_restore(len(lost.versions) + 1)
        mishaps.processes["sleeping"].send_signal(signal.SIGCONT)
        yield SimpleNamespace(mishaps=mishaps, lost=lost, views=views)


def start_dashboard(mishaps: Mishaps, name: str):
    """Returns a function that gives the metric as the dashboard shows it, by version."""
    mishaps.start(name, command("dashboard --kit auditor"))
    address, token = wait_for(lambda: re.search(r"(http://\S+)#(\S+)\n", mishaps.log(name)), "it").groups()
    _, session = fetch(f"{address}api/sign-in", token.encode())

    def view() -> dict[int, float]:
        cluster = json.loads(fetch(f"{address}api/view", Authorization=f"Bearer {session}")[1])["cluster"]
        return {it["version"]: it["named"]["level"] for it in cluster["history"]["curve"]} if cluster else {}

    return view


def levels(mishaps: Mishaps) -> dict[int, float]:
    """The metric as the audit log has it, by the version that was measured."""
    rows = mishaps.attempt("metrics --kit operator --json --timeout 300s", check=True).stdout.splitlines()
    return {row["version"] - 1: row["level"] for row in map(json.loads, rows)}


def renamed(before: dict[int, str], after: dict[int, str]) -> list[int]:
    return [number for number in before if after.get(number, before[number]) != before[number]]


def test_a_versions_number_never_names_a_second_model(history):
    numbers = renamed(history.lost.versions, history.mishaps.versions())
    assert not numbers, f"versions {numbers} now have other hashes"


def test_a_reader_that_saw_a_lost_version_is_told(history):
    for line in ("model list", "model get --out got", "model get --version 1 --out got"):
        run = history.mishaps.attempt(f"{line} --kit reader --timeout 300s")
        assert run.returncode != 0 and f"shown version {max(history.lost.versions)} " in run.stderr
        assert not run.stdout and not (history.mishaps.folder / "got").exists()
    history.mishaps.forget_versions("reader")
    assert history.mishaps.versions("reader") == history.mishaps.versions()


def test_a_reader_whose_kit_is_read_only_is_told_of_the_restore(history):
    mishaps = history.mishaps
    mishaps.run("alliance issue reader read-only --root root --out read-only")
    (mishaps.folder / "read-only").chmod(0o500)
    mishaps.callback((mishaps.folder / "read-only").chmod, 0o700)
    for line in ("model list", "model get --out newest"):
        run = mishaps.attempt(f"{line} --kit read-only --timeout 300s", under=UNPRIVILEGED)
        assert run.returncode == 0 and "restored from a backup" in run.stderr, run.stderr


def test_the_lost_numbers_are_logged_and_the_versions_on_both_sides_of_them_are_served(history):
    mishaps = history.mishaps
    (gap,), versions = mishaps.audit("versions_lost"), mishaps.versions()
    assert gap["after"] == 1 and gap["version"] > max(history.lost.versions)
    assert list(versions) == [0, 1, *range(gap["version"], max(versions) + 1)]
    assert versions[gap["version"]] == versions[1]
    for number in (1, gap["version"], max(versions)):
        assert mishaps.operate(f"model get --version {number} --out fetched")["hash"] == versions[number]
    assert "lost" in mishaps.attempt("model get --version 2 --out fetched --kit operator").stderr
    assert mishaps.status()["rounds"] == gap["version"] + 999
    assert mishaps.operate("cluster backup second-backup")["versions"] == len(versions)
    mishaps.run("audit verify second-backup/audit.jsonl --kit operator")


def test_a_trainers_step_goes_on_from_the_backup_while_its_version_jumps(history):
    (gap,) = history.mishaps.audit("versions_lost")
    logs = "".join(history.mishaps.log(site) for site in SITES)
    assert f"given version {gap['version'] + 1} at step 2\n" in logs


def test_the_loss_of_all_disks_costs_exactly_the_versions_after_the_backup(history):
    kept = history.mishaps.versions().items() & history.lost.versions.items()
    assert sorted(number for number, _ in kept) == [0, 1] and max(history.lost.versions) > 1


@pytest.mark.parametrize("name", DASHBOARDS)
def test_a_dashboard_that_ran_through_a_restore_shows_the_figures_of_the_audit_log(history, name):
    logged, view = levels(history.mishaps), history.views[name]
    wait_for(lambda: max(logged) in view(), "the dashboard to show the newest version")
    assert view() == logged


def test_the_report_does_not_deny_updates_that_were_counted_in_lost_versions(history):
    rounds = history.mishaps.run("report --kit a --timeout 300s")["studies"]["test"]["rounds"]
    outcomes = {line["round"]: rounds[str(line["round"])]["outcome"] for line in history.lost.saved}
    assert "not_accepted" not in outcomes.values(), f"the site was counted in each of {outcomes}"


def test_a_site_that_saw_a_lost_version_stops_although_it_returns_after_the_numbers_have_caught_up(history):
    mishaps = history.mishaps
    tasks = len(mishaps.given(ONLOOKER))
    mishaps.start_agents(ONLOOKER)
    mishaps.operate("study resume")
    wait_for(lambda: mishaps.has_exited(ONLOOKER) or len(mishaps.given(ONLOOKER)) > tasks, "the site to act")
    mishaps.operate("study pause")
    assert mishaps.has_exited(ONLOOKER), "it trains on the new history, without its hospital's consent"


def test_a_running_site_that_saw_a_lost_version_stops_although_no_round_can_start(mishaps):
    lose_versions(mishaps)
    mishaps.end(*SITES)
    mishaps.restore()
    wait_for(lambda: mishaps.has_exited(ONLOOKER), "the site to stop")
    mishaps.run(f"enrol accept-restore --state {ONLOOKER}.state")


def test_a_site_stops_over_a_lost_receipt_alone_and_a_site_that_lost_nothing_goes_on(mishaps):
    mishaps.begin(quorum=len(SITES), expected_training_s=40)
    mishaps.advance(1)
    mishaps.operate("cluster backup backup")
    first, *others = SITES
    for site in others:
        mishaps.write(f"hold-{site}")
    mishaps.allow(1)
    receipts = mishaps.folder / f"{first}.state/receipts.jsonl"
    last_round = mishaps.audit("saved")[-1]["round"]
    wait_for(lambda: f'\\"round\\":{last_round + 1},' in receipts.read_text(), "a receipt of the next round")
    mishaps.restore()
    wait_for(lambda: mishaps.has_exited(first), "the site to stop")
    for site in others:
        (mishaps.folder / f"hold-{site}").unlink()
    mishaps.waive()
    mishaps.advance_after_restore(1)
    stopped = [site for site in SITES if list((mishaps.folder / f"{site}.state").glob("before-restore-*"))]
    assert stopped == [first]


def test_no_round_number_is_used_twice_although_one_backup_is_restored_twice(mishaps):
    mishaps.begin()
    mishaps.operate("cluster backup backup")
    mishaps.restore()
    mishaps.waive()
    mishaps.renew_teams()
    mishaps.advance_after_restore(1)
    used = mishaps.audit("saved")[-1]["round"]
    mishaps.restore()
    last = mishaps.status()["round"]
    assert last >= used, f"round {used} has been played, and the next is {last + 1}"


def test_the_log_of_a_private_study_verifies_after_a_backup_from_the_middle_of_a_round_is_restored(mishaps):
    mishaps.write("validate.sh", "while [ -e hold ]; do touch held; sleep 0.1; done")
    mishaps.write("hold")
    mishaps.node_options = "--validate 'sh validate.sh'"
    privacy = {"unit": "hospital", "epsilon": 50, "delta": 1e-5, "clip": 1.0}
    mishaps.begin(rounds=20, expected_training_s=2, privacy=privacy)
    mishaps.allow(1)
    wait_for((mishaps.folder / "held").exists, "a round to have all its uploads")
    mishaps.operate("cluster backup backup")
    mishaps.run("audit verify backup/audit.jsonl --kit operator")
    mishaps.lose(*NODES)
    (mishaps.folder / "hold").unlink()
    mishaps.restore()
    mishaps.waive()
    mishaps.advance_after_restore(1)
    # The log cannot know how many uploads it has lost.
    assert mishaps.status()["privacy"]["epsilon_spent"] == mishaps.audit("saved")[-1]["epsilon_spent"] == 50
    mishaps.write(
        "audit.jsonl", mishaps.attempt("audit export --kit operator --timeout 300s", check=True).stdout
    )
    verdict = mishaps.attempt("audit verify audit.jsonl --kit operator")
    assert verdict.returncode == 0, verdict.stderr


def test_the_documented_rotation_works_after_a_backup_that_was_taken_beside_the_study(mishaps):
    anchor = re.search(r"--checkpoint /backups/sepsis/([\w.]+)", (ROOT / "docs/operations.md").read_text())[1]
    mishaps.begin()
    mishaps.operate("cluster backup backup")
    # As if the study had saved a version between the copying of the ledger and that of the audit log.
    mishaps.advance(1)
    mishaps.write(
        "backup/audit.jsonl", mishaps.attempt("audit export --kit operator --timeout 300s", check=True).stdout
    )
    mishaps.end(*SITES)
    mishaps.lose(*NODES)
    mishaps.run(
        f"alliance rotate-key --root root --nodes 1,2,3 --checkpoint backup/{anchor} --out rotation.json"
    )
    for node in NODES:
        mishaps.run(f"enrol accept-rotation rotation.json --kit node-{node}")
    mishaps.restore()
    step_6 = mishaps.attempt("cluster rotate-key rotation.json --kit operator --timeout 300s")
    assert step_6.returncode == 0, step_6.stderr


def test_a_study_that_was_started_after_the_backup_uses_no_number_again(mishaps):
    mishaps.start_nodes()
    mishaps.operate("cluster wait")
    mishaps.operate("cluster backup backup")
    mishaps.enrol_sites(SITES)
    mishaps.start_study(rounds=2)
    mishaps.start_agents(*SITES)
    mishaps.wait_for_version(2)
    lost = mishaps.audit("saved")[-1]
    wait_for(lambda: all(map(mishaps.has_exited, SITES)), "the agents to finish")
    mishaps.restore()
    for site in SITES:
        mishaps.operate(f"roster add {site}.admission")
    mishaps.operate("study start study.toml --charter charter.json")
    mishaps.waive()
    mishaps.renew_teams()
    status = mishaps.status()
    assert status["version"] > lost["version"] and status["round"] > lost["round"]
    mishaps.start_agents(*SITES)
    wait_for(lambda: all(map(mishaps.has_exited, SITES)), "the agents to stop")
    for site in SITES:
        mishaps.run(f"enrol accept-restore --state {site}.state")
    mishaps.start_agents(*SITES)
    wait_for(lambda: mishaps.status()["finished"], "the study to finish")
    assert mishaps.status()["version"] == status["rounds"] == status["version"] + 2
    mishaps.operate("cluster backup second-backup")
    mishaps.run("audit verify second-backup/audit.jsonl --kit operator")
