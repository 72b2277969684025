"""Open bugs in what readers and strangers get from the nodes. `journal/bug-NAME.md` has the cause of each."""

import contextlib
import json
import os
import time

import pytest
from OpenSSL import SSL

from alliance import Alliance
from cluster import TIMEOUT_S, wait_for
from known_issue import known_issue, promise
from mishaps import Mishaps

# Root's capabilities would let it write to a read-only folder.
UNPRIVILEGED = ["setpriv", "--bounding-set=-all"] if os.geteuid() == 0 else []


@pytest.fixture(scope="module")
def cut_off(tmp_path_factory):
    """Node 3 is alone. It missed version 2, which one reader has seen, and another reader's revocation."""
    with Mishaps(tmp_path_factory.mktemp("cut-off")) as mishaps:
        mishaps.put_nodes_behind_relays()
        mishaps.begin()
        mishaps.advance(1)
        for reader in ("read-only", "revoked"):
            mishaps.run(f"alliance issue reader {reader} --root root --out {reader}")
        (mishaps.folder / "read-only").chmod(0o500)
        mishaps.callback((mishaps.folder / "read-only").chmod, 0o700)
        wait_for(lambda: mishaps.ask_afresh(3, "model get --version 1 --out model"), "node 3 to have it")
        mishaps.freeze(3)
        mishaps.advance(1)
        mishaps.operate("roster revoke revoked --role reader")
        assert newest_version(mishaps, "read-only", "--timeout 300s") == 2
        mishaps.freeze(1)
        mishaps.freeze(2)
        mishaps.thaw(3)
        wait_for(lambda: (seen := mishaps.ask_afresh(3, "status")) and not seen["leader"], "node 3 to notice")
        yield mishaps


def newest_version(mishaps: Mishaps, kit: str, options: str = "--replica 3 --timeout 60s") -> int | None:
    run = mishaps.attempt(f"--json model get --kit {kit} --out model {options}", under=UNPRIVILEGED)
    return json.loads(run.stdout)["version"] if run.returncode == 0 else None


@known_issue("revoked-reader")
def test_a_node_that_is_cut_off_gives_a_revoked_reader_no_model(cut_off):
    version = newest_version(cut_off, "revoked")
    promise(version is None, f"it got version {version}")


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


@known_issue("study-names")
def test_the_clusters_status_names_no_study_that_the_caller_is_not_in(outsider):
    wait_for(lambda: '"test"' in get(outsider, "operator", "/v1/cluster"), "node 1 to know of the archive")
    answer = wait_for(
        lambda: (it := get(outsider, "reader", "/v1/cluster"))[9:12] == "200" and it, "an answer"
    )
    promise('"test"' not in answer, "it lists the study among those with archived versions")


@known_issue("study-names")
def test_a_member_cannot_confirm_a_guess_at_another_studys_name(outsider):
    def refusal(name: str) -> str:
        run = outsider.attempt(f"status --study {name} --kit reader --timeout 300s")
        assert run.returncode != 0
        return run.stderr.replace(name, "NAME").translate(str.maketrans("", "", "0123456789"))

    right, wrong = refusal("test"), refusal("other")
    promise(right == wrong, f"a right guess gets {right!r}, and a wrong one {wrong!r}")


@known_issue("stranger-flood")
def test_a_stranger_that_keeps_calling_soon_stops_adding_audit_lines(mishaps):
    """After a burst of 64 lines, waits that doubled would allow ten more before this test's deadline."""
    mishaps.start_nodes()
    mishaps.operate("cluster wait")
    (mishaps.folder / "elsewhere").mkdir()
    Alliance(mishaps.folder / "elsewhere")
    deadline, lines = time.monotonic() + TIMEOUT_S, 0
    while lines < 64 + 24 and time.monotonic() < deadline:
        for _ in range(8):
            with contextlib.suppress(SSL.Error):
                get(mishaps, "elsewhere/operator", "/v1/status")
        lines = len(mishaps.audit("refused"))
    promise(lines < 64 + 24, f"it has added {lines} lines, and goes on at the same pace")
