"""A real agent and a Python trainer pass a large model and its update through shared memory."""

import numpy as np

from scripted import error

SHAPES = {"a": (3,), "empty": (0,), "half": (700_001,), "w": (4_300_003,)}
TRAINER = """
import multiprocessing, os, numpy as np, wardround
from wardround._shared import SharedMemory
site, sent = int(os.environ["SITE"][1:]), multiprocessing.Value("i")
def send(self, parts, send=SharedMemory.send):
    sent.value += 1
    send(self, parts)
SharedMemory.send = send
if site == 1:
    def refuse(*_):
        raise PermissionError
    SharedMemory.__init__ = refuse
kept = []
for task in wardround.connect(samples=100):
    wardround.save_model(task.weights, f"notes/{task.study}-{task.version}-{site}.given")
    for name in "a", "half", "w":
        random = np.random.default_rng([task.version, site])
        task.weights[name] += 0.01 * random.standard_normal(task.weights[name].size, np.float32)
    wardround.save_model(task.weights, f"notes/{task.study}-{task.version}-{site}.new")
    if site == 2:
        child = multiprocessing.get_context("fork").Process(target=task.submit, args=[task.weights])
        child.start()
        child.join()
    else:
        task.submit(task.weights)
    assert sent.value == (site != 1) * (len(kept) + 1)
    kept.append(task.version)
"""


def test_each_version_and_update_arrives_whole_from_a_fork_too_and_where_the_memory_is_refused(scripted):
    scripted.open()
    scripted.write("train.py", TRAINER)
    first = {
        name: np.zeros(shape, np.float16 if name == "half" else np.float32) for name, shape in SHAPES.items()
    }
    scripted.play(3, first | {"base": np.arange(999, dtype=np.float32)}, frozen=["base"])
    assert not scripted.audit("withdrew")
    saved = scripted.model(2)
    for site in range(3):
        given = scripted.noted("given", 2, site)
        assert given.keys() == saved.keys() and all(np.array_equal(given[it], saved[it]) for it in saved)
    assert error(scripted.step(3), scripted.mean_update(3)) < 1e-3
    halves = [scripted.noted("new", 2, site)["half"].astype(float) for site in range(3)]
    assert error(scripted.model(3)["half"], np.mean(halves, 0)) < 2e-3


MISHAPS = """
import multiprocessing, os, numpy as np, wardround
from wardround._shared import SharedMemory
site, fill = int(os.environ["SITE"][1:]), SharedMemory._fill
def die_half_way(self, piece, contents):
    return os._exit(1) if piece == 3 else fill(self, piece, contents)
for task in wardround.connect(samples=100):
    task.weights["w"] += 1e-3 * np.random.default_rng(site).standard_normal(4_300_003, np.float32)
    if site == 0 and not os.path.exists("notes/died"):
        open("notes/died", "w").close()
        SharedMemory._fill = die_half_way
        child = multiprocessing.get_context("fork").Process(target=task.submit, args=[task.weights])
        child.start()
        child.join()
        continue
    task.submit(task.weights)
"""


def test_a_child_that_dies_half_way_through_its_update_costs_only_that_training(scripted):
    scripted.open()
    scripted.write("train.py", MISHAPS)
    scripted.play(1, {"w": np.zeros(4_300_003, np.float32)})
    assert [line["site"] for line in scripted.audit("withdrew")] == ["s0"]
    steps = [np.random.default_rng(site).standard_normal(4_300_003, np.float32) for site in range(3)]
    assert error(scripted.step(1), 1e-3 * np.mean(steps, 0)) < 1e-3
