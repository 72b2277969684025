"""Spreads copying and subtracting over a few threads. NumPy and the kernel do those without Python's lock."""

from __future__ import annotations

import contextlib
import os
import queue
import threading
from collections.abc import Callable, Iterable

# More would only wait for the memory.
_MOST_THREADS = 4

Job = Callable[[], object]


def run_in_threads(jobs: Iterable[Job]) -> None:
    """Only this thread draws from `jobs`, a few ahead. All threads have ended when this returns.

    So the script may fork afterwards, and a tensor on a GPU is fetched by the thread that computed it.
    """
    waiting: queue.Queue[Job | None] = queue.Queue(_MOST_THREADS)
    failures: list[BaseException] = []

    def serve() -> None:
        while job := waiting.get():
            try:
                if not failures:
                    job()
            except BaseException as error:
                failures.append(error)

    threads: list[threading.Thread] = []
    most = min(_MOST_THREADS, len(os.sched_getaffinity(0)))
    try:
        for job in jobs:
            if failures:
                break
            if len(threads) < most:
                # No thread can start at the system's limit, or while Python exits.
                with contextlib.suppress(RuntimeError):
                    (thread := threading.Thread(target=serve, name="wardround-copy", daemon=True)).start()
                    threads.append(thread)
            if threads:
                waiting.put(job)
            else:
                job()
    finally:
        for _ in threads:
            waiting.put(None)
        for thread in threads:
            thread.join()
    if failures:
        raise failures[0]
