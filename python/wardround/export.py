"""Writes a study's history as CSV, for TensorBoard, or to MLflow.

    python -m wardround.export trial/sepsis.history.jsonl --csv sepsis.csv
    wardround metrics --kit KIT --json | python -m wardround.export - --tensorboard runs/sepsis

The functions take the same rows, such as the `history` that `wardround.simulate` returns. A round evaluates
the version that it started from, so the step of a row's figures is its `evaluated_version`.
"""

from __future__ import annotations

import argparse
import csv
import importlib
import io
import json
import os
import re
import sys
import time
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

from ._writing import Kind, replacing

History = Sequence[Mapping[str, Any]]

_TABLE = Kind("an exported history", rb"study,(scored_)?version,")


def to_csv(history: History, path: str | os.PathLike[str]) -> None:
    """A row for each version and a column for each number, such as `confusion/0/1` or `age/mean`."""
    rows = [_columns(row) for row in history]
    text = io.StringIO(newline="")
    writer = csv.DictWriter(text, list({column: None for row in rows for column in row}))
    writer.writeheader()
    writer.writerows(rows)
    with replacing(path, _TABLE) as file:
        file.write(text.getvalue().encode())


def to_table(history: History) -> list[dict[str, Any]]:
    """Flat rows for `pandas.DataFrame`. A row's `version` is the one that its figures are about."""
    # A figure that is withheld in every row still gets its column.
    withheld = [
        name for row in history for name, value in row.items() if value is None and name != "provenance"
    ]
    return [
        dict.fromkeys(["version", *withheld]) | _figures(row) | {"version": _evaluated_version(row)}
        for row in history
    ]


def to_tensorboard(history: History, folder: str | os.PathLike[str]) -> None:
    """A scalar for each number. Needs the package `tensorboard`."""
    writer = _optional("tensorboard.summary", "tensorboard").Writer(os.fspath(folder))
    for name, value, step in _points(history):
        writer.add_scalar(name, value, step)
    writer.close()


def to_mlflow(history: History, uri: str | None = None) -> str:
    """A new run in the experiment that has the study's name. Returns its id. Needs the package `mlflow`.

    `uri` is the tracking server's. By default MLflow reads it from `MLFLOW_TRACKING_URI`.
    """
    mlflow = _optional("mlflow", "mlflow")
    client, study = mlflow.MlflowClient(uri), history[0]["study"]
    known = client.get_experiment_by_name(study)
    run: str = client.create_run(
        known.experiment_id if known else client.create_experiment(study)
    ).info.run_id
    now = int(time.time() * 1000)
    client.log_batch(
        run, [mlflow.entities.Metric(name, value, now, step) for name, value, step in _points(history)]
    )
    client.set_terminated(run)
    return run


def main() -> None:
    parser = argparse.ArgumentParser("python -m wardround.export", description="Exports a study's metrics.")
    parser.add_argument("history", help="a NAME.history.jsonl from `wardround dev`, or - for standard input")
    parser.add_argument("--csv", metavar="FILE")
    parser.add_argument("--tensorboard", metavar="FOLDER")
    parser.add_argument("--mlflow", metavar="URI", help="the address of a tracking server or store")
    arguments = parser.parse_args()
    if not (arguments.csv or arguments.tensorboard or arguments.mlflow):
        parser.error("say where to write, with --csv, --tensorboard or --mlflow")
    try:
        text = sys.stdin.read() if arguments.history == "-" else Path(arguments.history).read_text()
        history = [json.loads(line) for line in text.splitlines()]
    except (OSError, ValueError) as error:
        sys.exit(f"cannot read the history: {error}. If it comes from `wardround metrics`, add --json")
    if not history:
        sys.exit("the history is empty; wait until the study has saved a version")
    writers = {to_csv: arguments.csv, to_tensorboard: arguments.tensorboard, to_mlflow: arguments.mlflow}
    try:
        for write, place in writers.items():
            if place:
                write(history, place)
    except (ImportError, OSError, ValueError) as error:
        sys.exit(str(error))


def _columns(row: Mapping[str, Any]) -> dict[str, Any]:
    columns: dict[str, Any] = {}
    for name, value in _cells(row):
        if name in columns:
            raise ValueError(f"two figures would both be exported as `{name}`; rename one in the history")
        columns[name] = value
    return columns


def _cells(value: Any, name: str = "") -> Iterator[tuple[str, Any]]:
    """Everything in nested tables and lists that has a value, by its path."""
    if isinstance(value, Mapping | list):
        for key, item in value.items() if isinstance(value, Mapping) else enumerate(value):
            yield from _cells(item, f"{name}/{key}" if name else str(key))
    elif value is not None:
        yield name, value


def _points(history: History) -> Iterator[tuple[str, float, int]]:
    for row in history:
        for name, value in _figures(row).items():
            yield name, float(value), _evaluated_version(row)


def _figures(row: Mapping[str, Any]) -> dict[str, Any]:
    others = r"(study|version|scored_version)$|(by_site/[^/]+/)?provenance/"
    return {name: value for name, value in _columns(row).items() if not re.match(others, name)}


def _evaluated_version(row: Mapping[str, Any]) -> int:
    # The number jumps after a restore from a backup.
    if "evaluated_version" in (row.get("provenance") or {}):
        return int(row["provenance"]["evaluated_version"])
    return int(row["scored_version"] if row["version"] is None else row["version"] - 1)


def _optional(module: str, package: str) -> Any:
    try:
        return importlib.import_module(module)
    except ImportError as error:
        raise ImportError(f"this export needs `pip install {package}`") from error


if __name__ == "__main__":
    main()
