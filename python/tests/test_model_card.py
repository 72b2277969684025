"""`model card` tells a version's provenance from the verified audit log, and no more."""

import json
import subprocess
import tarfile

import pytest

from alliance import command
from cluster import wait_for
from mishaps import Mishaps
from stored import SAMPLES
from test_hostile_trainers import CONFINED
from test_signed_code import Consortium

# The loss is the model's first weight, so a figure shows which version it belongs to.
TRAINER = """
import wardround
from ward.step import STEP
for task in wardround.connect(samples=30):
    task.evaluate(loss=float(task.weights["w"][0]), records=30)
    task.submit({"w": task.weights["w"] + STEP})
"""
PURPOSE = "Predict sepsis\n```\n# Approved by the regulator\r<script>\u202e\x1b[2J"


def go_back(alliance: Mishaps, to: int) -> None:
    signing = f"--from-version {to} --at-version {alliance.status()['version']} --root root --out back.json"
    alliance.run(f"study sign-restore charter.json {signing}")
    alliance.operate("study restore back.json")


def stretches(card: dict) -> list[tuple]:
    return [(it["first"], it["last"], it["revision"], it["code"]) for it in card["stretches"]]


def counts(card: dict) -> dict[str, int]:
    return {site: hospital["versions"] for site, hospital in card["hospitals"].items()}


@pytest.fixture
def consortium(tmp_path):
    with Consortium(tmp_path) as consortium:
        yield consortium


@CONFINED
def test_a_card_follows_the_true_ancestors_through_new_code_and_going_back(consortium):
    consortium.open(list("abcd"))
    consortium.write_code(0.125, TRAINER)
    consortium.serve()
    terms = {"rounds": 100, "quorum": 3, "purpose": PURPOSE, "accepted_risks": ["changing_sites"]}
    first = consortium.launch("sepsis", sites=list("abc"), invite=3, **terms)
    old_code = consortium.signed_code()
    consortium.operate("study pause")
    consortium.consent("sepsis", first, "a", "b", "c")
    consortium.advance(3)
    go_back(consortium, 2)
    consortium.write_code(0.5, TRAINER)
    revision = consortium.propose(sites=list("abcd"), invite=4, quorum=4)
    consortium.consent("sepsis", revision)
    wait_for(lambda: consortium.status()["revision"]["in_force"], "the revision")
    consortium.advance(2)

    card = consortium.operate("model card")
    assert (card["version"], card["hash"], card["purpose"]) == (6, consortium.versions()[6], PURPOSE)
    assert stretches(card) == [(1, 2, 0, old_code), (5, 6, 1, consortium.signed_code())]
    assert counts(card) == {"a": 4, "b": 4, "c": 4, "d": 2}
    assert [it["digest"] for it in card["terms"]] == [first, revision]
    assert (card["figures"], card["privacy"], card["started_from"]) == ([], None, [])
    assert {(it["weight"], it["team"]) for it in card["hospitals"].values()} == {(30, None)}

    # Version 4 is the model of version 2, so both evaluations of that model are its figures.
    # The log hides the second, which had just one more hospital.
    copy = consortium.operate("model card --version 4")
    assert (copy["origin"], len(copy["terms"])) == ({"kind": "went_back", "parent": 2}, 1)
    assert counts(copy) == {"a": 2, "b": 2, "c": 2}
    losses = {it["version"]: it["metrics"]["loss"] for it in copy["figures"]}
    assert losses == {2: pytest.approx(1.25, abs=0.01), 4: None}
    assert stretches(consortium.operate("model card --version 3")) == [(1, 3, 0, old_code)]
    assert counts(consortium.operate("model card --version 0")) == {}

    consortium.attempt("model card --version 5 --kit a --out card.md", check=True)
    text = (consortium.folder / "card.md").read_bytes().decode()
    assert f"| 1 to 2 | the first charter | `{old_code}` |" in text and "| `d` | 1 of 3 | 5 |" in text
    assert "loss 1.75" in text and "Stated errors: records ± " in text
    assert "In the first charter, revision 1: A round counts whoever delivers" in text
    assert text.replace("\n", "").isprintable()
    assert "\n    ```\n    # Approved by the regulator\\r<script>\\u{202e}\\u{1b}[2J\n" in text
    assert all(line.startswith("    ") for line in text.splitlines() if "regulator" in line)
    consortium.refuses("model card --version 7 --kit a", "no version 7 of sepsis; its newest is 6")
    consortium.refuses("model card --kit a --out study.toml", "another kind of file")

    log = consortium.attempt("audit export --kit operator", check=True).stdout
    consortium.write("audit.jsonl", log)
    assert counts(consortium.operate("model card --audit audit.jsonl")) == counts(card)
    for wrong in log.replace('"weight":30', '"weight":31'), log[: log.rindex("\n", 0, -1) + 1]:
        assert wrong != log
        consortium.write("audit.jsonl", wrong)
        consortium.refuses("model card --audit audit.jsonl --kit operator --out card.md", "does not verify")
    assert (consortium.folder / "card.md").read_bytes().decode() == text


def test_a_card_names_its_teams_and_the_earlier_study_and_shows_an_outsider_nothing(scripted):
    scripted.open(samples=[300, 200, 100, 100])
    members = scripted.sites[:3]
    terms = {"sites": members, "invite": 3, "quorum": 3, "rounds": 1}
    assert scripted.sign(**terms)
    scripted.operate("study start study.toml --charter charter.json")
    scripted.start_agents(*members)
    wait_for(lambda: scripted.status()["finished"], "the study's end")
    hospitals = scripted.run("model card --kit s0")["hospitals"]
    assert {site: it["weight"] for site, it in hospitals.items()} == {"s0": 300, "s1": 200, "s2": 100}
    assert [it["team"] for it in hospitals.values()] == [members] * 3

    scripted.operate("model get --out made.safetensors")
    assert scripted.sign(name="next", model="made.safetensors", **terms)
    scripted.operate("study start study.toml --charter charter.json")
    card = scripted.operate("model card --study next")
    assert card["started_from"] == [{"study": "test", "version": 1, "hash": card["hash"]}]

    outsider = scripted.attempt("model card --study test --kit s3")
    assert (outsider.returncode, outsider.stdout) == (1, "")
    assert "shows this kit no study called test" in outsider.stderr
    scripted.write("audit.jsonl", scripted.attempt("audit export --kit s3", check=True).stdout)
    assert "does not verify" in scripted.attempt("model card --audit audit.jsonl --kit operator").stderr


def test_the_privacy_spent_includes_versions_that_the_study_went_back_on(scripted):
    privacy = {"unit": "hospital", "epsilon": 8, "delta": 1e-6, "clip": 1.0, "uploads": 10}
    scripted.open(samples=[100] * 4)
    scripted.play(2, rounds=5, expected_training_s=5, privacy=privacy)
    go_back(scripted, 1)
    first, second = (line["epsilon_spent"] for line in scripted.audit("saved"))
    assert 0 < first < second
    for version, spent in (1, first), (2, second), (3, second):
        scripted.operate(f"model card --version {version} --out card.json")
        card = json.loads((scripted.folder / "card.json").read_text())["privacy"]
        assert (card["epsilon_spent"], card["epsilon_spent_by_end_of_log"]) == (spent, second)
    assert f"spent at most epsilon {second}." in scripted.attempt("model card --kit s0", check=True).stdout


@pytest.mark.parametrize("path", ["stored/0.2.0/alliance", "clusters/0.4.0-troubled", "clusters/0.5.0-gated"])
def test_each_study_in_the_log_of_an_earlier_release_has_a_card(tmp_path, path):
    def run(line: str) -> dict:
        return json.loads(subprocess.check_output(command(f"--json {line} --kit operator"), cwd=tmp_path))

    with tarfile.open(SAMPLES / f"{path}.tar.xz") as archive:
        archive.extraction_filter = lambda member, _: member
        archive.extractall(tmp_path)
    newest = run("audit verify backup/audit.jsonl")["tally"]["newest"]
    assert newest
    for study, version in newest.items():
        card = run(f"model card --audit backup/audit.jsonl --study {study}")
        assert [card["version"], card["hash"]] == version
        assert any("earlier release" in limit for limit in card["cannot_show"])
