"""An alliance whose study goes on only as far as a test allows, and whose nodes the test can break."""

import contextlib
import json
import os
import re
import shutil
import signal
import socket
import threading
import time
import tomllib
from collections.abc import Callable
from pathlib import Path

from OpenSSL import SSL

import study
from alliance import NODES, SITES, Alliance, command, free_port
from cluster import wait_for

# Root's capabilities would let it write to a read-only folder.
UNPRIVILEGED = ["setpriv", "--bounding-set=-all"] if os.geteuid() == 0 else []

# A file `hold-SITE` keeps that site at work, and `skip-SITE` has it take the model and send nothing.
TRAINER = """
import os, sys, time, wardround
site = os.environ["SITE"]
for task in wardround.connect(samples=10):
    print(f"given version {task.version} at step {task.step}", file=sys.stderr, flush=True)
    while os.path.exists(f"hold-{site}") and not task.cancelled:
        time.sleep(0.05)
    if not os.path.exists(f"skip-{site}"):
        if os.path.exists("report"):
            task.report(level=float(task.weights["w"][0]))
        task.submit({name: array + float(open("step").read()) for name, array in task.weights.items()})
"""


class Mishaps(Alliance):
    def __init__(self, folder: Path) -> None:
        super().__init__(folder)
        self.relays: dict[int, Relay] = {}
        self.node_options = ""
        self.node_environment: dict[str, str] = {}
        self.write("train.py", TRAINER)
        self.write("step", "0.125")

    def put_nodes_behind_relays(self) -> None:
        self.relays = {
            node: self.enter_context(Relay(port, free_port())) for node, port in self.ports.items()
        }

    def start_node(self, node: int, options: str = "") -> None:
        listen = f"--listen 127.0.0.1:{self.relays[node].behind}" if self.relays else ""
        line = f"node --kit node-{node} --data data-{node} {listen} {self.node_options} {options}"
        self.start(f"node-{node}", command(line), **self.node_environment)

    def start_agents(self, *sites: str, options: str = "") -> None:
        for site in sites:
            self.start_sites(options, [site], SITE=site)

    def begin(self, sites=SITES, **changes) -> None:
        """Starts the nodes, the sites and a study, which is paused before its first round."""
        self.start_nodes()
        self.operate("cluster wait")
        self.enrol_sites(sites)
        self.start_study(**{"rounds": 1000, "invite": len(sites)} | changes)
        self.operate("study pause")
        self.start_agents(*sites)
        wait_for(lambda: self.status()["sites_online"] == len(sites), "the sites")

    def enrol_sites(self, sites) -> None:
        for site in sites:
            self.admit(site)
            self.operate(f"roster add {site}.admission")

    def allow(self, versions: int) -> int:
        """Lets the study save so many more versions. Returns the number of the last."""
        goal = self.status()["version"] + versions
        self.operate(f"study pause --at-version {goal}")
        return goal

    def advance(self, versions: int) -> None:
        self.wait_for_version(self.allow(versions))

    def status(self) -> dict:
        return self.operate("status")

    def versions(self, kit: str = "operator") -> dict[int, str]:
        return hashes(self.run(f"model list --kit {kit} --timeout 300s"))

    def ask_afresh(self, node: int, line: str):
        """One node's answer to an operator who has seen nothing yet, or None."""
        self.copy("operator", "newcomer")
        self.forget_versions("newcomer")
        run = self.attempt(f"--json {line} --kit newcomer --replica {node} --timeout 1s")
        return json.loads(run.stdout) if run.returncode == 0 else None

    def forget_versions(self, kit: str) -> None:
        for seen in (self.folder / kit).glob("seen-*"):
            seen.unlink()

    def accept_loss(self, *nodes: int) -> None:
        """The runbook's step that lets a cluster go on from logs which may lack something."""
        for node in nodes:
            (self.folder / f"data-{node}").mkdir(mode=0o700, exist_ok=True)
            (self.folder / f"data-{node}/accept-loss").touch()

    def restore(self) -> None:
        """Loses every node, and follows "Restore" in `docs/operations.md` as far as starting the new ones."""
        self.lose(*NODES)
        self.run("cluster restore backup --kit node-1 --data data-1")
        self.forget_versions("operator")
        self.start_nodes()
        self.operate("cluster wait")

    def waive(self) -> None:
        formed, version = self.audit("restored_cluster_formed")[-1]["at"], self.status()["version"]
        terms = f"--at-version {version} --after-backup {formed}"
        self.run(f"study sign-waiver charter.json {terms} --root root --out waiver.json")
        self.operate("study allow-retry waiver.json")

    def sign_revision(self, options: str = "", **changes) -> str:
        """Changes the study file, and signs it as `charter.json`. Returns what the root is shown."""
        study.write(self.folder, tomllib.loads((self.folder / "study.toml").read_text()) | changes)
        line = f"study sign study.toml --revises charter.json --root root --out charter.json {options}"
        return self.attempt(line, check=True).stdout

    def approve(self, *sites: str) -> None:
        for site in sites:
            self.run(f"approve charter.json --kit {site}")

    def revise(self, approving, options: str = "", **changes) -> None:
        """These hospitals approve the revision, and it takes effect."""
        self.sign_revision(options, **changes)
        self.operate("study revise charter.json")
        self.approve(*approving)
        wait_for(lambda: self.status()["revision"]["in_force"], "the revision")

    def renew_teams(self, sites=SITES) -> None:
        """What a study needs after a restore from before its teams. It takes effect once the agents run."""
        self.sign_revision("--renew-teams")
        self.operate("study revise charter.json")
        self.approve(*sites)

    def verify(self) -> None:
        self.write("audit.jsonl", self.attempt("audit export --kit operator", check=True).stdout)
        self.run("audit verify audit.jsonl --kit operator")

    def advance_after_restore(self, versions: int, sites=SITES) -> None:
        """The hospital of each of these sites accepts the restore once its agent has stopped."""
        goal = self.allow(versions)

        def has_arrived() -> bool:
            for site in filter(self.has_exited, sites):
                self.run(f"enrol accept-restore --state {site}.state")
                self.start_agents(site)
            return self.status()["version"] >= goal

        wait_for(has_arrived, f"version {goal} in {self.folder}")

    def given(self, site: str) -> list[int]:
        """The versions that the site's trainer has been given."""
        return [int(version) for version in re.findall(r"given version (\d+)", self.log(site))]

    def has_exited(self, name: str) -> bool:
        return self.processes[name].poll() is not None

    def end(self, *names: str, by: signal.Signals = signal.SIGKILL) -> None:
        for name in names:
            self.processes[name].send_signal(by)
        for name in names:
            self.processes[name].wait()

    def lose(self, *nodes: int) -> None:
        self.end(*(f"node-{node}" for node in nodes))
        for node in nodes:
            shutil.rmtree(self.folder / f"data-{node}", ignore_errors=True)

    def freeze(self, node: int) -> None:
        """Cuts its relay too, so that nothing which is sent meanwhile waits for it in a socket."""
        self.processes[f"node-{node}"].send_signal(signal.SIGSTOP)
        if self.relays:
            self.relays[node].point_at(None)

    def thaw(self, node: int) -> None:
        if self.relays:
            self.relays[node].point_at(self.relays[node].behind)
        self.processes[f"node-{node}"].send_signal(signal.SIGCONT)

    def connect(self, kit: str, node: int) -> SSL.Connection:
        tls = SSL.Context(SSL.TLS_CLIENT_METHOD)
        tls.use_certificate_chain_file(str(self.folder / kit / "certificate.pem"))
        tls.use_privatekey_file(str(self.folder / kit / "identity.key"))
        connection = SSL.Connection(tls, socket.create_connection(("127.0.0.1", self.ports[node])))
        connection.set_connect_state()
        connection.do_handshake()
        return connection

    def copy(self, source: str, to: str) -> None:
        shutil.rmtree(self.folder / to, ignore_errors=True)
        shutil.copytree(self.folder / source, self.folder / to)

    def write(self, name: str, text: str = "") -> None:
        (self.folder / name).write_text(text)


class Relay(contextlib.AbstractContextManager):
    """Forwards a port, as a host name or a link does. `bytes_per_s` slows what each connection sends,
    and `reply_bytes_per_s` what it gets back."""

    def __init__(self, port: int, behind: int) -> None:
        self.behind = behind
        self.bytes_per_s = self.reply_bytes_per_s = float("inf")
        self._target: int | None = behind
        self._open: set[socket.socket] = set()
        self._lock = threading.Lock()
        self._listener = socket.create_server(("127.0.0.1", port))
        # Loopback's own buffers would swallow megabytes, and hide from a sender that its bytes still move.
        self._listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
        self._listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
        threading.Thread(target=self._serve, daemon=True).start()

    def __exit__(self, *_) -> None:
        self.point_at(None)
        hang_up(self._listener)

    def point_at(self, target: int | None) -> None:
        """Breaks the open connections. With None, it takes no more."""
        with self._lock:
            self._target = target
            while self._open:
                hang_up(self._open.pop())

    def _serve(self) -> None:
        with contextlib.suppress(OSError), self._listener:
            while True:
                near, _ = self._listener.accept()
                threading.Thread(target=self._forward, args=[near], daemon=True).start()

    def _forward(self, near: socket.socket) -> None:
        with contextlib.suppress(OSError), near, socket.socket() as far:
            with self._lock:
                if self._target is None:
                    return
                far.connect(("127.0.0.1", self._target))
                self._open |= {near, far}
            for end in (near, far):
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            back = threading.Thread(target=self._copy, args=[far, near, False], daemon=True)
            back.start()
            self._copy(near, far, True)
            back.join()

    def _copy(self, source: socket.socket, sink: socket.socket, is_request: bool) -> None:
        with contextlib.suppress(OSError):
            while piece := source.recv(1 << 14):
                time.sleep(len(piece) / (self.bytes_per_s if is_request else self.reply_bytes_per_s))
                sink.sendall(piece)
        hang_up(source)
        hang_up(sink)


def within(seconds: float, look: Callable[[], object]):
    """What `look` finds in that time, or None."""
    deadline = time.monotonic() + seconds
    while not (found := look()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return found or None


def hashes(listed: list[dict]) -> dict[int, str]:
    return {version["version"]: version["hash"] for version in listed}


def flip_a_bit(path: Path) -> None:
    """In the last byte that is not padding."""
    contents = bytearray(path.read_bytes())
    contents[len(contents.rstrip(b"\0")) - 1] ^= 1
    path.write_bytes(contents)


def damage_contents(path: Path) -> None:
    """Flips a bit near the start of a file in a node's store. The node would rebuild one at its end."""
    contents = bytearray(path.read_bytes())
    contents[len(contents) - len(contents.lstrip(b"\0"))] ^= 1
    path.write_bytes(contents)


def hang_up(end: socket.socket) -> None:
    with contextlib.suppress(OSError):
        end.shutdown(socket.SHUT_RDWR)


def lose_memory(data: Path) -> None:
    """Erases the witness of a stopped node's data folder, as a reboot or a loss of power does."""
    for place in filter(None, [os.environ.get("RUNTIME_DIRECTORY"), "/dev/shm"]):
        for owner in Path(place).glob(f"wardround-{os.geteuid()}/*/owner"):
            if owner.resolve() == data.resolve():
                shutil.rmtree(owner.parent)
