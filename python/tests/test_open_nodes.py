"""Open bugs that show when nodes restart or links fail. `journal/bug-NAME.md` has the cause of each."""

import contextlib
import signal
import socket
import time

import pytest
from OpenSSL import SSL

from alliance import NODES, SITES
from cluster import wait_for
from known_issue import known_issue, promise
from mishaps import within


@known_issue("accepted-updates-lost")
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
    promise(not mishaps.audit("voided"), "the accepted updates are lost, unless their sites send them again")


@known_issue("refusal-after-hang-up")
def test_a_refused_upload_has_an_audit_line_although_its_sender_has_hung_up(mishaps):
    mishaps.start_nodes()
    mishaps.enrol_sites(SITES)
    mishaps.start_study()
    for site in SITES:
        mishaps.operate(f"roster revoke {site}")

    def upload(site: str, node: int) -> SSL.Connection:
        head = f"PUT /v1/upload?study={status['charter']}&round=1&offset=0 HTTP/1.1\r\nHost: node\r\n"
        sender = mishaps.connect(site, node)
        sender.sendall(f"{head}Content-Length: 4\r\n\r\n1234".encode())
        return sender

    def refused() -> set[str]:
        return {line["site"] for line in mishaps.audit("refused")}

    # While the others stand still, the node has no verdict. It closes its end when it sees the hang-up.
    mishaps.operate("cluster wait")
    status = wait_for(lambda: (status := mishaps.status())["leader"] and status, "a leader")
    others = [node for node in NODES if node != status["leader"]]
    for node in others:
        mishaps.freeze(node)
    sender = upload("a", status["leader"])
    # A request whose end comes with it may not be read at all. That fails too, but no fix could mend it.
    time.sleep(0.1)
    sender.sock_shutdown(socket.SHUT_WR)
    with contextlib.suppress(SSL.Error):
        sender.recv(1)
    for node in others:
        mishaps.thaw(node)

    wait_for(lambda: upload("b", status["leader"]).recv(12) == b"HTTP/1.1 403", "a patient sender's refusal")
    wait_for(lambda: "b" in refused(), "its line")
    promise(within(3, lambda: "a" in refused()), "only the sender that waited for its verdict has a line")


@known_issue("restart-with-one-gone")
@pytest.mark.parametrize("ending", [signal.SIGKILL, signal.SIGTERM], ids=["crash", "clean_stop"])
def test_two_replicas_of_three_need_no_operator_after_one_of_them_restarts(mishaps, ending):
    mishaps.start_nodes()
    mishaps.operate("cluster wait")
    mishaps.end("node-3")
    mishaps.enrol_sites(["a"])
    mishaps.end("node-2", by=ending)
    mishaps.start_node(2)
    wait_for(lambda: mishaps.status()["waits_for_operator"] or mishaps.ask_afresh(2, "roster list"), "node 2")
    promise(within(5, lambda: mishaps.ask_afresh(2, "roster list")), "a majority runs, and elects no leader")


@known_issue("going-back-needs-a-waiver")
def test_going_back_after_a_site_has_left_is_refused_or_lets_the_study_go_on(mishaps):
    mishaps.begin([*SITES, "d"])
    mishaps.advance(2)
    assert "d" in mishaps.audit("saved")[-1]["sites"]
    mishaps.operate("roster revoke d")
    mishaps.run(
        "study sign-restore charter.json --from-version 1 --at-version 2 --root root --out restore.json"
    )
    run = mishaps.attempt("study restore restore.json --kit operator --timeout 300s")
    if run.returncode != 0:
        assert "waiver" in run.stderr
        return
    goal = mishaps.allow(1)
    wait_for(lambda: (status := mishaps.status())["retry_blocked"] or status["version"] == goal, "an outcome")
    promise(mishaps.status()["version"] == goal, "the study now waits for the root's waiver")
