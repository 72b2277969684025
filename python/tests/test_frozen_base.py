"""Versions share the chunks of a frozen base on each node's disk, and none is the worse for it."""

from pathlib import Path

import numpy as np
import pytest

import wardround
from alliance import NODES
from archives import FOLDERS
from cluster import wait_for
from mishaps import Mishaps

BASE_BYTES = 8_000_000
BASE = np.random.default_rng(1).random(BASE_BYTES // 4, np.float32)
CHUNK = 256 << 10

TRAINER = """
import wardround
for task in wardround.connect(samples=10):
    task.submit(dict(task.weights) | {"w": task.weights["w"] + 0.125})
"""


class Frozen(Mishaps):
    def write_study(self, parameters: int = 1000, **changes) -> None:
        super().write_study(parameters, trainable=["w"], **changes)
        first = {"base": BASE, "w": np.zeros(parameters, np.float32)}
        wardround.save_model(first, self.folder / "first.safetensors")

    def file(self, node: int, version: int) -> Path:
        return self.folder / f"data-{node}/models/{self.versions()[version]}"

    def wait_for_files(self, *nodes: int) -> None:
        files = [self.folder / f"data-{n}/models/{hash}" for n in nodes for hash in self.versions().values()]
        wait_for(lambda: all(file.exists() for file in files), "the nodes to have every version")

    def bases_stored(self, data: str) -> int:
        blocks = sum(file.stat().st_blocks for file in (self.folder / data / "models").iterdir())
        return round(512 * blocks / BASE_BYTES)

    def check_versions(self, node: int, *numbers: int) -> None:
        for number in numbers:
            self.operate(f"model get --version {number} --out model --replica {node}")
            self.check_file("model", number)

    def check_file(self, name: str, version: int) -> None:
        model = wardround.load_model(self.folder / name)
        assert np.array_equal(model["base"], BASE)
        np.testing.assert_allclose(model["w"], version * 0.125, rtol=1e-3)


@pytest.fixture
def frozen(tmp_path):
    with Frozen(tmp_path) as frozen:
        for folder in FOLDERS:
            (tmp_path / folder).mkdir()
        frozen.node_options = "--archive archive --second-archive second"
        frozen.write("train.py", TRAINER)
        frozen.begin()
        frozen.advance(4)
        frozen.wait_for_files(*NODES)
        yield frozen


def flip(file: Path, offset: int) -> None:
    with file.open("r+b") as opened:
        opened.seek(offset)
        byte = opened.read(1)[0]
        opened.seek(offset)
        opened.write(bytes([byte ^ 1]))


def test_the_base_is_stored_once_also_after_a_refill_and_a_restore(frozen: Frozen):
    assert [frozen.bases_stored(f"data-{node}") for node in NODES] == [1, 1, 1]
    frozen.lose(3)
    frozen.start_node(3)
    frozen.wait_for_files(3)
    assert frozen.bases_stored("data-3") == 1
    frozen.check_versions(3, *range(5))

    frozen.operate("cluster backup backup")
    frozen.check_file(f"backup/models/{frozen.versions()[3]}", 3)
    frozen.restore()
    assert frozen.bases_stored("data-1") == 1
    frozen.check_versions(2, *range(5))


def test_copies_that_are_each_damaged_in_another_chunk_repair_each_other(frozen: Frozen):
    files = {node: frozen.file(node, 0) for node in NODES}
    sound = files[1].read_bytes()
    frozen.end(*(f"node-{node}" for node in NODES))
    for node, file in files.items():
        flip(file, 7 * node * CHUNK)
    frozen.start_nodes()
    frozen.operate("cluster wait")
    for node in NODES:
        frozen.check_versions(node, *range(5))
    wait_for(lambda: all(file.read_bytes() == sound for file in files.values()), "the repairs")
    assert [frozen.bases_stored(f"data-{node}") for node in NODES] == [1, 1, 1]
    frozen.advance(1)


def test_a_node_whose_file_of_the_base_is_gone_gets_every_version_back(frozen: Frozen):
    file = frozen.file(3, 0)
    frozen.end("node-3")
    file.unlink()
    frozen.start_node(3)
    frozen.operate("cluster wait")
    frozen.check_versions(3, 3, 4, 0, 1, 2)


def test_archiving_the_first_versions_leaves_the_later_ones_whole(frozen: Frozen):
    first, versions = [frozen.file(node, 0) for node in NODES], frozen.versions()
    frozen.operate("cluster archive --before 3")
    wait_for(lambda: not any(file.exists() for file in first), "the nodes to drop version 0")
    frozen.check_file(f"archive/{versions[2]}.safetensors", 2)
    frozen.end(*(f"node-{node}" for node in NODES))
    for node in NODES:
        frozen.run(f"model rescue --data data-{node} --hash {versions[3]} --out rescued")
        frozen.check_file("rescued", 3)
    frozen.start_nodes()
    frozen.advance(1)
    frozen.check_versions(1, *range(6))
    assert [frozen.bases_stored(f"data-{node}") for node in NODES] == [1, 1, 1]


def test_a_damaged_base_is_never_rescued_and_is_mended_by_a_file_from_a_backup(frozen: Frozen):
    frozen.operate("cluster backup backup")
    files, versions = [frozen.file(node, 0) for node in NODES], frozen.versions()
    frozen.end(*(f"node-{node}" for node in NODES))
    for file in files:
        flip(file, CHUNK)
    refused = frozen.attempt(f"model rescue --data data-1 --hash {versions[2]} --out rescued")
    assert "no sound copy" in refused.stderr and not (frozen.folder / "rescued").exists()
    files[1].write_bytes((frozen.folder / "backup/models" / versions[0]).read_bytes())
    frozen.start_nodes()
    frozen.operate("cluster wait")
    for node in NODES:
        frozen.check_versions(node, *range(5))
    frozen.advance(1)
