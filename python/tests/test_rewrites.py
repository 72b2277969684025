"""A tensor that a script changes all over is copied for its next task, and any other stays mapped."""

import io
import pickle
import resource

import numpy as np
import pytest
import safetensors.numpy

from wardround._received import Received, Rewrites

VALUES = 3_000_000
TENSORS = {name: np.arange(VALUES, dtype=np.float32) + ord(name) for name in "abc"}
FILE = safetensors.numpy.save(TENSORS)


def receive(rewrites: Rewrites) -> Received:
    return Received(io.BytesIO(FILE).readinto, {}, None, rewrites)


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
