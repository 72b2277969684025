"""Runs the replicas of some machines, restarts them as a service manager would, and strikes them on time."""

import json
import os
import random
import shutil
import signal
import subprocess
import tempfile
import threading
import time
from pathlib import Path

import disks
from plan import CHANGES, Fault, Plan
from record import Record, in_background, now, read_rows, sleep_until

BLOCKED_PORTS = {"cut": ["sport", "dport"], "deaf": ["sport"], "mute": ["dport"]}


class Machine:
    """One replica's machine. While that replica is being replaced, the machine runs the new node too."""

    def __init__(self, index: int, plan: Plan, program: str, record: Record, start: float) -> None:
        self.index, self.plan, self.program, self.record, self.start = index, plan, program, record, start
        self.disk, self.copy = Path(f"machine-{index}"), Path(f"old-copy-{index}")
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        #: Where the nodes keep their witnesses. A machine of its own has only the usual place.
        self.memory = Path("/dev/shm" if plan.is_separate else tempfile.mkdtemp(dir="/dev/shm"))
        #: Held while a fault has the processes, so that none is restarted meanwhile.
        self.lock = threading.RLock()

    def run(self) -> None:
        self._note_reboot()
        self.disk.mkdir(exist_ok=True)
        (self.disk / "filler").unlink(missing_ok=True)
        if self.plan.disk_images:
            disks.mount_image(self.disk)
        past = [fault for fault in self.plan.timetable if self.start + fault.at_s < now()]
        self._start_nodes()
        in_background(self._supervise)
        for fault in self.plan.timetable[len(past) :]:
            sleep_until(self.start + fault.at_s - 1.2)
            self._play(fault)

    def shut_down(self) -> None:
        self.lock.acquire()
        self._kill()
        if not self.plan.is_separate:
            shutil.rmtree(self.memory)

    def _note_reboot(self) -> None:
        """A real power loss ends this program too. It lasted from the last sign of life until now."""
        self.alive = self.record.folder / f"alive-{self.index}"
        if self.alive.exists():
            self._note("faults", action="reboot", who="outside", t0=self.alive.stat().st_mtime, t1=now())

    def _note(self, kind: str, **row: object) -> None:
        self.record.add(f"{kind}-{self.index}", machine=self.index, **row)

    def _nodes(self) -> list[int]:
        newest = self.plan.nodes_at(now() - self.start)[self.index]
        own = [node for node, index in self.plan.machine_of.items() if index == self.index and node <= newest]
        return [node for node in own if not (self.record.folder / f"retired-{node}").exists()]

    def _start_nodes(self) -> None:
        for node in set(self._nodes()) - set(self.processes):
            command = [self.program, "node", "--kit", f"node-{node}"]
            command += ["--data", str(self.disk / str(node))]
            command += ["--monitor", f"0.0.0.0:{self.plan.monitor_port(node)}"]
            with (self.record.folder / f"node-{node}.log").open("a") as log:
                environment = dict(os.environ, RUNTIME_DIRECTORY=str(self.memory))
                self.processes[node] = subprocess.Popen(command, env=environment, stdout=log, stderr=log)

    def _signal(self, number: int) -> None:
        for process in self.processes.values():
            process.send_signal(number)

    def _kill(self, number: int = signal.SIGKILL) -> None:
        self._signal(number)
        while self.processes:
            self.processes.popitem()[1].wait()

    def _retire(self, node: int) -> None:
        (self.record.folder / f"retired-{node}").touch()
        if process := self.processes.pop(node, None):
            process.kill()
            process.wait()
        shutil.rmtree(self.disk / str(node), ignore_errors=True)

    def _supervise(self) -> None:
        in_background(self._keep_alive)
        while True:
            time.sleep(0.5)
            with self.lock:
                for node, process in list(self.processes.items()):
                    if process.poll() is not None:
                        self._note("exits", node=node, code=self.processes.pop(node).returncode, t=now())
                self._start_nodes()
                *older, newest = self._nodes()
                for path in (self.disk / str(newest)).rglob("audit.jsonl") if older else []:
                    changes = [line for line in read_rows(path) if line.get("kind") == "nodes_changed"]
                    if changes and newest in changes[-1]["voters"] and older[0] not in changes[-1]["voters"]:
                        self._retire(older[0])

    def _keep_alive(self) -> None:
        while True:
            self.alive.write_text(json.dumps(now()))
            time.sleep(0.2)

    def _victims(self, fault: Fault) -> tuple[list[int], list[int]]:
        """The machines that the fault strikes, and the minority whose disks it may harm.

        Machines could disagree about who leads. So the draw alone chooses the disks.
        """
        machines, most = list(range(len(fault.nodes))), (len(fault.nodes) - 1) // 2
        random.Random(fault.draw).shuffle(machines)
        minority = machines[:most]
        if fault.who in ("leader", "follower"):
            metrics = {index: self.plan.probe(fault.nodes[index], "metrics") or "" for index in machines}
            leads = fault.who == "leader"
            machines.sort(key=lambda index: ("\nwardround_node_leads 1" in metrics[index]) != leads)
        count = {"all": len(machines), "majority": most + 1, "nobody": 0}.get(fault.who, most)
        return machines[:count], minority

    def _play(self, fault: Fault) -> None:
        sleep_until(self.start + fault.at_s - 0.5)
        struck, minority = self._victims(fault)
        disk = fault.disk if self.index in minority or fault.disk == "torn" else "own"
        # If a replica is still recovering, one more lost disk could be more than the promised minority.
        if disk not in ("own", "torn") and not self._is_whole(fault):
            disk = "own"
        sleep_until(self.start + fault.at_s + 0.01)
        if fault.action in CHANGES and fault.machine == self.index:
            with self.lock:
                if fault.action == "replace-dead" and self._is_whole(fault):
                    self._retire(fault.nodes[self.index])
                self._start_nodes()
            self._note("faults", action=fault.action, who="one", t0=now(), t1=now() + 10)
        if self.index in struck:
            sleep_until(self.start + fault.at_s + fault.delay_s)
            began = now()
            # It is noted twice, in case a real power loss comes in between.
            row = {"action": fault.action, "who": fault.who, "disk": disk, "at_s": fault.at_s, "t0": began}
            row["nodes"] = list(self.processes)
            self._note("begun-faults", **row, t1=began + fault.lasts_s)
            self._strike(fault, disk, self.start + fault.at_s + fault.delay_s + fault.lasts_s)
            self._note("faults", **row, t1=now())

    def _is_whole(self, fault: Fault) -> bool:
        older = [node for node in self.plan.machine_of if node < max(fault.nodes) and node not in fault.nodes]
        is_changing = any(self.plan.probe(node, "metrics") is not None for node in older[-1:])
        return not is_changing and all(self.plan.probe(node, "readyz") is not None for node in fault.nodes)

    def _strike(self, fault: Fault, disk: str, end: float) -> None:
        if fault.action == "fill":
            disks.fill(self.disk / "filler")
            while now() < end:
                time.sleep(0.05)
                disks.fill(self.disk / "filler")
            (self.disk / "filler").unlink()
        elif fault.action in BLOCKED_PORTS:
            self._block("add", fault.action)
            sleep_until(end)
            self._block("del", fault.action)
        elif fault.action == "clock":
            time.clock_settime(time.CLOCK_REALTIME, now() + (86400 if fault.draw < 0.5 else -86400))
            sleep_until(end)
            time.clock_settime(time.CLOCK_REALTIME, now())
        elif fault.action == "freeze":
            with self.lock:
                self._signal(signal.SIGSTOP)
                self._stay_down(fault, end)
                self._signal(signal.SIGCONT)
        else:
            with self.lock:
                self._end_processes(fault.action)
                # With a lost disk as well, the rest wait for an operator. `power-and-a-lost-disk` plays that.
                if fault.action == "power" and fault.disk != "empty":
                    shutil.rmtree(self.memory / f"wardround-{os.geteuid()}", ignore_errors=True)
                self._harm_disk(disk, random.Random(fault.draw + self.index))
                self._stay_down(fault, end)
                self._start_nodes()

    def _stay_down(self, fault: Fault, end: float) -> None:
        """Notes the time in which this machine's nodes surely did not run."""
        began = now()
        sleep_until(end)
        self._note("downtimes", at_s=fault.at_s, t0=began, t1=now())

    def _block(self, verb: str, action: str) -> None:
        ports = f"{self.plan.port + 1}-{self.plan.port + 99}"
        for side in BLOCKED_PORTS[action]:
            subprocess.run(["ip", "rule", verb, "ipproto", "tcp", side, ports, "blackhole"], check=True)

    def _end_processes(self, action: str) -> None:
        if action == "power":
            self._signal(signal.SIGSTOP)
            disks.cut_power(self.disk)
        self._kill(signal.SIGTERM if action == "stop" else signal.SIGKILL)
        if action == "power":
            disks.mount_again(self.disk)

    def _harm_disk(self, harm: str, draws: random.Random) -> None:
        node = str(self._nodes()[-1])
        data, copy = self.disk / node, self.copy / node
        if not data.exists():
            return
        if harm == "torn":
            disks.tear(data, draws)
        elif harm == "damaged":
            disks.damage(data, draws)
        elif harm in ("empty", "old"):
            shutil.rmtree(data)
            if harm == "old" and copy.exists():
                shutil.copytree(copy, data)
                subprocess.run(["sync", "--file-system", data], check=True)
        elif not copy.exists() and self.plan.workload != "heavy":
            shutil.copytree(data, copy)
