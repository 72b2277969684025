"""An upload's verdict holds through faults: a receipt stays good, and a refusal gets its audit line."""

import contextlib
import socket

from OpenSSL import SSL

from alliance import NODES, SITES
from cluster import wait_for


def test_a_receipt_outlasts_a_restart_of_all_nodes(mishaps):
    mishaps.write("hold-c")
    mishaps.begin()
    mishaps.allow(1)
    wait_for(lambda: len(mishaps.audit("accepted")) == 2, "two of the three updates")
    mishaps.end(*(f"node-{node}" for node in NODES))
    mishaps.start_nodes()
    mishaps.operate("cluster wait")
    (mishaps.folder / "hold-c").unlink()
    wait_for(lambda: mishaps.audit("voided") or mishaps.status()["version"], "the round to go on")
    assert not mishaps.audit("voided")


def test_a_refused_upload_has_an_audit_line_although_its_sender_has_hung_up(mishaps):
    mishaps.start_nodes()
    mishaps.enrol_sites(SITES)
    mishaps.start_study()
    for site in SITES:
        mishaps.operate(f"roster revoke {site}")
    mishaps.operate("cluster wait")
    status = wait_for(lambda: (status := mishaps.status())["leader"] and status, "a leader")
    head = f"PUT /v1/upload?study={status['charter']}&round=1&offset=0 HTTP/1.1\r\nHost: node\r\n"
    others = [node for node in NODES if node != status["leader"]]

    # While the others stand still, the node has no verdict. It closes its end when it sees the hang-up.
    sender = mishaps.connect("a", status["leader"])
    for node in others:
        mishaps.freeze(node)
    sender.sendall(f"{head}Content-Length: 4\r\n\r\n1234".encode())
    sender.sock_shutdown(socket.SHUT_WR)
    with contextlib.suppress(SSL.Error):
        answer = sender.recv(12)
        assert answer != b"HTTP/1.1 403", "the verdict came before the hang-up"
    for node in others:
        mishaps.thaw(node)
    wait_for(lambda: any(line["site"] == "a" for line in mishaps.audit("refused")), "the refusal's line")


def test_a_request_that_arrives_together_with_its_hang_up_has_an_audit_line(mishaps):
    mishaps.start_nodes()
    mishaps.enrol_sites(SITES)
    mishaps.operate("roster revoke a")
    mishaps.operate("cluster wait")
    sender = mishaps.connect("a", 1)
    mishaps.freeze(1)
    sender.sendall(b"POST /v1/offer HTTP/1.1\r\nHost: node\r\nContent-Length: 4\r\n\r\n1234")
    sender.sock_shutdown(socket.SHUT_WR)
    mishaps.thaw(1)
    wait_for(lambda: any(line["site"] == "a" for line in mishaps.audit("refused")), "the refusal's line")
