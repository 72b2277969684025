#!/usr/bin/env python3
"""Records what real clients see while nodes fail under load, and checks the record against the promises.

It was written from the documents, and shares no code with the system but the trainer's Python package.
The README in this folder says how to run it.
"""

import argparse
import os
import signal
import subprocess
import sys
import threading
from pathlib import Path

import check
import doctor
from machines import Machine
from plan import Plan
from record import Record, in_background, now
from workload import WORKLOADS

import alliance
from clients import Clients


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)

    def command(name: str, purpose: str) -> argparse.ArgumentParser:
        added = commands.add_parser(name, help=purpose)
        added.add_argument("folder", type=lambda path: Path(path).resolve())
        return added

    local = command("local", "make a whole run on this machine in a new folder, and check it")
    setup = command("setup", "make the kits for a run on separate machines, in a new folder")
    replica = command("replica", "run one machine's replica, given a copy of those kits")
    clients = command("clients", "run all the clients, given a copy of those kits")
    command("check", "check a record, into which the replicas' records have been copied")
    command("doctor", "spoil a record in many ways, and see that the check notices each")
    for each in (local, setup, replica, clients):
        each.add_argument("--program", type=os.path.abspath, default="target/release/wardround")
    for each in (local, setup):
        each.add_argument("--seed", type=int, default=1)
        each.add_argument("--faults", type=int, default=30)
        each.add_argument("--pause", type=float, default=4, help="the mean seconds between faults")
        each.add_argument("--only", nargs="+", default=[], help="the only actions to draw, such as power")
        each.add_argument("--workload", choices=WORKLOADS, default="mixed")
        each.add_argument("--changing-sites", action="store_true", help="count whoever delivers, not teams")
        each.add_argument("--port", type=int, default=7000, help="the first of 200 ports")
        each.add_argument("--disk-images", action="store_true", help="add power loss and full disks (root)")
    local.add_argument("--replicas", type=int, default=3)
    setup.add_argument("--hosts", nargs="+", required=True, help="the replicas' machines")
    replica.add_argument("--machine", type=int, required=True, help="its place in --hosts, from 0")
    for each in (replica, clients):
        each.add_argument("--start", type=float, required=True, help="the same Unix time on every machine")
        each.add_argument("--record", type=lambda path: Path(path).resolve(), required=True)
    return parser.parse_args()


def set_up(folder: Path, options: argparse.Namespace, hosts: list[str], program: str) -> None:
    plan = Plan(
        *(options.seed, options.faults, hosts, options.port, options.workload, options.pause),
        *(options.disk_images, options.only, options.changing_sites),
    )
    alliance.create(folder, plan, program)
    print(f"The timetable lasts {plan.length_s:.0f} s.", flush=True)


def enter(kits: Path, record: Record) -> Plan:
    """Prepares this process to run replicas or clients. SIGTERM ends it tidily."""

    def note_own_failure(failure: threading.ExceptHookArgs) -> None:
        record.add(f"driver-failures-{os.getpid()}", error=repr(failure.exc_value), t=now())
        threading.__excepthook__(failure)

    threading.excepthook = note_own_failure
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    if not record.folder.exists():
        # The kits must outlast a power loss.
        subprocess.run(["sync", "--file-system", kits], check=True)
        record.folder.mkdir(parents=True, exist_ok=True)
    os.chdir(kits)
    return Plan.load(kits)


def run_replica(kits: Path, program: str, record: Record, start: float, index: int) -> None:
    machine = Machine(index, enter(kits, record), program, record, start)
    try:
        in_background(machine.run)
        signal.pause()
    finally:
        machine.shut_down()


def run_clients(kits: Path, program: str, record: Record, start: float) -> None:
    clients = Clients(enter(kits, record), program, record, start)
    try:
        clients.run()
    finally:
        clients.shut_down()


def run_locally(folder: Path, options: argparse.Namespace, program: str) -> bool:
    kits, record = folder / "kits", Record(folder / "record")
    set_up(kits, options, ["127.0.0.1"] * options.replicas, program)
    # A disk image must be mounted where no other process can keep it from being unmounted.
    start, command = now(), ["unshare", "--mount"] * options.disk_images
    command += [
        sys.executable,
        __file__,
        "replica",
        str(kits),
        f"--record={record.folder}",
        f"--start={start}",
    ]
    command += [f"--program={program}"]
    replicas = [subprocess.Popen([*command, f"--machine={index}"]) for index in range(options.replicas)]
    try:
        run_clients(kits, program, record, start)
    finally:
        for replica in replicas:
            replica.terminate()
            replica.wait()
    return check.report(record)


def main() -> bool:
    options = parse_arguments()
    folder = options.folder
    if options.command in ("check", "doctor"):
        return (check.report if options.command == "check" else doctor.report)(Record(folder))
    program = options.program
    if options.command == "local":
        return run_locally(folder, options, program)
    if options.command == "setup":
        set_up(folder, options, options.hosts, program)
    elif options.command == "replica":
        run_replica(folder, program, Record(options.record), options.start, options.machine)
    else:
        run_clients(folder, program, Record(options.record), options.start)
    return True


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
