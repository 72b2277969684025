"""Runs an unchanged script for NVIDIA FLARE's Client API as a site's trainer.

    python -m wardround.flare --samples 5000 client.py --epochs 2

FLARE's examples build their optimizer once, before the loop. A crafted model could spoil its state for all
later rounds, so each round gets a new process, as with FLARE's `launch_once=False`.
"""

from __future__ import annotations

import argparse
import logging
import operator
import os
import pickle
import runpy
import subprocess
import sys
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import astuple, dataclass
from typing import Any

import nvflare.client.api
from nvflare.client import FLModel, ParamsType
from nvflare.client.api_spec import CLIENT_API_KEY
from nvflare.client.in_process.api import InProcessClientAPI
from nvflare.fuel.data_event.data_bus import DataBus

from ._connect import connect
from ._link import has_agent
from ._task import Task
from ._tensors import to_array
from ._turns import nameless_file

__all__ = ["UnsupportedError", "run"]


class UnsupportedError(Exception):
    """The script uses a part of FLARE that has no counterpart here."""


def run(
    script: str,
    arguments: Sequence[str] = (),
    *,
    samples: int,
    records: int | None = None,
    site_name: str = "site-1",
    params: str | None = None,
    launch_once: bool = False,
) -> None:
    """Runs `script` as `__main__` in each round, until the study ends.

    `samples` is the site's weight, in place of `NUM_STEPS_CURRENT_ROUND`. `params` is "pytorch" or "numpy",
    and by default "pytorch" if the script has imported that. With `launch_once`, one run of the script serves
    all rounds, so it must itself keep nothing from one round to the next that depends on the model.

    `records` is how many records the script's metrics cover, if that is not `samples`.
    """
    if not os.path.isfile(script):
        raise FileNotFoundError(f"there is no script {script}")
    sys.path.insert(0, os.path.dirname(os.path.abspath(script)))
    sys.argv = [script, *arguments]
    past = _Past()
    if launch_once or not has_agent():
        tasks = connect(samples=samples)
        while _run_script(script, _ClientAPI(tasks, launch_once, samples, records, site_name, params, past)):
            pass
    else:
        while _play_in_new_process(samples, records, site_name, params, past):
            pass


@dataclass
class _Past:
    """What the script's earlier rounds have done."""

    has_run: bool = False
    has_validated: bool = False
    """Whether it has sent a `val_loss` or an `eval_loss`. Its `loss` is then that of its training."""


def _run_script(script: str, api: _ClientAPI) -> bool:
    """Returns whether the study goes on."""
    # This is where FLARE's own executor leaves the object that `flare.init()` picks up and remembers.
    DataBus().put_data(CLIENT_API_KEY, api)
    nvflare.client.api.context_dict.clear()
    try:
        # A start after the last round could overwrite the files that the script wrote in that round.
        if not api.past.has_run or api.is_running():
            api.past.has_run = True
            runpy.run_path(script, run_name="__main__")
    except SystemExit as exit:
        if exit.code:
            raise
    if not (api.has_sent or api.is_study_over):
        raise UnsupportedError(f"{script} ended without calling flare.send() with its new weights")
    return not api.is_study_over


def _play_in_new_process(
    samples: int, records: int | None, site_name: str, params: str | None, past: _Past
) -> bool:
    """Returns whether the study goes on. If the script fails, this process exits too.

    A fork would share the caller's random state, thread pools and exit handlers.
    """
    sys.stdout.flush()
    with open(nameless_file(), "r+b", buffering=0) as file:
        pickle.dump(
            (sys.path, sys.argv, operator.index(samples), records, site_name, params, astuple(past)), file
        )
        file.seek(0)
        command = [sys.executable, "-c", _NEW_PROCESS, str(file.fileno())]
        if status := subprocess.run(command, pass_fds=[file.fileno()]).returncode:
            sys.exit(status if status > 0 else f"the script was ended by signal {-status}")
        goes_on, past.has_run, past.has_validated = (it == 1 for it in os.pread(file.fileno(), 3, 0))
        return goes_on


# The file brings the orders, and its first bytes take the result back.
_NEW_PROCESS = """
import os, pickle, sys
file = open(int(sys.argv[1]), "rb")
sys.path[:], sys.argv[:], samples, *others, past = pickle.load(file)
from wardround import connect, flare
api = flare._ClientAPI(connect(samples=samples), False, samples, *others, flare._Past(*past))
goes_on = flare._run_script(sys.argv[0], api)
os.pwrite(file.fileno(), bytes([goes_on, api.past.has_run, api.past.has_validated]), 0)
"""


class _Info(dict[str, str]):
    """The study's name comes with a task. Asking for one says that the script has loaded, so it waits."""

    def __init__(self, api: _ClientAPI, known: Mapping[str, Any]) -> None:
        super().__init__(known)
        self._api = api

    def __missing__(self, key: str) -> str:
        if key != "job_id":
            raise KeyError(key)
        return self._api.get_job_id()

    def get(self, key: str, default: Any = None) -> Any:
        return self[key] if key in self or key == "job_id" else default


class _ClientAPI(InProcessClientAPI):  # type: ignore[misc]
    """What the functions in `nvflare.client` call. `flare.init()` accepts only a subclass of this base."""

    def __init__(
        self,
        tasks: Iterator[Task],
        launch_once: bool,
        samples: int,
        records: int | None,
        site_name: str,
        params: str | None,
        past: _Past,
    ) -> None:
        self.past = past
        self.has_sent = False
        self.is_study_over = False
        self._tasks = tasks
        self._launch_once = launch_once
        self._task: Task | None = None
        self._received: FLModel | None = None
        self._info = {"site_name": site_name}
        self._samples, self._records = samples, records
        self._params = params

    def init(self, rank: str | None = None, config: object = None) -> None:
        if rank not in (None, "0"):
            # The agent hears of an error only once the trainer has asked for a task.
            self.is_running()
            raise UnsupportedError(f"only one process can talk to the agent, and this one has rank {rank}")

    def is_running(self) -> bool:
        if self._task is None and not self.is_study_over and (self._launch_once or not self.has_sent):
            self._task = next(self._tasks, None)
            self.is_study_over = self._task is None
            if self._task:
                self._info["job_id"] = self._task.study
            elif not self.has_sent:
                # What follows the script's loop could save a network that this process has never trained.
                raise SystemExit
        return self._task is not None

    def receive(self, timeout: float | None = None) -> FLModel:
        if not self.is_running() or self._task is None:
            # The script loops without asking `is_running()`, and its work is done.
            raise SystemExit
        if self._received is None:
            task = self._task
            as_torch = self._params == "pytorch" or (self._params is None and "torch" in sys.modules)
            weights = task.state_dict() if as_torch else task.weights
            self._received = FLModel(params=weights, current_round=task.step, meta=dict(task.settings))
        return self._received

    def send(self, model: FLModel, clear_cache: bool = True) -> None:
        task = self._task
        if task is None or self._received is None:
            raise RuntimeError("call flare.receive() before flare.send(), and send once in each round")
        if not isinstance(model.params, Mapping):
            raise UnsupportedError(
                "flare.send() needs params, a dictionary of tensors; every task is to train"
            )
        if model.optimizer_params is not None:
            raise UnsupportedError("optimizer_params cannot be aggregated; only the model's params are")
        metrics = model.metrics if isinstance(model.metrics, Mapping) else {}
        if model.metrics is not None and metrics is not model.metrics:
            logging.getLogger("wardround").warning("a metric without a name is not sent; return a dictionary")
        self.past.has_validated |= any(key in metrics for key in _VALIDATION_LOSSES)
        names = _VALIDATION_LOSSES if self.past.has_validated else _LOSSES
        loss = next((metrics[key] for key in names if key in metrics), None)
        weights = dict(model.params)
        if model.params_type == ParamsType.DIFF:
            # The script may have changed the arrays that it received, so this takes the originals.
            old = task._model.tensors
            weights = {name: _add(old.get(name), step) for name, step in weights.items()}
        if loss is not None or metrics.keys() & task.metrics.keys():
            records = self._evaluated_records()
            if loss is not None:
                task.evaluate(loss=loss, records=records)
                if "loss" in metrics:
                    task._mark_loss(is_from_training=metrics.keys() & _LOSSES == {"loss"})
            task._pass_on(metrics, records)
        # As in FLARE, a script may leave out the tensors that it does not train.
        task.submit(weights, partial=True)
        self.has_sent = True
        self._task = self._received = None

    def _evaluated_records(self) -> int:
        """A site that only scores declares one sample, and the figures of one record would be hidden."""
        if self._records is None and self._samples == 1:
            logging.getLogger("wardround").warning(
                "this site's figures count as those of one record, so they may be hidden; "
                "say how many records it evaluates with --records"
            )
        return self._samples if self._records is None else self._records

    def system_info(self) -> dict[str, str]:
        return _Info(self, self._info)

    def get_config(self) -> dict[str, Any]:
        return _Info(
            self, {**self._info, "TASK_NAME": "train", "TASK_EXCHANGE": {"train_task_name": "train"}}
        )

    def get_job_id(self) -> str:
        if "job_id" not in self._info:
            self.is_running()
        return self._info["job_id"]

    def get_site_name(self) -> str:
        return self._info["site_name"]

    def get_task_name(self) -> str:
        return "train"

    def is_train(self) -> bool:
        return True

    def is_evaluate(self) -> bool:
        return False

    def is_submit_model(self) -> bool:
        return False

    def log(self, key: str, value: Any, data_type: object, **details: Any) -> None:
        """FLARE streams these to its server. They describe one hospital, so here they stay in its own log."""
        print(f"{key}: {value}", file=sys.stderr)

    def clear(self) -> None:
        self._received = None

    def shutdown(self) -> None:
        pass


# By FLARE's convention, `metrics` are about the model that was received.
_VALIDATION_LOSSES = ("val_loss", "eval_loss")
_LOSSES = (*_VALIDATION_LOSSES, "loss")


def _add(old: Any, step: Any) -> Any:
    """A step of an unknown tensor or of the wrong shape is passed on, so that `submit` can name it."""
    step = to_array(step)
    return to_array(old) + step.astype("float64") if old is not None and old.shape == step.shape else step


def _main() -> None:
    parser = argparse.ArgumentParser("python -m wardround.flare", description=__doc__.splitlines()[0])
    parser.add_argument("--samples", type=int, required=True, help="this site's weight in the average")
    parser.add_argument("--records", type=int, help="how many records its metrics cover (default: --samples)")
    parser.add_argument("--site-name", default="site-1", help="what flare.get_site_name() returns")
    parser.add_argument(
        "--params",
        choices=("pytorch", "numpy"),
        help="the type of the received tensors (default: pytorch if the script has imported it)",
    )
    parser.add_argument(
        "--launch-once",
        action="store_true",
        help="keep the script running between rounds; it must then build a new optimizer in each",
    )
    parser.add_argument("script")
    parser.add_argument("arguments", nargs=argparse.REMAINDER, help="passed to the script")
    run(**vars(parser.parse_args()))


if __name__ == "__main__":
    _main()
