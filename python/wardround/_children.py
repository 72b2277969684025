"""How the child processes of a loop agree on the end of their training."""

from __future__ import annotations

import contextlib
import os
import sys
from typing import Any


def agree_in_group(key: str, proposed: bool) -> bool:
    """If the children are ranks of PyTorch, as under `ddp_spawn`, the first to ask fixes the answer."""
    if (distributed := _group()) and distributed.group.WORLD is not _inherited_group:
        # The store ends with rank 0, and then nobody is left to agree with.
        with contextlib.suppress(RuntimeError):
            store = distributed.distributed_c10d._get_default_store()
            # The store counts the questions, since a pool's worker gets a new copy of the task for each job.
            number = store.add(f"wardround/{key}/rank-{distributed.get_rank()}", 1)
            return bool(store.compare_set(f"wardround/{key}/{number}", "", str(proposed)) == b"True")
    return proposed


def is_a_further_rank() -> bool:
    return bool((distributed := _group()) and distributed.get_rank() > 0)


def _group() -> Any:
    """`torch.distributed`, if this process is one of several ranks."""
    distributed = sys.modules.get("torch.distributed")
    if distributed and distributed.is_available() and distributed.is_initialized():
        return distributed if distributed.get_world_size() > 1 else None
    return None


_inherited_group: object = None
"""A rank's fork, such as a worker of its `DataLoader`, is no rank, and must not use its parent's sockets."""


def _note_inherited_group() -> None:
    global _inherited_group
    _inherited_group = (distributed := _group()) and distributed.group.WORLD


os.register_at_fork(after_in_child=_note_inherited_group)
