"""Variations on `study.toml`."""

import json
import tomllib
from pathlib import Path

DEFAULT = tomllib.loads(Path(__file__).with_name("study.toml").read_text())
PLAIN_MEAN = {"clip_norm": "none", "max_samples": 10**9}
"""The changes with which every update counts in full, and every site for all its records."""


def write(folder: Path, study: dict) -> Path:
    """Writes a study file. JSON's strings and numbers are also TOML's."""
    tables = {name: table for name, table in study.items() if isinstance(table, dict)}
    lines = [f"{key} = {json.dumps(value)}" for key, value in study.items() if key not in tables]
    for name, table in tables.items():
        lines += ["", f"[{name}]", *(f'"{key}" = {_inline(value)}' for key, value in table.items())]
    path = folder / "study.toml"
    path.write_text("\n".join(lines) + "\n")
    return path


def _inline(value: object) -> str:
    return json.dumps(value, separators=(", ", " = "))
