"""Admitting, renewing and watching many hospitals, with one command for all of them."""

import json
import time
import urllib.error
import urllib.request

import pytest

from alliance import SITES, free_port
from cluster import wait_for


def test_a_folder_of_requests_is_admitted_against_a_list_and_added_in_one_command(mishaps):
    keys = request(mishaps, *SITES)
    (mishaps.folder / "requests/.DS_Store").write_bytes(b"\0")
    rows = [
        f"{site};{keys[site]};{region}" for site, region in zip(SITES, ["north", "", "south"], strict=True)
    ]
    mishaps.write("sites.csv", "\r\n".join(["\ufeffName;Key;Region", *rows]))
    mishaps.run("alliance admit requests --list sites.csv --region other --root root --out admissions")
    for site in SITES:
        mishaps.run(f"enrol accept admissions/{site}.admission --kit {site}")
    mishaps.start_nodes()
    assert mishaps.operate("roster add admissions") == {"added": 3}
    assert [site["membership"]["region"] for site in roster(mishaps).values()] == ["north", "other", "south"]
    mishaps.start_study()
    mishaps.start_agents(*SITES)
    mishaps.finish()


@pytest.mark.parametrize(
    ("rows", "cause"),
    [
        (["a,{a}", "b,{a}"], "the request of b is for another key"),
        (["a,{a}"], "asks for b, which is not in the list"),
        (["a,{a}", "b,{b}", "c,{b}"], "c and 0 more of the listed sites have no request"),
    ],
)
def test_nobody_is_admitted_unless_the_list_and_the_requests_agree(mishaps, rows, cause):
    mishaps.write("sites.csv", "\n".join(["name,key", *rows]).format(**request(mishaps, "a", "b")))
    run = mishaps.attempt("alliance admit requests --list sites.csv --root root --out admissions")
    assert run.returncode != 0 and cause in run.stderr
    assert not (mishaps.folder / "admissions").exists() and not list(mishaps.folder.glob("root/admitted-*"))


def test_a_request_in_a_folder_cannot_take_a_members_name_unnoticed(mishaps):
    mishaps.admit("a")
    request(mishaps, "b")
    mishaps.run("enrol request --kit impostor --name a --out requests/late.request")
    run = mishaps.attempt("alliance admit requests --root root --out admissions")
    assert "a is a member with another key" in run.stderr and not (mishaps.folder / "admissions").exists()


def test_running_agents_outlast_their_first_memberships_with_no_step_at_the_hospital(mishaps):
    mishaps.start_nodes()
    mishaps.operate("cluster wait")
    for site in [*SITES, "revoked"]:
        mishaps.admit(site, "--member-for 20s --region north")
        mishaps.operate(f"roster add {site}.admission")
    mishaps.operate("roster revoke revoked")
    mishaps.start_study(rounds=1000)
    mishaps.operate("study pause")
    mishaps.start_agents(*SITES)
    before = roster(mishaps)
    mishaps.write("roster.json", json.dumps(list(before.values())))
    # A root that admitted its sites with an earlier release has no record of them.
    (mishaps.folder / "root/admitted-a.json").unlink()

    assert mishaps.run("alliance renew roster.json --root root --out renewed")["left_out"] == ["revoked"]
    assert mishaps.operate("roster add renewed") == {"added": 3}
    first_end_s = max(site["membership"]["not_after"] for site in before.values()) / 1000
    wait_for(lambda: time.time() > first_end_s + 1, "the first memberships to end")
    mishaps.advance(2)
    assert mishaps.audit("saved")[-1]["sites"] == list(SITES)
    assert {site["membership"]["region"] for site in roster(mishaps).values()} == {"north"}


def test_a_renewal_reaches_the_sites_that_the_latest_study_does_not_name(mishaps):
    mishaps.start_nodes()
    mishaps.enrol_sites([*SITES, "aside", "revoked"])
    mishaps.operate("roster revoke revoked")
    mishaps.write_study(name="few", sites=list(SITES))
    mishaps.run("study sign study.toml --root root --out charter.json")
    mishaps.operate("study start study.toml --charter charter.json")
    sites = roster(mishaps)
    assert list(sites) == ["a", "aside", "b", "c", "revoked"]
    assert sites["aside"]["absence"]["cause"] == "not_in_study"
    mishaps.write("roster.json", json.dumps(list(sites.values())))
    assert mishaps.run("alliance renew roster.json --root root --out renewed")["left_out"] == ["revoked"]
    assert mishaps.operate("roster add renewed") == {"added": 4}


def test_the_root_renews_no_key_that_it_did_not_admit_or_has_replaced(mishaps):
    mishaps.start_nodes()
    mishaps.enrol_sites(["a", "b"])
    sites = roster(mishaps)
    mishaps.write("roster.json", json.dumps(list(sites.values())))
    (mishaps.folder / "b").rename(mishaps.folder / "stolen")
    mishaps.admit("b", "--new-key b")
    assert mishaps.run("alliance renew roster.json --root root --out renewed")["left_out"] == ["b"]

    sites["a"]["membership"]["key"] = sites["b"]["membership"]["key"]
    mishaps.write("roster.json", json.dumps(list(sites.values())))
    run = mishaps.attempt("alliance renew roster.json --root root --out forged")
    assert "did not sign the membership of a" in run.stderr and not (mishaps.folder / "forged").exists()


def test_the_roster_says_why_each_site_is_offline(mishaps):
    mishaps.begin(sites=[*SITES, "gone"], quorum=3)
    mishaps.enrol_sites(["never", "closed", "elsewhere", "revoked"])
    mishaps.operate("roster revoke revoked")
    mishaps.end("gone")
    later = [time.strftime("%H:%M", time.localtime(time.time() + hours * 3600)) for hours in (5, 6)]
    mishaps.write("closed/policy.toml", f'hours = ["{later[0]}-{later[1]}"]')
    mishaps.start_agents("closed")
    mishaps.write_study(name="next")
    mishaps.run("study sign study.toml --root root --out charter.json")
    mishaps.start_agents("elsewhere")

    def causes() -> dict:
        offline = mishaps.operate("roster list --offline")
        return {
            it["membership"]["name"]: (it["absence"]["cause"], bool(it["absence"]["last_call"]))
            for it in offline
        }

    expected = {
        "gone": ("silent", True),
        "never": ("silent", False),
        "closed": ("resting", True),
        "elsewhere": ("other_study", True),
        "revoked": ("shut_out", False),
    }
    wait_for(lambda: causes() == expected, f"the causes {expected}")
    assert "calls only for another study" in mishaps.attempt("roster list --kit operator").stdout


def test_an_agent_serves_its_health_and_metrics(mishaps):
    port = free_port()
    mishaps.start_nodes()
    mishaps.enrol_sites([*SITES, "watched"])
    mishaps.start_study(rounds=1000, invite=4, quorum=4)
    mishaps.operate("study pause")
    mishaps.start_agents(*SITES)
    mishaps.start_agents("watched", options=f"--monitor 127.0.0.1:{port}")
    wait_for(lambda: get(port, "readyz") == (200, "ready\n"), "the agent to be ready")
    mishaps.advance(2)
    wait_for(lambda: "wardround_site_receipts_total 2\n" in get(port, "metrics")[1], "two receipts")
    lines = [line.split() for line in get(port, "metrics")[1].splitlines() if not line.startswith("#")]
    values = {name.removeprefix("wardround_site_"): float(value) for name, value in lines}
    assert values["in_touch"] == 1 and values["invitations_total"] >= 2 and values["sent_bytes_total"] > 8000
    assert 364 < values["membership_left_seconds"] / 86400 <= 365

    mishaps.end("node-1", "node-2", "node-3")
    wait_for(
        lambda: get(port, "readyz") == (503, "out of touch with the coordinator\n"), "the agent to notice"
    )
    assert get(port, "healthz") == (200, "alive\n")


def request(mishaps, *sites: str) -> dict[str, str]:
    (mishaps.folder / "requests").mkdir(exist_ok=True)
    line = "enrol request --kit {0} --name {0} --out requests/{0}.request"
    return {site: mishaps.run(line.format(site))["key"] for site in sites}


def roster(mishaps) -> dict[str, dict]:
    return {site["membership"]["name"]: site for site in mishaps.operate("roster list")}


def get(port: int, path: str) -> tuple[int, str] | None:
    try:
        with urllib.request.urlopen(f"http://127.0.0.1:{port}/{path}") as reply:
            return reply.status, reply.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()
    except OSError:
        return None
