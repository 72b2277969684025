"""Puts a study's sites behind slow links, and its nodes too, for `time_box.py --slow-links`.

The links are those of a 20M-parameter study with ten-minute rounds and 300 sites. They are scaled so that
each transfer, and the queue at the nodes, takes the same share of this study's time box. Each site gets an
HTTP proxy that keeps to its rates. The links between the nodes are not slowed.
"""

import asyncio
import contextlib
import threading
import time
from collections import defaultdict
from functools import partial

import numpy as np

REGIONS_MBIT = [(200, 500), (30, 100), (5, 25), (2, 20)]
"""Up and down, for a city, a town, the countryside and a satellite."""
REGION_SHARES = [0.4, 0.375, 0.175, 0.05]
NODE_MBIT = 1000
FULL_MODEL_BYTES, FULL_BOX_S, FULL_INVITED = 80e6, 600, 300
PIECE_BYTES = 1 << 15
SLACK_S = 0.005
"""Timers fire late, so a link may make up for this much idle time."""


class Link:
    """One direction of one link, which its connections share."""

    def __init__(self, mbit: float) -> None:
        self._bytes_per_s, self._free_at = mbit * 1e6 / 8, 0.0

    def reserve(self, count: int) -> float:
        """Queues so many bytes, and returns when they will have crossed."""
        self._free_at = max(self._free_at, time.monotonic() - SLACK_S) + count / self._bytes_per_s
        return self._free_at


class SlowLinks:
    """The proxies run on a thread of their own until the program ends."""

    def __init__(self, model_bytes: int, box_s: float, invited: int, seed: int) -> None:
        self._scale = model_bytes / FULL_MODEL_BYTES * FULL_BOX_S / box_s
        node_mbit = NODE_MBIT * self._scale * invited / FULL_INVITED
        self._nodes: dict[str, tuple[Link, Link]] = defaultdict(lambda: (Link(node_mbit), Link(node_mbit)))
        self._random = np.random.default_rng(seed)
        self._loop = asyncio.new_event_loop()
        threading.Thread(target=self._loop.run_forever, daemon=True).start()

    def add_site(self) -> str:
        """Draws a link for one more site, and returns the address of its proxy."""
        region = REGIONS_MBIT[self._random.choice(len(REGIONS_MBIT), p=REGION_SHARES)]
        up, down = (Link(mbit * self._scale) for mbit in region)
        starting = asyncio.start_server(partial(self._tunnel, up, down), "127.0.0.1")
        server = asyncio.run_coroutine_threadsafe(starting, self._loop).result()
        return f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"

    async def _tunnel(
        self, up: Link, down: Link, from_site: asyncio.StreamReader, to_site: asyncio.StreamWriter
    ) -> None:
        with contextlib.suppress(OSError, EOFError), contextlib.closing(to_site):
            node = (await from_site.readuntil(b"\r\n\r\n")).split()[1].decode()
            from_node, to_node = await asyncio.open_connection(*node.rsplit(":", 1))
            to_site.write(b"HTTP/1.1 200 OK\r\n\r\n")
            into_node, out_of_node = self._nodes[node]
            await asyncio.gather(
                _carry(from_site, to_node, [up, into_node]), _carry(from_node, to_site, [out_of_node, down])
            )


async def _carry(source: asyncio.StreamReader, sink: asyncio.StreamWriter, links: list[Link]) -> None:
    with contextlib.suppress(OSError), contextlib.closing(sink):
        while piece := await source.read(PIECE_BYTES):
            await asyncio.sleep(max(link.reserve(len(piece)) for link in links) - time.monotonic())
            sink.write(piece)
            await sink.drain()
