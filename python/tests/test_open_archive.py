"""Open bugs with the archive. `journal/bug-NAME.md` has the cause of each."""

import contextlib
import os
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest

from alliance import NODES
from known_issue import known_issue, promise
from mishaps import Mishaps, flip_a_bit, within

# The size of Tokio's pool for blocking work, which a node needs for every file.
THREADS = 512
# How many readers ask at once.
BATCH = 48
# A command gives one attempt 10 s, and a node gives the store 30 s.
SLOW_FETCH_S = 13


@pytest.fixture
def archived(mishaps: Mishaps) -> Path:
    """The archive's file of version 1."""
    (mishaps.folder / "archive").mkdir()
    mishaps.node_options = "--archive archive"
    return mishaps.folder / "archive" / f"{archive_version_1(mishaps)}.safetensors"


def archive_version_1(mishaps: Mishaps) -> str:
    """Returns its hash, once no node has it."""
    mishaps.begin()
    mishaps.advance(2)
    mishaps.operate("cluster archive --before 2")
    hash = mishaps.versions()[1]
    assert within(300, lambda: not list(mishaps.folder.glob(f"data-*/models/{hash}")))
    return hash


@known_issue("archive-has-one-copy")
def test_one_flipped_bit_in_the_archive_loses_no_version(mishaps, archived):
    mishaps.operate("model get --version 1 --out intact")
    flip_a_bit(archived)
    run = mishaps.attempt("model get --version 1 --out again --kit operator --timeout 5s")
    promise(run.returncode == 0, run.stderr)


@known_issue("archive-has-one-copy")
def test_a_backup_holds_archived_versions(mishaps, archived):
    mishaps.operate("cluster backup backup")
    promise(list(mishaps.folder.glob(f"backup/**/{archived.stem}*")), "it lacks version 1")


@known_issue("slow-archive")
def test_a_study_goes_on_while_readers_keep_asking_an_archive_that_hangs(mishaps, archived):
    # Opening a pipe blocks, as opening a file does on a hard NFS mount whose server is gone.
    archived.unlink()
    os.mkfifo(archived)
    goal = mishaps.status()["version"] + 1
    deadline = time.monotonic() + 240

    def threads(node: int) -> int:
        return len(os.listdir(f"/proc/{mishaps.processes[f'node-{node}'].pid}/task"))

    def ask(node: int) -> list:
        readers = [mishaps.connect("operator", node) for _ in range(BATCH)]
        for reader in readers:
            reader.sendall(b"GET /v1/model?version=1 HTTP/1.1\r\nHost: node\r\n\r\n")
        return readers

    for node in NODES:
        others = threads(node)
        while threads(node) < THREADS and time.monotonic() < deadline:
            wanted, readers = threads(node) + BATCH, ask(node)
            within(1, lambda node=node, wanted=wanted: threads(node) >= min(wanted, THREADS))
            for reader in readers:
                reader.close()
        # Some of those threads are not in the pool, which therefore has as many left. These readers stay.
        for _ in range(others // BATCH + 2):
            for reader in ask(node):
                mishaps.callback(reader.close)
    assert time.monotonic() > deadline or within(60, lambda: min(map(threads, NODES)) > THREADS)
    mishaps.attempt(f"study pause --at-version {goal} --kit operator --timeout 1s")
    goes_on = within(5, lambda: (mishaps.ask_afresh(1, "status") or {}).get("version") == goal)
    promise(goes_on, f"no round ends, and the nodes have {[threads(node) for node in NODES]} threads")


@known_issue("slow-archive")
def test_a_study_can_go_back_to_a_version_that_the_archive_is_slow_to_give(mishaps):
    store = mishaps.enter_context(s3_store())
    mishaps.node_options = "--archive s3://bucket/test"
    mishaps.node_environment = {
        "AWS_ENDPOINT": f"http://127.0.0.1:{store.server_port}",
        "AWS_ALLOW_HTTP": "true",
        "AWS_ACCESS_KEY_ID": "test",
        "AWS_SECRET_ACCESS_KEY": "test",
        "NO_PROXY": "127.0.0.1",
    }
    archive_version_1(mishaps)
    mishaps.run(
        "study sign-restore charter.json --from-version 1 --at-version 2 --root root --out restore.json"
    )
    store.fetch_s = SLOW_FETCH_S
    run = mishaps.attempt("study restore restore.json --kit operator --replica 1 --timeout 5s")
    assert run.returncode == 0 or "unavailable" in run.stderr, run.stderr
    promise(run.returncode == 0, run.stderr)


@contextlib.contextmanager
def s3_store():
    """As much of S3 as an archive needs. Each download trickles in over `fetch_s`."""
    objects: dict[str, bytes] = {}

    class Handler(BaseHTTPRequestHandler):
        def do_PUT(self) -> None:
            objects[self.path] = self.rfile.read(int(self.headers["Content-Length"]))
            self.describe(0)

        def do_HEAD(self) -> None:
            self.describe(len(objects[self.path]))

        def do_GET(self) -> None:
            body = objects[self.path]
            self.describe(len(body))
            pieces = [body[start : start + 100] for start in range(0, len(body), 100)]
            with contextlib.suppress(OSError):
                for piece in pieces:
                    time.sleep(store.fetch_s / len(pieces))
                    self.wfile.write(piece)

        def describe(self, length: int) -> None:
            self.send_response(200)
            self.send_header("Content-Length", str(length))
            self.send_header("ETag", '"1"')
            self.send_header("Last-Modified", self.date_time_string())
            self.end_headers()

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as store:
        store.fetch_s = 0
        threading.Thread(target=store.serve_forever, daemon=True).start()
        try:
            yield store
        finally:
            store.shutdown()
