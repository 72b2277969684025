"""A trainer that speaks the agent's protocol by hand, and needs only Python: `python plain_trainer.py SITE`.

Each release's stored alliance holds a copy, which later agents must still drive. It notes each task in
`tasks.log`, and waits while a file such as `hold-STUDY-SITE-VERSION` exists.
"""

import json
import math
import os
import socket
import struct
import sys
import time

PARAMETERS = 50
LOCAL_STEP = 0.25


def samples(site: str) -> int:
    return 10 * (ord(site) - ord("a") + 1)


def update(site: str, version: int) -> list[float]:
    """It differs by site and by version, so an update that is lost, repeated or stale changes the mean.

    The stored alliances were trained with this formula and with these samples, so neither may change.
    """
    return [0.1 * math.sin(1.7 * ord(site) + 0.9 * version + index) for index in range(PARAMETERS)]


def local_value(model: bytes) -> tuple[float, ...]:
    """The one value of the tensor `local` in this safetensors file, if it has that tensor."""
    (length,) = struct.unpack_from("<Q", model)
    tensor = json.loads(model[8 : 8 + length]).get("local")
    return struct.unpack_from("<f", model, 8 + length + tensor["data_offsets"][0]) if tensor else ()


def main(site: str) -> None:
    assert os.environ["WARDROUND_TRAINER"] == "1"
    agent = socket.socket(fileno=0)
    agent.setblocking(True)
    incoming = agent.makefile("rb")

    def send(kind: str, floats=(), **fields) -> None:
        line = json.dumps({"kind": kind, **fields}) + "\n"
        agent.sendall(line.encode() + struct.pack(f"{len(floats)}f", *floats))

    send("ready", samples=samples(site))
    for line in incoming:
        task = json.loads(line)
        if task["kind"] == "finish":
            return
        if task["kind"] == "task":
            local = local_value(incoming.read(task["bytes"]))
            name = f"{task['study']}-{site}-{task['version']}"
            with open("tasks.log", "a") as log:
                print(name, *local, file=log)
            time.sleep(json.loads(task["settings"])["training_s"])
            while os.path.exists(f"hold-{name}"):
                time.sleep(0.05)
            send("evaluation", [0.75, 0.25], records=2, loss=0.5, positives=1, negatives=1)
            values = [LOCAL_STEP] * len(local) + update(site, task["version"])
            send("update", values, values=len(values))
            send("ready", samples=samples(site))


if __name__ == "__main__":
    main(sys.argv[1])
