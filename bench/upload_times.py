"""Runs a command that starts nodes, and prints how fast large uploads reach the disks of two of them.

    python bench/upload_times.py python bench/flare/stages.py target/release/wardround

It watches the files in the nodes' folders `batches`, so it works with any release. The time is that of the
first 95% of a file, since the rest waits for the site's proof.
"""

import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

LEAST_BYTES = 32 << 20


def main() -> None:
    # When each file of an upload was first seen, and when it was nearly full.
    began: dict[str, dict[Path, float]] = defaultdict(dict)
    filled: dict[Path, tuple[float, int]] = {}
    with tempfile.TemporaryDirectory() as root:
        command = subprocess.Popen(sys.argv[1:], env=os.environ | {"TMPDIR": root})
        folders: list[Path] = []
        while command.poll() is None:
            if len(folders) < 3:
                folders = [Path(path) for path, _, _ in os.walk(root) if path.endswith("/batches")]
            for path in (path for folder in folders for path in folder.glob("*") if path not in filled):
                try:
                    status = path.stat()
                except FileNotFoundError:
                    continue
                if status.st_size >= LEAST_BYTES:
                    began[path.name.rsplit("-", 1)[0]].setdefault(path, time.monotonic())
                    if 512 * status.st_blocks >= 0.95 * status.st_size:
                        filled[path] = (time.monotonic(), status.st_size)
            time.sleep(0.005)
    rates: dict[str, list[float]] = {"at its node": [], "with its copy": []}
    for files in (files for files in began.values() if all(path in filled for path in files)):
        ends = sorted(filled[path] for path in files)
        for name, (end, size) in zip(rates, (ends[0], ends[-1]), strict=True):
            rates[name].append(0.95 * size / 1e6 / max(end - min(files.values()), 0.005))
    for name, values in rates.items():
        print(
            f"{name}: {statistics.median(values):.0f} MB/s in the median, {min(values):.0f} at worst",
            end="; ",
        )
    print(f"{len(began)} uploads")


if __name__ == "__main__":
    main()
