"""What strangers, and members that a study does not name, get from the nodes."""

import contextlib
import json
import time

import pytest
from OpenSSL import SSL

from alliance import Alliance
from cluster import wait_for
from mishaps import Mishaps


@pytest.fixture(scope="module")
def outsider(tmp_path_factory):
    """The study `test` has an archived version, and its charter does not name the reader."""
    with Mishaps(tmp_path_factory.mktemp("outsider")) as mishaps:
        (mishaps.folder / "archive").mkdir()
        (mishaps.folder / "second").mkdir()
        mishaps.node_options = "--archive archive --second-archive second"
        mishaps.begin(readers=["somebody-else"])
        mishaps.advance(2)
        mishaps.operate("cluster archive --before 2")
        # While only one study is in use, every refusal is filed under it, whatever the request names.
        mishaps.start_study(999, name="second")
        mishaps.run("alliance issue reader reader --root root --out reader")
        yield mishaps


def get(mishaps: Mishaps, kit: str, path: str) -> str:
    """The whole of node 1's answer."""
    connection, answer = mishaps.connect(kit, 1), b""
    with contextlib.closing(connection), contextlib.suppress(SSL.Error):
        connection.sendall(f"GET {path} HTTP/1.1\r\nHost: node\r\nConnection: close\r\n\r\n".encode())
        while piece := connection.recv(1 << 16):
            answer += piece
    return answer.decode()


def test_the_clusters_status_names_no_study_that_the_caller_is_not_in(outsider):
    wait_for(lambda: '"test"' in get(outsider, "operator", "/v1/cluster"), "node 1 to know of the archive")
    answer = wait_for(
        lambda: (it := get(outsider, "reader", "/v1/cluster"))[9:12] == "200" and it, "an answer"
    )
    assert '"test"' not in answer


def test_a_member_cannot_confirm_a_guess_at_another_studys_name(outsider):
    def refusal(name: str) -> str:
        run = outsider.attempt(f"status --study {name} --kit reader --timeout 300s")
        assert run.returncode != 0
        return run.stderr.replace(name, "NAME").translate(str.maketrans("", "", "0123456789"))

    assert refusal("test") == refusal("other")


@pytest.mark.parametrize("route", ["status", "round"])
def test_the_audit_line_of_a_refusal_does_not_confirm_a_guess_either(outsider, route):
    """A site sees its own refusals in its export, unless they name a study that it is not in."""

    def line(name: str) -> dict:
        path = f"/v1/{route}?study={name}"
        answer = wait_for(lambda: (it := get(outsider, "reader", path))[9:12] != "503" and it, "an answer")
        seq = json.loads(answer.partition("\r\n\r\n")[2])["seq"]
        logged = next(line for line in outsider.audit("refused") if line["seq"] == seq)
        return {key: logged.get(key) for key in ("study", "round", "site", "reason")}

    assert line("test") == line("other")


def test_a_stranger_that_keeps_calling_soon_stops_adding_audit_lines(mishaps):
    """After a burst of 64 lines it may add one in five minutes, and hears no refusal that has no line."""
    mishaps.start_nodes()
    mishaps.operate("cluster wait")
    (mishaps.folder / "elsewhere").mkdir()
    Alliance(mishaps.folder / "elsewhere")
    began, refusals = time.monotonic(), 0
    for _ in range(3 * 64):
        with contextlib.suppress(SSL.Error):
            refusals += get(mishaps, "elsewhere/operator", "/v1/status")[9:12] == "403"
    lines = mishaps.audit("refused")
    assert 0 < len(lines) <= 64 + 1 + (time.monotonic() - began) / 300
    assert sum(line["count"] for line in lines) >= refusals > 0


def test_a_revocation_breaks_off_a_download_that_has_begun(mishaps):
    mishaps.start_nodes()
    mishaps.operate("cluster wait")
    mishaps.start_study(parameters=12_000_000)
    mishaps.run("alliance issue reader reader --root root --out reader")
    mishaps.operate("model get --out model --replica 1")
    connection = mishaps.connect("reader", 1)
    connection.sendall(b"GET /v1/model?version=0 HTTP/1.1\r\nHost: node\r\nConnection: close\r\n\r\n")
    first = connection.recv(1 << 16)
    assert first.startswith(b"HTTP/1.1 200")
    mishaps.operate("roster revoke reader --role reader --replica 1")
    received = len(first)
    with contextlib.closing(connection), contextlib.suppress(SSL.Error):
        while piece := connection.recv(1 << 16):
            received += len(piece)
    assert received < (mishaps.folder / "model").stat().st_size


def test_every_request_of_a_strangers_flood_is_counted_although_the_node_is_restarted(mishaps):
    """After a burst of 64 lines, the rest wait five minutes for the line that counts them."""
    mishaps.start_nodes()
    mishaps.operate("cluster wait")
    (mishaps.folder / "elsewhere").mkdir()
    Alliance(mishaps.folder / "elsewhere")
    answered = 0
    while answered < 100:
        with contextlib.suppress(SSL.Error):
            answered += get(mishaps, "elsewhere/operator", "/v1/status")[9:12] in ("403", "503")

    def counted() -> int:
        return sum(line["count"] for line in mishaps.audit("refused"))

    counts = []
    for _ in range(2):
        mishaps.end("node-1")
        mishaps.start_node(1)
        mishaps.operate("cluster wait")
        counts.append(counted())
    assert counts[1] == counts[0] >= answered


def test_a_node_on_an_old_disk_does_not_count_a_flood_again(mishaps):
    def flood(kit: str, requests: int) -> None:
        while requests:
            with contextlib.suppress(SSL.Error):
                requests -= get(mishaps, kit, "/v1/status")[9:12] in ("403", "503")

    def counted_after_a_start() -> int:
        mishaps.start_node(1)
        mishaps.operate("cluster wait")
        return sum(line["count"] for line in mishaps.audit("refused") if line["reason"] != "revoked")

    mishaps.start_nodes()
    mishaps.enrol_sites("a")
    mishaps.operate("roster revoke a")
    mishaps.operate("cluster wait")
    (mishaps.folder / "elsewhere").mkdir()
    Alliance(mishaps.folder / "elsewhere")
    flood("elsewhere/operator", 100)
    mishaps.end("node-1")
    mishaps.copy("data-1", "old")
    counted = counted_after_a_start()
    # The ledger forgets the ids of earlier refusals meanwhile.
    flood("a", 600)
    mishaps.end("node-1")
    mishaps.copy("old", "data-1")
    assert counted_after_a_start() == counted


def test_a_members_flood_of_forbidden_requests_costs_no_round(mishaps):
    """The member hangs up, so it waits for no slowed answer. Its handshakes cost processor time."""
    mishaps.begin()
    mishaps.run("alliance issue reader reader --root root --out reader")
    goal, sent = mishaps.allow(5), 0
    while sent < 600 or mishaps.status()["version"] < goal:
        for node in [1, 2, 3] * 50:
            with contextlib.suppress(SSL.Error), contextlib.closing(mishaps.connect("reader", node)) as link:
                link.sendall(b"GET /v1/nothing HTTP/1.1\r\nHost: node\r\n\r\n")
                sent += 1
    assert not mishaps.audit("aborted")
    assert any(line["site"] == "reader" for line in mishaps.audit("refused"))
