"""One round of Flower's unmodified SecAggPlusWorkflow + secaggplus_mod, timed.

No network, no training. An in-process Grid serialises every message with Flower's own
protobuf serde and hands it to a process pool running a ClientApp with secaggplus_mod.
Prints one JSON line. Exit status 0 only if the weighted average is right.

Reading the numbers: client stages are spread over --workers processes, so round_wall_s
depends on the pool. critical_path_s = server compute + slowest client in each stage,
i.e. the round with one machine per site and an infinitely fast network.
"""

import os

os.environ["FLWR_TELEMETRY_ENABLED"] = "0"
os.environ["RAY_USAGE_STATS_ENABLED"] = "0"
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
os.environ.setdefault("OMP_NUM_THREADS", "1")

import argparse
import json
import logging
import multiprocessing as mp
import random
import resource
import sys
import threading
import time
from concurrent.futures import FIRST_COMPLETED, ProcessPoolExecutor, wait

import flwr
import flwr.compat.common.recorddict_compat as compat
import numpy as np
import psutil
from flwr.app import ConfigRecord, Context, Error, Message, RecordDict
from flwr.client import NumPyClient
from flwr.client.mod import secaggplus_mod
from flwr.clientapp import ClientApp
from flwr.common import ndarrays_to_parameters, parameters_to_ndarrays, serde
from flwr.proto.message_pb2 import Context as ProtoContext
from flwr.proto.message_pb2 import Message as ProtoMessage
from flwr.server import LegacyContext, ServerConfig
from flwr.server.compat.grid_client_proxy import GridClientProxy
from flwr.server.strategy import FedAvg
from flwr.server.workflow import SecAggPlusWorkflow
from flwr.server.workflow.constant import MAIN_CONFIGS_RECORD, MAIN_PARAMS_RECORD, Key
from flwr.serverapp import Grid
from flwr.supercore.task_identity import TaskIdentity

logging.getLogger("flwr").setLevel(logging.ERROR)
TaskIdentity.run_id, TaskIdentity.node_id, TaskIdentity.task_id = 1, 1, 1
STAGES = ["setup", "share_keys", "collect_masked_vectors", "unmask"]
now = time.perf_counter
FIT_S = [0.0]


def site_update(nid, n):
    return np.random.default_rng(nid).random(n, dtype=np.float32) * 2 - 1


def site_weight(nid):
    return 500 + nid * 37 % 500  # below Flower's default max_weight of 1000


def layers(flat, size):
    return [flat[i : i + size] for i in range(0, len(flat), size)]


class Site(NumPyClient):
    def __init__(self, nid):
        self.nid = nid

    def fit(self, parameters, config):
        t = now()
        out = layers(site_update(self.nid, sum(p.size for p in parameters)), parameters[0].size)
        FIT_S[0] = now() - t
        return out, site_weight(self.nid), {}


def client_fn(context: Context):
    return Site(context.node_id).to_client()


APP = ClientApp(client_fn=client_fn, mods=[secaggplus_mod])


def run_site(nid, wire, saved):
    msg = serde.message_from_proto(ProtoMessage.FromString(wire))
    ctx = (
        serde.context_from_proto(ProtoContext.FromString(saved))
        if saved
        else Context(1, nid, {}, RecordDict(), {})
    )
    FIT_S[0], err, t = 0.0, None, now()
    try:
        reply = APP(msg, ctx)
    except Exception as e:  # a SuperNode also turns an exception into an error reply
        err = repr(e)
        reply = Message(Error(2, err), reply_to=msg)
    spent = now() - t - FIT_S[0]
    return (
        nid,
        serde.message_to_proto(reply).SerializeToString(),
        serde.context_to_proto(ctx).SerializeToString(),
        spent,
        resource.getrusage(resource.RUSAGE_SELF).ru_maxrss,
        err,
    )


class PoolGrid(Grid):
    def __init__(self, pool, workers, nids, dropped, drop_at):
        self.pool, self.workers, self.nids = pool, workers, nids
        self.dropped, self.drop_at = dropped, drop_at
        self.saved, self.up = {}, dict.fromkeys(nids, 0)
        self.client_s = {s: [] for s in STAGES}
        self.grid_s, self.client_rss, self.errors = {}, 0, []

    def send_and_receive(self, messages, *, timeout=None):
        t, idx = now(), len(self.grid_s)
        stage, out, pending = STAGES[idx], [], set()

        def drain(limit):
            nonlocal pending
            while len(pending) > limit:
                done, pending = wait(pending, return_when=FIRST_COMPLETED)
                for f in done:
                    nid, wire, self.saved[nid], spent, rss, err = f.result()
                    self.up[nid] += len(wire)
                    self.client_s[stage].append(spent)
                    self.client_rss = max(self.client_rss, rss)
                    self.errors += [f"{stage}: {err}"] if err else []
                    out.append(serde.message_from_proto(ProtoMessage.FromString(wire)))

        for m in messages:
            nid = m.metadata.dst_node_id
            if nid in self.dropped and idx >= self.drop_at:
                continue  # vanished; the timeout a real server would sit out is not charged
            wire = serde.message_to_proto(m).SerializeToString()
            pending.add(self.pool.submit(run_site, nid, wire, self.saved.get(nid)))
            drain(self.workers)
        drain(0)
        self.grid_s[stage] = now() - t
        return out

    def get_node_ids(self):
        return self.nids

    def _unused(self, *a, **k):
        raise NotImplementedError

    set_run = create_message = push_messages = pull_messages = _unused
    run = property(_unused)


def padded(unmask_stage, extra, layer):
    """Unmasking costs the same whatever the values. The padding comes last, so the real part stays right."""

    def call(grid, context, state):
        state.aggregate_ndarrays += layers(np.ones(extra, state.aggregate_ndarrays[-1].dtype), layer)
        return unmask_stage(grid, context, state)

    return call


def main():
    ap = argparse.ArgumentParser(description=__doc__)
    ap.add_argument("--sites", type=int, default=30)
    ap.add_argument("--params", type=lambda s: int(float(s)), default=1_000_000)
    ap.add_argument("--shares", type=int, default=41, help="neighbours + 1; capped at --sites")
    ap.add_argument("--threshold", type=int, help="default: shares // 2 + 1")
    ap.add_argument("--drop", type=float, default=0.0, help="fraction of sites that vanish")
    ap.add_argument(
        "--drop-at",
        choices=STAGES,
        default="collect_masked_vectors",
        help="first stage they miss (default: they vanish after sharing keys)",
    )
    ap.add_argument("--layer", type=int, default=1_000_000, help="parameters per tensor")
    ap.add_argument(
        "--unmask-params",
        type=lambda s: int(float(s)),
        default=0,
        help="pad the masked sum to this size, to time a large unmasking without the uploads before it",
    )
    ap.add_argument("--workers", type=int, default=7)
    ap.add_argument("--seed", type=int, default=0)
    a = ap.parse_args()
    shares = min(a.shares, a.sites)
    threshold = a.threshold or shares // 2 + 1
    random.seed(a.seed)
    nids = list(range(100, 100 + a.sites))
    dropped = set(random.sample(nids, round(a.drop * a.sites)))

    with ProcessPoolExecutor(a.workers, mp_context=mp.get_context("spawn")) as pool:
        list(pool.map(time.sleep, [1.5] * a.workers * 2))  # start workers, untimed
        grid = PoolGrid(pool, a.workers, nids, dropped, STAGES.index(a.drop_at))
        ctx = LegacyContext(
            Context(1, 1, {}, RecordDict(), {}),
            ServerConfig(num_rounds=1),
            FedAvg(min_fit_clients=a.sites, min_available_clients=a.sites),
        )
        for nid in nids:
            ctx.client_manager.register(GridClientProxy(nid, grid, 1))
        ctx.state.config_records[MAIN_CONFIGS_RECORD] = ConfigRecord({Key.CURRENT_ROUND: 1})
        ctx.state.array_records[MAIN_PARAMS_RECORD] = compat.parameters_to_arrayrecord(
            ndarrays_to_parameters(layers(np.zeros(a.params, np.float32), a.layer)), True
        )

        wf, stage_s, ok = SecAggPlusWorkflow(shares, threshold), {}, {}

        def timed(name, fn):  # a stopwatch round each stage; the stage itself is untouched
            def call(*args):
                t = now()
                try:
                    ok[name] = fn(*args)
                    return ok[name]
                finally:
                    stage_s[name] = now() - t

            return call

        for s in STAGES:
            setattr(wf, s + "_stage", timed(s, getattr(wf, s + "_stage")))

        if a.unmask_params > a.params:
            wf.unmask_stage = padded(wf.unmask_stage, a.unmask_params - a.params, a.layer)

        # Time inside Flower's two costly server helpers (called through, not replaced).
        import flwr.server.workflow.secure_aggregation.secaggplus_workflow as mod

        parts = {"combine_shares": [0, 0.0], "pseudo_rand_gen": [0, 0.0]}
        for name, acc in parts.items():
            helper = getattr(mod, name)

            def counted(*args, _f=helper, _acc=acc):
                t = now()
                r = _f(*args)
                _acc[0] += 1
                _acc[1] += now() - t
                return r

            setattr(mod, name, counted)

        stop, tree, me = threading.Event(), [0], psutil.Process()
        procs = [me, *me.children()]

        def watch():
            while not stop.wait(0.5):
                tree[0] = max(tree[0], sum(p.memory_info().rss for p in procs))

        watcher = threading.Thread(target=watch, daemon=True)
        watcher.start()
        crash, t = None, now()
        try:
            wf(grid, ctx)
        except Exception as e:
            crash = repr(e)
        wall = now() - t
        stop.set()
        watcher.join()
        server_rss = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss

    counted_ids = [n for n in nids if n not in dropped or a.drop_at == "unmask"]
    err, completed = None, bool(ok.get("unmask"))
    if completed:
        got = np.concatenate(
            parameters_to_ndarrays(
                compat.arrayrecord_to_parameters(ctx.state.array_records[MAIN_PARAMS_RECORD], True)
            )
        )[: a.params]
        want = np.zeros(a.params)
        for n in counted_ids:
            want += site_update(n, a.params) * np.float64(site_weight(n))
        err = float(np.abs(got - want / sum(map(site_weight, counted_ids))).max())
    server_s = {s: stage_s[s] - grid.grid_s.get(s, 0) for s in stage_s}

    def r(d):
        return {k: round(v, 3) for k, v in d.items()}

    mean = {s: float(np.mean(v)) for s, v in grid.client_s.items() if v}
    correct = completed and err < 1e-4
    print(
        json.dumps(
            {
                "flwr": flwr.__version__,
                "sites": a.sites,
                "params": a.params,
                "unmask_params": max(a.params, a.unmask_params),
                "shares": shares,
                "threshold": threshold,
                "dropped": len(dropped),
                "drop_at": a.drop_at,
                "workers": a.workers,
                "completed": completed,
                "correct": correct,
                "max_abs_error": err,
                "round_wall_s": round(wall, 2),
                "stage_wall_s": r(stage_s),
                "server_compute_s": r(server_s),
                "server_unmask_s": round(server_s.get("unmask", 0), 2),
                "server_unmask_parts": {k: {"calls": c, "s": round(s, 2)} for k, (c, s) in parts.items()},
                "client_mean_s": r(mean),
                "client_masking_mean_s": round(mean.get("collect_masked_vectors", 0), 3),
                "critical_path_s": round(
                    sum(server_s.values()) + sum(max(v, default=0) for v in grid.client_s.values()), 2
                ),
                "peak_rss_mb": {
                    "server": round(server_rss * 1024 / 1e6),
                    "client": round(grid.client_rss * 1024 / 1e6),
                    "all_sampled": round(tree[0] / 1e6),
                },
                "upload_bytes_per_site": round(np.mean([grid.up[n] for n in nids if n not in dropped])),
                "client_errors": len(grid.errors),
                "first_client_error": (grid.errors or [None])[0],
                "server_exception": crash,
            }
        )
    )
    return 0 if correct else 1


if __name__ == "__main__":
    sys.exit(main())
