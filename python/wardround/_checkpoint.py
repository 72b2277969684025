"""Checkpoints as Hugging Face's libraries write them: a folder with one file of weights, or with shards and
their index. The rules are those of `crates/core/protocol/src/study_file/checkpoint.rs`."""

from __future__ import annotations

import contextlib
import json
from collections.abc import Iterable, Mapping
from pathlib import Path

_USUAL = {"model.safetensors", "model.safetensors.index.json"}
_SAVE_AGAIN = "the files may come from different checkpoints, so save it again in an empty folder"


def weights_in_folder(folder: Path) -> Path:
    """The file that holds the weights, or their index."""
    indexes = [parse_index(file.read_bytes()) for file in folder.glob("*.index.json") if file.is_file()]
    shards = {shard for index in indexes if index for shard in index.values()}
    names = {file.name for end in ("", ".index.json") for file in folder.glob(f"[!.]*.safetensors{end}")}
    names -= shards
    first, *others = sorted(names & _USUAL or names) or [""]
    if not first:
        raise ValueError(
            f"{folder} has no .safetensors file; if its weights have another format, load the network and "
            "write it again with save_pretrained"
        )
    if others:
        raise ValueError(
            f"{folder} has several files of weights, such as `{first}` and `{others[0]}`; "
            "name one, or the index of its shards"
        )
    return folder / first


def parse_index(file: bytes) -> dict[str, str] | None:
    """Each tensor's name with that of its shard. `None` if the file is no index."""
    if file[:64].lstrip().startswith(b"{") and b"\0" not in file[:8]:
        with contextlib.suppress(ValueError, KeyError, AttributeError):
            return {name: str(shard) for name, shard in json.loads(file)["weight_map"].items()}
    return None


def shard_files(path: Path, index: Mapping[str, str]) -> dict[str, Path]:
    """Each shard's path by its name, given the index's own. A shard may be a link, as in a hub's cache."""
    files = {name: path.parent / name for name in sorted(set(index.values()))}
    for name, file in files.items():
        if Path(name).is_absolute() or ".." in Path(name).parts:
            raise ValueError(
                f"{path} names `{name}`, which is outside its folder; "
                "put the shards beside it, and name them without a path"
            )
        if not file.is_file():
            raise ValueError(f"{path}: shard `{name}` is missing; copy or download the whole folder again")
    return files


def check_shards(path: Path, index: Mapping[str, str], shards: Mapping[str, Iterable[str]]) -> None:
    """Checks that each tensor is where the index says, and nowhere else."""
    found: dict[str, str] = {}
    for shard, names in shards.items():
        for name in names:
            if (first := found.setdefault(name, shard)) != shard:
                raise ValueError(f"{path}: tensor `{name}` is in both `{first}` and `{shard}`; {_SAVE_AGAIN}")
    for name, shard in index.items():
        if found.get(name) != shard:
            raise ValueError(
                f"{path} says that `{shard}` holds tensor `{name}`, but it does not; {_SAVE_AGAIN}"
            )
