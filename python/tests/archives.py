"""Alliances that have an archived version."""

from pathlib import Path

from cluster import wait_for
from mishaps import Mishaps

FOLDERS = "archive", "second"


def use_two_folders(mishaps: Mishaps) -> list[Path]:
    """Begins a study and archives its version 1. Returns that version's two copies."""
    for folder in FOLDERS:
        (mishaps.folder / folder).mkdir()
    mishaps.node_options = "--archive archive --second-archive second"
    hash = archive_version_1(mishaps)
    return [mishaps.folder / folder / f"{hash}.safetensors" for folder in FOLDERS]


def archive_version_1(mishaps: Mishaps) -> str:
    """Returns its hash, once no node has it."""
    mishaps.begin()
    mishaps.advance(2)
    mishaps.operate("cluster archive --before 2")
    hash = mishaps.versions()[1]
    wait_for(lambda: not list(mishaps.folder.glob(f"data-*/models/{hash}")), "the nodes to drop it")
    return hash
