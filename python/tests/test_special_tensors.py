"""Local tensors are kept exactly and go back with the study, and tied weights stay equal."""

import tracemalloc
from types import SimpleNamespace

import numpy as np
import pytest

import wardround
from agent import Agent
from scripted import error
from test_privacy import HOSPITAL, SHORT_ROUNDS
from wardround._ties import find_drifting_tie


@pytest.mark.parametrize(("from_version", "expected"), [(1, 1), (2, 1001)])
def test_a_restore_undoes_the_local_tensors_too(scripted, from_version, expected):
    scripted.open("""
        new["w"] += 1e-3 * draw(1000, task.version, site)
        new["own"] += 1000 if task.version == 1 else 1
    """)
    scripted.play(3, {"w": np.zeros(1000, np.float32), "own": np.zeros(1, np.float32)}, local=["own"])
    signing = "--at-version 3 --root root --out back.json"
    scripted.run(f"study sign-restore charter.json --from-version {from_version} {signing}")
    scripted.operate("study restore back.json")
    scripted.advance(2)
    assert [scripted.noted("given", version, 0)["own"] for version in (4, 5)] == [expected, expected + 1]


def test_local_tensors_from_after_a_restored_backup_are_not_used(scripted):
    scripted.open("""
        new["w"] += 1e-3 * draw(1000, task.version, site)
        new["own"] += 1
    """)
    scripted.play(1, {"w": np.zeros(1000, np.float32), "own": np.zeros(1, np.float32)}, local=["own"])
    scripted.operate("cluster backup backup")
    scripted.advance(1)
    scripted.restore()
    scripted.waive()
    scripted.advance_after_restore(1, scripted.sites)
    first_after = sorted(scripted.versions())[-2]
    assert scripted.noted("given", first_after, 0)["own"] == 1


def test_a_site_gets_back_exactly_the_local_tensors_that_it_submitted(scripted):
    scripted.open("""
        new["w"] += 1e-3 * draw(1000, task.version, site)
        new["own.seed"], new["own.variance"], new["own.flag"] = [2**62 + 1], [1e-9], False
    """)
    local = {"own.seed": np.ones(1, np.int64), "own.variance": np.ones(1, np.float32)}
    local["own.flag"] = np.array(True)
    scripted.play(2, {"w": np.zeros(1000, np.float32)} | local, local=["own*"])
    submitted, given = scripted.noted("new", 0, 0), scripted.noted("given", 1, 0)
    assert {name: given[name] for name in local if given[name] != submitted[name]} == {}


def test_a_local_tensor_of_bfloat16_is_rounded_as_by_pytorch(tmp_path):
    import torch

    wardround.save_model({"own": torch.zeros(1000, dtype=torch.bfloat16)}, tmp_path / "model")
    script = "for task in wardround.connect(samples=1): task.submit({'own': np.arange(1000.0) - 300})"
    with Agent.running(script) as agent:
        agent.give(tmp_path / "model", local=["own"])
        sent = agent.stream.read(agent.receive()["bytes"])
    assert sent == (torch.arange(1000.0) - 300).bfloat16().view(torch.int16).numpy().tobytes()


def test_a_local_value_that_its_type_cannot_hold_is_refused(tmp_path):
    wardround.save_model({"own": np.zeros(1, np.uint8)}, tmp_path / "model")
    with Agent.running("for task in wardround.connect(samples=1): task.submit({'own': [256]})") as agent:
        agent.give(tmp_path / "model", local=["own"])
        assert "uint8 cannot hold" in agent.receive()["message"]


def test_tied_weights_stay_equal(scripted):
    """As in PyTorch's `load_state_dict`, both names are loaded into one tensor, and the last wins."""
    scripted.open('new["embedding"] = new["w"] = new["w"] + 1e-3 * draw(20000, task.version, site)')
    shared = np.random.default_rng(0).normal(0, 0.02, 20000).astype(np.float32)
    scripted.play(6, {"embedding": shared, "w": shared}, optimizer={"learning_rate": 3.16})
    for version in (1, 6):
        np.testing.assert_array_equal(*scripted.model(version).values())
        assert error(scripted.step(version), 3.16 * scripted.mean_update(version)) < 1e-3


def two_copies(scripted) -> dict[str, np.ndarray]:
    """A first model that does not note its trainers' tie, as after `load_model`."""
    scripted.open('new["embedding"] = new["w"] = new["w"] + 1e-3 * draw(1000, task.version, site)')
    shared = np.random.default_rng(0).normal(0, 0.02, 1000).astype(np.float32)
    return {"embedding": shared, "w": shared.copy()}


def assert_no_drift(scripted) -> None:
    versions = (1, scripted.status()["version"])
    first, last = (np.linalg.norm(np.subtract(*scripted.model(version).values())) for version in versions)
    assert last <= 10 * first


def test_tied_weights_do_not_drift_apart_if_the_first_model_has_two_copies(scripted):
    is_saved = scripted.saves(6, two_copies(scripted), tied={}, buffers=[], optimizer={"learning_rate": 3.16})
    assert_no_drift(scripted)
    assert not is_saved
    assert any("the tied network's own state_dict" in scripted.log(site) for site in scripted.sites)


def test_a_weight_and_its_transpose_do_not_drift_apart(scripted):
    scripted.open('new["w"] += 1e-3 * draw((25, 40), task.version, site)\nnew["turned"] = new["w"].T')
    shared = np.random.default_rng(0).normal(0, 0.02, (25, 40)).astype(np.float32)
    first = {"turned": shared.T.copy(), "w": shared}
    is_saved = scripted.saves(6, first, tied={}, buffers=[], optimizer={"learning_rate": 3.16})
    models = (scripted.model(version) for version in (1, scripted.status()["version"]))
    first, last = (np.linalg.norm(model["turned"].T - model["w"]) for model in models)
    assert last <= 10 * first
    assert not is_saved


def test_two_copies_of_a_tied_weight_do_not_stop_a_study_whose_optimizer_is_stable(scripted):
    assert scripted.saves(6, two_copies(scripted), buffers=[], optimizer={"learning_rate": 1.5})
    assert_no_drift(scripted)


def test_two_copies_of_a_tied_weight_do_not_make_a_study_with_noise_save_only_noise(scripted):
    """Such a site may not withdraw, so it would send noise in place of a refused update."""
    terms = SHORT_ROUNDS | {"rounds": 2, "privacy": HOSPITAL, "optimizer": {"learning_rate": 3.16}}
    scripted.play(2, two_copies(scripted), tied={}, buffers=[], **terms)
    assert not any("the tied network's own state_dict" in scripted.log(site) for site in scripted.sites)


@pytest.mark.parametrize(
    ("given", "submitted", "answer"),
    [
        ([1, 2.001], [[3, 4], [3, 4]], "wrong_shape"),
        ([1, 2.001], [[3, 4], [3, 5]], "update"),
        ([1, 2.001], [[3, 3], [3, 3]], "update"),
        ([1, 2], [[3, 4], [3, 4]], "update"),
        ([1, 2 + 2**-22], [[3, 4], [3, 4]], "update"),
    ],
)
def test_only_tensors_that_a_trainer_makes_equal_are_taken_for_a_tie(tmp_path, given, submitted, answer):
    wardround.save_model({"a": np.float32([1, 2]), "b": np.float32(given)}, tmp_path / "model")
    weights = f"dict(zip('ab', np.float32({submitted})))"
    with Agent.running(f"for task in wardround.connect(samples=1): task.submit({weights})") as agent:
        agent.give(tmp_path / "model", needs_noted_ties=True)
        assert agent.receive()["kind"] == answer


@pytest.mark.parametrize(("drift", "answer"), [(0.1, "wrong_shape"), (0, "update")])
@pytest.mark.parametrize(
    "copy", ["a.T", "a.reshape(2, 8)", "a.astype('float16')", "a.astype('float64')", "a.T.astype('float16')"]
)
def test_a_tie_is_found_in_another_shape_or_number_format(tmp_path, copy, drift, answer):
    a = np.random.default_rng(0).normal(size=(4, 4)).astype(np.float32)
    wardround.save_model({"a": a + np.float32(drift), "b": eval(copy).copy()}, tmp_path / "model")
    weights = f"{{'a': (a := task.weights['a'] * 1.1), 'b': {copy}}}"
    with Agent.running(f"for task in wardround.connect(samples=1): task.submit({weights})") as agent:
        agent.give(tmp_path / "model", needs_noted_ties=True)
        assert agent.receive()["kind"] == answer


@pytest.mark.parametrize(("drift", "pair"), [(1.5, ("a", "b")), (1, None)])
def test_a_tie_is_found_between_the_two_formats_of_half_precision(drift, pair):
    """Each copy is rounded by itself, and float16 has few digits for the smallest values."""
    import torch

    def copies(a, b):
        return {"a": a.astype(np.float16), "b": torch.tensor(b).bfloat16().float().numpy()}

    shared = np.random.default_rng(0).normal(0, 1e-3, 1000)
    model = SimpleNamespace(tensors=copies(drift * shared, shared), bfloat16={"b"})
    assert find_drifting_tie(model, copies(1.1 * shared, 1.1 * shared)) == pair


def test_the_search_for_ties_compares_few_of_many_small_tensors(monkeypatch):
    random, compared = np.random.default_rng(0), []
    old = {f"bias{i}": random.normal(size=256).astype(np.float32) for i in range(200)}
    monkeypatch.setattr("wardround._ties._are_equal", lambda *pair: compared.append(pair))
    assert find_drifting_tie(SimpleNamespace(tensors=old, bfloat16=set()), old) is None
    assert len(compared) < len(old) ** 2 / 20


def test_the_search_for_ties_reads_little_of_layers_that_only_look_alike():
    """Layers that start from one uniform distribution have nearly the same least and greatest values."""
    random = np.random.default_rng(0)
    old = {f"layer{i}": random.uniform(-0.03, 0.03, (500, 500)).astype(np.float32) for i in range(4)}
    new = {name: array + np.float32(1e-5) for name, array in old.items()}
    tracemalloc.start()
    pair = find_drifting_tie(SimpleNamespace(tensors=old, bfloat16=set()), new)
    _, most_bytes = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert pair is None and most_bytes < old["layer0"].nbytes / 10


@pytest.mark.parametrize(("values", "answer"), [([1.0, 2.0], "wrong_shape"), ([0.0, 0.0], "update")])
def test_tied_weights_that_a_trainer_moves_apart_are_refused_unless_they_were_a_constant(
    tmp_path, values, answer
):
    wardround.save_model(dict.fromkeys("ab", np.array(values)), tmp_path / "model")
    script = "for task in wardround.connect(samples=1): task.submit({'a': [3, 4], 'b': [5, 6]})"
    with Agent.running(script) as agent:
        agent.give(tmp_path / "model")
        assert agent.receive()["kind"] == answer


def test_a_patients_gradient_of_a_tied_weight_goes_to_the_name_from_which_the_step_is_made(tmp_path):
    import torch

    wardround.save_model(dict.fromkeys("ab", torch.zeros(1)), tmp_path / "model")
    script = """
        for task in wardround.connect(samples=1):
            task.submit_gradients([0], lambda _: {"a": [0.25], "b": [0.5]}, seconds_each=60)
    """
    with Agent.running(script) as agent:
        agent.give(tmp_path / "model", privacy={"unit": "patient", "clip": 1.0, "max_samples": 1})
        assert agent.update().tolist() == [-0.75, 0]


def test_a_study_whose_local_tensors_are_all_empty_trains(scripted):
    scripted.open('new["w"] += 1e-3 * draw(1000, task.version, site)')
    assert scripted.saves(2, {"w": np.zeros(1000, np.float32), "own": np.zeros(0, np.float32)}, local=["own"])


def test_a_site_keeps_the_local_tensors_of_the_best_version_and_those_that_a_backup_may_need(scripted):
    scripted.open("""
        task.evaluate(loss=0.123456 + abs(task.version - 1), records=100)
        new["w"] += 1e-3 * draw(1000, task.version, site)
        new["own"] += 1
    """)
    first = {"w": np.zeros(1000, np.float32), "own": np.zeros(1, np.float32)}
    scripted.play(4, first, local=["own"], best={"metric": "loss"})
    scripted.run("study sign-keep charter.json --last 2 --root root --out keep.json")
    scripted.operate("study keep keep.json")
    scripted.advance(2)
    files = (scripted.folder / f"{scripted.sites[0]}.state").glob("local-*")
    assert sorted(wardround.load_model(path)["own"][0] for path in files) == [1, 2, 3, 4, 5, 6]

    # Large files of deleted versions go, and the best version's stays.
    old = [
        scripted.folder / f"{scripted.sites[0]}.state/local-{number}.safetensors" for number in range(1, 6)
    ]
    for path in old:
        with path.open("r+b") as file:
            file.truncate(2**28 + 1)
    scripted.advance(1)
    assert [path.exists() for path in old[:4]] == [True, False, False, False]
