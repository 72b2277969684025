"""Plays a scenario such as real_rush.toml with the nodes on separate machines. See testing/sim/README.md.

The simulator cannot shape or kill a node on another machine. So `prepare` takes the nodes' links and
the leader's death out of the scenario. You limit the links yourself, and `node` runs one node and
kills or pauses it if it leads at the scenario's moment.
"""

import argparse
import json
import re
import signal
import subprocess
import time
from pathlib import Path

import tomllib

SIGNALS = {"kill": signal.SIGKILL, "pause": signal.SIGSTOP}


def prepare(program: str, folder: Path, scenario: Path, urls: list[str]) -> None:
    text = scenario.read_text()
    (fault,) = tomllib.loads(text)["coordinator_fault"]
    if fault["target"] != "leader" or fault["action"] not in SIGNALS or "uploads:" not in fault["at"]:
        raise SystemExit("the scenario must have one fault, which kills or pauses the leader at uploads:N")
    folder.mkdir()
    (folder / "fault.json").write_text(json.dumps(fault))
    text = re.sub(r"\[\[coordinator_fault\]\]\n(\w.*\n)*", "", text)
    text = re.sub(r"(?m)^(coordinator_mbit|replica_rtt_ms) .*\n", "", text)
    (folder / "scenario.toml").write_text(text)
    root = ["--root", str(folder / "root")]
    nodes = [f"--node={url}" for url in urls]
    subprocess.run([program, "alliance", "create", *root, *nodes], check=True)
    parties = [("node", str(node)) for node in range(1, len(urls) + 1)] + [("operator", "watcher")]
    for role, name in parties:
        out = ["--out", str(folder / f"{role}-{name}")]
        subprocess.run([program, "alliance", "issue", role, name, *root, *out], check=True)


def run_node(program: str, folder: Path, node: int, data: str) -> None:
    fault = json.loads((folder / "fault.json").read_text())
    uploads = int(fault["at"].removeprefix("uploads:"))
    command = [program, "node", "--kit", str(folder / f"node-{node}"), "--data", data]

    def status_of(*replica: str) -> dict:
        kit = ["--kit", str(folder / "operator-watcher")]
        answer = subprocess.run([program, "status", "--json", *kit, *replica], capture_output=True)
        return json.loads(answer.stdout) if answer.returncode == 0 else {}

    process = subprocess.Popen(command)
    # The next leader must not be killed too, so a node must have led before the moment came.
    led_before = False
    while process.poll() is None:
        time.sleep(0.25 if led_before else 2)
        status = status_of("--replica", str(node))
        leads = status.get("leader") == node and status["version"] == fault["round"] - 1
        if led_before and leads and status["accepted"] >= uploads:
            process.send_signal(SIGNALS[fault["action"]])
            moment = f"at {time.time():.2f}, with {status['accepted']} uploads in"
            print(f"fault: {fault['action']} of node {node} {moment}", flush=True)
            # The simulator, too, heals every fault when the study ends, and then checks each node.
            back_at = time.monotonic() + fault["duration_s"]
            while time.monotonic() < back_at and not status_of().get("finished"):
                time.sleep(1)
            if fault["action"] == "pause":
                process.send_signal(signal.SIGCONT)
            else:
                process = subprocess.Popen(command)
        led_before = leads and status["accepted"] < uploads


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", help="the path of wardround")
    parser.add_argument("folder", type=Path, help="for the kits; copy it to every machine")
    commands = parser.add_subparsers(dest="command", required=True)
    preparing = commands.add_parser("prepare", help="make the alliance and the scenario")
    preparing.add_argument("scenario", type=Path)
    preparing.add_argument("urls", nargs="+", help="each replica's https://HOST:PORT")
    running = commands.add_parser("node", help="run one node until interrupted")
    running.add_argument("id", type=int)
    running.add_argument("data", help="an empty folder")
    args = parser.parse_args()
    if args.command == "prepare":
        prepare(args.program, args.folder, args.scenario, args.urls)
    else:
        run_node(args.program, args.folder, args.id, args.data)


if __name__ == "__main__":
    main()
