"""Models as people have them: Hugging Face folders, shards, and frozen tensors of any type."""

import json
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
import safetensors
import safetensors.numpy
import safetensors.torch
import torch

import study
import wardround
from alliance import SMALLEST_STUDY
from launched import LOOP, dev
from scripted import Scripted

SITE = str(Path(__file__).with_name("pretrained_site.py"))
INDEX = "model.safetensors.index.json"
BITS = {"C64": 64, "F4": 4, "F6_E2M3": 6, "F6_E3M2": 6}
BITS |= dict.fromkeys(["F8_E4M3", "F8_E4M3FNUZ", "F8_E5M2", "F8_E5M2FNUZ", "F8_E8M0"], 8)


@pytest.fixture(autouse=True)
def desk(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("HF_HUB_OFFLINE", "1")
    monkeypatch.setenv("OMP_NUM_THREADS", "1")


def write_shards(index=None, **shards):
    """By default the folder `net` has the tensor `a` in the shard `one`, and `b` in `two`."""
    Path("net").mkdir()
    for shard, names in ({"one": "a", "two": "b"} | shards).items():
        safetensors.numpy.save_file({name: np.full(4, ord(name), "f4") for name in names}, f"net/{shard}")
    Path("net", INDEX).write_text(json.dumps({"weight_map": {"a": "one", "b": "two"} | (index or {})}))
    Path("net/config.json").write_text("{}")


def with_the_shards(**more):
    """A first model that has the tensors of `write_shards`."""
    return {name: np.zeros(4, np.float32) for name in "ab"} | more


def write_every_type(path):
    """Each tensor's bytes are all ones at first, which is NaN in most of the types."""
    tensors = {dtype: (dtype, [3, 4], 12 * bits // 8) for dtype, bits in BITS.items()}
    header, data = {"w": {"dtype": "F32", "shape": [4], "data_offsets": [0, 16]}}, bytes(16)
    for name, (dtype, shape, size) in (tensors | {"F4 in odd rows": ("F4", [2, 3], 3)}).items():
        header[name] = {"dtype": dtype, "shape": shape, "data_offsets": [len(data), len(data) + size]}
        data += (b"\xff" * 4 + bytes(range(size)))[:size]
    text = json.dumps(header).encode()
    Path(path).write_bytes(len(text).to_bytes(8, "little") + text + data)


def raw(path):
    return dict(safetensors.deserialize(Path(path).read_bytes()))


def alone(**keys):
    study.write(Path(), SMALLEST_STUDY | keys)
    return wardround.connect(samples=1)


def test_a_sharded_network_with_a_tied_head_trains_and_from_pretrained_loads_the_result(frameworks_python):
    subprocess.run([frameworks_python, SITE, "make"], check=True)
    assert len(list(Path("original").glob("*.safetensors"))) > 1
    assert "lm_head.weight" not in wardround.load_model("original")
    status, output = dev(frameworks_python, SITE, "train", model="original")
    assert status == 0, output
    [result] = Path().glob("*/s.pretrained")
    assert {it.name for it in result.glob("model*")} == {"model.safetensors"}
    subprocess.run([frameworks_python, SITE, "check", result], check=True)


def test_dev_keeps_the_earlier_folder_and_never_deletes_a_file_of_the_users():
    write_shards()
    for run in range(4):
        status, output = dev(sys.executable, "-c", LOOP, model=f"net/{INDEX}", rounds=1 + run % 2)
        assert status == 0, output
        [result] = Path().glob("*/s.pretrained")
        earlier = result.with_name("s.earlier.pretrained")
        np.testing.assert_allclose(wardround.load_model(result)["a"], 97.25 + run % 2 / 4, atol=1e-2)
        if run == 2:
            np.testing.assert_allclose(wardround.load_model(earlier)["a"], 97.5, atol=1e-2)
            assert not list(result.parent.glob("set-aside-*"))
            (earlier / "notes.txt").write_text("mine")
    assert (result.parent / "set-aside-1/s.earlier.pretrained/notes.txt").read_text() == "mine"


def test_model_get_writes_a_new_folder_like_the_original(tmp_path):
    write_shards()
    for name in "vocab.txt", "pytorch_model.bin", "pytorch_model.bin.index.json":
        Path("net", name).write_text(name)
    with Scripted(tmp_path) as scripted:
        scripted.open()
        scripted.play(1, with_the_shards(w=np.zeros(300_000, np.float32)))
        scripted.operate("model get --version 1 --out result --like net")
        assert {it.name for it in Path("result").iterdir()} == {
            "config.json",
            "vocab.txt",
            "model.safetensors",
        }
        with safetensors.safe_open("result/model.safetensors", "np") as file:
            assert file.metadata()["format"] == "pt"
            np.testing.assert_array_equal(file.get_tensor("w"), scripted.model(1)["w"])
        for options, complaint in ("--out net --like net", "exists"), ("--out x --like notes", "config.json"):
            assert complaint in scripted.attempt(f"model get --kit operator {options}").stderr
    assert list(wardround.load_model("net")) == ["a", "b"]


@pytest.mark.parametrize("name", ["a", "head.modules_to_save.default.weight"])
def test_a_peft_network_is_not_written_like_its_base(tmp_path, name):
    write_shards()
    if name != "a":
        Path("net/adapter_config.json").write_text("{}")
    with Scripted(tmp_path) as scripted:
        scripted.open()
        assert scripted.sign({f"base_model.model.{name}": np.zeros(4, np.float32)})
        scripted.operate("study start study.toml --charter charter.json")
        assert "PEFT" in scripted.attempt("model get --kit operator --like net --out x").stderr
        assert not Path("x").exists()


@pytest.mark.parametrize("name", ["q.base_layer.weight", "q.lora_A.sepsis.weight", "q.lora_A.default.weight"])
def test_only_an_adapter_that_peft_would_load_is_written_as_a_folder(tmp_path, name):
    zeros = np.zeros(4, np.float32)
    if "base_layer" in name:
        write_shards()
    else:
        Path("net").mkdir()
        Path("net/adapter_config.json").write_text("{}")
        safetensors.numpy.save_file({"q.lora_A.weight": zeros}, "net/adapter_model.safetensors")
    with Scripted(tmp_path) as scripted:
        scripted.open()
        assert scripted.sign({name: zeros})
        scripted.operate("study start study.toml --charter charter.json")
        scripted.attempt("model get --kit operator --like net --out x")
        assert Path("x").exists() == ("default" in name)


@pytest.mark.parametrize(
    ("names", "size", "is_written"),
    [
        ("a b head", 4, True),
        ("a b", 5, False),
        ("model.a model.b", 4, False),
        ("a _orig_mod.b", 4, False),
        ("backbone.a backbone.b head", 4, False),
    ],
)
def test_a_version_is_written_like_a_folder_only_if_it_has_all_its_tensors(tmp_path, names, size, is_written):
    write_shards()
    with Scripted(tmp_path) as scripted:
        scripted.open()
        assert scripted.sign({name: np.zeros(size, np.float32) for name in names.split()})
        scripted.operate("study start study.toml --charter charter.json")
        run = scripted.attempt("model get --kit operator --like net --out x")
        assert Path("x").exists() == is_written != ("wrapped network" in run.stderr), run.stderr


def test_a_tensor_with_a_name_like_those_of_the_sums_is_not_dropped(tmp_path):
    with Scripted(tmp_path) as scripted:
        scripted.open()
        assert not scripted.sign({"w": np.zeros(4, np.float32), "wardround.sumsx": np.zeros(4, np.float32)})


def test_a_folder_like_the_original_keeps_its_modules_and_loads_in_the_versions_type(tmp_path):
    write_shards()
    configuration = '{"dtype": "%s", "limit": Infinity, "text": {"torch_dtype" : "%s"}, "name": "bfloat16"}'
    Path("net/config.json").write_text(configuration % ("bfloat16", "float16"))
    modules = ["", "1_Pooling", "2_Dense", "3_Normalize"]
    Path("net/modules.json").write_text(json.dumps([{"path": it} for it in modules]))
    kept = {"1_Pooling/config.json", "2_Dense/model.safetensors", "additional_chat_templates/tools.jinja"}
    for name in kept | {"onnx/config.json", "checkpoint-5/model.safetensors"}:
        Path("net", name).parent.mkdir()
        Path("net", name).write_text(name)
    with Scripted(tmp_path) as scripted:
        scripted.open()
        scripted.play(1, with_the_shards(w=np.zeros(1000, np.float32)))
        scripted.operate("model get --version 1 --out result --like net")
        assert {str(it.relative_to("result")) for it in Path("result").glob("*/*")} == kept
        assert all(Path("result", name).read_text() == name for name in kept)
        assert Path("result/config.json").read_text() == configuration % ("float32", "float32")
        for paths, complaint in (["", "../other"], "outside its folder"), (["1_Pooling"], "the old weights"):
            Path("net/modules.json").write_text(json.dumps([{"path": it} for it in paths]))
            assert complaint in scripted.attempt("model get --kit operator --like net --out x").stderr
            assert not Path("x").exists()


def test_a_folder_with_weights_of_several_types_names_one_that_holds_them_all():
    Path("net").mkdir()
    Path("net/config.json").write_text('{"layers": 2}\n')
    wardround.save_model({"base": torch.ones(4).bfloat16(), "head": torch.ones(4)}, "net/model.safetensors")
    status, output = dev(sys.executable, "-c", LOOP, model="net")
    assert status == 0, output
    [result] = Path().glob("*/s.pretrained/config.json")
    assert json.loads(result.read_text()) == {"layers": 2, "dtype": "float32"}


@pytest.mark.parametrize(
    ("changes", "complaint"),
    [
        ({"index": {"b": "../net/two"}}, "outside its folder"),
        ({"index": {"b": "/two"}}, "outside its folder"),
        ({"index": {"b": "three"}}, "shard `three` is missing"),
        ({"two": "ab"}, "`a` is in both `one` and `two`"),
        ({"two": "c"}, "`two` holds tensor `b`, but it does not"),
    ],
)
def test_an_index_that_does_not_fit_its_shards_is_refused(changes, complaint):
    write_shards(**changes)
    with pytest.raises(ValueError, match=complaint):
        wardround.load_model("net")


def test_only_a_name_that_shares_a_known_tensors_memory_may_be_left_out_of_the_model():
    net = torch.nn.ModuleDict({name: torch.nn.Linear(2, 2, bias=False) for name in ("head", "embedding")})
    first = {"embedding.weight": torch.eye(2), "mask": torch.ones(2)}
    wardround.save_model(first, SMALLEST_STUDY["model"])
    task = next(alone(frozen=["mask"]))
    assert list(task.state_dict(net)) == ["embedding.weight"]
    with pytest.raises(ValueError, match=r"has no `head\.weight`"):
        task.submit(net.state_dict())
    net["head"].weight = net["embedding"].weight
    task = next(alone(frozen=["mask"]))
    net.load_state_dict(task.state_dict(net))
    assert net["head"].weight.equal(torch.eye(2))
    task.submit(net.state_dict())


def test_frozen_tensors_of_every_type_pass_through_a_study_unchanged():
    write_every_type("first")
    trainer = """
import wardround
for task in wardround.connect(samples=1):
    wardround.save_model(task.weights, f"given-{task.version}")
    task.submit(task.weights | {"w": task.weights["w"] + 0.25})
"""
    status, output = dev(sys.executable, "-c", trainer, model="first", trainable=["w"])
    assert status == 0, output
    [result] = Path().glob("*/s.safetensors")
    np.testing.assert_allclose(wardround.load_model(result)["w"], 0.5, atol=1e-2)
    for path in result, "given-1":
        assert raw(path) | {"w": None} == raw("first") | {"w": None}
    status, output = dev(sys.executable, "-c", trainer, model="first", trainable=["w", "C64"])
    assert status != 0
    assert "`C64` has type C64, which cannot be trained; freeze it" in output


def test_pytorch_keeps_such_types_and_a_change_to_one_is_refused():
    write_every_type("first")
    task = next(alone(model="first", trainable=["w"]))
    state = task.state_dict()
    known = {name: state[name] for name in BITS if not name.startswith("F6")}
    for save in wardround.save_model, safetensors.torch.save_file:
        save(known, "again")
        assert raw("again") == {name: raw("first")[name] for name in known}
    task.submit(state)
    task = next(alone(model="first", trainable=["w"]))
    task.state_dict()["F8_E4M3"][0, 0] = 1
    with pytest.raises(ValueError, match="freezes `F8_E4M3`, which changed"):
        task.submit(task.weights)
    with pytest.raises(ValueError, match="cannot be trained; freeze it"):
        next(alone(model="first"))
