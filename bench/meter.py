"""Runs a command, and notes five times a second what this machine's cores, links and disks have done.

python bench/meter.py NAME.meter COMMAND...

`where_time_goes.py` reads the file. Each line is a JSON object. Start it on the disk that has the data.
"""

import json
import os
import shutil
import subprocess
import sys
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

PERIOD_S = 0.2
TICKS_PER_S = os.sysconf("SC_CLK_TCK")
SECTOR_BYTES = 512
CORE_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")


def cores() -> dict[str, float]:
    """The seconds that all cores together have spent in each state."""
    ticks = Path("/proc/stat").read_text().split()[1:]
    return {state: int(count) / TICKS_PER_S for state, count in zip(CORE_STATES, ticks, strict=False)}


def links() -> dict[str, tuple[int, int]]:
    """The bytes that each interface has received and sent."""
    rows = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    return {row[0]: (int(row[1]), int(row[9])) for row in rows}


def disks() -> dict[str, tuple[int, float]]:
    """The bytes that each disk has written, and the seconds for which it was busy."""
    rows = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    whole = [row for row in rows if Path("/sys/block", row[2]).exists() and int(row[9])]
    return {row[2]: (int(row[9]) * SECTOR_BYTES, int(row[12]) / 1000) for row in whole}


def stat_of(process: int | str) -> list[str]:
    """The fields after the process's name, which may hold spaces."""
    return Path(f"/proc/{process}/stat").read_text().rpartition(")")[2].split()


def family(root: int) -> list[int]:
    children = defaultdict(list)
    for process in filter(str.isdigit, os.listdir("/proc")):
        with suppress(OSError):
            children[int(stat_of(process)[1])].append(int(process))
    members = [root]
    for member in members:
        members += children[member]
    return members


def main() -> None:
    command = subprocess.Popen(sys.argv[2:])
    # A process that has ended keeps its last figures, so that the sums never fall.
    used: dict[int, tuple[float, float]] = {}
    members, period = [command.pid], 0
    with Path(sys.argv[1]).open("w", buffering=1) as notes:
        while command.poll() is None:
            if period % 5 == 0:
                members = family(command.pid)
            memory = 0
            for process in members:
                with suppress(OSError):
                    stat = stat_of(process)
                    used[process] = (int(stat[11]) / TICKS_PER_S, int(stat[12]) / TICKS_PER_S)
                    memory += int(stat[21]) * os.sysconf("SC_PAGE_SIZE")
            note = {
                "at": time.time(),
                "count": os.cpu_count(),
                "cores": cores(),
                "own_user": sum(user for user, _ in used.values()),
                "own_system": sum(system for _, system in used.values()),
                "own_memory": memory,
                "disk_used": shutil.disk_usage(".").used,
                "links": links(),
                "disks": disks(),
            }
            print(json.dumps(note), file=notes)
            period += 1
            time.sleep(PERIOD_S)
    sys.exit(command.returncode)


if __name__ == "__main__":
    main()
