"""Runs the hospitals, the readers, the auditor and the operator, and records what each is told."""

import json
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from hashlib import sha256
from pathlib import Path

from blake3 import blake3
from plan import CHANGES, Plan
from record import Record, in_background, now, read_rows, sleep_until
from workload import REVOKED_SITE

#: The run goes on for this long after the timetable, if a change of nodes is not yet done.
PATIENCE_S = 60


class Clients:
    def __init__(self, plan: Plan, program: str, record: Record, start: float) -> None:
        self.plan, self.program, self.record, self.start = plan, program, record, start
        self.end = start + plan.length_s
        self.agents: dict[tuple[str, int], subprocess.Popen[bytes]] = {}
        self.is_done = threading.Event()

    def run(self) -> None:
        self._enrol()
        for study in self.plan.studies:
            for site in range(study.sites):
                self._start_agent(study.name, site)
        self._begin()
        machines = range(len(self.plan.hosts))
        watchers = [in_background(self._read, machine) for machine in [*machines, None]]
        watchers += [in_background(self._watch_readiness, machine) for machine in machines]
        watchers.append(in_background(self._audit))
        actors = [self._strike_agents, self._change_nodes, self._revoke_site]
        for actor in [in_background(actor) for actor in actors]:
            actor.join()
        sleep_until(self.end)
        self.record.add("end", t=now())
        for (name, site), agent in self.agents.items():
            if agent.poll() is not None:
                self.record.add("agent-exits", study=name, site=site, code=agent.returncode)
        for study in self.plan.studies:
            self._operate("study", "stop", "--now", "--study", study.name)
        time.sleep(3)
        self.is_done.set()
        for watcher in watchers:
            watcher.join()
        self.shut_down()
        self._collect()

    def shut_down(self) -> None:
        for agent in self.agents.values():
            if agent.poll() is None:
                os.killpg(agent.pid, signal.SIGKILL)

    def _call(self, kit: str | Path, *arguments: object) -> subprocess.CompletedProcess[bytes]:
        command = [self.program, *map(str, arguments), "--kit", str(kit)]
        try:
            return subprocess.run(command, capture_output=True, timeout=120)
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(command, 124, b"", b"no answer in 120 s")

    def _operate(self, *arguments: object, insist: bool = False) -> bytes:
        """With `insist`, the command is one that the cluster may refuse while a node is down."""
        while True:
            began, reply = now(), self._call("operator", *arguments)
            is_last = reply.returncode == 0 or not insist or now() > self.end + PATIENCE_S
            row = {"command": " ".join(map(str, arguments)), "t0": began, "t1": now(), "is_last": is_last}
            self.record.add("operator", **row, code=reply.returncode, said=reply.stderr.decode()[-300:])
            if is_last:
                return reply.stdout
            time.sleep(0.5)

    def _enrol(self) -> None:
        for site in range(self.plan.sites) if not self.record.rows("start") else []:
            self._operate("roster", "add", f"s{site}.admission")

    def _begin(self) -> None:
        if self.record.rows("start"):
            last_sign = (self.record.folder / "reads.jsonl").stat().st_mtime
            self.record.add("agent-faults", action="reboot", t0=last_sign - 1, t1=now() + 15)
            return
        self.plan.save(self.record.folder)
        # Only a site that is ready by then must be counted in the first round.
        logs = list(self.record.folder.glob("agent-*.log"))
        while now() < self.start + 8 and not all("is ready" in log.read_text() for log in logs):
            time.sleep(0.1)
        time.sleep(1)
        for study in self.plan.studies:
            self._operate("study", "start", f"{study.name}.toml", "--charter", f"{study.name}.json")
        self.record.add("start", t=self.start)

    def _start_agent(self, study: str, site: int) -> None:
        command = [self.program, "site", "--kit", f"s{site}", "--state", f"state-{study}-{site}"]
        command += ["--study", study, "--", sys.executable, str(Path(__file__).with_name("trainer.py"))]
        command += [str(site), str(self.record.folder)]
        environment = dict(os.environ, WARDROUND_LOG_FORMAT="json", OPENBLAS_NUM_THREADS="1")
        with (self.record.folder / f"agent-{study}-{site}.log").open("a") as log:
            self.agents[study, site] = subprocess.Popen(
                command, env=environment, stdout=subprocess.DEVNULL, stderr=log, start_new_session=True
            )

    def _strike_agents(self) -> None:
        draws = random.Random(self.plan.seed)
        sleep_until(self.start + 12)
        while now() < self.end - 15:
            time.sleep(draws.uniform(1, 4))
            study, site = draws.choice(list(self.agents))
            agent, action, began = self.agents[study, site], draws.choice(["kill", "kill", "freeze"]), now()
            if agent.poll() is not None:
                continue
            if action == "kill":
                os.killpg(agent.pid, signal.SIGKILL)
                agent.wait()
                time.sleep(draws.uniform(0.1, 1))
                self._start_agent(study, site)
            else:
                os.killpg(agent.pid, signal.SIGSTOP)
                time.sleep(draws.uniform(0.5, 4))
                os.killpg(agent.pid, signal.SIGCONT)
            self.record.add("agent-faults", action=action, study=study, site=site, t0=began, t1=now())

    def _change_nodes(self) -> None:
        for fault in [fault for fault in self.plan.timetable if fault.action in CHANGES]:
            old, new = fault.nodes[fault.machine], fault.new_node
            orders = [["cluster", "replace", old, new, self.plan.url(new)]]
            if fault.action == "revoke":
                orders = [["roster", "revoke", old, "--role", "node"], ["cluster", "add", *orders[0][3:]]]
            for order in orders:
                self._order_at(fault.at_s, *order)

    def _revoke_site(self) -> None:
        self._order_at(0.6 * self.plan.length_s, "roster", "revoke", f"s{REVOKED_SITE}")

    def _order_at(self, at_s: float, *order: object) -> None:
        """The order is skipped if it was carried out before this machine lost power."""
        if " ".join(map(str, order)) not in [
            row["command"] for row in self.record.rows("operator") if not row["code"]
        ]:
            sleep_until(self.start + at_s)
            self._operate(*order, insist=True)

    def _watch_readiness(self, machine: int) -> None:
        was_ready = None
        while not self.is_done.wait(0.1):
            is_ready = self.plan.probe(self.plan.nodes_at(now() - self.start)[machine], "readyz") is not None
            if is_ready != was_ready:
                self.record.add("readiness", machine=machine, is_ready=is_ready, t=now())
            was_ready = is_ready

    def _fresh_kit(self, name: str, user: object) -> Path:
        """A copy that knows the present nodes, and has forgotten which versions it has seen."""
        kit = Path(f"copy-of-{name}-{user}")
        shutil.rmtree(kit, ignore_errors=True)
        shutil.copytree(name, kit, ignore=shutil.ignore_patterns("seen-version*"))
        shutil.copy("operator/cluster.toml", kit)
        return kit

    def _read(self, machine: int | None) -> None:
        """A reader of one machine remembers nothing, so that its client cannot hide a node that goes back."""
        kit, file = self._fresh_kit("named", machine), Path(f"read-{machine}")
        while not self.is_done.wait(0.05):
            study, node = random.choice(self.plan.studies).name, None
            options = ["--study", study, "--json", "--timeout", "1s"]
            if machine is not None:
                kit, node = self._fresh_kit("named", machine), self.plan.nodes_at(now() - self.start)[machine]
                options += ["--replica", str(node)]
            downloads, began = random.random() < (0.02 if study == "heavy" else 0.3), now()
            reply = self._call(kit, *(["model", "get", "--out", file] if downloads else ["status"]), *options)
            version = None if reply.returncode else json.loads(reply.stdout)["version"]
            digest = blake3(file.read_bytes()).hexdigest() if downloads and version is not None else None
            self.record.add("reads", node=node, study=study, version=version, hash=digest, t0=began, t1=now())

    def _audit(self) -> None:
        while not self.is_done.wait(0.5):
            node = random.choice(self.plan.nodes_at(now() - self.start))
            options = ["--replica", str(node), "--unsigned", "--timeout", "1s"]
            reply = self._call(self._fresh_kit("auditor", ""), "audit", "export", *options)
            if not reply.returncode:
                self.record.add(
                    "exports", node=node, bytes=len(reply.stdout), hash=sha256(reply.stdout).hexdigest()
                )
            if self.plan.workload == "mixed" and random.random() < 0.2:
                options = ["--study", "closed", "--out", "stolen", "--timeout", "1s"]
                reply = self._call(self._fresh_kit("outsider", ""), "model", "get", *options)
                self.record.add("outsider", code=reply.returncode)

    def _collect(self) -> None:
        """Fetches the audit log and every version from every replica, and keeps what the sites hold."""
        folder, nodes = self.record.folder, self.plan.timetable[-1].nodes
        self._operate("audit", "export")
        time.sleep(1)
        for node in nodes:
            (folder / f"audit-{node}.jsonl").write_bytes(self._operate("audit", "export", "--replica", node))
        (folder / "models").mkdir(exist_ok=True)
        for fetcher in [in_background(self._fetch_versions, node) for node in nodes]:
            fetcher.join()
        receipts = [f"--against={path}" for path in Path().glob("state-*/receipts.jsonl")]
        last_site = f"s{self.plan.sites - 1}"
        (folder / "site-export").write_bytes(self._call(last_site, "audit", "export").stdout)
        for reply in [
            self._call("auditor", "audit", "verify", folder / "audit-1.jsonl", *receipts),
            self._call(last_site, "audit", "verify", folder / "site-export"),
        ]:
            self.record.add("verifications", code=reply.returncode, said=reply.stderr.decode()[-500:])
        for pattern in ["state-*/receipts.jsonl", "state-*/evidence.json", "s*/budget-*", "auditor/root.pub"]:
            for path in Path().glob(pattern):
                shutil.copy(path, folder / f"kept-{path.parent}-{path.name}")

    def _fetch_versions(self, node: int) -> None:
        kit = self._fresh_kit("operator", node)
        for line in read_rows(self.record.folder / "audit-1.jsonl"):
            if line["kind"] == "saved":
                study, version = line["study"], line["version"]
                file = (
                    self.record.folder / f"models/{study}-{version}" if node == 1 else Path(f"final-{node}")
                )
                options = ["--study", study, "--version", version, "--replica", node, "--timeout", "20s"]
                has_failed = self._call(kit, "model", "get", *options, "--out", file).returncode
                digest = None if has_failed else blake3(file.read_bytes()).hexdigest()
                self.record.add("final-reads", node=node, study=study, version=version, hash=digest)
