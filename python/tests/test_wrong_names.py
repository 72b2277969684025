"""A wrong `--out`, a full disk or a wrong folder destroys nothing that the program has written before."""

import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest

import wardround
from alliance import Alliance, command


@pytest.fixture(scope="module")
def office(tmp_path_factory) -> Iterator[Alliance]:
    with Alliance(tmp_path_factory.mktemp("office")) as alliance:
        alliance.start_nodes()
        alliance.admit("a")
        alliance.start_study(100_000)
        alliance.run("budget --kit a --epsilon 3")
        export = alliance.attempt("audit export --kit operator", check=True).stdout
        (alliance.folder / "audit.jsonl").write_text(export)
        yield alliance


def contents(folder: Path) -> dict[str, bytes]:
    return {path.name: path.read_bytes() for path in folder.iterdir()}


@pytest.mark.parametrize(
    "line",
    [
        "model get --kit operator",
        "enrol request --kit a --name a",
        "alliance admit a.request --root root",
        "alliance rotate-key --root root --nodes 1,2,3 --checkpoint audit.jsonl",
        "study sign study.toml --root root",
        "study sign-restore charter.json --from-version 0 --at-version 0 --root root",
    ],
)
def test_out_replaces_no_file_of_another_kind(office, line):
    victims = ["root/root.key", "a/identity.key", "a/budget-records.jsonl", "root/admitted-a.json"]
    for victim in [*victims, "study.toml", "train.py"]:
        before = (office.folder / victim).read_bytes()
        run = office.attempt(f"{line} --out {victim}")
        after = (office.folder / victim).read_bytes()
        (office.folder / victim).write_bytes(before)
        assert after == before and run.returncode == 1 and "would be lost" in run.stderr, victim


def test_out_replaces_a_file_of_its_own_kind_and_keeps_it_private(office):
    for line in (
        "model get --kit operator --out again.safetensors",
        "enrol request --kit a --name a --out again",
    ):
        office.run(line)
        (path := office.folder / line.split()[-1]).chmod(0o600)
        office.run(line)
        assert path.stat().st_mode & 0o777 == 0o600


def test_signing_loses_no_charter_and_takes_no_file_that_is_named_for_another_study(office):
    text = (office.folder / "study.toml").read_text()
    (office.folder / "other.toml").write_text(text.replace('"test"', '"other"'))
    signed = set()
    for study in ("study", "study", "other"):
        office.run(f"study sign {study}.toml --root root --out signed.json")
        signed.add((office.folder / "signed.json").read_text())
    assert {path.read_text() for path in office.folder.glob("signed*.json")} == signed
    office.run("study sign study.toml --root root --out test.json")
    assert (
        "is the charter of test" in office.attempt("study sign other.toml --root root --out test.json").stderr
    )


def test_a_fetched_model_replaces_none_that_a_site_or_a_backup_keeps(office):
    for folder, name in [("state", "local-3.safetensors"), ("kept", "ab" * 32)]:
        (office.folder / folder).mkdir()
        wardround.save_model({"head": np.ones(3, np.float32)}, office.folder / folder / name)
        (office.folder / "state/format-2").touch()
        before = contents(office.folder / folder)
        assert office.attempt(f"model get --kit operator --out {folder}/{name}").returncode == 1
        assert contents(office.folder / folder) == before


def test_a_model_goes_through_a_link_by_a_rename_and_to_stdout_as_a_stream(office):
    earlier = office.folder / "earlier.safetensors"
    wardround.save_model({"head": np.ones(3, np.float32)}, earlier)
    (office.folder / "latest").symlink_to(earlier.name)
    # Whatever stops the write, the earlier file is whole as long as nothing is written into it.
    before = earlier.read_bytes()
    with earlier.open("rb") as opened_before:
        office.operate("model get --out latest")
        assert opened_before.read() == before
    assert (office.folder / "latest").is_symlink() and len(wardround.load_model(earlier)["w"]) == 100_000

    with open(office.folder / "piped", "w+b") as piped:
        subprocess.run(command("model get --kit operator --out /dev/stdout"), cwd=office.folder, stdout=piped)
        piped.seek(0)
        assert piped.read() == earlier.read_bytes()


def test_a_root_and_a_kit_never_share_a_folder(office):
    for line, folder in [
        ("alliance create --root {} --node https://127.0.0.1:1", "node-1"),
        ("alliance issue reader r --root root --via https://localhost:1 --out {}", "root"),
        ("enrol request --kit {} --name b --out b.request", "root"),
    ]:
        shutil.rmtree(office.folder / "copy", ignore_errors=True)
        before = contents(shutil.copytree(office.folder / folder, office.folder / "copy"))
        assert "already holds another key" in office.attempt(line.format("copy")).stderr
        assert contents(office.folder / "copy") == before


def test_a_rotation_that_cannot_be_written_leaves_the_root_as_it_was(office):
    before = contents(shutil.copytree(office.folder / "root", office.folder / "second-root"))
    line = (
        "alliance rotate-key --root second-root --nodes 1,2,3 --checkpoint audit.jsonl --out stick/rotation"
    )
    assert "cannot write stick/rotation" in office.attempt(line).stderr
    assert contents(office.folder / "second-root") == before


@pytest.mark.parametrize(
    "line",
    [
        "status --kit operator",
        "study list --kit operator",
        "--json roster list --kit operator",
        "model list --kit operator",
        "doctor --kit operator",
        "budget --kit a",
        "completions bash",
    ],
)
def test_a_command_that_cannot_write_its_output_says_so_and_does_not_panic(office, line):
    with open("/dev/full", "w") as full:
        options = {"cwd": office.folder, "stdout": full}
        run = subprocess.run(command(line), **options, stderr=subprocess.PIPE, text=True)
        assert run.returncode == 1 and "No space left" in run.stderr and "panicked" not in run.stderr
        assert subprocess.run(command(line), **options, stderr=full).returncode == 1
