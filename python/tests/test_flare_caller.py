"""A FLARE script inherits nothing from the program that calls `wardround.flare.run`."""

from agent import Agent

CALLER = """
import pathlib, sys, tempfile, numpy.random, wardround.flare
with tempfile.TemporaryDirectory() as staged:
    pathlib.Path(staged, "records").touch()
    wardround.flare.run(sys.argv[1], [staged], samples=1)
"""
CLIENT = """
import sys, numpy as np, nvflare.client as flare
open(f"{sys.argv[1]}/records")
flare.init()
while flare.is_running():
    flare.send(flare.FLModel(params={"b": flare.receive().params["b"] + np.random.rand()}))
"""


def test_each_round_draws_other_numbers_and_finds_the_callers_files(frameworks_python, model, tmp_path):
    (tmp_path / "client.py").write_text(CLIENT)
    with Agent([frameworks_python, "-c", CALLER, str(tmp_path / "client.py")]) as agent:
        drawn = set()
        for _ in range(3):
            agent.give(model)
            drawn.add(agent.update()[0])
        assert len(drawn) == 3
        agent.finish()
