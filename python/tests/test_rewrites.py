"""A tensor that a script changes all over is copied for its next task, and any other stays mapped."""

import io
import os
import pickle
import resource

import numpy as np
import pytest
import safetensors.numpy

from wardround._received import Received, Rewrites
from wardround._spare_files import SpareFiles, _is_free

VALUES = 3_000_000
TENSORS = {name: np.arange(VALUES, dtype=np.float32) + ord(name) for name in "abc"}
FILE = safetensors.numpy.save(TENSORS)


def receive(rewrites: Rewrites, files: SpareFiles | None = None) -> Received:
    file = io.BytesIO(FILE)
    return Received(lambda most: memoryview(file.read(most)), {}, None, rewrites, files or SpareFiles())


def change(rewrites: Rewrites, names: str = "a"):
    received = receive(rewrites)
    weights = received.copy(keeps_bfloat16=False)
    for name in names:
        weights[name] += 1
    weights["b"][:1000] += 1
    received.note_changes()
    return weights


def test_only_a_tensor_that_was_changed_all_over_and_then_dropped_is_expected():
    kept = change(rewrites := Rewrites())
    assert not rewrites.expected()
    del kept
    assert rewrites.expected() == {"a"}
    change(rewrites, names="c")
    assert rewrites.expected() == {"c"}
    assert not pickle.loads(pickle.dumps(rewrites)).expected()


@pytest.mark.parametrize("is_expected", [False, True])
def test_the_script_gets_the_same_values_and_its_changes_stay_its_own(is_expected):
    change(rewrites := Rewrites(), "a" * is_expected)
    received = receive(rewrites)
    weights = received.copy(keeps_bfloat16=False)
    assert all(np.array_equal(weights[name], it) for name, it in TENSORS.items())
    before = resource.getrusage(resource.RUSAGE_THREAD).ru_minflt
    weights["a"] += 1
    faults = resource.getrusage(resource.RUSAGE_THREAD).ru_minflt - before
    assert (faults < 20) == is_expected
    assert np.array_equal(received.model().tensors["a"], TENSORS["a"])


def test_a_file_is_written_over_only_once_no_array_and_no_fork_maps_it():
    def inode(received: Received) -> int:
        return os.fstat(received._group_of["a"]._file.fileno()).st_ino

    files, rewrites = SpareFiles(), Rewrites()
    first = receive(rewrites, files)
    number, kept = inode(first), first.copy(keeps_bfloat16=False)["a"]
    del first
    assert inode(second := receive(rewrites, files)) != number
    wait, go = os.pipe()
    if not (child := os.fork()):
        os._exit(len(os.read(wait, 1)))
    del kept
    assert not any(map(_is_free, files._kept))
    os.write(go, b"x")
    os.waitpid(child, 0)
    assert inode(receive(rewrites, files)) == number != inode(second)
