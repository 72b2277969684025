"""What stands between a hospital and the coordinator: real Squid and HAProxy, and a firewall of our own."""

import asyncio
import contextlib
import os
import shutil
import socket
import tempfile
import threading
import time
from pathlib import Path

from agent import ROOT
from alliance import NODES, Alliance, free_port
from cluster import wait_for

# Only Squid knows this name, so whoever reaches it has gone through Squid.
OUTSIDE = "coordinator.alliance.test"

SQUID = """
http_port 127.0.0.1:{port}
hosts_file {hosts}
auth_param basic program /usr/lib/squid/basic_fake_auth
acl signed_in proxy_auth REQUIRED
acl allowed port {allowed}
http_access allow signed_in CONNECT allowed
http_access deny all
dns_nameservers 127.0.0.1
visible_hostname hospital
cache deny all
access_log none
cache_log /dev/null
pid_filename none
pinger_enable off
shutdown_lifetime 0 seconds
"""


def tool(name: str) -> str:
    path = shutil.which(name, path=f"{os.environ['PATH']}:/usr/sbin")
    assert path, f"{name} is missing; run `make test`, which installs it"
    return path


def shifted_clock(shift: str) -> dict[str, str]:
    """The environment in which a program's date is shifted, for example by "-5m". Its timers run as usual.

    We load the library ourselves, because the `faketime` command fails if a killed process once had its id.
    """
    (library,) = Path(tool("faketime")).resolve().parents[1].glob("lib*/*/faketime/libfaketimeMT.so.1")
    return {"LD_PRELOAD": str(library), "FAKETIME": shift, "FAKETIME_DONT_FAKE_MONOTONIC": "1"}


def start_haproxy(alliance: Alliance) -> int:
    port = free_port()
    nodes = {f"NODE_{node}": f"127.0.0.1:{alliance.ports[node]}" for node in NODES}
    words = [tool("haproxy"), "-db", "-f", str(ROOT / "deploy/haproxy.cfg")]
    alliance.start("haproxy", words, LISTEN=f"127.0.0.1:{port}", **nodes)
    wait_for_port(alliance, "haproxy", port)
    return port


def start_squid(alliance: Alliance, allowed: list[int]) -> int:
    """It wants a password, and lets connections out to the `allowed` ports only."""
    # Started as root, Squid reads its files as another user.
    folder, port = Path(alliance.enter_context(tempfile.TemporaryDirectory())), free_port()
    folder.chmod(0o755)
    hosts, settings = folder / "hosts", folder / "squid.conf"
    hosts.write_text(f"127.0.0.1 {OUTSIDE}\n")
    hosts.chmod(0o644)
    settings.write_text(SQUID.format(port=port, hosts=hosts, allowed=" ".join(map(str, allowed))))
    squid = alliance.start("squid", [tool("squid"), "-N", "-n", f"test{port}", "-f", str(settings)])
    # Unless it ends in order, it leaves its shared memory behind.
    alliance.callback(squid.wait)
    alliance.callback(squid.terminate)
    wait_for_port(alliance, "squid", port)
    return port


def start_tinyproxy(alliance: Alliance, allowed: list[int]) -> int:
    """Unlike Squid, it answers a wrong password with 401. The right one is "secret"."""
    port, settings = free_port(), alliance.folder / "tinyproxy.conf"
    lines = [f"Port {port}", "Listen 127.0.0.1", "Timeout 60", "BasicAuth mercy secret"]
    settings.write_text("".join(f"{line}\n" for line in lines + [f"ConnectPort {it}" for it in allowed]))
    alliance.start("tinyproxy", [tool("tinyproxy"), "-d", "-c", str(settings)])
    wait_for_port(alliance, "tinyproxy", port)
    return port


class Firewall:
    """Members are routed through it with `WARDROUND_PROXY`. TCP keep-alives do not count as traffic.

    A connection is lost after `idle_s` of silence, or once it has sent `most_bytes`.
    If `silently`, neither end is told.
    """

    def __init__(self, idle_s=float("inf"), most_bytes=float("inf"), silently=False) -> None:
        self.idle_s, self.most_bytes, self.silently = idle_s, most_bytes, silently
        self.blocked_ports: set[int] = set()
        self.connections_lost = self.open_connections = self.bytes_sent = self.bytes_received = 0
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.url = f"http://127.0.0.1:{self._listener.getsockname()[1]}"
        self._stop, self._closing = threading.Event(), asyncio.Event()
        self._thread = threading.Thread(target=lambda: asyncio.run(self._serve()))

    def __enter__(self) -> "Firewall":
        self._thread.start()
        return self

    def __exit__(self, *_) -> None:
        self._stop.set()
        self._thread.join()

    async def _serve(self) -> None:
        server = await asyncio.start_server(self._connect, sock=self._listener)
        await asyncio.to_thread(self._stop.wait)
        self._closing.set()
        server.close()

    async def _connect(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.suppress(OSError, EOFError, asyncio.CancelledError), contextlib.closing(writer):
            request = await reader.readuntil(b"\r\n\r\n")
            port = int(request.split()[1].rpartition(b":")[2])
            far_reader, far_writer = await asyncio.open_connection("127.0.0.1", port)
            with contextlib.closing(far_writer):
                writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
                flow = _Flow(self, port)
                self.open_connections += 1
                await flow.run((reader, far_writer), (far_reader, writer))
                self.bytes_sent += flow.sent
                self.open_connections -= 1
                self.connections_lost += flow.is_lost
                if flow.is_lost and self.silently:
                    await self._closing.wait()


class _Flow:
    def __init__(self, firewall: Firewall, port: int) -> None:
        self.firewall, self.port = firewall, port
        self.sent, self.last_heard, self.is_lost = 0, time.monotonic(), False

    async def run(self, outward, inward) -> None:
        copies = [asyncio.create_task(self._copy(*way, way is outward)) for way in (outward, inward)]
        while not self.is_lost and not any(copy.done() for copy in copies):
            await asyncio.wait(copies, timeout=0.1, return_when=asyncio.FIRST_COMPLETED)
            self.is_lost |= time.monotonic() - self.last_heard > self.firewall.idle_s
        for copy in copies:
            copy.cancel()

    async def _copy(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, is_outward: bool
    ) -> None:
        with contextlib.suppress(OSError):
            while piece := await reader.read(1 << 16):
                if self.port in self.firewall.blocked_ports or self.sent > self.firewall.most_bytes:
                    self.is_lost = True
                    return
                self.sent += len(piece) * is_outward
                self.firewall.bytes_received += len(piece) * (not is_outward)
                self.last_heard = time.monotonic()
                writer.write(piece)
                await writer.drain()


def wait_for_port(alliance: Alliance, name: str, port: int) -> None:
    def listens() -> bool:
        assert alliance.processes[name].poll() is None, alliance.log(name)
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", port)) == 0

    wait_for(listens, f"{name} to listen")
