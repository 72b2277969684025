#!/usr/bin/env python3
"""Makes one real `wardround node` process sick from outside, and measures what that costs a study.

The faults are the operating system's own: limits, signals, file attributes, pipes and links. A case is
written REPLICAS:TARGET:FAULT, as in `3:leader:blocked_log`. It prints one row of a Markdown table for each,
and fails if any misses a target. The simulator plays the sites and readers, and is stopped before its
promise checker runs.

It needs root, `ip`, `chattr`, and a temporary folder on ext4. Each case has its own network namespaces, so
several copies can run at once. Give each two idle cores.
"""

import argparse
import contextlib
import fcntl
import itertools
import os
import resource
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from sick_machines import MONITOR_PORT, PORT, fetch, gauge, watch

HEALTHY_S = 15
LONGEST_GAP_S = 10
LEAST_RATE = 0.8
SITES_ADDRESS = "10.9.1.1"

# The quorum needs some of every node's sites, so a node that swallows their uploads stops the study.
SCENARIO = """
name = "sick_processes"
seed = 25
study = {{ enrolled = 20, invited = 20, quorum = 18, rounds = 1000, replicas = {replicas} }}
declared = {{ median_training_s = {time_box_s}, max_abs_update = 4.0, max_samples = 100000 }}
training = {{ median_s = {training_s}, p99_over_median = 1.3, persistent_share = 0.5 }}
readers = {{ count = 3, poll_s = 0.1 }}
expect = {{ saved_versions = 1000, give_up_after_s = 2400 }}

[model]
tensors = [
  {{ name = "dense", shape = [200, 200], dist = "student3", scale = 2e-3 }},
  {{ name = "witness", shape = [20], dist = "witness", scale = 0.02 }},
]
"""


def run(command: str) -> None:
    subprocess.run(command, shell=True, check=True, stdout=subprocess.DEVNULL)


class Node:
    """A node's process, with one link to its peers and another to the sites, each through a bridge."""

    def __init__(self, number: int, program: Path) -> None:
        self.number, self.address = number, f"10.9.0.{number}"
        self.data, self.validator = Path(f"data-{number}"), Path(f"validate-{number}.sh")
        self.validator.write_text("true")
        self.log_reader, self.log_writer = os.pipe()
        self.reading_log = threading.Lock()
        command = [program, "node", f"--kit=node-{number}", f"--data={self.data}"]
        command += [f"--monitor=0.0.0.0:{MONITOR_PORT}", f"--validate=sh {self.validator}"]
        self.process = subprocess.Popen(["unshare", "--net", *command], stderr=self.log_writer)
        threading.Thread(target=self.copy_log, daemon=True).start()
        while os.readlink(f"/proc/{self.process.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.01)
        for bridge in ["peers", "sites"]:
            # With segmentation offload, no packet would be too large for a link.
            run(f"ip link add {bridge}{number} type veth peer name {bridge}0 netns {self.process.pid}")
            run(f"ip link set {bridge}{number} master {bridge} up")
            self.run_inside(f"ip link set {bridge}0 gso_max_segs 1 up")
        self.run_inside(f"ip link set lo up; ip address add {self.address}/24 dev peers0")
        self.run_inside(f"ip route add {SITES_ADDRESS} dev sites0")
        self.run_inside("sysctl net.ipv4.conf.all.arp_ignore=0 net.ipv4.conf.sites0.arp_ignore=0")

    def run_inside(self, command: str) -> None:
        run(f"nsenter --net --target {self.process.pid} sh -c '{command}'")

    def copy_log(self) -> None:
        with open(f"node-{self.number}.log", "wb", buffering=0) as log:
            while piece := os.read(self.log_reader, 4096):
                with self.reading_log:
                    log.write(piece.replace(b"\0", b""))


# A fault is a generator, which causes it, yields while it lasts, and cleans up.
Fault = Callable[[Node], Iterator[None]]


def no_descriptors(node: Node) -> Iterator[None]:
    resource.prlimit(node.process.pid, resource.RLIMIT_NOFILE, (3, 3))
    yield


def stutter(stopped_s: float, running_s: float) -> Fault:
    def fault(node: Node) -> Iterator[None]:
        healed = threading.Event()

        def cycle() -> None:
            while not healed.wait(running_s):
                node.process.send_signal(signal.SIGSTOP)
                healed.wait(stopped_s)
                node.process.send_signal(signal.SIGCONT)

        threading.Thread(target=cycle, daemon=True).start()
        yield
        healed.set()

    return fault


def blocked_log(node: Node) -> Iterator[None]:
    """Whoever reads the node's standard error stops, and the pipe is full."""
    with node.reading_log:
        filler = bytes(2 * fcntl.fcntl(node.log_writer, fcntl.F_GETPIPE_SZ))
        threading.Thread(target=os.write, args=(node.log_writer, filler), daemon=True).start()
        yield


def validator(script: str) -> Fault:
    def fault(node: Node) -> Iterator[None]:
        node.validator.write_text(script)
        yield

    return fault


def unwritable(folder: str) -> Fault:
    def fault(node: Node) -> Iterator[None]:
        run(f"chattr +i {node.data / folder}")
        yield
        run(f"chattr -i {node.data / folder}")

    return fault


def small_packets(bridge: str) -> Fault:
    """The link silently drops every packet of over 1,200 bytes, as a tunnel does whose ICMP is filtered."""

    def fault(node: Node) -> Iterator[None]:
        run(f"ip link set {bridge}{node.number} mtu 1200")
        yield

    return fault


def no_calls_to_leader(node: Node) -> Iterator[None]:
    """The node's calls to the leader are lost. The leader's calls to it, and all its others, work."""
    addresses = (f"10.9.0.{number}" for number in range(1, 6))
    leader = next(address for address in addresses if gauge(address, "node_leads"))
    node.run_inside(f"ip rule add to {leader} ipproto tcp dport {PORT} blackhole")
    yield


FAULTS: dict[str, Fault] = {
    "no_descriptors": no_descriptors,
    "stutter_fast": stutter(0.09, 0.01),
    "stutter_half": stutter(0.5, 0.5),
    "stutter_rare": stutter(0.8, 2.2),
    "blocked_log": blocked_log,
    "validator_hangs": validator("sleep 300"),
    "validator_missing": validator("no-such-program"),
    **{f"unwritable_{folder}": unwritable(folder) for folder in ["shares", "batches", "scratch", "models"]},
    "small_packets_peers": small_packets("peers"),
    "small_packets_sites": small_packets("sites"),
}
CASES = [":".join(case) for case in itertools.product("3", ["leader", "follower"], FAULTS)]
# This fault means nothing for a leader, so it has only one case.
FAULTS["no_calls_to_leader"] = no_calls_to_leader
CASES.append("3:follower:no_calls_to_leader")


def start_study(
    programs: Path, replicas: int, training_s: float, cleanup: contextlib.ExitStack
) -> list[Node]:
    run("ip link set lo up; ip link add peers up mtu 1500 type bridge; ip link add sites up type bridge")
    run("ip link add hospitals gso_max_segs 1 up type veth peer name uplink")
    run(f"ip link set uplink master sites up; ip address add {SITES_ADDRESS}/16 dev hospitals")
    urls = " ".join(f"--node https://10.9.0.{number}:{PORT}" for number in range(1, replicas + 1))
    run(f"{programs}/wardround alliance create --root root {urls}")
    nodes = []
    for number in range(1, replicas + 1):
        run(f"{programs}/wardround alliance issue node {number} --root root --out node-{number}")
        nodes.append(Node(number, programs / "wardround"))
        cleanup.callback(nodes[-1].process.kill)
    scenario = SCENARIO.format(replicas=replicas, training_s=training_s, time_box_s=training_s * 9 / 7)
    Path("scenario.toml").write_text(scenario)
    log = cleanup.enter_context(open("simulator.log", "w"))  # noqa: SIM115
    for command in [
        "sim scenario.toml --root root --listen 127.0.0.1:7100 --hosts 1 --keep run",
        "fleet host 127.0.0.1:7100 --state state",
    ]:
        process = subprocess.Popen([programs / "wardround-sim", *command.split()], stdout=log, stderr=log)
        cleanup.callback(process.kill)
    give_up_at = time.monotonic() + 60
    while gauge(nodes[0].address, "study_version") < 4:
        if time.monotonic() > give_up_at:
            sys.exit(f"the study did not begin: {Path('simulator.log').read_text()[-1000:]}")
        time.sleep(0.2)
    return nodes


def play(programs: Path, case: str, seconds: int, training_s: float) -> bool:
    """Plays one case in the current folder and network namespace, and returns whether it met every target."""
    replicas, target, fault = case.split(":")
    with contextlib.ExitStack() as cleanup:
        nodes = start_study(programs, int(replicas), training_s, cleanup)
        healthy = watch([nodes[0].address], time.monotonic() + HEALTHY_S)
        usual_s = (healthy[-1] - healthy[0]) / (len(healthy) - 1)
        nodes.sort(key=lambda node: gauge(node.address, "node_leads"), reverse=target == "leader")
        sick, witness = nodes[0], nodes[1].address
        aborted_before = gauge(witness, "aborts_total")
        with contextlib.contextmanager(FAULTS[fault])(sick):
            saved_at = watch([witness], time.monotonic() + seconds)
            longest_s = max(b - a for a, b in itertools.pairwise([healthy[-1], *saved_at, time.monotonic()]))
            says = fetch(sick.address, "readyz").strip() or "no answer"
            says = says if sick.process.poll() is None else "it has stopped"
        rate, aborted = len(saved_at) * usual_s / seconds, gauge(witness, "aborts_total") - aborted_before
    met = longest_s <= LONGEST_GAP_S and rate >= LEAST_RATE and not aborted
    cells = [case, f"{usual_s:.2f} s", f"{longest_s:.1f} s", f"{rate:.0%}", aborted, says]
    print("| " + " | ".join(map(str, cells)) + f" | {'met' if met else '**missed**'} |", flush=True)
    return met


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=CASES, metavar="CASE")
    parser.add_argument(
        "--programs", type=Path, default="target/release", help="the folder with both programs"
    )
    parser.add_argument("--seconds", type=int, default=60, help="how long each fault lasts")
    parser.add_argument(
        "--training", type=float, default=0.7, help="how many seconds the sites train, up to 5"
    )
    parser.add_argument("--keep", type=Path, help="a folder in which to keep the runs")
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    programs = options.programs.resolve()
    if options.inside:
        return 0 if play(programs, options.cases[0], options.seconds, options.training) else 1
    print("| Case | Usual round | Longest gap | Rate | Aborted | The node's `/readyz` | Targets |")
    print("|---|---|---|---|---|---|---|", flush=True)
    all_met = True
    for case in options.cases:
        with tempfile.TemporaryDirectory() as scratch:
            folder = (options.keep or Path(scratch)) / case.replace(":", "-")
            folder.mkdir(parents=True)
            # The case's processes all end with their namespace.
            command = ["unshare", "--net", "--pid", "--fork", "--mount-proc", sys.executable]
            command += [str(Path(__file__).resolve()), "--inside", f"--programs={programs}"]
            command += [f"--seconds={options.seconds}", f"--training={options.training}", case]
            all_met &= subprocess.run(command, cwd=folder, check=False).returncode == 0
    return 0 if all_met else 1


if __name__ == "__main__":
    sys.exit(main())
