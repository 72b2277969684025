#!/usr/bin/env python3
"""Causes real network and clock faults on the machines of a running fleet, and measures what each costs.

Start it on every node's machine, as root and with `--me ID`, and on the runner's machine with `--run FOLDER`.
All follow the same timetable from `--start`, so they need not talk to each other. The nodes must serve on
port 7001, with `--monitor 0.0.0.0:9464`. See testing/sim/README.md. The runner prints a Markdown table.

It changes routing rules and sets the clock, so use machines that you can throw away.
"""

import argparse
import itertools
import socket
import subprocess
import time
import urllib.error
import urllib.request
from collections.abc import Callable
from dataclasses import dataclass

PORT = 7001
MONITOR_PORT = 9464
# Time for a node to come back after a fault, and to measure the usual rate before the next.
REST_S = 30


@dataclass
class Fault:
    action: str
    target: str
    hours: int = 0
    seconds: int = 120


TIMETABLE = [
    Fault("refuse_connections", "leader"),
    Fault("refuse_connections", "follower"),
    Fault("partition_from_followers", "follower"),
    Fault("block_outgoing", "leader"),
    Fault("shift_clock", "leader", hours=24),
    Fault("shift_clock", "follower", hours=-25),
    Fault("shift_clock", "all", hours=25, seconds=10),
]


def fetch(host: str, path: str) -> str:
    try:
        with urllib.request.urlopen(f"http://{host}:{MONITOR_PORT}/{path}", timeout=1) as answer:
            return str(answer.read().decode())
    except urllib.error.HTTPError as error:
        return error.read().decode()
    except OSError:
        return ""


def gauge(host: str, name: str) -> int:
    """The sum of a metric over its labels, or 0 if the node does not answer."""
    lines, starts = fetch(host, "metrics").splitlines(), (f"wardround_{name} ", f"wardround_{name}{{")
    return sum(int(float(line.split()[-1])) for line in lines if line.startswith(starts))


def pick(hosts: list[str], target: str) -> tuple[str, list[str]]:
    """Returns the leader, and the hosts that the fault hits."""
    leader = max(hosts, key=lambda host: gauge(host, "node_leads"))
    follower = next(host for host in hosts if host != leader)
    return leader, {"leader": [leader], "follower": [follower], "all": hosts}[target]


def strike(fault: Fault, followers: list[str]) -> Callable[[], None]:
    """Causes the fault on this machine, and returns the function that ends it."""
    if fault.action == "shift_clock":

        def shift(hours: int) -> None:
            time.clock_settime(time.CLOCK_REALTIME, time.time() + 3600 * hours)

        shift(fault.hours)
        return lambda: shift(-fault.hours)
    rules = {
        "refuse_connections": [f"sport {PORT}"],
        "block_outgoing": [f"dport {PORT}"],
        "partition_from_followers": [
            f"to {socket.gethostbyname(host)} {end} {PORT}"
            for host in followers
            for end in ["sport", "dport"]
        ],
    }[fault.action]

    def change(verb: str) -> None:
        for rule in rules:
            subprocess.run(f"ip rule {verb} ipproto tcp {rule} blackhole".split(), check=True)

    change("add")
    return lambda: change("del")


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.monotonic()))


def play_node(hosts: list[str], me: str, now: float) -> None:
    for fault in TIMETABLE:
        now += REST_S
        sleep_until(now - 1)
        leader, hit = pick(hosts, fault.target)
        sleep_until(now)
        now += fault.seconds
        if me in hit:
            heal = strike(fault, [host for host in hosts if host not in (me, leader)])
            sleep_until(now)
            heal()


def watch(hosts: list[str], until: float) -> list[float]:
    """Returns the times at which any node first had a newer version."""
    newest, saved_at = max(gauge(host, "study_version") for host in hosts), []
    while time.monotonic() < until:
        version = max(gauge(host, "study_version") for host in hosts)
        saved_at += [time.monotonic()] * (version - newest)
        newest = max(newest, version)
        time.sleep(0.05)
    return saved_at


def play_runner(hosts: list[str], program: str, run: str, now: float) -> None:
    print("| Fault | Usual round | Longest gap | Rate | First version after | The node's `/readyz` |")
    print("|---|---|---|---|---|---|", flush=True)
    saved_at = watch(hosts, now + REST_S - 1)
    for fault in TIMETABLE:
        now += REST_S
        # The rest's first half may still show the fault before.
        healthy = saved_at[len(saved_at) // 2 :]
        usual_s = (healthy[-1] - healthy[0]) / (len(healthy) - 1)
        _, hit = pick(hosts, fault.target)
        ids = [str(hosts.index(host) + 1) for host in hit]
        hours = [f"--hours={fault.hours}"] if fault.hours else []
        subprocess.run([program, "fleet", "fault", run, fault.action, *ids, *hours], check=True)
        during = watch(hosts, now + fault.seconds - 1)
        says = fetch(hit[0], "readyz").strip()
        during += watch(hosts, now + fault.seconds)
        subprocess.run([program, "fleet", "healing", run], check=True)
        rate = sum(at >= now for at in during) * usual_s / fault.seconds
        now += fault.seconds
        last, saved_at = saved_at[-1], watch(hosts, now + REST_S - 1)
        longest_s = max(b - a for a, b in itertools.pairwise([last, *during, *saved_at]))
        name = f"`{fault.action}`, {fault.target}" + (f", {fault.hours:+} h" if fault.hours else "")
        cells = [
            name,
            f"{usual_s:.2f} s",
            f"{longest_s:.1f} s",
            f"{rate:.0%}",
            f"{saved_at[0] - now:.1f} s",
            says,
        ]
        print("| " + " | ".join(cells) + " |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "hosts", nargs="+", metavar="HOST", help="the nodes' machines, in the order of their ids"
    )
    parser.add_argument("--start", type=float, required=True, help="when to begin, in seconds since 1970")
    role = parser.add_mutually_exclusive_group(required=True)
    role.add_argument("--me", type=int, help="the id of this machine's node")
    role.add_argument("--run", help="the folder that `wardround sim --keep` was given")
    parser.add_argument("--program", default="wardround-sim")
    options = parser.parse_args()
    start = time.monotonic() + options.start - time.time()
    sleep_until(start)
    if options.run:
        play_runner(options.hosts, options.program, options.run, start)
    else:
        play_node(options.hosts, options.hosts[options.me - 1], start)


if __name__ == "__main__":
    main()
