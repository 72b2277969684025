"""Model files, checked against the reference implementation of safetensors."""

from collections.abc import Mapping

import numpy as np
import pytest
import safetensors.numpy
import safetensors.torch
import torch

import wardround
from wardround._file import read

TYPES = ["f2", "f4", "f8", "i1", "i2", "i4", "i8", "u1", "u2", "u4", "u8", "bool"]
ARRAYS = {dtype: np.arange(6).reshape(2, 3).astype(dtype) for dtype in TYPES}
ARRAYS |= {"scalar": np.array(2.5, np.float32), "empty": np.zeros((0, 3), np.float32)}


@pytest.mark.parametrize("save", [wardround.save_model, safetensors.numpy.save_file])
@pytest.mark.parametrize("load", [wardround.load_model, safetensors.numpy.load_file])
def test_every_type_survives_either_writer_and_either_reader(save, load, tmp_path):
    save(ARRAYS, tmp_path / "model")
    loaded = load(tmp_path / "model")
    assert loaded.keys() == ARRAYS.keys()
    for name, array in ARRAYS.items():
        np.testing.assert_array_equal(loaded[name], array, strict=True)


@pytest.mark.parametrize("weights", [{}, {"w": np.zeros((0, 3), np.float32)}])
def test_a_model_with_no_parameters_is_refused_and_no_file_is_written(weights, tmp_path):
    with pytest.raises(ValueError, match="no parameters"):
        wardround.save_model(weights, tmp_path / "model")
    assert not (tmp_path / "model").exists()


def test_order_and_values_survive_whatever_the_layout_in_memory(tmp_path):
    weights = {"z": np.arange(6.0).reshape(2, 3).T, "a": np.arange(3, dtype=">f4")}
    wardround.save_model(weights, tmp_path / "model")
    loaded = wardround.load_model(tmp_path / "model")
    assert list(loaded) == ["z", "a"]
    np.testing.assert_equal(loaded, weights)


def test_bfloat16_stays_bfloat16_in_the_file_and_widens_exactly(tmp_path):
    state = {"vector": torch.randn(100).bfloat16(), "scalar": torch.tensor(-3.3).bfloat16()}
    wardround.save_model(state, tmp_path / "model")
    torch.testing.assert_close(safetensors.torch.load_file(tmp_path / "model"), state, rtol=0, atol=0)
    widened = wardround.to_state_dict(wardround.load_model(tmp_path / "model"))
    torch.testing.assert_close(widened, {name: t.float() for name, t in state.items()}, rtol=0, atol=0)


def test_a_damaged_file_and_a_complex_tensor_are_refused_in_plain_words(model):
    whole = model.read_bytes()
    for damaged in (b"", b"not a model at all", whole[:-1], whole[:20]):
        model.write_bytes(damaged)
        with pytest.raises(ValueError, match="not a whole safetensors file"):
            wardround.load_model(model)
    with pytest.raises(ValueError, match="`z` has type complex128"):
        wardround.save_model({"z": np.zeros(1, complex)}, model)


@pytest.mark.parametrize(
    ("start", "what"), [(b"version https://git-lfs.github.com/spec/v1", "LFS pointer"), (b"PK\3\4", ".npz")]
)
def test_other_common_files_are_named(start, what, model):
    model.write_bytes(start)
    with pytest.raises(ValueError, match=what):
        wardround.load_model(model)


class OnDemand(Mapping):
    """Makes each value anew whenever it is asked for, as a reader of a checkpoint does."""

    def __init__(self, values, make):
        self.source, self.make = values, make

    def __getitem__(self, name):
        return self.make(self.source[name])

    def __iter__(self):
        return iter(self.source)

    def __len__(self):
        return len(self.source)


LAYERS = {name: np.random.default_rng(ord(name)).normal(size=(32, 32)).astype("f4") for name in "abcdefgh"}


def from_npz(folder):
    np.savez(folder / "old.npz", **LAYERS)
    return np.load(folder / "old.npz")


@pytest.mark.parametrize(
    "mapping",
    [
        from_npz,
        lambda _: OnDemand(LAYERS, np.copy),
        lambda _: OnDemand(LAYERS, torch.tensor),
        lambda _: OnDemand(LAYERS, lambda array: torch.tensor(array).numpy()),
    ],
)
def test_arrays_that_are_made_on_demand_get_no_false_ties(mapping, tmp_path):
    wardround.save_model(mapping(tmp_path), tmp_path / "model")
    saved = read(tmp_path / "model")
    assert saved.ties == {}
    np.testing.assert_equal(saved.tensors, LAYERS)


@pytest.mark.parametrize("view", [np.ndarray.view, torch.from_numpy])
def test_views_that_are_made_on_demand_keep_their_true_ties(view, tmp_path):
    wardround.save_model(OnDemand(LAYERS | {"head": LAYERS["b"]}, view), tmp_path / "model")
    assert read(tmp_path / "model").ties == {"head": "b"}


@pytest.mark.parametrize(
    ("model", "complaint"),
    [([LAYERS["a"]], "is a list"), ({"net": LAYERS}, "checkpoint")],
)
def test_a_list_and_a_nested_checkpoint_are_refused_by_name(model, complaint, tmp_path):
    with pytest.raises((TypeError, ValueError), match=complaint):
        wardround.save_model(model, tmp_path / "model")
