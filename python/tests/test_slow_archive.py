"""An archive that is slow or hangs holds up only those who read from it."""

import contextlib
import os
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from alliance import NODES, command
from archives import archive_version_1, use_two_folders
from cluster import TIMEOUT_S, wait_for
from mishaps import within

# The size of Tokio's pool for blocking work, which a node needs for every file.
THREADS = 512
# How many readers ask at once.
BATCH = 48
# A command leaves a node that is silent for 10 s, and the library for S3 would give a whole transfer 30 s.
SLOW_FETCH_S = 33


def test_a_study_goes_on_while_readers_keep_asking_an_archive_that_hangs(mishaps):
    for copy in use_two_folders(mishaps):
        # Opening a pipe blocks, as opening a file does on a hard NFS mount whose server is gone.
        copy.unlink()
        os.mkfifo(copy)

    def threads(node: int) -> int:
        return len(os.listdir(f"/proc/{mishaps.processes[f'node-{node}'].pid}/task"))

    def ask(node: int) -> list:
        readers = [mishaps.connect("operator", node) for _ in range(BATCH)]
        for reader in readers:
            reader.sendall(b"GET /v1/model?version=1 HTTP/1.1\r\nHost: node\r\n\r\n")
        return readers

    before = {node: threads(node) for node in NODES}
    # Each batch has a second to take its threads. All but the last hang up then.
    for _ in range(THREADS // BATCH + 2):
        wanted = {node: threads(node) + BATCH for node in NODES}
        readers = [reader for node in NODES for reader in ask(node)]
        within(1, lambda wanted=wanted: all(threads(node) >= wanted[node] for node in NODES))
        for reader in readers:
            reader.close()
    for node in NODES:
        for reader in ask(node):
            mishaps.callback(reader.close)
    assert all(threads(node) - before[node] < THREADS / 2 for node in NODES)
    mishaps.advance(1)


def test_a_reader_gets_the_second_copy_while_the_first_store_hangs(mishaps):
    first, second = use_two_folders(mishaps)
    first.unlink()
    os.mkfifo(first)
    mishaps.operate("model get --version 1 --out model")
    assert (mishaps.folder / "model").read_bytes() == second.read_bytes()


def test_a_study_can_go_back_to_a_version_that_the_archive_is_slow_to_give(mishaps, store):
    archive_version_1(mishaps)
    mishaps.run(
        "study sign-restore charter.json --from-version 1 --at-version 2 --root root --out restore.json"
    )
    store.fetch_s = SLOW_FETCH_S
    # The command makes one attempt, since it looks at its timeout only between attempts.
    mishaps.run("study restore restore.json --kit operator --replica 1 --timeout 5s")
    assert mishaps.versions()[3] == mishaps.versions()[1]


def test_nothing_is_archived_on_one_nodes_word_while_its_peers_are_away(mishaps, store):
    mishaps.begin()
    mishaps.advance(1)
    uploading, go_on = threading.Event(), threading.Event()
    store.on_upload = lambda: (uploading.set(), go_on.wait())
    mishaps.callback(go_on.set)
    mishaps.start("archive", command("cluster archive --before 1 --kit operator --replica 1 --timeout 0s"))
    wait_for(uploading.is_set, "the upload")
    mishaps.end("node-2", "node-3")
    wait_for(lambda: (it := mishaps.ask_afresh(1, "status")) and not it["leader"], "node 1 to notice")
    go_on.set()
    assert mishaps.processes["archive"].wait(TIMEOUT_S) != 0
    # It has proposed nothing that the others could commit when they come back.
    assert "too few replicas have said" in mishaps.log("archive")


@pytest.fixture
def store(mishaps):
    with s3_store() as store:
        mishaps.node_options = "--archive s3://bucket/first --second-archive s3://bucket/second"
        mishaps.node_environment = {
            "AWS_ENDPOINT": f"http://127.0.0.1:{store.server_port}",
            "AWS_ALLOW_HTTP": "true",
            "AWS_ACCESS_KEY_ID": "test",
            "AWS_SECRET_ACCESS_KEY": "test",
            "NO_PROXY": "127.0.0.1",
        }
        yield store


@contextlib.contextmanager
def s3_store():
    """As much of S3 as an archive needs. Each download trickles in over `fetch_s`."""
    objects: dict[str, bytes] = {}

    class Handler(BaseHTTPRequestHandler):
        def do_PUT(self) -> None:
            objects[self.path] = self.rfile.read(int(self.headers["Content-Length"]))
            if objects[self.path]:
                store.on_upload()
            self.describe(0)

        def do_POST(self) -> None:
            # That is a deletion, which this store does not allow.
            self.rfile.read(int(self.headers["Content-Length"]))
            self.send_error(403)

        def do_HEAD(self) -> None:
            if self.path in objects:
                self.describe(len(objects[self.path]))
            else:
                self.send_error(404)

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

        def log_message(self, *_) -> None:
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as store:
        store.fetch_s, store.on_upload = 0, lambda: None
        threading.Thread(target=store.serve_forever, daemon=True).start()
        try:
            yield store
        finally:
            store.shutdown()
