"""Submits FLARE's FedAvg recipe, and leaves its result in last.pt. It takes the kits and the tuning."""

import json
import os
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from nvflare.app_opt.pt.recipes.fedavg import FedAvgRecipe
from nvflare.client.config import ExchangeFormat
from nvflare.fuel.flare_api.flare_api import new_secure_session

from work import Work

POLL_S = 0.05
# For each tuning that uses an Executor. With 0, tensors travel inside the task.
CHUNK_BYTES = {"chunked": 32 << 20, "inline": 0}


def main() -> None:
    work, kits, tuning = Work.of_this_process(), Path(sys.argv[1]), sys.argv[2]
    export_job(work, tuning)
    session = new_secure_session("admin@example.org", str(kits / "admin@example.org"), timeout=60)
    while len(session.get_system_info().client_info) < work.sites:
        time.sleep(0.3)
    job = session.submit_job(f"{work.folder}/job")
    while "Finished FedAvg" not in (log := Path(work.folder, "server.log").read_text()):
        if "FATAL_SYSTEM_ERROR" in log or "Failed to run" in log:
            os._exit(1)
        time.sleep(0.1)
    os.link(kits / "localhost" / job / "app_server/FL_global_model.pt", f"{work.folder}/last.pt")
    # The session's threads would keep the process alive.
    os._exit(0)


def export_job(work: Work, tuning: str) -> None:
    os.chdir(Path(__file__).parent)
    has_executor = tuning in CHUNK_BYTES
    recipe = FedAvgRecipe(
        name="job",
        model={"class_path": "flare_model.Net", "args": {}},
        min_clients=work.sites,
        num_rounds=work.rounds,
        train_script="flare_trainer.py",
        server_expected_format=ExchangeFormat.NUMPY if has_executor else ExchangeFormat.PYTORCH,
        enable_tensor_disk_offload=not has_executor,
    )
    recipe.add_server_file("flare_model.py")
    recipe.add_client_file("flare_executor.py")
    if has_executor:
        chunks = {f"{kind}_download_chunk_size": CHUNK_BYTES[tuning] for kind in ("np", "tensor")}
        recipe.add_server_config(chunks)
        recipe.add_client_config(chunks)
    recipe.export(work.folder)
    with config_of(work, "server") as server:
        server["server"] = {"task_request_interval": POLL_S}
        server["workflows"][0]["args"]["task_check_period"] = POLL_S
    with config_of(work, "client") as client:
        client["default_task_fetch_interval"] = POLL_S
        if has_executor:
            client["executors"][0]["executor"] = {"path": "flare_executor.Trainer", "args": {}}


@contextmanager
def config_of(work: Work, side: str) -> Iterator[dict[str, Any]]:
    [path] = Path(work.folder).glob(f"job/*/config/config_fed_{side}.json")
    config = json.loads(path.read_text())
    yield config
    path.write_text(json.dumps(config))


if __name__ == "__main__":
    main()
