"""No random state that a fork copies gives two patients the same numbers."""

import pytest

from agent import Agent

SOURCES = {
    "spawned": ("it = np.random.default_rng()", "it.spawn(1)[0].random()"),
    "a sequence of seeds": (
        "it = np.random.SeedSequence(1)",
        "np.random.default_rng(it.spawn(1)[0]).random()",
    ),
    "a spare normal value": ("it = np.random.RandomState(1); it.randn()", "it.randn()"),
    "the global spare": ("np.random.randn()", "np.random.randn()"),
    "Python's spare": ("it = random.Random(1); it.gauss()", "it.gauss()"),
    "a subclass": ("it = type('Own', (random.Random,), {})(1)", "it.random()"),
    "frozen": ("it = np.random.default_rng(1); gc.freeze()", "it.random()"),
    "in a dictionary": ("import torch; it = {0: (torch.Generator(),)}", "torch.rand(1, generator=it[0][0])"),
    "in a long list": (
        "import torch; it = [torch.Generator() for _ in range(12)]",
        "torch.rand(1, generator=it[-1])",
    ),
}
PRIVACY = {"unit": "patient", "clip": 1.0, "max_samples": 3, "least_training_s": 1000}


def trainer(before: str, draw: str, folder) -> Agent:
    return Agent.running(f"""
        import gc, random
        {before}
        def gradient(patient):
            print(float({draw}), file=open("{folder}/draws", "a"), flush=True)
            return {{}}
        for task in wardround.connect(samples=3):
            task.submit_gradients(range(3), gradient, seconds_each=60)
    """)


@pytest.mark.parametrize("source", SOURCES)
def test_each_patient_draws_other_numbers_in_each_round(model, tmp_path, source):
    with trainer(*SOURCES[source], tmp_path) as agent:
        for _ in range(2):
            agent.give(model, privacy=PRIVACY)
            agent.update()
    assert len(set((tmp_path / "draws").read_text().split())) == 6


def test_a_script_with_too_many_generators_is_refused(model, tmp_path):
    with trainer("it = np.random.default_rng().spawn(40)", "it[0].random()", tmp_path) as agent:
        agent.give(model, privacy=PRIVACY)
        assert "too many to seed anew" in agent.receive()["message"]
