"""Runs a test's function as a trainer, without `cloudpickle`."""

import inspect
import sys
import textwrap


def as_command(trainer, *helpers) -> list[str]:
    """The trainer is given its site's number. It may use NumPy, `wardround` and the helpers."""
    sources = [textwrap.dedent(inspect.getsource(function)) for function in (trainer, *helpers)]
    script = "\n".join(["import numpy as np, wardround", *sources, trainer.__name__ + "({site})"])
    return [sys.executable, "-c", script]
