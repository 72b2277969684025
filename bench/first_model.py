"""How long `study start` and `model get` take with a large model on three real nodes. The result is checked.

python bench/first_model.py target/release/wardround --bytes 1e9
"""

import argparse
import filecmp
import json
import socket
import subprocess
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

import numpy as np

TENSOR_BYTES = 10_000_000


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path, help="a release build of wardround")
    parser.add_argument("--bytes", type=float, default=1e9)
    options = parser.parse_args()
    program = options.program.resolve()
    with tempfile.TemporaryDirectory() as name, ExitStack() as nodes:
        folder = Path(name)

        def run(line: str) -> float:
            began = time.monotonic()
            subprocess.run([program, *line.split()], cwd=folder, check=True, capture_output=True)
            return time.monotonic() - began

        run("alliance create --root root" + "".join(f" --node https://127.0.0.1:{it}" for it in free_ports()))
        run("alliance issue operator operator --root root --out operator")
        for node in "123":
            run(f"alliance issue node {node} --root root --out node-{node}")
            command = [program, "node", "--kit", f"node-{node}", "--data", f"data-{node}"]
            process = subprocess.Popen(command, cwd=folder, stderr=subprocess.DEVNULL)
            nodes.callback(process.wait)
            nodes.callback(process.kill)
        write_study(folder, int(options.bytes) // TENSOR_BYTES)
        subprocess.run(["sync"], check=True)
        time.sleep(3)
        disk = write_and_sync(folder)
        sign = run("study sign study.toml --root root --out charter.json")
        start = run("study start study.toml --charter charter.json --kit operator")
        began = time.monotonic()
        while (
            any(folder.glob("data-*/models/*.draft")) or len(list(folder.glob("data-*/models/[0-9a-f]*"))) < 3
        ):
            time.sleep(0.02)
        third = time.monotonic() - began
        get = run("model get --out got.safetensors --kit operator")
        if not filecmp.cmp(folder / "first.safetensors", folder / "got.safetensors", shallow=False):
            raise SystemExit("the fetched model differs")
    print(
        f"sign {sign:.2f} s; start {start:.2f} s; the third copy {third:.2f} s later; get {get:.2f} s",
        end="; ",
    )
    print(f"one plain copy with its sync {disk:.2f} s")


def write_and_sync(folder: Path) -> float:
    """The seconds that this machine needs for one durable copy of the model."""
    began = time.monotonic()
    subprocess.run(
        ["dd", "if=first.safetensors", "of=copy", "bs=2M", "conv=fsync", "status=none"],
        cwd=folder,
        check=True,
    )
    return time.monotonic() - began


def free_ports() -> list[int]:
    with ExitStack() as open_ones:
        servers = [open_ones.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(3)]
        return [server.getsockname()[1] for server in servers]


def write_study(folder: Path, tensors: int) -> None:
    shape, random = [TENSOR_BYTES // 4000, 1000], np.random.default_rng(0)
    header = {
        f"w{at:05}": {
            "dtype": "F32",
            "shape": shape,
            "data_offsets": [at * TENSOR_BYTES, (at + 1) * TENSOR_BYTES],
        }
        for at in range(tensors)
    }
    text = json.dumps(header).encode()
    with (folder / "first.safetensors").open("wb") as file:
        file.writelines([len(text).to_bytes(8, "little"), text])
        file.writelines((random.random(shape, np.float32) - 0.5).tobytes() for _ in range(tensors))
    study = {"name": "bench", "model": "first.safetensors", "rounds": 1, "invite": 3, "quorum": 3}
    study |= {"expected_training_s": 600, "max_abs_update": 1.0, "max_samples": 100}
    (folder / "study.toml").write_text("".join(f"{key} = {it!r}\n" for key, it in study.items()))


if __name__ == "__main__":
    main()
