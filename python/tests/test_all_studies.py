"""One lasting agent serves all of a hospital's studies, and no study waits for another or stops with it."""

import fcntl
import re
import sys
import time
import urllib.request

import numpy as np
import pytest

import plain_trainer
import study
import wardround
from alliance import NODES, SITES, SMALLEST_STUDY, command, free_port
from cluster import TIMEOUT_S, wait_for
from mishaps import Mishaps
from stored import folders
from test_escapes import METHODS
from test_hostile_trainers import CONFINED

# Each trainer that is alive holds a lock on a file of its own, and notes which others of its site do.
TRAINER = """
import fcntl, glob, os, sys, time, wardround
site, name = os.environ["SITE"], os.environ["WARDROUND_STUDY"]
def is_alive(path):
    try:
        fcntl.flock(open(path), fcntl.LOCK_SH | fcntl.LOCK_NB)
    except BlockingIOError:
        return True
if name == "broken":
    raise ImportError
gpu = open(f"work/{site}.{name}.gpu", "w")
fcntl.flock(gpu, fcntl.LOCK_EX)
for task in wardround.connect(samples=10):
    alive = sum(bool(is_alive(path)) for path in glob.glob(f"work/{site}.*.gpu"))
    with open(f"work/{site}.{name}.tasks", "a") as tasks:
        print(task.version, int(task.weights["own"][0]), alive, *sys.argv[1:], file=tasks)
    while os.path.exists(f"work/hold-{name}") and not task.cancelled:
        time.sleep(0.05)
    task.submit({"w": task.weights["w"] + 0.125, "own": task.weights["own"] + 1})
"""


class Platform(Mishaps):
    def open(self, policy: str = "") -> None:
        (self.folder / "work").mkdir()
        self.write("train.py", TRAINER)
        self.start_nodes()
        self.enrol_sites(SITES)
        self.models = 0
        for site in SITES if policy else ():
            self.write(f"{site}/policy.toml", policy)

    def serve(self, *sites: str, options: str = "--all", state: str = "state", arguments: str = "") -> None:
        for site in sites:
            line = (
                f"site --kit {site} --state {site}.{state} {options} -- {sys.executable} train.py {arguments}"
            )
            self.start(f"{site}.{state}", command(line), SITE=site)

    def launch(self, name: str, pause_at: int | None = None, **changes) -> None:
        self.models += 1
        first = {"w": np.full(4, 10 * self.models, np.float32), "own": np.zeros(1, np.float32)}
        wardround.save_model(first, self.folder / f"{name}.safetensors")
        terms = {"name": name, "model": f"{name}.safetensors", "local": ["own"], "max_rounds": 100}
        study.write(self.folder, SMALLEST_STUDY | terms | changes)
        self.run(f"study sign study.toml --root root --out {name}.json")
        self.operate(f"study start study.toml --charter {name}.json")
        if pause_at is not None:
            self.operate(f"study pause --study {name} --at-version {pause_at}")
        for site in SITES:
            self.run(f"approve {name}.json --kit {site}")

    def reach(self, name: str, version: int) -> None:
        wait_for(
            lambda: self.operate(f"status --study {name}")["version"] >= version, f"{name} in {self.folder}"
        )

    def tasks(self, name: str, site: str = "a") -> list[list[str]]:
        """For each task: its version, the local tensor, how many trainers were alive, and the arguments."""
        path = self.folder / f"work/{site}.{name}.tasks"
        return [line.split() for line in path.read_text().splitlines()] if path.exists() else []

    def has_trainer(self, name: str, site: str = "a") -> bool:
        with open(self.folder / f"work/{site}.{name}.gpu") as gpu:
            try:
                fcntl.flock(gpu, fcntl.LOCK_SH | fcntl.LOCK_NB)
            except BlockingIOError:
                return True
        return False

    def assert_lost_no_local_tensors(self, *names: str) -> None:
        for name in names:
            assert {version == own for version, own, *_ in self.tasks(name)} == {True}


@pytest.fixture
def platform(tmp_path):
    with Platform(tmp_path) as platform:
        yield platform


def test_an_agent_picks_up_each_study_when_it_is_approved_and_outlives_its_end(platform):
    platform.open()
    platform.serve(*SITES, arguments="for-{study}")
    platform.launch("first")
    platform.reach("first", 2)
    wait_for(lambda: not platform.has_trainer("first"), "the trainer's end")
    path = platform.folder / "study.toml"
    path.write_text(re.sub(r'(?m)^("?rounds"? = )2', r"\g<1>3", path.read_text()))
    platform.operate("study amend study.toml")
    platform.launch("second")
    platform.reach("first", 3), platform.reach("second", 2)
    platform.assert_lost_no_local_tensors("first", "second")
    assert platform.tasks("second")[0][3] == "for-second"
    assert not any(platform.has_exited(f"{site}.state") for site in SITES)
    assert set(platform.run("report --kit a")["studies"]) == {"first", "second"}
    assert platform.attempt("doctor --kit a --state a.state --all").returncode == 0

    platform.operate("roster revoke a")
    assert platform.processes["a.state"].wait(TIMEOUT_S) == 1


def test_with_max_trainers_the_studies_take_turns(platform):
    platform.open("max_trainers = 1")
    names = ["one", "two", "three"]
    for name in names:
        platform.launch(name)
    platform.serve(*SITES)
    for name in names:
        platform.reach(name, 2)
    assert {task[2] for name in names for site in SITES for task in platform.tasks(name, site)} == {"1"}
    platform.assert_lost_no_local_tensors(*names)
    assert not platform.audit("withdrew")


def test_a_round_with_its_quorum_waits_for_a_trainer_whose_turn_has_not_come(platform):
    platform.open()
    platform.enrol_sites(["d"])
    platform.write("a/policy.toml", "max_trainers = 1")
    platform.serve(*SITES, "d")
    spare = {"invite": 4, "accepted_risks": ["changing_sites"], "expected_training_s": 3}
    platform.launch("short", pause_at=0, rounds=1, **spare)
    platform.run("approve short.json --kit d")
    wait_for(lambda: platform.operate("status --study short")["sites_online"] == 4, "the sites")
    platform.write("work/hold-long")
    platform.launch("long", rounds=1, sites=list(SITES))
    wait_for(lambda: platform.tasks("long"), "the long training")
    platform.operate("study resume --study short")
    wait_for(lambda: len(platform.audit("accepted")) == 3, "the quorum")
    # The round would close after a third more than its time box.
    time.sleep(6)
    (platform.folder / "work/hold-long").unlink()
    platform.reach("short", 1)
    assert [line["sites"] for line in platform.audit("saved") if line["study"] == "short"] == [[*SITES, "d"]]


def test_a_trainer_with_nothing_to_do_is_stopped_unless_the_policy_keeps_it(platform):
    platform.open("[studies.kept]\nkeep_running = true")
    platform.launch("kept", pause_at=1)
    platform.launch("freed", pause_at=1)
    platform.serve(*SITES)
    platform.reach("kept", 1), platform.reach("freed", 1)
    wait_for(lambda: not platform.has_trainer("freed"), "the idle trainer's end")
    assert platform.has_trainer("kept") and platform.operate("status --study freed")["sites_online"] == 3
    platform.operate("study resume --study freed")
    platform.reach("freed", 2)
    platform.assert_lost_no_local_tensors("freed")


@CONFINED
@pytest.mark.parametrize("agents", ["one for all", "one for each"])
def test_a_new_study_does_not_wait_for_anothers_training(platform, agents):
    platform.open()
    platform.write("work/hold-long")
    platform.launch("long")
    platform.serve(*SITES, options="--all" if agents == "one for all" else "--study long")
    wait_for(lambda: all(platform.tasks("long", site) for site in SITES), "the long training")
    platform.launch("short", pause_at=1)
    folder = platform.folder / ("a.state/short" if agents == "one for all" else "a.short")
    if agents == "one for each":
        platform.serve(*SITES, options="--study short", state="short")
    platform.reach("short", 1)
    assert platform.operate("status --study long")["version"] == 0
    if agents == "one for each":
        assert not list(folder.glob("[!.]*")), "the other trainer could read it"
        platform.end("a.short")
        platform.serve("a", options="--study short", state="short")
        wait_for(lambda: platform.log("a.short").count("keeps its state in the kit") == 2, "the restart")

    (platform.folder / "work/hold-long").unlink()
    wait_for((folder / "local-1.safetensors").exists, "the state in its own folder")
    platform.operate("study resume --study short")
    platform.reach("short", 2), platform.reach("long", 2)
    platform.assert_lost_no_local_tensors("short", "long")
    assert not platform.audit("withdrew") and not list(platform.folder.glob("a/state-of-*"))


PRYING = """
    try:
        open("a.state/later/memory"), open("work/opened", "w")
    except OSError:
        open("work/refused", "w")
"""


@METHODS
def test_a_running_trainer_cannot_read_the_folder_of_a_later_study(platform, under):
    platform.open()
    platform.write("pry.py", TRAINER.replace("    task.submit", PRYING + "    task.submit"))
    platform.write("work/hold-first")
    platform.launch("first")
    line = f"site --kit a --state a.state --all -- {sys.executable} pry.py"
    platform.start("a", [*under, *command(line)], SITE="a")
    platform.serve("b", "c")
    wait_for(lambda: platform.tasks("first"), "the first trainer's task")
    platform.launch("later")
    platform.reach("later", 2)
    (platform.folder / "work/hold-first").unlink()
    platform.reach("first", 2)
    assert (platform.folder / "a.state/later/memory").exists()
    assert (platform.folder / "work/refused").exists() and not (platform.folder / "work/opened").exists()


def test_no_studys_failure_stops_another_and_a_mended_one_goes_on(platform):
    platform.open('max_trainers = 1\n[studies.missing]\ncommand = ["no-such-program"]')
    for name in "broken", "missing", "damaged", "withdrawn", "sound":
        platform.launch(name)
    platform.write("a/approved-damaged", "no digest")
    platform.write("work/hold-withdrawn")
    monitor = f"127.0.0.1:{free_port()}"
    platform.serve("a", options=f"--all --monitor {monitor}")
    platform.serve("b", "c")
    wait_for(lambda: platform.tasks("withdrawn"), "its training")
    for site in SITES:
        platform.run(f"approve --withdraw withdrawn --kit {site}")
    platform.reach("sound", 2)
    metrics = urllib.request.urlopen(f"http://{monitor}/metrics").read().decode()
    failed = dict(re.findall(r'study_failed{study="(\w+)"} (\d)', metrics))
    assert (failed["missing"], failed["damaged"], failed["sound"]) == ("1", "1", "0")
    assert "no-such-program" in platform.log("a.state")

    for site in SITES:
        mended = f'[studies.missing]\ncommand = ["{sys.executable}", "train.py", "from-the-policy"]'
        platform.write(f"{site}/policy.toml", mended)
    platform.reach("missing", 2)
    assert platform.tasks("missing")[0][3] == "from-the-policy"


def test_it_takes_over_the_folders_of_earlier_agents_where_they_are(platform):
    platform.open()
    platform.serve("b", "c")
    for name, state in ("renamed", "state"), ("beside", "other"), ("memory", "state"):
        platform.launch(name, pause_at=1, rounds=3)
        platform.serve("a", options=f"--study {name}", state=state)
        platform.reach(name, 1)
        platform.end(f"a.{state}")
        if name == "renamed":
            (platform.folder / "a.state").rename(platform.folder / "a.old")
    platform.launch("new", pause_at=1, rounds=3)
    platform.serve("a")
    names = ["renamed", "beside", "memory", "new"]
    for name in names:
        platform.operate(f"study pause --study {name} --at-version 2")
    for name in names:
        platform.reach(name, 2)
    assert "starting the trainer again" not in platform.log("a.state")

    platform.end("a.state")
    platform.serve("a", options="--all --study new")
    platform.operate("study resume --study new")
    assert platform.processes["a.state"].wait(TIMEOUT_S) == 0
    platform.assert_lost_no_local_tensors(*names)


def test_a_restore_stops_every_study_and_one_command_lets_them_all_go_on(platform):
    platform.open()
    names = ["one", "two"]
    for name in names:
        platform.launch(name, pause_at=1, rounds=5)
    platform.serve(*SITES)
    for name in names:
        platform.reach(name, 1)
    platform.operate("cluster backup backup")
    for name in names:
        platform.operate(f"study pause --study {name} --at-version 2")
        platform.reach(name, 2)
    platform.restore()
    for site in SITES:
        wait_for(
            lambda site=site: platform.log(f"{site}.state").count("REWROTE HISTORY") >= 2, "the evidence"
        )
        wait_for(
            lambda site=site: platform.attempt(f"enrol accept-restore --state {site}.state").returncode == 0,
            "the command",
        )
    assert not list(platform.folder.glob("?.state/*/evidence.json"))
    for name in names:
        wait_for(
            lambda name=name: platform.operate(f"status --study {name}")["sites_online"] == 3, "the sites"
        )


@pytest.mark.parametrize("stored", ["0.2.0", "0.3.0", "0.4.0", "0.5.0"], indirect=True)
def test_it_finishes_the_studies_that_each_release_has_left_in_mid_round(stored):
    folder = stored.folder
    receipts = (folder / "open-a.state/receipts.jsonl").read_text()
    stored.run(f"migrate {folders(*NODES)}")
    stored.start_nodes()
    for site in SITES:
        # As the service leaves its folder, with another study's folder moved into it.
        (folder / f"sealed-{site}.state").rename(folder / f"open-{site}.state/sealed")
        # Python cannot sleep under libfaketime.
        trainer = f"env -u LD_PRELOAD {sys.executable} train.py {site}"
        stored.start(site, command(f"site --kit {site} --state open-{site}.state --all -- {trainer}"))
    stored.operate("cluster wait")
    wait_for(lambda: not stored.operate("status --study open")["unfinished"], "the studies' ends")
    assert f"open-a-3 {3 * plain_trainer.LOCAL_STEP}" in (folder / "tasks.log").read_text().splitlines()
    assert (folder / "open-a.state/receipts.jsonl").read_text().startswith(receipts)
    assert not stored.audit("withdrew") and not (folder / "open-a.state/studies").exists()


def test_a_revision_keeps_the_studys_folder_and_brings_in_a_hospital_whose_agent_is_running(platform):
    platform.open()
    platform.enrol_sites(["d"])
    platform.serve(*SITES, "d")
    platform.launch("first", sites=list(SITES))
    platform.reach("first", 2)
    (platform.folder / "first.json").rename(platform.folder / "charter.json")
    everyone = [*SITES, "d"]
    platform.revise(everyone, sites=everyone, invite=4, quorum=4, rounds=3)
    platform.reach("first", 3)
    assert platform.audit("saved")[-1]["sites"] == everyone
    platform.assert_lost_no_local_tensors("first")


def test_aborting_a_paused_studys_round_frees_the_turn_that_its_hung_trainer_holds(platform):
    platform.open("max_trainers = 1")
    platform.write("work/hold-hung")
    platform.launch("hung")
    platform.serve(*SITES)
    wait_for(lambda: all(platform.tasks("hung", site) for site in SITES), "the trainings")
    platform.operate("study pause --study hung")
    platform.operate(f"study abort-round {platform.audit('invited')[-1]['round']} --study hung")
    platform.launch("other", pause_at=1)
    platform.reach("other", 1)
