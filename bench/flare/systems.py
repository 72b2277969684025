"""Plays the work in wardround or in FLARE, as real processes with TLS on loopback."""

import json
import os
import socket
import sys
import time
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import psutil
import torch
from safetensors.numpy import load_file, save_file

from processes import Processes
from work import Work

HERE = Path(__file__).resolve().parent


@dataclass
class Played:
    last_model: Mapping[str, Any]
    # For "server" and for "site".
    peak_gb: dict[str, float]


def play_wardround(
    program: Path, work: Work, processes: Processes, script: str = "wardround_trainer.py"
) -> Played:
    """With three replicas and the default settings."""
    save_file(work.first_model(), f"{work.folder}/first.safetensors")
    study = {
        "name": "bench",
        "model": "first.safetensors",
        "rounds": work.rounds,
        "invite": work.sites,
        "quorum": work.sites,
        "expected_training_s": 600,
        "max_abs_update": 1.0,
        "max_samples": work.samples(work.sites),
    }
    Path(work.folder, "study.toml").write_text(
        "".join(f"{key} = {value!r}\n" for key, value in study.items())
    )
    trainer = [sys.executable, str(HERE / script), "{site}"]
    dev = processes.start("dev", program, "dev", "--dir", "trial", "--replicas", "3", "--", *trainer)

    def running(verb: str) -> list[psutil.Process]:
        return [child for child in dev.children() if child.cmdline()[1:2] == [verb]]

    peak_gb = processes.finish("dev", lambda: {"server": running("node"), "site": running("site")})
    return Played(load_file(f"{work.folder}/trial/bench.safetensors"), peak_gb)


def play_flare(tuning: str, work: Work, processes: Processes) -> Played:
    """In provisioned mode, with one server and no masks."""
    path = os.pathsep.join([str(Path(sys.executable).parent), os.environ["PATH"]])
    with socket.create_server(("127.0.0.1", 0)) as free:
        port = free.getsockname()[1]
    scheme = "grpc" if tuning == "chunked" else "http"
    Path(work.folder, "project.yml").write_text(json.dumps(flare_project(work.sites, port, scheme)))
    processes.start(
        "provision", "nvflare", "provision", "-p", "project.yml", "-w", "kits", PATH=path, HOME=work.folder
    )
    processes.finish("provision")
    kits = Path(work.folder, "kits/bench/prod_00")
    resources = (kits / "localhost/local/resources.json.default").read_text()
    (kits / "localhost/local/resources.json").write_text(resources.replace("/tmp/nvflare", work.folder))

    def start(name: str, kit: str, **variables: str) -> psutil.Popen:
        return processes.start(
            name, "bash", kits / kit / "startup/sub_start.sh", "--once", PATH=path, **variables
        )

    server = start("server", "localhost")
    while server.poll() is None and port not in [it.laddr.port for it in server.net_connections()]:
        time.sleep(0.1)
    sites = [start(f"site-{site}", f"site-{site}", MALLOC_ARENA_MAX="2") for site in range(work.sites)]
    processes.start("job", sys.executable, HERE / "flare_job.py", kits, tuning)
    peak_gb = processes.finish("job", lambda: {"server": [server], "site": sites})
    return Played(torch.load(f"{work.folder}/last.pt", weights_only=False)["model"], peak_gb)


def flare_project(sites: int, port: int, scheme: str) -> dict[str, Any]:
    members: list[dict[str, Any]] = [
        {"name": "localhost", "type": "server", "fed_learn_port": port},
        {"name": "admin@example.org", "type": "admin", "role": "project_admin"},
        *({"name": f"site-{site}", "type": "client"} for site in range(sites)),
    ]
    builders = {
        "workspace.WorkspaceBuilder": {},
        "static_file.StaticFileBuilder": {"scheme": scheme, "config_folder": "config"},
        "cert.CertBuilder": {},
        "signature.SignatureBuilder": {},
    }
    return {
        "api_version": 3,
        "name": "bench",
        "description": "bench",
        "participants": [member | {"org": "bench"} for member in members],
        "builders": [
            {"path": f"nvflare.lighter.impl.{name}", "args": args} for name, args in builders.items()
        ],
    }
