"""Runs an unchanged script for NVIDIA FLARE's Client API as a site's trainer.

    python -m wardround.flare --samples 5000 client.py --epochs 2

FLARE's examples build their optimizer once, before the loop. A crafted model could spoil its state for all
later rounds, so each round gets a new process, as with FLARE's `launch_once=False`.
"""

from __future__ import annotations

import contextlib
import operator
import os
import pickle
import subprocess
import sys
from collections.abc import Sequence
from pathlib import Path

from .._adapting import Trial, UnsupportedError
from .._adapting import site_name as name_in_kit
from .._connect import connect
from .._link import has_agent
from .._turns import nameless_file
from ._api import ClientAPI, Options
from ._lasting import LastingScript

__all__ = ["UnsupportedError", "run"]


def run(
    script: str,
    arguments: Sequence[str] = (),
    *,
    samples: int,
    records: int | None = None,
    site_name: str | None = None,
    params: str | None = None,
    loss: str | None = None,
    launch_once: bool | None = None,
    restartable: bool = False,
) -> None:
    """Runs `script` as `__main__` in each round, until the study ends.

    `samples` is the site's weight, in place of `NUM_STEPS_CURRENT_ROUND`. `records` is how many records the
    script's metrics cover, if that is not `samples`. `loss` names the metric that is the received model's
    loss, if that is not `val_loss` or `eval_loss`. `params` is "pytorch", "numpy" or "keras".

    If `launch_once` is true, one run of the script serves all rounds. If it is false, each round has its own.
    So it has by default, but a script that would lose a schedule or its place in the records is then refused.
    So is one that is launched once, after a restart or when the study goes back, unless it is `restartable`.
    That declares that its state follows from the round's number, or may begin anew.
    """
    # `restartable` is off because a schedule that begins anew gives a wrong model without any error.
    # See journal/bugs/restart-resets-a-clients-state.md.
    if not os.path.isfile(script):
        raise FileNotFoundError(f"there is no script {script}")
    if restartable and not launch_once:
        raise UnsupportedError("--restartable is for a script that keeps running; add --launch-once")
    if launch_once and not restartable and "WARDROUND_STOPS_BETWEEN_ROUNDS" in os.environ:
        raise UnsupportedError(
            "--launch-once needs a process that lasts, and this agent stops its trainer between rounds; "
            "give this study an agent of its own, with `wardround site --study NAME`"
        )
    sys.argv = [os.path.abspath(script), *arguments]
    sys.path.insert(0, os.path.dirname(sys.argv[0]))
    if trial := Trial.find():
        _enter_workspace(Path(trial.workspace))
    if site_name is None:
        # FLARE's simulator numbers its sites from 1.
        site_name = f"site-{trial.site + 1}" if trial else name_in_kit() if has_agent() else "site-1"
    options = Options(operator.index(samples), records, site_name, params, loss, launch_once)
    is_first = True
    if launch_once or not has_agent():
        tasks = connect(samples=samples, sharded=False)
        lasting = LastingScript(restartable) if launch_once else None
        while ClientAPI(tasks, options, lasting).run_script(is_first):
            is_first = False
    else:
        while _play_in_new_process(options, is_first):
            is_first = False


def _enter_workspace(workspace: Path) -> None:
    """FLARE gives each site a working folder. In a shared one, sites would load each other's checkpoints.

    It has a link to each entry of the present one, so that relative paths still lead to the records.
    """
    workspace.mkdir(exist_ok=True)
    for entry in workspace.iterdir():
        if entry.is_symlink():
            entry.unlink()
    for entry in Path.cwd().iterdir():
        with contextlib.suppress(FileExistsError):
            (workspace / entry.name).symlink_to(entry)
    os.chdir(workspace)


def _play_in_new_process(options: Options, is_first: bool) -> bool:
    """Returns whether the study goes on. If the script fails, this process exits too.

    A fork would share the caller's random state, thread pools and exit handlers.
    """
    sys.stdout.flush()
    with open(nameless_file(), "r+b", buffering=0) as file:
        pickle.dump((sys.path, sys.argv), file)
        pickle.dump((options, is_first), file)
        file.seek(0)
        command = [sys.executable, "-c", _NEW_PROCESS, str(file.fileno())]
        if status := subprocess.run(command, pass_fds=[file.fileno()]).returncode:
            sys.exit(status if status > 0 else f"the script was ended by signal {-status}")
        return os.pread(file.fileno(), 1, 0) == b"\1"


# The file brings the orders, and its first byte takes the result back.
_NEW_PROCESS = """
import os, pickle, sys
file = open(int(sys.argv[1]), "rb")
sys.path[:], sys.argv[:] = pickle.load(file)
options, is_first = pickle.load(file)
from wardround import connect, flare
tasks = connect(samples=options.samples, sharded=False)
goes_on = flare.ClientAPI(tasks, options).run_script(is_first)
os.pwrite(file.fileno(), bytes([goes_on]), 0)
"""
