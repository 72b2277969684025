"""Model files, checked against the reference implementation of safetensors."""

import numpy as np
import pytest
import safetensors.numpy
import safetensors.torch
import torch

import wardround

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
