"""Plays a round with a `ClientApp`, by sending it the messages that Flower's FedAvg would.

An app with `@app.train()` gets the records `arrays` and `config`. An app that wraps a `client_fn` gets the
records into which Flower packs `FitIns` and `EvaluateIns`. In both cases its mods and its lifespan run too.
"""

from __future__ import annotations

import contextlib
import functools
import hashlib
import inspect
import secrets
import time
from collections.abc import Iterator, Mapping
from typing import Any

from flwr.app import DEFAULT_TTL, Array, ArrayRecord, ConfigRecord, Context, Message, Metadata, RecordDict
from flwr.clientapp import ClientApp

from .._adapting import Trial, UnsupportedError, site_name, warn_once
from .._task import Task
from ._common import Config, Options, config, report, report_training, round_of
from ._kept_state import KeptState, LostStateError

_SERVER_NODE = 1
# These mods wait for messages that only a Flower server sends.
_UNSUPPORTED_MODS = {
    "secagg_mod": "wardround masks every update itself",
    "secaggplus_mod": "wardround masks every update itself",
    "adaptiveclipping_mod": 'set clip_norm = "median" in study.toml instead',
    "fixedclipping_mod": "set clip_norm in study.toml instead, and note that no server adds noise here",
}


class ClientAppAdapter:
    def __init__(self, app_or_client_fn: Any, options: Options) -> None:
        is_app = isinstance(app_or_client_fn, ClientApp)
        self._app = app_or_client_fn if is_app else ClientApp(client_fn=app_or_client_fn)
        self._options = options
        # Flower draws a node's id at random. One that follows from the site's name outlasts a restart.
        self._node = _id_of(site_name() or secrets.token_hex())
        trial = Trial.find()
        partition = {"partition-id": trial.site, "num-partitions": trial.sites} if trial else {}
        self._node_config = partition | options.node_config
        self._kept = KeptState(options.state_folder) if options.state == "keep" else None
        # Flower has no public way to ask an app what it handles.
        self._wraps_client_fn = self._app._call is not None
        handlers = sorted(self._app._registered_funcs)
        if not self._wraps_client_fn and "train.default" not in handlers:
            raise UnsupportedError(
                f"the ClientApp has no plain @app.train() function, only {handlers}; "
                "wardround sends no queries and no named actions"
            )
        self._evaluates = options.evaluate and (self._wraps_client_fn or "evaluate.default" in handlers)
        for name in _names_of_mods(self._app):
            if name in _UNSUPPORTED_MODS:
                raise UnsupportedError(f"remove {name} from the ClientApp's mods: {_UNSUPPORTED_MODS[name]}")

    def play_round(self, task: Task) -> None:
        rounds = {"num-server-rounds": task.rounds}
        run_config = _flatten(self._options.run_config) | rounds | _flatten(task.settings)
        try:
            state = self._kept.load(task) if self._kept else RecordDict()
        except LostStateError as error:
            if not task.scoring:
                raise
            warn_once(f"version {task.version} is not scored, because {error}")
            return task.submit()
        run = _id_of(task.study)
        context = Context(run, self._node, dict(self._node_config), state, run_config)
        if hasattr(context, "series_id"):
            context.series_id = run
        if self._evaluates:
            reply = self._ask("evaluate", task, context)
            report(task, *_all_metrics(reply), loss=_report_loss(task, reply, self._options.loss))
        if task.scoring:
            return task.submit()
        reply = self._ask("train", task, context)
        status = reply.config_records.get("fitres.status")
        if status is not None and status["code"] != 0:
            raise UnsupportedError(f"the client did not train: {status['message']}")
        if len(context.state) > 0 and self._options.state is None:
            raise UnsupportedError(
                f"the client keeps {sorted(context.state)} in context.state, which would be empty again in "
                "the next round. Add `--state keep` to keep it, as Flower does, although a dishonest "
                "coordinator could spoil what depends on the model. If losing it does no harm, add "
                '`--state forget`. In `run`, that is state="keep" or state="forget"'
            )
        self._options.check_count(task, _examples(_metrics(reply)))
        report_training(task, *_all_metrics(reply))
        if self._kept:
            self._kept.store(task, context.state)
        self._submit(task, reply)

    def _config_record(self, task: Task, kind: str) -> ConfigRecord:
        """Flower refuses a mixed list in a message, and any list in one for a `client_fn`."""
        record = ConfigRecord()
        for key, value in _flatten(config(task, kind)).items():
            if not (self._wraps_client_fn and isinstance(value, list)):
                with contextlib.suppress(TypeError):
                    record[key] = value
            if key not in record:
                warn_once(f"Flower's config cannot hold the setting `{key}`; read it from context.run_config")
        return record

    def _ask(self, kind: str, task: Task, context: Context) -> RecordDict:
        is_list = self._wraps_client_fn or self._options.names is not None
        order = self._options.order(task) if is_list else task.weights
        prefix = {"train": "fitins", "evaluate": "evaluateins"}[kind]
        keys = (f"{prefix}.parameters", f"{prefix}.config") if self._wraps_client_fn else ("arrays", "config")
        arrays = ArrayRecord({name: Array(task.weights[name]) for name in order})
        content = RecordDict({keys[0]: arrays, keys[1]: self._config_record(task, kind)})
        metadata = Metadata(
            run_id=context.run_id,
            message_id=secrets.token_hex(32),
            src_node_id=_SERVER_NODE,
            dst_node_id=self._node,
            reply_to_message_id="",
            group_id=str(round_of(task, kind)),
            created_at=time.time(),
            ttl=DEFAULT_TTL,
            message_type=kind,
        )
        try:
            reply = self._app(Message(content=content, metadata=metadata), context)
        except KeyError as error:
            raise KeyError(
                f"{error} is missing. If the ServerApp used to send it, add it to [settings] in study.toml. "
                f"The message has the records {list(keys)}, its config has {sorted(content[keys[1]])}, "
                f"run_config has {sorted(context.run_config)} and node_config {sorted(context.node_config)}"
            ) from error
        if reply.has_error():
            raise RuntimeError(f"the ClientApp answered `{kind}` with an error: {reply.error.reason}")
        return reply.content

    def _submit(self, task: Task, reply: RecordDict) -> None:
        if len(reply.array_records) != 1:
            raise UnsupportedError(
                f"the reply to `train` must hold exactly one ArrayRecord, with the new weights, but it holds "
                f"{list(reply.array_records)}; nothing else is aggregated"
            )
        [record] = reply.array_records.values()
        weights = {name: array.numpy() for name, array in record.items()}
        # Flower numbers the arrays of a record that was made from a list.
        if list(weights) == [str(index) for index in range(len(weights))]:
            self._options.submit_list(task, list(weights.values()))
        else:
            task.submit(weights)


def _id_of(name: str) -> int:
    """It has 63 bits, so that PyTorch takes it as a seed even after a round's number is added."""
    return int.from_bytes(hashlib.sha256(name.encode()).digest()[:8], "little") >> 1


def _names_of_mods(app: ClientApp) -> Iterator[str]:
    """Those of `@app.train(mods=...)` are kept only in the closures that Flower wraps around the function."""
    mods = list(app._mods)
    for handler in app._registered_funcs.values():
        while getattr(handler, "__name__", "") == "new_ffn":
            wrapped = inspect.getclosurevars(handler).nonlocals
            mods.append(wrapped["_mod"])
            handler = wrapped["_ffn"]
    for mod in mods:
        yield getattr(mod.func if isinstance(mod, functools.partial) else mod, "__name__", "")


def _report_loss(task: Task, reply: RecordDict, declared: str | None) -> str:
    """Returns the name of the metric that is the loss."""
    metrics, records = _all_metrics(reply)
    names = (
        [declared]
        if declared
        else ["loss"]
        if "evaluateres.loss" in reply
        else ["eval_loss", "loss", "val_loss"]
    )
    name = next((it for it in names if it in metrics), names[0])
    if records is None or not isinstance(metrics.get(name), int | float):
        warn_once(
            f"no loss is sent, since that needs the numbers `{name}` and `num-examples`, and the evaluation "
            f"has {sorted(metrics)}. If the loss has another name, give it with --loss"
        )
    elif records > 0:
        task.evaluate(loss=metrics[name], records=records)
    return name


def _all_metrics(reply: RecordDict) -> tuple[Config, int | None]:
    """Flower packs the metrics of a `client_fn`'s client as a config, since they may be text."""
    packed = (reply.config_records.get(f"{result}.metrics", {}) for result in ("fitres", "evaluateres"))
    metrics = {name: value for record in packed for name, value in record.items()} | _metrics(reply)
    return metrics, _examples(metrics)


def _metrics(reply: RecordDict) -> Config:
    return {name: value for record in reply.metric_records.values() for name, value in record.items()}


def _examples(metrics: Config) -> Any:
    return metrics.get("num-examples", metrics.get("num_examples"))


def _flatten(table: Mapping[str, Any], prefix: str = "") -> Config:
    """Flower's configs have no nested tables. It joins their keys with dots."""
    flat: Config = {}
    for key, value in table.items():
        flat |= _flatten(value, f"{prefix}{key}.") if isinstance(value, Mapping) else {prefix + key: value}
    return flat
