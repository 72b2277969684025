"""The dashboard, in Chromium, against a real cluster."""

import os
import re
import shutil
import signal
import subprocess
import sys
import textwrap

import numpy as np
import pytest
from playwright.sync_api import Page, expect, sync_playwright

import study
import wardround
from alliance import SITES, SMALLEST_STUDY, TRAINER, Alliance, command
from cluster import TIMEOUT_S, Cluster, wait_for
from scripted import SMALL_STEPS
from watched import STUDY, advance, fetch, watched

expect.set_options(timeout=120_000)


@pytest.fixture
def page():
    """It fails the test if a script throws, or if anything is loaded from another host."""
    chromium = shutil.which("chromium") or shutil.which("chromium-browser")
    assert chromium, "run `make test`, which installs Chromium"
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=chromium).new_page()
        errors, urls = [], []
        page.on("pageerror", lambda error: errors.append(error))
        page.on("console", lambda line: "Content Security" in line.text and errors.append(line.text))
        page.on("request", lambda request: urls.append(request.url))
        yield page
        assert not errors
        assert all(url.startswith("http://127.0.0.1:") for url in urls)


def links(cluster: Cluster) -> list[str]:
    return re.findall(r"http://\S+", cluster.log("dashboard"))


def show_an_inquest(page: Page) -> None:
    """Only a patched agent or a faulty node causes one, so the page is given such a view."""
    inquest = {"round": 2, "open": False, "asked": 3, "answered": 3, "convicted": 0, "node_at_fault": True}

    def with_inquest(route) -> None:
        view = route.fetch().json()
        view["cluster"]["history"]["inquests"] = [inquest]
        route.fulfill(json=view)

    page.route("**/api/view*", with_inquest)
    expect(page.locator("#inquests")).to_contain_text("23 of 3a node was at fault")
    page.unroute_all(behavior="wait")


def search(page: Page, words: str):
    page.get_by_label("Search the audit log").fill(words)
    page.get_by_role("button", name="Search").click()
    return page.locator("#lines tbody tr")


def test_it_follows_a_study_through_the_death_of_the_leader_and_of_the_majority(page, tmp_path):
    with watched(tmp_path) as cluster:
        advance(cluster, 1)
        page.goto(cluster.start_dashboard())
        expect(page.locator("#doing")).to_contain_text("waiting for 1 more update, from site-2.")
        expect(page.locator("#title")).to_have_text("Healthy")
        expect(page.locator("#stages .awaited")).to_have_text("upload 2 / 3")
        expect(page.locator("#sites .accepted")).to_have_text(["site-0", "site-1"])
        expect(page.locator("#arrivals")).to_contain_text("quorum 3time box 10 min")
        expect(page.locator("#loss polyline")).to_have_count(1)
        expect(page.locator("#metric-chart polyline")).to_have_count(1)
        expect(page.locator("#metrics td")).to_have_text(
            ["dice", "0.625", re.compile(r"version \d+, 3 of 3 sites")]
        )
        expect(page.locator("#credentials")).to_contain_text("365 days")
        expect(page.locator("#teams td")).to_have_text("site-0 33%, site-1 33%, site-2 33%")

        dead = cluster.kill_leader()
        expect(page.locator("#concerns")).to_contain_text(f"Down or cut off: node {dead}.")
        advance(cluster, 3)
        expect(page.locator("#version")).to_contain_text("3of 5")
        expect(page.locator("#records-counted")).to_contain_text("100%")
        expect(page.locator("#training-kept")).to_contain_text("100%")
        expect(page.locator("#nodes tr", has_text="leader")).not_to_contain_text(f"node {dead}")
        expect(page.locator("#times .finishing")).to_have_count(3)
        expect(page.locator("#inquests")).to_contain_text("None has been held.")
        show_an_inquest(page)
        expect(search(page, "kind:saved")).to_contain_text(["version 3", "version 2", "version 1"])
        expect(search(page, "kind:saved version:2")).to_have_count(1)

        second = cluster.kill_leader()
        expect(page.locator("#concerns")).to_contain_text("No majority")
        expect(page.locator("#title")).to_have_text("Stalled")
        os.kill(cluster.replica(6 - dead - second)["pid"], signal.SIGKILL)
        expect(page.locator("#title")).to_have_text("No answer")

        for node in (1, 2, 3):
            cluster.restart_replica(node)
        (tmp_path / "gate").write_text("5")
        expect(page.locator("#title")).to_have_text("Finished")


# Site 0 is broken from version 2 to 4, and at first has the bound tightened. Site 2 sends only signs.
UNUSUAL = """
import sys, numpy as np, wardround
site, random = int(sys.argv[1]), np.random.default_rng()
for task in wardround.connect(samples=100):
    size = 0.1 if site == 0 and 1 <= task.version <= 3 else 1e-4
    steps = {name: random.normal(1, 1, array.shape) for name, array in task.weights.items()}
    if site == 2:
        steps["trunk"] = np.sign(steps["trunk"])
    task.submit({name: array + size * steps[name] for name, array in task.weights.items()})
"""


def test_clipping_a_repeat_and_wider_uploads_show_everywhere_that_people_look(page, tmp_path):
    model = {"trunk": np.zeros(1_100_000, np.float32), "head": np.zeros(20_000, np.float32)}
    wardround.save_model(model, tmp_path / STUDY["model"])
    terms = STUDY | {"rounds": 6, "invite": 4, "quorum": 4, "accepted_risks": ["few_values"]}
    with Cluster(tmp_path, study.write(tmp_path, terms), 4) as cluster:
        cluster.ask("study", "pause", "--at-version", "5")
        for site in range(4):
            cluster.start_site(site, [sys.executable, "-c", UNUSUAL, site])
        wait_for(lambda: cluster.status()["version"] == 5, "version 5")
        page.goto(cluster.start_dashboard())
        sentences = {
            "clipping": "So far 3 versions had an outlier",
            "repeats": "Round 3 was repeated, because an update was far larger than the others",
            "uploads": "MB and a proof for the last version, which is",
        }
        for row, sentence in sentences.items():
            expect(page.locator(f"#{row}")).to_contain_text(sentence)
            assert sentence in " ".join(cluster.ask("status").split())
        expect(page.locator("#concerns")).to_contain_text("3 of the last 10 versions clipped a site")

        metrics = [
            'updates_clipped_total{study="watched"} 3',
            'study_recently_clipped_versions{study="watched"} 3.0',
            'repeats_total{study="watched",reason="outlier"} 1',
        ]
        url = f"http://{cluster.replica(1)['monitor']}/metrics"
        wait_for(lambda: all(f"wardround_{line}\n" in fetch(url)[1] for line in metrics), "the metrics")
        bits = re.search(r'wardround_study_upload_bits{study="watched"} (.*)', fetch(url)[1])[1]
        assert f"which is {float(bits):.0f} bits" in " ".join(cluster.ask("status").split())

        def warned(words: str) -> list[int]:
            return [len(re.findall(f"WARN.*{words}", cluster.log(f"site-{site}"))) for site in range(4)]

        # It was clipped in the repeated round too, and in the one that measured the levels after it.
        assert warned("far larger than the other sites'") == [5, 0, 0, 0]
        assert warned("few distinct values in `trunk`") == [0, 0, 1, 0]


def test_it_lists_several_studies_and_shows_the_one_that_is_chosen(page, tmp_path):
    with Alliance(tmp_path) as alliance:
        alliance.start_nodes()
        alliance.enrol()
        alliance.start_study(name="stalled")
        for run in (1, 2):
            wardround.save_model({"w": np.full(4, run, np.float32)}, tmp_path / f"first-{run}.safetensors")
        alliance.write_study(name="sweep", runs=2, model="first-{run}.safetensors")
        alliance.run("study sign study.toml --root root --out charter.json")
        # Each hospital's one agent waits for the first run, and then goes on to the second.
        alliance.start_sites("--study sweep")
        for run in (1, 2):
            alliance.operate(f"study start study.toml --charter charter.json --run {run}")
        alliance.start("dashboard", command("dashboard --kit operator"))
        page.goto(wait_for(lambda: re.search(r"(http://\S+)\n", alliance.log("dashboard")), "its link")[1])
        expect(page.locator("#studies a")).to_have_text(
            ["stalled0 of 2, too few sites", "sweep-12 of 2, finished", "sweep-22 of 2, finished"]
        )
        page.get_by_role("link", name="stalled").click()
        expect(page.locator("#study")).to_have_text("stalled")
        expect(page.locator("#title")).to_have_text("Stalled")
        page.get_by_role("link", name="sweep-1").click()
        expect(page.locator("#study")).to_have_text("sweep-1")
        expect(page.locator("#title")).to_have_text("Finished")
        expect(page.locator("#times .finishing")).to_have_count(2)
        assert [alliance.processes[site].wait(TIMEOUT_S) for site in SITES] == [0, 0, 0]


def test_it_is_not_held_up_by_a_frozen_leader(page, tmp_path):
    with watched(tmp_path) as cluster:
        advance(cluster, 1)
        page.goto(cluster.start_dashboard())
        expect(page.locator("#times .finishing")).to_have_count(1)
        frozen = cluster.replica(wait_for(lambda: cluster.status()["leader"], "a leader"))
        os.kill(frozen["pid"], signal.SIGSTOP)
        advance(cluster, 2)
        expect(page.locator("#concerns")).to_contain_text(f"Down or cut off: node {frozen['id']}.")
        expect(page.locator("#times .finishing")).to_have_count(2)
        os.kill(frozen["pid"], signal.SIGCONT)
        expect(page.locator("#title")).to_have_text("Healthy")


def test_on_a_phone_the_audit_log_is_readable_and_a_concern_leads_to_the_runbook(page, tmp_path):
    with watched(tmp_path) as cluster:
        advance(cluster, 1)
        page.set_viewport_size({"width": 390, "height": 844})
        page.goto(cluster.start_dashboard())
        expect(page.locator("#times .finishing")).to_have_count(1)
        expect(search(page, "kind:saved")).to_have_count(1)
        details = page.locator("#lines td").last
        expect(details).to_contain_text(re.compile(r"loss 3\.\d{1,3} "))
        assert details.bounding_box()["width"] > 300
        assert page.evaluate("document.documentElement.scrollWidth") <= 390

        cluster.kill_leader()
        with page.expect_popup(timeout=120_000) as opened:
            page.get_by_role("link", name="Runbook: NodeDown").click(timeout=120_000)
        expect(opened.value.locator(":target")).to_have_text("NodeDown")
        expect(opened.value.locator(":target")).to_be_in_viewport()


def test_nothing_is_shown_without_signing_in(page, tmp_path):
    with watched(tmp_path) as cluster:
        link = cluster.start_dashboard()
        address, token = link.split("#")
        page.goto(f"{address}#{'0' * len(token)}")
        expect(page.locator("#title")).to_have_text("Sign in")
        assert "watched" not in page.content()
        for path in ("api/view", "api/audit?words="):
            assert fetch(address + path)[0] == 401
            assert fetch(address + path, Authorization=f"Bearer {token}")[0] == 401

        page.goto(link)
        expect(page.locator("#study")).to_have_text("watched")
        assert token not in page.url
        assert fetch(f"{address}api/sign-in", token.encode())[0] == 401
        session = {"Authorization": f"Bearer {page.evaluate('localStorage.session')}"}
        assert fetch(f"{address}api/view", **session)[0] == 200
        assert fetch(f"{address}api/view", Host="rebound.example.org", **session)[0] == 421

        page.get_by_role("button", name="Sign out").click()
        expect(page.locator("#study")).to_have_text("")
        assert fetch(f"{address}api/view", **session)[0] == 401
        page.goto(links(cluster)[1])
        expect(page.locator("#study")).to_have_text("watched")


def test_it_takes_only_an_operators_or_auditors_kit_and_stops_when_that_is_revoked(tmp_path):
    with watched(tmp_path) as cluster:
        kits, program = tmp_path / "cluster", os.environ["WARDROUND"]
        for kit in ("reader", "site-0"):
            run = subprocess.run(
                [program, "dashboard", "--kit", kits / kit], capture_output=True, timeout=120
            )
            assert run.returncode == 1 and b"needs an operator's or an auditor's" in run.stderr

        address, token = cluster.start_dashboard("auditor").split("#")
        session = {"Authorization": f"Bearer {fetch(f'{address}api/sign-in', token.encode())[1]}"}
        wait_for(lambda: "site-2" in fetch(f"{address}api/view", **session)[1], "the auditor's view")
        subprocess.run(
            [program, "roster", "revoke", "auditor", "--role", "auditor", "--kit", kits / "operator"],
            check=True,
        )
        wait_for(lambda: "has stopped: refused" in cluster.log("dashboard"), "the dashboard to stop")


def test_three_thousand_sites_fit_the_first_screen_and_each_can_be_found(page, tmp_path):
    with watched(tmp_path, enrolled=3000) as cluster:
        advance(cluster, 1)
        page.set_viewport_size({"width": 1280, "height": 720})
        page.goto(cluster.start_dashboard())
        expect(page.locator("#states")).to_have_text("2 update accepted1 awaited2,997 offline")
        expect(page.locator("#sites > *")).to_have_count(3000)
        expect(page.locator("#sites")).to_be_in_viewport(ratio=0.99)
        assert page.locator("#sites > *").first.bounding_box()["width"] >= 5

        page.get_by_title("site-7: offline").click()
        expect(page.locator("#lines tbody tr")).to_contain_text(["site site-7 "])
        expect(page.locator("#lines tbody tr")).to_have_count(1)

        newest = search(page, "kind:enrolled").first
        expect(page.locator("#lines tbody tr")).to_have_count(25)
        expect(newest).to_contain_text("3,000")
        page.get_by_role("button", name="Older").click()
        expect(newest).to_contain_text("2,975")

        cluster.kill_site(2)
        expect(page.locator("#title")).to_have_text("Stalled")
        expect(page.locator("#concerns")).to_contain_text("Offline: site-2.")


def test_it_shows_the_privacy_budget_that_a_study_has_spent(page, tmp_path):
    wardround.save_model({"w": np.zeros(4, np.float32)}, tmp_path / "first.safetensors")
    privacy = {"unit": "hospital", "epsilon": 8, "delta": 1e-6, "clip": 1.0, "uploads": 4}
    terms = SMALLEST_STUDY | {"rounds": 1, "expected_training_s": 1, "privacy": privacy}
    terms["settings"] = {"training_s": 0}
    with Cluster(tmp_path, study.write(tmp_path, terms), 3) as cluster:
        for site in range(3):
            cluster.start_site(site, [sys.executable, "-c", TRAINER])
        page.goto(cluster.start_dashboard())
        expect(page.locator("#epsilon-spent")).to_contain_text(re.compile(r"3\.\d\dof 8, for the hospital"))
        expect(page.locator("#quality")).to_contain_text("Sites send no metrics")


def test_scores_stand_beside_the_version_that_they_describe(page, scripted):
    """Version n has a loss of n + 0.25 at the pooled sites, and of n + 0.75 at the one that is shown."""
    loss = "task.evaluate(loss=task.version + (0.75 if site == 3 else 0.25), records=100)"
    scripted.open(f"{SMALL_STEPS}\n{loss}", samples=[100] * 4)
    scripted.play(2, rounds=2, score_last=True, exact_metrics=True, disclosure={"shown_sites": ["s3"]})
    scripted.operate("study resume")
    wait_for(lambda: scripted.status()["finished"], "the scoring round")
    scripted.start("dashboard", command("dashboard --kit operator"))
    page.goto(wait_for(lambda: links(scripted), "the dashboard")[0])
    for words, version in ("kind:saved version:2", 1), ("kind:scored", 2):
        scores = rf"Scores of version {version}:.*loss {version}\.25 .*At s3 alone:.*loss {version}\.75"
        expect(search(page, words)).to_have_text([re.compile(scores)], timeout=30_000)
    rows = scripted.attempt("metrics --kit operator").stdout
    assert re.search(r"version 2 .* version 1 had:  loss 1\.2500", rows), rows


def test_each_blurred_count_and_rate_is_within_an_error_that_is_stated_wherever_it_is_shown(page, scripted):
    report = "task.report(alarms=30, sensitivity=np.arange(20) < 14, table=[40, 50])"
    scripted.open(f"{SMALL_STEPS}\n{report}\ntask.evaluate(loss=0.123456, records=20)", samples=[100] * 4)
    scripted.play(
        1, metrics={"alarms": "sum", "sensitivity": "mean", "table": {"kind": "histogram", "shape": [2]}}
    )
    metrics = scripted.status()["metrics"]
    named, errors = metrics["named"], metrics["provenance"]["errors"]
    rate = named["sensitivity"]["mean"]
    shown = {
        "alarms": named["alarms"]["sum"]["value"],
        "sensitivity": rate["value"],
        "records": metrics["records"],
    }
    shown |= {"sensitivity:records": rate["records"], "table": named["table"]["histogram"]["counts"][1]}
    truth = {"alarms": 120, "sensitivity": 0.7, "records": 80, "sensitivity:records": 80, "table": 200}
    assert all(abs(shown[name] - true) <= errors[name] < true for name, true in truth.items()), metrics

    alarms = f"{shown['alarms']:.0f} ± {errors['alarms']:.0f}"
    for line in "status", "metrics":
        text = scripted.attempt(f"{line} --kit operator", check=True).stdout
        assert f"alarms {alarms}" in text and re.search(
            r"sensitivity [\d.]+ ± 0\.\d+.*\] ± \d+ each", text, re.S
        )
    scripted.start("dashboard", command("dashboard --kit operator"))
    page.goto(wait_for(lambda: links(scripted), "the dashboard")[0])
    expect(page.locator("#metrics tbody tr")).to_contain_text([alarms, " ± 0.", " each"])
    expect(search(page, "kind:saved")).to_contain_text(
        [f"records {shown['records']} ± {errors['records']:.0f}"]
    )


def open_dashboard(page: Page, alliance: Alliance, query: str = "") -> None:
    alliance.start("dashboard", command("dashboard --kit operator"))
    link = wait_for(lambda: re.search(r"(http://\S+)\n", alliance.log("dashboard")), "its link")[1]
    page.goto(link.replace("#", f"{query}#"))


def start_second_study(scripted, name: str = "second", **terms) -> None:
    wardround.save_model({"w": np.ones(1000, np.float32)}, scripted.folder / "second.safetensors")
    study.write(scripted.folder, SMALLEST_STUDY | {"name": name, "model": "second.safetensors"} | terms)
    scripted.run("study sign study.toml --root root --out second.json")
    scripted.operate("study start study.toml --charter second.json")


def test_it_shows_the_best_version_and_each_value_on_an_axis_that_fits(page, scripted):
    figures = """
    task.evaluate(loss=[0.5, -0.25, -2.0, -1.0][task.version], records=100)
    task.report(gap=[4e-5, 3e-5, 2e-5, 1e-5][task.version])
    """
    scripted.open(SMALL_STEPS + textwrap.dedent(figures))
    scripted.play(3, rounds=3, exact_metrics=True, best={"metric": "loss"}, metrics={"gap": "mean"})
    scripted.operate("study resume")
    wait_for(lambda: scripted.status()["finished"], "the scoring round")
    open_dashboard(page, scripted)
    best = re.search(r"best +(.*)", scripted.attempt("status --kit operator").stdout)[1]
    expect(page.locator("#doing")).to_have_text(f"The study ended with version 3. The best is {best}.")
    expect(page.locator("#best-version dd")).to_have_text("2loss -2")
    expect(page.locator("#latest-loss dd")).to_contain_text("-1version 3")
    expect(page.locator("#loss .point").nth(2)).to_have_text("Version 2: loss -2")
    expect(page.locator("#loss .label")).to_have_text(["-1", "best: version 2"])
    expect(page.locator("#quality")).to_contain_text("This study shows no AUROC.")
    for chart in ("#loss", "#metric-chart"):
        expect(page.locator(f"{chart} .point")).to_have_count(4)
        box, line = page.locator(chart).bounding_box(), page.locator(f"{chart} polyline").bounding_box()
        assert box["y"] < line["y"] < line["y"] + box["height"] / 2 < line["y"] + line["height"]
        assert line["y"] + line["height"] < box["y"] + box["height"]
    expect(page.locator("#metric-chart")).to_contain_text("1e-52e-53e-54e-5")
    page.get_by_text("Figures by version").click()
    expect(page.locator("#versions tbody tr").nth(1).locator("td")).to_have_text(["2 (best)", "-2", "2e-5"])


def test_among_several_studies_the_page_keeps_to_its_own_and_tells_the_truth_of_each(page, scripted):
    scripted.open()
    scripted.play(1)
    open_dashboard(page, scripted)
    expect(page.locator("#doing")).to_contain_text("Paused at version 1.")
    expect(search(page, "kind:paused").last).to_contain_text("at once")
    expect(search(page, "teams formed")).to_contain_text(["teams (s0 100, s1 100, s2 100)"])

    start_second_study(scripted, rounds=1)
    for site in scripted.sites:
        scripted.run(f"approve second.json --kit {site}")
        line = f"site --kit {site} --state {site}.second --study second -- {sys.executable} train.py"
        scripted.start(f"{site}-second", command(line), SITE=site)
    expect(page.locator("#studies a")).to_have_text(["test1 of 1,000, paused", "second1 of 1, finished"])
    expect(page.locator("#study")).to_have_text("test")
    page.get_by_role("button", name="Saved").click()
    expect(page.locator("#lines tbody tr")).to_have_text([re.compile("saved.*study test ")])
    page.get_by_label("All studies").check()
    expect(page.locator("#lines tbody tr")).to_contain_text(["study second ", "study test "])

    # The focus must outlast a new version.
    page.get_by_role("link", name="second").focus()
    scripted.operate("study pause --study test --at-version 2")
    expect(page.locator("#studies a").first).to_contain_text("2 of 1,000")
    page.keyboard.press("Enter")
    expect(page.locator("#study")).to_have_text("second")

    address = page.url.split("?")[0]
    for mistyped in ("tset", "Not a name!"):
        page.goto(f"{address}?study={mistyped}")
        expect(page.locator("#title")).to_have_text("No such study")
        expect(page.locator("main")).to_be_hidden()
    scripted.operate("study stop --study test")
    page.get_by_role("link", name="test").click()
    expect(page.locator("#title")).to_have_text("Stopped")
    expect(page.locator("#doing")).to_have_text("An operator stopped the study at version 2 of 1000.")
    expect(page.locator("#studies a").first).to_contain_text("stopped")


def test_an_older_study_is_not_held_up_by_a_frozen_node_and_none_is_running_without_a_majority(
    page, scripted
):
    scripted.open()
    scripted.play(1)
    start_second_study(scripted)
    open_dashboard(page, scripted, "?study=test")
    expect(page.locator("#title")).to_have_text("Paused")
    # The page reads the node that knows best, which is the leader.
    frozen = scripted.operate("status --study test")["leader"]
    scripted.freeze(frozen)
    titles = set()

    def is_shown_as_down() -> bool:
        titles.add(page.locator("#title").inner_text())
        return "down" in page.locator("#nodes tr", has_text=f"node {frozen}").inner_text()

    wait_for(is_shown_as_down, "the frozen node")
    assert "Not connected" not in titles
    expect(page.locator("#study")).to_have_text("test")
    scripted.end(f"node-{frozen % 3 + 1}")
    expect(page.locator("#studies a.critical")).to_contain_text(["no majority", "no majority"])


FAILING = """
import os, wardround
site = os.environ["SITE"]
if site.endswith("-e"):
    import monai_next
for task in wardround.connect(samples=100):
    assert not os.path.exists(f"{site}.raise")
    task.submit({name: array + 0.125 for name, array in task.weights.items()})
"""


def test_a_failing_site_is_named_with_its_cause_and_found_by_keyboard_on_a_narrow_phone(page, scripted):
    names = [f"university-hospital-of-the-northern-valley-campus-{campus}" for campus in "abcde"]
    scripted.write("train.py", FAILING)
    scripted.start_nodes()
    scripted.enrol_sites(names)
    scripted.start_study(rounds=1000, invite=5, expected_training_s=2)
    scripted.operate("study pause")
    scripted.write(f"{names[3]}.raise")
    scripted.start_agents(*names)
    page.set_viewport_size({"width": 360, "height": 800})
    open_dashboard(page, scripted)
    wait_for(lambda: scripted.advance(1) or len(scripted.audit("withdrew")) >= 2, "two withdrawals")

    expect(page.locator("#title")).to_have_text("Needs attention")
    expect(page.locator("#concerns")).to_contain_text(re.compile(f"{names[3]}: withdrew from . rounds"))
    expect(page.locator("#concerns")).to_contain_text(f"{names[4]}: a package or a program")
    expect(page.locator("#sites .failing")).to_have_text(names[3:])
    expect(page.locator("#stretch")).to_contain_text("uploads and waits for other sites")
    expect(search(page, f"Trainer failed {names[3].title()}").first).to_contain_text("cause trainer failed")

    page.locator("#sites button").first.focus()
    for key in ("ArrowDown", "ArrowRight", "Enter"):
        page.keyboard.press(key)
    expect(page.get_by_label("Search the audit log")).to_have_value(f'"{names[2]}"')
    assert page.evaluate("document.documentElement.scrollWidth") <= 360
    is_cut = "all => all.some(it => it.scrollWidth > it.clientWidth)"
    assert not page.locator("#sites > *, #credentials, section").evaluate_all(is_cut)

    (scripted.folder / f"{names[3]}.raise").unlink()
    wait_for(lambda: scripted.advance(1) or names[3] in scripted.audit("saved")[-1]["sites"], "its recovery")
    expect(page.locator("#sites .failing")).to_have_text(names[4:])
    expect(page.locator("#concerns")).not_to_contain_text(f"{names[3]}: withdrew")
