"""Join a wardround study from a training script.

    for task in wardround.connect(samples=len(records)):
        task.submit(train(task.weights))

Run the script under the site agent, which masks what it submits:

    wardround site --kit KIT --state DIR -- python train.py

To try it on one machine, use `wardround dev -- python train.py`, or `wardround.simulate` from Python.
A study lead starts and follows studies on a real cluster with `wardround.Client`.
"""

from ._client import Client, CommandError, Status, Study
from ._connect import connect
from ._file import load_model, load_sums, save_model
from ._link import AgentError
from ._patients import Privacy, gradient_of, patients
from ._simulate import Result, SimulationError, simulate, write_study
from ._sums import Pooled
from ._task import Task
from ._tensors import Weights, to_state_dict

__all__ = [
    "AgentError",
    "Client",
    "CommandError",
    "Pooled",
    "Privacy",
    "Result",
    "SimulationError",
    "Status",
    "Study",
    "Task",
    "Weights",
    "connect",
    "gradient_of",
    "load_model",
    "load_sums",
    "patients",
    "save_model",
    "simulate",
    "to_state_dict",
    "write_study",
]
