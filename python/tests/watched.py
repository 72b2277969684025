"""A small study to watch, whose trainers go on only as far as a test lets them."""

import contextlib
import io
import socket
import struct
import sys
import urllib.error
import urllib.request
from collections.abc import Iterator
from http.client import HTTPConnection
from pathlib import Path
from typing import NamedTuple

import numpy as np
from OpenSSL import SSL

import study
import wardround
from alliance import SMALLEST_STUDY
from cluster import Cluster, wait_for

STUDY = SMALLEST_STUDY | {"name": "watched", "rounds": 5, "exact_metrics": True}
STUDY |= {"metrics": {"dice": "mean"}}

# What is site-0's alone. In the second version it is the only site that evaluates.
STEP, LOSS, RECORDS = 0.37415, 7.12345, 611_953

TRAINER = f"""
import pathlib, sys, time, wardround
site, gate = int(sys.argv[1]), pathlib.Path(sys.argv[2])
for task in wardround.connect(samples=100):
    while site == 2 and task.version >= int(gate.read_text() or 0) and not task.cancelled:
        time.sleep(0.05)
    if site == 2 and gate.with_name("spoil").exists():
        gate.with_name("spoil").unlink()
        task.submit({{name: array * float("nan") for name, array in task.weights.items()}})
        continue
    if site == 0:
        task.evaluate(loss={LOSS}, records={RECORDS})
    elif task.version != 1:
        task.evaluate(loss=1.0, records={RECORDS} + 1000)
    task.report(dice=0.625)
    task.submit({{name: array + ({STEP} if site == 0 else 0.25) for name, array in task.weights.items()}})
"""


@contextlib.contextmanager
def watched(folder: Path, enrolled: int = 3) -> Iterator[Cluster]:
    wardround.save_model({"w": np.ones(4, np.float32)}, folder / STUDY["model"])
    (folder / "gate").write_text("0")
    with Cluster(folder, study.write(folder, STUDY), enrolled) as cluster:
        for site in range(3):
            cluster.start_site(site, [sys.executable, "-c", TRAINER, site, folder / "gate"])
        # Teams would wait for the enrolled sites that never come.
        if enrolled > 3:
            cluster.ask("study", "form-teams")
        yield cluster


def advance(cluster: Cluster, version: int) -> None:
    """Saves versions up to this one, and returns when the next round lacks only site-2's update."""
    (cluster.folder / "gate").write_text(str(version))
    wanted = {"version": version, "stage": "upload", "accepted": 2}
    wait_for(lambda: wanted.items() <= cluster.status().items(), f"version {version}")


def fetch(url: str, body: bytes | None = None, **headers: str) -> tuple[int, str]:
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with direct.open(urllib.request.Request(url, body, headers), timeout=120) as reply:
            return reply.status, reply.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()


class Reply(NamedTuple):
    status: int
    kind: str | None
    body: bytes


def ask(cluster: Cluster, kit: str | None, method: str, target: str) -> Reply:
    """One request to node 1's main port."""
    return ask_at(cluster.replica(1)["listen"], kit and cluster.folder / "cluster" / kit, method, target)


def ask_at(address: str, kit: Path | None, method: str, target: str) -> Reply:
    """One request with an empty body, as any HTTPS library can make it.

    The key exchange needs OpenSSL 3.5, which pyOpenSSL brings and Python's own `ssl` often lacks.
    """
    tls, (host, port) = SSL.Context(SSL.TLS_CLIENT_METHOD), address.split(":")
    if kit:
        tls.use_certificate_chain_file(str(kit / "certificate.pem"))
        tls.use_privatekey_file(str(kit / "identity.key"))
    with socket.create_connection((host, int(port))) as plain:
        plain.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack("ll", 120, 0))
        node = HTTPConnection(host, int(port))
        node.sock = TlsSocket(tls, plain)
        node.sock.set_connect_state()
        node.request(method, target)
        reply = node.getresponse()
        return Reply(reply.status, reply.getheader("Content-Type"), reply.read())


class TlsSocket(SSL.Connection):
    """Adds what `http.client` needs."""

    def makefile(self, *_) -> io.BufferedReader:
        return io.BufferedReader(socket.SocketIO(self, "r"))

    def close(self) -> None:
        """The caller closes the plain socket, once the body has been read."""
