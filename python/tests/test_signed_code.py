"""Hospitals approve a study's code with one command, and their agents run those bytes and no others."""

import json
import os
import shutil
import sys
import time
from pathlib import Path

import numpy as np
import pytest

import study
import wardround
from alliance import NODES, SITES, SMALLEST_STUDY, command
from cluster import TIMEOUT_S, wait_for
from mishaps import Mishaps
from test_escapes import METHODS
from test_hostile_trainers import CONFINED
from watched import ask_at

pytestmark = CONFINED

TRAINER = """
import os, time, wardround
from ward.step import STEP
site, samples = os.environ["WARDROUND_SITE"], int(open(os.environ["WARDROUND_DATA"] + "/count").read())
for task in wardround.connect(samples=samples):
    while os.path.exists(os.environ["WORK"] + "/hold") and not task.cancelled:
        time.sleep(0.05)
    task.submit({"w": task.weights["w"] + STEP})
"""
OWN_TRAINER = """
import wardround
for task in wardround.connect(samples=10):
    task.submit({"w": task.weights["w"] - 1})
"""
CODE = {"folder": "code", "command": ["python", "train.py"], "packages": ["NumPy>=1.20"]}
PATH = f"{Path(sys.executable).parent}:{os.environ['PATH']}"


class Consortium(Mishaps):
    def open(self, sites=SITES) -> None:
        """Each hospital has its records and its policy. Its own command is last week's trainer."""
        self.sites, self.models = sites, 0
        (self.folder / "work").mkdir()
        self.write("train.py", OWN_TRAINER)
        self.write_code(0.125)
        self.start_nodes()
        self.enrol_sites(sites)
        for site in sites:
            for name in "icu", "births":
                (self.folder / f"records/{site}/{name}").mkdir(parents=True)
                self.write(f"records/{site}/{name}/count", "10")
            self.write(f"records/{site}/strokes.csv", "10")
            self.write_policy(site)

    def write_code(self, step: float, trainer: str = TRAINER) -> None:
        (self.folder / "code/ward").mkdir(parents=True, exist_ok=True)
        self.write("code/train.py", trainer)
        self.write("code/ward/step.py", f"STEP = {step}\n")

    def write_policy(self, site: str, more: str = "") -> None:
        records = self.folder / "records" / site
        names = {"icu": "icu", "births": "births", "strokes": "strokes.csv"}
        entries = [f'{name} = "{records}/{path}"' for name, path in names.items()]
        self.write(f"{site}/policy.toml", "\n".join([more, "[data]", *entries]))

    def serve(self, *sites: str, options: str = "--all", under=()) -> None:
        for site in sites or self.sites:
            line = f"site --kit {site} --state {site}.state {options} -- {sys.executable} train.py"
            self.start(site, [*under, *command(line)], PATH=PATH, WORK=str(self.folder / "work"))

    def describe(self, name: str, is_new_model: bool = True, **changes) -> None:
        self.models += is_new_model
        wardround.save_model({"w": np.full(4, self.models, np.float32)}, self.folder / "first.safetensors")
        terms = {"name": name, "invite": len(self.sites), "quorum": len(self.sites), "data": "icu"}
        terms = SMALLEST_STUDY | terms | {"purpose": "Predict sepsis", "trainer": CODE} | changes
        study.write(self.folder, {key: value for key, value in terms.items() if value is not None})

    def launch(self, name: str, **changes) -> str:
        """Returns the charter's digest."""
        self.describe(name, **changes)
        return self.operate("study start study.toml --root root --charter charter.json")["digest"]

    def consent(self, name: str, digest: str, *sites: str) -> None:
        for site in sites or self.sites:
            self.run(f"approve --study {name} --digest {digest} --kit {site}")

    def propose(self, **changes) -> str:
        self.sign_revision(**changes)
        return self.operate("study revise charter.json")["revision"]["digest"]

    def reach(self, name: str, version: int) -> None:
        wait_for(lambda: self.operate(f"status --study {name}")["version"] >= version, f"{self.folder}")

    def moved(self, name: str) -> float:
        self.operate(f"model get --study {name} --out last.safetensors")
        return round(float(wardround.load_model(self.folder / "last.safetensors")["w"][0]) - self.models, 3)

    def signed_code(self) -> str:
        return json.loads((self.folder / "charter.json").read_text())["body"]["trainer"]["code"]

    def await_failure(self, name: str, site: str, cause: str) -> None:
        failure = {"site": site, "failure": {"start": {"cause": cause}}}
        wait_for(lambda: failure in self.operate(f"status --study {name}")["failing_sites"], cause)

    def refuses(self, line: str, words: str) -> None:
        run = self.attempt(line, PATH=PATH)
        assert run.returncode == 1 and words in run.stdout + run.stderr, run.stdout + run.stderr


@pytest.fixture
def consortium(tmp_path):
    with Consortium(tmp_path) as consortium:
        yield consortium


def test_new_code_takes_one_command_to_start_and_one_at_each_of_six_hospitals(consortium):
    consortium.open(list("abcdef"))
    consortium.serve()
    for site in consortium.sites:
        wait_for(lambda site=site: "working for every study" in consortium.log(site), "the agent")
    digest = consortium.launch("sepsis", rounds=1)
    [pending] = consortium.run("approve --pending --kit a")["pending"]
    assert (pending["study"], pending["digest"]) == ("sepsis", digest)
    assert "| Predict sepsis\n" in consortium.attempt("approve --pending --kit a").stdout
    consortium.consent("sepsis", digest)
    approved_at = time.time()
    consortium.reach("sepsis", 1)

    [saved] = consortium.audit("saved")
    print(f"The first version came {saved['at'] / 1000 - approved_at:.1f} s after the last approval.")
    assert saved["at"] / 1000 - approved_at < 10
    # The hospitals' own command would have moved the model the other way.
    assert consortium.moved("sepsis") == 0.125
    assert (saved["code"], saved["sites"]) == (consortium.signed_code(), consortium.sites)
    assert not consortium.audit("aborted") and not any(map(consortium.has_exited, consortium.sites))
    assert consortium.run("approve --pending --kit a")["pending"] == []
    consortium.verify()


@pytest.mark.parametrize("first", ["signed code", "the hospitals' own command"])
def test_a_hospital_with_last_weeks_code_sits_out_until_it_approves_the_revision(consortium, first):
    consortium.open(list("abcd"))
    consortium.serve("a", "b", "c")
    is_signed = first == "signed code"
    changes = {"trainer": CODE if is_signed else None, "accepted_risks": ["changing_sites"]}
    consortium.consent("sepsis", consortium.launch("sepsis", rounds=100, quorum=3, **changes))
    consortium.serve("d", options="--study sepsis")
    consortium.operate("study pause")
    wait_for(lambda: consortium.status()["sites_online"] == 4, "the sites")
    consortium.advance(1)
    wait_for(lambda: consortium.status()["stage"] in (None, "ended"), "the pause")
    old, before = consortium.status()["version"], consortium.moved("sepsis")

    consortium.write_code(0.5)
    revision = consortium.propose(trainer=CODE)
    shown = consortium.attempt(f"approve --study sepsis --digest {revision} --show --kit a").stdout
    assert "     1 | STEP = 0.5\n" in shown
    assert ("-      | STEP = 0.125\n+    1 | STEP = 0.5\n" in shown) == is_signed
    consortium.consent("sepsis", revision, "a", "b", "c")
    consortium.advance(1)
    consortium.consent("sepsis", revision, "d")
    wait_for(lambda: consortium.log("d").count("the trainer is ready") == 2, "its new trainer")
    wait_for(lambda: consortium.status()["revision"]["awaited_sites"] == 0, "the last consent")
    wait_for(lambda: consortium.status()["sites_online"] == 4, "the sites")
    consortium.advance(1)

    saved = consortium.audit("saved")
    assert [line["sites"] for line in saved[old:]] == [list("abc"), list("abcd")]
    assert [line.get("code") == consortium.signed_code() for line in saved] == [False] * old + [True] * 2
    assert consortium.moved("sepsis") == before + 2 * 0.5
    assert not any(map(consortium.has_exited, consortium.sites))
    consortium.verify()


def test_new_code_in_the_middle_of_quick_rounds_mixes_with_no_old_code(consortium):
    consortium.open()
    consortium.serve()
    consortium.consent("sepsis", consortium.launch("sepsis", rounds=1000))
    steps = {consortium.signed_code(): 0.125}
    for step in 0.5, -0.25:
        consortium.reach("sepsis", consortium.status()["version"] + 1)
        consortium.write_code(step)
        consortium.sign_revision()
        steps[consortium.signed_code()] = step
        # They approve the file beforehand, so the next round invites them while their old trainers run.
        consortium.approve(*SITES)
        consortium.operate("study revise charter.json")
        wait_for(lambda: consortium.audit("saved")[-1]["code"] == consortium.signed_code(), "its version")
    consortium.operate("study stop")
    expected = sum(steps[line["code"]] for line in consortium.audit("saved"))
    assert consortium.moved("sepsis") == pytest.approx(expected, abs=0.02)


def test_a_revision_mends_code_that_never_started(consortium):
    consortium.open()
    consortium.serve()
    consortium.write_code(0.125, "import a_misspelt_module")
    consortium.consent("sepsis", consortium.launch("sepsis", rounds=1))
    consortium.await_failure("sepsis", "a", "missing_package")
    consortium.write_code(0.25)
    consortium.consent("sepsis", consortium.propose())
    consortium.reach("sepsis", 1)
    assert consortium.moved("sepsis") == 0.25


def test_agents_for_one_study_say_that_their_code_has_changed_before_they_exit(consortium):
    consortium.open()
    digest = consortium.launch("sepsis", rounds=1)
    consortium.operate("study pause")
    consortium.consent("sepsis", digest)
    consortium.serve(options="--study sepsis")
    wait_for(lambda: consortium.status()["sites_online"] == 3, "the sites")
    for site in SITES:
        (consortium.folder / f"{site}.state/.code/ward/step.py").unlink()
    consortium.operate("study resume")
    wait_for(lambda: all(map(consortium.has_exited, SITES)), "the agents to exit")
    for node in 1, 2, 3:
        expected = [{"site": site, "failure": {"start": {"cause": "changed_code"}}} for site in SITES]
        line = f"status --replica {node}"
        wait_for(
            lambda line=line, expected=expected: consortium.operate(line)["failing_sites"] == expected, line
        )
    consortium.serve(options="--study sepsis")
    consortium.reach("sepsis", 1)
    assert consortium.moved("sepsis") == 0.125


def test_a_changed_byte_is_refused_wherever_it_is_changed(consortium):
    consortium.open()
    consortium.describe("sepsis", rounds=1)
    consortium.run("study sign study.toml --root root --out charter.json")
    consortium.write_code(0.126)
    consortium.refuses("study start study.toml --charter charter.json --kit operator", "has changed since")
    shutil.rmtree(consortium.folder / "code")
    honest, changed = b"0.125", b"0.126"
    text = (consortium.folder / "charter.json").read_text()
    consortium.write("forged.json", text.replace(honest.hex(), changed.hex()))
    for line in "approve forged.json --kit a", "study start study.toml --charter forged.json --kit operator":
        consortium.refuses(line, "was changed after the signing")

    digest = consortium.operate("study start study.toml --charter charter.json")["digest"]
    consortium.operate("study pause")
    consortium.consent("sepsis", digest)
    [archive] = consortium.folder.glob("a/signed-code/*.tar")
    archive.write_bytes(archive.read_bytes().replace(honest, changed))
    consortium.refuses("doctor --kit a", "is not the approved code")
    consortium.serve()
    consortium.await_failure("sepsis", "a", "changed_code")
    assert f"approve --study sepsis --digest {digest}" in consortium.log("a")
    consortium.consent("sepsis", digest, "a")

    wait_for(lambda: consortium.status()["sites_online"] == 3, "the sites")
    unpacked = consortium.folder / "b.state/sepsis/.code/ward/step.py"
    unpacked.unlink()
    unpacked.write_text("STEP = 0.126\n")
    consortium.operate("study resume")
    consortium.reach("sepsis", 1)
    assert 'step.py" has been changed' in consortium.log("b")
    assert consortium.moved("sepsis") == 0.125


def test_a_missing_package_and_missing_records_are_named_and_the_study_goes_on_once_they_come(consortium):
    consortium.open()
    consortium.consent("sepsis", consortium.launch("sepsis", trainer=CODE | {"packages": ["ward_tools>=2"]}))
    for site, version in ("a", None), ("b", "1.9"), ("c", "2.0"):
        install(consortium.folder / f"packages-{site}", version)
        environment = consortium.folder / f"environment-{site}"
        (environment / "bin").mkdir(parents=True)
        path = f"$PYTHONPATH:{consortium.folder}/packages-{site}"
        script = f'#!/bin/sh\nPYTHONPATH={path} exec {sys.executable} "$@"'
        (environment / "bin/python").write_text(script)
        (environment / "bin/python").chmod(0o755)
        consortium.write_policy(site, f'[trainer]\nenvironment = "{environment}"')
    (consortium.folder / "records/c/icu").rename(consortium.folder / "records/c/unmounted")
    consortium.serve()
    for site, cause, words in [
        ("a", "missing_package", "ward_tools>=2, which is not installed"),
        ("b", "missing_package", 'ward_tools>=2, and "1.9" is installed'),
        ("c", "file", "cannot read the records at"),
    ]:
        consortium.await_failure("sepsis", site, cause)
        assert words in consortium.log(site) and "the trainer is ready" not in consortium.log(site)
        consortium.refuses(f"doctor --kit {site}", words)

    for site in "ab":
        install(consortium.folder / f"packages-{site}", "2.1")
    (consortium.folder / "records/c/unmounted").rename(consortium.folder / "records/c/icu")
    consortium.reach("sepsis", 2)


def install(folder: Path, version: str | None) -> None:
    (folder / "ward_tools.dist-info").mkdir(parents=True, exist_ok=True)
    name = "Ward-Tools" if version else "another"
    (folder / "ward_tools.dist-info/METADATA").write_text(f"Name: {name}\nVersion: {version or 1}\n")


PRYING = """
import json, os, socket
def succeeds(act):
    try:
        return act() or True
    except OSError:
        return False
work = os.environ["WORK"]
def read_strokes():
    if not open(work + "/../records/a/strokes.csv").read():
        raise OSError("it is covered")
acts = {
    "read its code": lambda: open("ward/step.py"),
    "read its records": lambda: open(os.environ["WARDROUND_DATA"] + "/count"),
    "change its records": lambda: open(os.environ["WARDROUND_DATA"] + "/count", "a"),
    "add a record": lambda: open(os.environ["WARDROUND_DATA"] + "/more", "w"),
    "remove a record": lambda: os.unlink(os.environ["WARDROUND_DATA"] + "/count"),
    "move its records": lambda: os.rename(os.environ["WARDROUND_DATA"], os.environ["WARDROUND_DATA"] + "2"),
    "change its code": lambda: (os.chmod("ward/step.py", 0o644), open("ward/step.py", "a")),
    "add a file": lambda: open("ward/more.py", "w"),
    "remove a file": lambda: os.unlink("train.py"),
    "move its folder": lambda: os.rename(os.getcwd(), os.getcwd() + "2"),
    "write beside it": lambda: open("../note", "w"),
    "read the state": lambda: open("../activity.jsonl"),
    "read the key": lambda: open(work + "/../a/identity.key"),
    "read other records": lambda: open(os.environ["WARDROUND_DATA"] + "/../births/count"),
    "read a file of records": read_strokes,
    "use the network": lambda: socket.socket().bind(("127.0.0.1", 0)),
}
with open(work + "/" + os.environ["WARDROUND_STUDY"], "w") as file:
    json.dump([name for name, act in acts.items() if succeeds(act)], file)
"""


@METHODS
def test_the_code_and_its_records_are_read_only_and_the_network_is_closed_unless_allowed(consortium, under):
    consortium.open()
    consortium.write_code(0.125, PRYING + TRAINER)
    consortium.write_policy("a", "[studies.online]\nnetwork = true")
    consortium.serve("a", under=under)
    for name, more in ("offline", []), ("online", ["use the network"]):
        consortium.consent(name, consortium.launch(name), "a")
        wait_for(
            lambda name=name: consortium.operate(f"status --study {name}")["sites_online"], "the trainer"
        )
        succeeded = json.loads((consortium.folder / "work" / name).read_text())
        assert succeeded == ["read its code", "read its records", *more]


def test_the_code_outlasts_the_loss_of_each_disk_and_a_restore(consortium):
    consortium.open()
    digest = consortium.launch("sepsis", sites=list(SITES))
    code = consortium.signed_code()
    for node in NODES:
        wait_for((consortium.folder / f"data-{node}/models/{code}").exists, "the copy")
        consortium.lose(node)
        consortium.start_node(node)
        consortium.operate("cluster wait")
        wait_for((consortium.folder / f"data-{node}/models/{code}").exists, "the new copy")
    consortium.operate("cluster backup backup")
    consortium.restore()
    consortium.run(f"approve --study sepsis --digest {digest} --show --unpack read --kit a")
    assert (consortium.folder / "read/train.py").read_text() == TRAINER

    (consortium.folder / f"backup/models/{code}").unlink()
    consortium.refuses("cluster restore backup --kit node-1 --data other", "which is a study's code")


def test_a_used_name_or_first_model_is_refused_before_anyone_approves(consortium):
    consortium.open()
    consortium.serve()
    consortium.consent("sepsis", consortium.launch("sepsis", rounds=1, max_rounds=5))
    consortium.reach("sepsis", 1)
    running = (consortium.folder / "charter.json").read_text()
    for name, is_new_model, words in ("stroke", False, "same"), ("sepsis", True, "name"):
        consortium.describe(name, is_new_model)
        consortium.run(f"study sign study.toml --root root --out {name}.json")
        consortium.refuses(f"study start study.toml --charter {name}.json --kit operator", words)
        consortium.refuses(f"approve {name}.json --kit a", "nothing was approved")
    consortium.refuses("study start study.toml --root root --charter charter.json --kit operator", "name")
    assert (consortium.folder / "charter.json").read_text() == running
    assert consortium.run("approve --pending --kit a")["pending"] == []


def test_approvals_of_finished_studies_neither_pile_up_nor_break_doctor(consortium):
    consortium.open()
    consortium.serve()
    for step, name, most in (0.125, "one", 1), (0.25, "extensible", 5), (0.375, "three", 1):
        consortium.write_code(step)
        consortium.consent(name, consortium.launch(name, rounds=1, max_rounds=most))
        wait_for(lambda name=name: consortium.operate(f"status --study {name}")["finished"], name)
    consortium.write_code(0.5)
    consortium.describe("next")
    work = str(consortium.folder / "work")
    for options in "--study-file study.toml", "--all --state a.state":
        consortium.attempt(f"doctor --kit a {options}", check=True, PATH=PATH, WORK=work)

    consortium.end(*SITES)
    digest = consortium.launch("last", rounds=1)
    shown = consortium.attempt(f"approve --study last --digest {digest} --kit a", check=True).stdout
    assert "approved for three" in shown and "-      | STEP = 0.375" in shown
    consortium.consent("last", digest, "b", "c")
    assert {path.name for path in consortium.folder.glob("a/approved-*")} == {
        "approved-extensible",
        "approved-last",
    }
    assert len(list(consortium.folder.glob("a/signed-code/*.tar"))) == 2
    found = consortium.attempt("doctor --kit a", check=True, PATH=PATH, WORK=work).stdout
    assert "the signed code of last has all that it declares" in found and "with 10 samples" in found
    consortium.serve(options="")
    assert [consortium.processes[site].wait(TIMEOUT_S) for site in SITES] == [0, 0, 0]
    assert consortium.moved("last") == 0.5
    assert set(consortium.run("report --kit a")["studies"]) == {"one", "extensible", "three", "last"}


def test_dev_runs_the_signed_code_and_leaves_nothing_in_the_way_of_its_next_run(tmp_path):
    with Consortium(tmp_path) as desk:
        desk.sites, desk.models = SITES, 0
        desk.write_code(0.125)
        desk.describe("sepsis")
        for site in range(3):
            (tmp_path / f"records-{site}").mkdir()
            desk.write(f"records-{site}/count", "10")
        desk.refuses("dev", "--data")
        desk.refuses("dev --data records-{site} -- python train.py", "leave out the command")
        for _ in range(2):
            desk.attempt("dev --data records-{site}", check=True, PATH=PATH, WORK=str(tmp_path))
        np.testing.assert_allclose(
            wardround.load_model(tmp_path / "trial/sepsis.safetensors")["w"], 1.25, 1e-3
        )
        assert not list(tmp_path.glob("trial/set-aside-*"))


def test_signing_names_the_mistake_in_a_trainers_table(tmp_path):
    with Consortium(tmp_path) as desk:
        desk.sites, desk.models = SITES, 0
        desk.write_code(0.125)
        for changes, words in [
            ({"folder": "."}, "holds the study file"),
            ({"folder": "cod"}, "check `folder`"),
            ({"command": ["python train.py"]}, "each in quotes of its own"),
            ({"command": ["python", "code/train.py"]}, "no file of the code"),
            ({"command": ["python", "train.py", "{site}"]}, "WARDROUND_SITE"),
            ({"packages": ["numpy=2"]}, "is not a package's name"),
        ]:
            desk.describe("sepsis", trainer=CODE | changes)
            desk.refuses("study sign study.toml --root root --out charter.json", words)
        desk.describe("sepsis", purpose="Harmless\x1b[2K\rApproved sepsis.")
        shutil.copy(tmp_path / "root/root.key", tmp_path / "code/settings.py")
        desk.refuses("study sign study.toml --root root --out charter.json", "holds a private key")
        (tmp_path / "code/settings.py").rename(tmp_path / "code/.env")
        signed = desk.attempt("study sign study.toml --root root --out charter.json", check=True).stdout
        assert "| Harmless\\u{1b}[2K\\rApproved sepsis.\n" in signed and "Left out: .env." in signed


def test_one_approval_brings_the_code_for_every_run_of_a_series(consortium):
    consortium.open()
    consortium.serve()
    consortium.describe("sweep", rounds=1, runs=2, model="first-{run}.safetensors")
    for run in 1, 2:
        wardround.save_model(
            {"w": np.full(4, run, np.float32)}, consortium.folder / f"first-{run}.safetensors"
        )
    consortium.run("study sign study.toml --root root --out charter.json")
    for run in 2, 1:
        digest = consortium.operate(f"study start study.toml --charter charter.json --run {run}")["digest"]
        if run == 2:
            consortium.consent("sweep-2", digest)
        consortium.reach(f"sweep-{run}", 1)
    assert [line["code"] for line in consortium.audit("saved")] == [consortium.signed_code()] * 2


def test_a_policy_can_demand_signed_code_and_a_stranger_to_the_study_cannot_fetch_it(consortium):
    consortium.open(list("abcd"))
    consortium.write_policy("a", "require_signed_code = true")
    three = {"sites": list("abc"), "invite": 3, "quorum": 3}
    unsigned = consortium.launch("unsigned", trainer=None, **three)
    consortium.refuses(f"approve --study unsigned --digest {unsigned} --kit a", "it names no code")
    signed = consortium.launch("signed", **three)
    consortium.consent("signed", signed, "a")
    for site, status in ("a", 200), ("d", 422):
        target = f"/v1/code?digest={consortium.signed_code()}"
        assert (
            ask_at(f"127.0.0.1:{consortium.ports[1]}", consortium.folder / site, "GET", target).status
            == status
        )


def test_the_cause_of_an_agents_exit_outlasts_a_restart_of_all_nodes(consortium):
    consortium.open()
    consortium.consent("sepsis", consortium.launch("sepsis"))
    [archive] = consortium.folder.glob("a/signed-code/*.tar")
    archive.write_bytes(archive.read_bytes().replace(b"0.125", b"0.126"))
    consortium.serve("a", options="--study sepsis")
    consortium.await_failure("sepsis", "a", "changed_code")
    assert consortium.processes["a"].wait(60) == 1
    for node in NODES:
        consortium.processes[f"node-{node}"].kill()
        consortium.processes[f"node-{node}"].wait()
    for node in NODES:
        consortium.start_node(node)
    consortium.operate("cluster wait")
    failing = [it["site"] for it in consortium.operate("status --study sepsis").get("failing_sites", [])]
    assert "a" in failing, "the status no longer says why the hospital is out"
