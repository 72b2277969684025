"""The package replaces a file only by a whole one of the same kind."""

import os
import resource
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

import wardround
from wardround import export
from wardround._file import read
from wardround.algorithms import trees

WRITERS = {
    "model": lambda path: wardround.save_model({"w": np.arange(1000.0)}, path),
    "history": lambda path: export.to_csv([{"study": "s", "version": 1, "loss": 0.5}] * 99, path),
    "forest": lambda path: trees.save_for_xgboost(trees.terms(2)["model"], path),
}


@pytest.fixture(autouse=True)
def desk(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


@pytest.mark.parametrize("write", WRITERS.values(), ids=WRITERS)
def test_a_write_that_fails_leaves_the_earlier_file_even_through_a_link(write):
    write("file")
    os.chmod("file", 0o600)
    os.symlink("file", "link")
    earlier, limits = Path("file").read_bytes(), resource.getrlimit(resource.RLIMIT_FSIZE)
    for name in "file", "link":
        resource.setrlimit(resource.RLIMIT_FSIZE, (99, limits[1]))
        try:
            with pytest.raises(OSError, match="too large"):
                write(name)
        finally:
            resource.setrlimit(resource.RLIMIT_FSIZE, limits)
        assert Path("file").read_bytes() == earlier
        write(name)
    assert sorted(os.listdir()) == ["file", "link"] and Path("link").is_symlink()
    assert Path("file").stat().st_mode & 0o777 == 0o600


@pytest.mark.parametrize("write", WRITERS.values(), ids=WRITERS)
def test_a_file_of_another_kind_is_not_replaced(write):
    for name, text in (
        ("root.key", "-----BEGIN PRIVATE KEY-----"),
        ("charter.json", '{"body": {"version": 1}}'),
    ):
        Path(name).write_text(text)
        with pytest.raises(FileExistsError, match="choose another name"):
            write(name)
        assert Path(name).read_text() == text


def test_weights_that_are_mapped_from_a_file_can_be_saved_to_it():
    WRITERS["model"]("m")
    save = (
        "import wardround, numpy as np; wardround.save_model({'v': np.memmap('m', 'f8', 'c')[-1000:]}, 'm')"
    )
    subprocess.run([sys.executable, "-c", save], check=True)
    assert wardround.load_model("m")["v"].tolist() == list(range(1000))


def test_a_study_is_written_again_but_never_over_another_model_or_a_persons_file():
    study = {"name": "s", "model": {"w": np.ones(3)}}
    wardround.write_study(study, ".")
    text = wardround.write_study(study | {"rounds": 7}, ".").read_text()
    assert "7" in text
    with pytest.raises(FileExistsError, match="another model"):
        wardround.write_study({"name": "t", "model": {"w": np.zeros(3)}}, ".")
    assert wardround.load_model("first.safetensors")["w"].all() and Path("study.toml").read_text() == text
    Path("study.toml").write_text('name = "mine"')
    with pytest.raises(FileExistsError, match=r"study\.toml"):
        wardround.write_study(study, ".")
    assert sorted(os.listdir()) == ["first.safetensors", "study.toml"]


def test_an_export_passes_over_what_is_said_about_a_shown_sites_figures(frameworks_python):
    row = '{"version": 1, "by_site": {"a": {"loss": 0.5, "provenance": {"hidden": ["auprc"]}}}}'
    words = [frameworks_python, "-m", "wardround.export", "-", "--tensorboard", "runs"]
    subprocess.run(words, input=row, text=True, check=True)
    [events] = Path("runs").iterdir()
    assert b"by_site/a/loss" in events.read_bytes() and b"provenance" not in events.read_bytes()


def test_an_export_gives_figures_to_the_version_that_was_evaluated():
    after_restore = {"version": 1_800_000_000_000_004, "loss": 0.5, "provenance": {"evaluated_version": 3}}
    assert list(export._points([after_restore])) == [("loss", 0.5, 3)]


def test_a_model_that_is_loaded_and_saved_keeps_the_ties_that_still_hold():
    first, second = np.arange(4.0), np.arange(5.0)
    wardround.save_model({"a": first, "b": first, "c": second, "d": second}, "m")
    loaded = wardround.load_model("m")
    loaded["d"] += 1
    wardround.save_model(loaded, "m")
    assert read("m").ties == {"b": "a"}


def test_no_figure_is_exported_under_the_name_of_another(tmp_path):
    with pytest.raises(ValueError, match="`age/mean`"):
        export.to_csv([{"study": "s", "version": 1, "age": {"mean": 27}, "age/mean": 77}], tmp_path / "a.csv")


@pytest.mark.parametrize("header", ["age,died", "patient,version,died"])
def test_an_export_replaces_no_table_of_records(tmp_path, header):
    (records := tmp_path / "sepsis.csv").write_text(text := f"{header}\n61,0\n")
    with pytest.raises(FileExistsError):
        export.to_csv([{"study": "s", "version": 1, "loss": 0.5}], records)
    assert records.read_text() == text
