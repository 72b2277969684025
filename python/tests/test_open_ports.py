"""The ports that ask for no certificate: a node's monitoring port, and the dashboard's."""

import contextlib
import re
import resource
import socket
import urllib.request

import pytest

from alliance import Alliance, command, free_port
from cluster import wait_for

OPEN_FILES = 256
# Far beyond the server's own timeout, so that only a connection that is never closed reaches it.
STALL_S = 60


def open_monitoring_port(alliance: Alliance) -> tuple[str, int, str]:
    port = free_port()
    alliance.start("node-1", command(f"node --kit node-1 --data data-1 --monitor 127.0.0.1:{port}"))
    for node in (2, 3):
        alliance.start_node(node)
    alliance.operate("status --replica 1")
    return "node-1", port, "/healthz"


def open_dashboard(alliance: Alliance) -> tuple[str, int, str]:
    alliance.start_nodes()
    alliance.start("dashboard", command("dashboard --kit operator"))
    link = wait_for(lambda: re.search(r"http://127.0.0.1:(\d+)/", alliance.log("dashboard")), "the dashboard")
    return "dashboard", int(link[1]), "/"


@pytest.mark.parametrize("open_port", [open_monitoring_port, open_dashboard])
def test_idle_connections_use_up_no_descriptors_shut_nobody_out_and_are_closed(alliance, open_port):
    name, port, path = open_port(alliance)
    server = alliance.processes[name]
    resource.prlimit(server.pid, resource.RLIMIT_NOFILE, (OPEN_FILES, OPEN_FILES))
    with contextlib.ExitStack() as stack:

        def connect() -> socket.socket:
            return stack.enter_context(socket.create_connection(("127.0.0.1", port), STALL_S))

        idle = [connect() for _ in range(2 * OPEN_FILES)]
        with urllib.request.urlopen(f"http://127.0.0.1:{port}{path}", timeout=STALL_S) as reply:
            assert reply.status == 200
        # The log needs descriptors for this.
        alliance.start_study()
        assert server.poll() is None, alliance.log(name)
        # Nothing newer has pushed the last one out, so it is the timeout that closes it.
        assert idle[-1].recv(1) == b""
