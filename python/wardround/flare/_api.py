"""What the functions in `nvflare.client` call, for one run of the script."""

from __future__ import annotations

import runpy
import sys
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass
from typing import Any

import nvflare.client.api
from nvflare.client import FLModel, ParamsType
from nvflare.client.api_spec import CLIENT_API_KEY
from nvflare.client.in_process.api import InProcessClientAPI
from nvflare.fuel.data_event.data_bus import DataBus

from .._adapting import UnsupportedError, pass_on, warn_of_missing_metrics, warn_once
from .._seeds import draw_new_seeds, find_generators
from .._task import Task
from . import _carried, _params
from ._lasting import LastingScript

# By FLARE's convention, `metrics` are about the model that was received. A plain `loss` often is not.
_LOSSES = ("val_loss", "eval_loss")
_LAUNCH_ONCE = (
    "Add --launch-once to keep the script running, as FLARE does. That also keeps its optimizer, which a "
    "dishonest coordinator could spoil"
)


@dataclass(frozen=True)
class Options:
    """The arguments of `run`."""

    samples: int
    records: int | None
    site_name: str | None
    params: str | None
    loss: str | None
    launch_once: bool | None


class ClientAPI(InProcessClientAPI):  # type: ignore[misc]
    """`flare.init()` accepts only a subclass of this base."""

    def __init__(self, tasks: Iterator[Task], options: Options, lasting: LastingScript | None = None) -> None:
        self._tasks, self._options, self._lasting = tasks, options, lasting
        self._has_begun = self._has_sent = self._is_study_over = False
        self._task: Task | None = None
        self._study: str | None = None
        self._received: FLModel | None = None
        self._first_step = 0

    def run_script(self, is_first: bool) -> bool:
        """Runs the script in `sys.argv`, and returns whether the study goes on."""
        # This is where FLARE's own executor leaves the object that `flare.init()` picks up and remembers.
        DataBus().put_data(CLIENT_API_KEY, self)
        nvflare.client.api.context_dict.clear()
        try:
            # A start after the last round could overwrite the files that the script wrote in that round.
            if is_first or self._current():
                runpy.run_path(sys.argv[0], run_name="__main__")
        except SystemExit as exit:
            if exit.code:
                raise
        except RuntimeError as error:
            # FLARE's own advice names an option of its executor.
            if "launch_once=True" not in str(error):
                raise
            raise UnsupportedError(
                "each round has a new process, in which the Hugging Face Trainer would begin its schedule "
                f"anew and train on the same records. {_LAUNCH_ONCE}"
            ) from None
        if not (self._has_sent or self._is_study_over):
            raise UnsupportedError(f"{sys.argv[0]} ended without calling flare.send() with its new weights")
        return not self._is_study_over

    def init(self, rank: str | None = None, config: object = None) -> None:
        if rank not in (None, "0"):
            # The agent hears of an error only once the trainer has asked for a task.
            self._current()
            raise UnsupportedError(f"only one process can talk to the agent, and this one has rank {rank}")

    def is_running(self) -> bool:
        if not self._has_begun:
            self._has_begun = True
            self._begin()
        return self._current() is not None

    def receive(self, timeout: float | None = None) -> FLModel:
        if not self.is_running() or (task := self._task) is None:
            # The script loops without asking `is_running()`, and its work is done.
            raise SystemExit
        if self._received is None:
            self._received = FLModel(
                params=_params.received(task, self._options.params),
                current_round=task.step,
                total_rounds=task.rounds,
                meta=_Facts(task.settings | self.system_info(), self._late_facts()),
            )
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
        if not self._has_sent:
            self._refuse_to_lose(_carried.schedules_of_lightning())
            if self._options.launch_once:
                self._warn_of_restart(_carried.schedules())
        weights = _params.new_weights(task, model.params, are_steps=model.params_type == ParamsType.DIFF)
        if self._lasting:
            self._lasting.note(task, weights, model.metrics)
        self._answer(task, weights, model.metrics)
        self._has_sent = True
        self._task = self._received = None

    def system_info(self) -> dict[str, Any]:
        known = {"site_name": self._options.site_name, "job_id": self._study}
        return _Facts({key: it for key, it in known.items() if it is not None}, self._late_facts())

    def get_config(self) -> dict[str, Any]:
        form = self._options.params or _params.likely_form()
        form = "keras_layer_weights" if form == "keras" else form
        exchange = {
            "train_with_eval": False,
            "exchange_format": form,
            "server_expected_format": "pytorch" if form == "pytorch" else "numpy",
            "transfer_type": "FULL",
            "train_task_name": "train",
            "eval_task_name": "validate",
            "submit_model_task_name": "submit_model",
            "launch_once": bool(self._options.launch_once),
        }
        known = self.system_info() | {"TASK_NAME": "train", "TASK_EXCHANGE": exchange}
        return _Facts(known, self._late_facts())

    def get_job_id(self) -> str:
        if self._study is None:
            self._current()
        return self._study or ""

    def get_site_name(self) -> str:
        if self._options.site_name is None:
            raise UnsupportedError(
                "the site's name is not known, because a launcher has dropped the variable WARDROUND_SITE; "
                "have it pass that on, or give --site-name"
            )
        return self._options.site_name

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

    def _current(self) -> Task | None:
        """Asks for a task, if this run of the script is to have another."""
        is_due = self._options.launch_once or not self._has_sent
        if self._task is None and not self._is_study_over and is_due:
            self._task = next(filter(self._is_for_the_script, self._tasks), None)
            self._is_study_over = self._task is None
            if self._task:
                self._study = self._task.study
            elif not self._has_sent:
                # What follows the script's loop could save a network that this process has never trained.
                raise SystemExit
        return self._task

    def _is_for_the_script(self, task: Task) -> bool:
        """Answers those tasks itself that would have a script which is launched once train twice."""
        if not (lasting := self._lasting):
            return True
        if answer := lasting.earlier_answer(task):
            self._answer(task, answer.weights, answer.metrics)
        elif task.scoring and lasting.has_passed(task):
            task.submit()
        else:
            lasting.check(task)
            return True
        return False

    def _answer(self, task: Task, weights: dict[str, Any], metrics: Any) -> None:
        self._report(task, metrics)
        # As in FLARE, a script may leave out the tensors that it does not train.
        task.submit(weights, partial=True)

    def _begin(self) -> None:
        """The script has set itself up, and comes to its first round."""
        script = _carried.callers()
        carried = [] if self._options.launch_once is False else list(_carried.carried(script))
        self._refuse_to_lose(carried)
        self._first_step = task.step if (task := self._current()) else 0
        self._warn_of_restart(carried)
        # Under FLARE, the earlier rounds of a loop would have moved its generators on from their seeds.
        if self._first_step and any(caller.loop for caller in script):
            draw_new_seeds(find_generators(), salt=str(self._first_step).encode())
            if torch := sys.modules.get("torch"):
                torch.cuda.manual_seed_all(torch.initial_seed())

    def _refuse_to_lose(self, carried: list[str]) -> None:
        if carried and self._options.launch_once is None:
            raise UnsupportedError(
                f"each round has a new process, so {' and '.join(list(dict.fromkeys(carried))[:3])} would "
                f"begin anew in every round. {_LAUNCH_ONCE}. If beginning anew does no harm, add "
                "--launch-each-round"
            )

    def _warn_of_restart(self, carried: list[str]) -> None:
        if carried and self._first_step:
            warn_once(f"the script has started in round {self._first_step}, so {carried[0]} has begun anew")

    def _report(self, task: Task, metrics: Any) -> None:
        if metrics is not None and not isinstance(metrics, Mapping):
            warn_once("a metric without a name is not sent; return a dictionary")
        metrics = metrics if isinstance(metrics, Mapping) else {}
        names = [self._options.loss] if self._options.loss else _LOSSES
        loss = next((metrics[name] for name in names if name in metrics), None)
        records = self._options.samples if self._options.records is None else self._options.records
        if loss is not None:
            task.evaluate(loss=loss, records=records)
        elif task.privacy is None:
            warn_once(
                f"no loss is sent, because the script's metrics {list(metrics)} have no `{names[0]}`. "
                "If one of them is the loss of the model that it received, name it with --loss"
            )
        pass_on(task, metrics, records, used=names)
        warn_of_missing_metrics(task)
        # A site that only scores declares one sample.
        if self._options.records is None and records == 1 and (loss is not None or task._reported):
            warn_once(
                "this site's figures count as those of one record, so they may be hidden; "
                "say how many records it evaluates with --records"
            )

    def _late_facts(self) -> dict[str, Callable[[], str]]:
        return {"job_id": self.get_job_id, "site_name": self.get_site_name}


class _Facts(dict[str, Any]):
    """Some are looked up only if the script reads them. The study's name, for one, comes with a task."""

    def __init__(self, known: Mapping[str, Any], late: Mapping[str, Callable[[], str]]) -> None:
        super().__init__(known)
        self._late = late

    def __missing__(self, key: str) -> str:
        return self._late[key]()

    def get(self, key: str, default: Any = None) -> Any:
        return self[key] if key in self or key in self._late else default

    def __reduce__(self) -> tuple[Any, ...]:
        return dict, (dict(self),)
