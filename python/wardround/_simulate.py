"""Runs a whole study from Python or a notebook, by way of `wardround dev`."""

from __future__ import annotations

import filecmp
import json
import os
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import numpy as np

from ._file import load_model, load_sums, save_model
from ._link import has_agent
from ._program import MISSING, find_program
from ._roles import is_network
from ._sums import Pooled
from ._tensors import Weights
from ._writing import Kind, replacing

Trainer = Callable[[int], object] | Sequence[str | os.PathLike[str]]


@dataclass(frozen=True)
class Result:
    """A finished study."""

    model: Weights = field(repr=False)
    """The last version, or the one that reached the study's `target`."""
    history: list[dict[str, Any]]
    """A row for each saved version, ready for `pandas.DataFrame`.

    It has `version`, `round`, `seconds`, `sites`, `clipped_sites` and any `blurred_sites`.
    Its `loss`, `auroc`, `auprc` and
    `records` are the sites' evaluation of the model that the round started from, or else `None`. So is
    each of the study's `[metrics]`, under its name. `provenance` has the `evaluated_version`, each figure's
    number of `sites`, and the `errors` of the two areas. `wardround.export` writes the rows to other tools.

    A round that scores the last version adds a row whose `version` is `None`, with a `scored_version`.
    `by_site` has the figures of any sites that show their own.
    """
    pooled: Pooled | None = field(default=None, repr=False)
    """The named sums of the round that made `model`, if the study has `[sums]`."""
    best: Weights | None = field(default=None, repr=False)
    """The best version, if the study has `[best]` and some version had that figure."""


class SimulationError(RuntimeError):
    """The study did not finish."""


def simulate(
    trainer: Trainer,
    study: str | os.PathLike[str] | Mapping[str, Any] = "study.toml",
    *,
    sites: int | None = None,
    dir: str | os.PathLike[str] | None = None,
    quiet: bool = False,
) -> Result:
    """Runs a study on this machine, with real nodes, real masks and a process for each site.

    `trainer` is a function that takes a site's number, from 0, and loops over `wardround.connect`. It is
    copied to each site's process with `cloudpickle`, along with the variables that it uses. Or it is a
    command, such as `[sys.executable, "train.py", "{site}"]`.

    `study` is a study file, or a dictionary with the same keys, in which `model` may be a network or
    its weights. `sites` is by default as many as the study invites. The logs are kept in `dir`, or else in a
    temporary folder that stays only if the study fails. With `quiet`, no progress is printed.
    """
    if not (callable(trainer) or isinstance(trainer, list | tuple)):
        raise TypeError('pass a function, or a command as a list: [sys.executable, "train.py", "{site}"]')
    if has_agent():
        raise RuntimeError(
            "a trainer has called simulate(); move the call under `if __name__ == '__main__':`"
        )
    folder = Path(dir or tempfile.mkdtemp(prefix="wardround-"))
    with tempfile.TemporaryDirectory() as inputs:
        study_file = write_study(study, Path(inputs)) if isinstance(study, Mapping) else study
        command = _copy_function(trainer, Path(inputs)) if callable(trainer) else trainer
        options = [] if sites is None else ["--sites", str(sites)]
        _run([_program(), "dev", "--dir", folder, "--study", study_file, *options, "--", *command], quiet)
    charter = json.loads((folder / "charter.json").read_text())["body"]
    name = charter["name"]
    history = (folder / f"{name}.history.jsonl").read_text().splitlines()
    last = folder / f"{name}.safetensors"
    best_file = folder / f"{name}.best.safetensors"
    best = load_model(best_file) if charter["best"] and best_file.exists() else None
    result = Result(load_model(last), [json.loads(row) for row in history], load_sums(last), best)
    if dir is None:
        shutil.rmtree(folder, ignore_errors=True)
        if not quiet:
            print("That folder was temporary. To keep it, with the trainers' logs, pass dir=...")
    return result


def write_study(study: Mapping[str, Any], folder: str | os.PathLike[str]) -> Path:
    """Writes a study's keys to `study.toml` in `folder`, with any weights beside it.

    It raises `FileExistsError` if the folder has another first model, or a study file that a person wrote.
    """
    keys, folder = dict(study), Path(folder)
    weights = (
        keys["model"] if isinstance(keys.get("model"), Mapping) or is_network(keys.get("model")) else None
    )
    if "model" in keys:
        keys["model"] = os.path.abspath(keys["model"]) if weights is None else "first.safetensors"
    text = "".join(f"{_toml(key)} = {_toml(value)}\n" for key, value in keys.items())
    with replacing(path := folder / "study.toml", _STUDY) as file:
        file.write(text.encode())
        if weights is not None:
            _save_first_model(weights, folder / keys["model"])
    return path


def _save_first_model(weights: Mapping[str, Any], path: Path) -> None:
    """A charter may have been signed for the model that is there, and random weights cannot be made again."""
    if not path.exists():
        return save_model(weights, path)
    with tempfile.TemporaryDirectory(dir=path.parent) as folder:
        save_model(weights, new := Path(folder, path.name))
        if not filecmp.cmp(new, path, shallow=False):
            raise FileExistsError(f"{path} is another model; give each study its own folder, or delete it")


def _program() -> str:
    program = find_program()
    if program is None:
        raise SimulationError(MISSING)
    return program


def _run(command: Sequence[str | os.PathLike[str]], quiet: bool) -> None:
    """Passes the command's output through `print`, since a notebook shows only that."""
    lines = []
    with subprocess.Popen(
        command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    ) as dev:
        assert dev.stdout is not None
        try:
            for line in dev.stdout:
                lines.append(line)
                if not quiet:
                    print(line, end="", flush=True)
            dev.wait()
        finally:
            # After an interruption, this lets it stop its nodes and sites.
            dev.terminate()
            dev.wait()
    if dev.returncode != 0:
        unseen = lines if quiet else lines[-1:]
        raise SimulationError("the study did not finish:\n" + "".join(unseen[-_ERROR_LINES:]))


_ERROR_LINES = 60
# People do not put their keys in quotes.
_STUDY = Kind("from `write_study`", rb'"\w+" = ')

# What each site's process runs. It gets this process's import path first, so that it finds the same modules.
_RUN_FUNCTION = """
import pickle, sys
with open(sys.argv[1], "rb") as file:
    sys.path[:] = pickle.load(file)
    trainer = pickle.load(file)
site, sys.argv[1:] = int(sys.argv[2]), []
trainer(site)
"""


def _copy_function(trainer: Callable[[int], object], folder: Path) -> list[str]:
    try:
        import cloudpickle
    except ImportError as error:
        raise SimulationError(
            "a trainer that is a function needs `pip install cloudpickle`; or else pass a command"
        ) from error
    path = folder / "trainer.pickle"
    path.write_bytes(cloudpickle.dumps(sys.path) + cloudpickle.dumps(trainer))
    return [sys.executable, "-c", _RUN_FUNCTION, str(path), "{site}"]


def _toml(value: Any) -> str:
    if isinstance(value, np.generic | np.ndarray):
        value = value.tolist()
    if isinstance(value, Mapping):
        return "{" + ", ".join(f"{_toml(str(key))} = {_toml(item)}" for key, item in value.items()) + "}"
    if isinstance(value, list | tuple):
        return "[" + ", ".join(map(_toml, value)) + "]"
    if not isinstance(value, str | int | float):
        raise TypeError(f"a study cannot hold {value!r}; use text, numbers, lists and dictionaries")
    # TOML writes these as JSON does.
    return json.dumps(value, ensure_ascii=False, allow_nan=False)
