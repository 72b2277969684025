"""Training in a study whose differential privacy protects single patients. docs/privacy.md has the rules."""

from __future__ import annotations

import functools
import logging
import math
import os
import random
import traceback
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any, TypeVar

import numpy as np
from numpy.typing import NDArray

from ._apart import Apart, PatientError, Values
from ._file import Model
from ._tensors import Weights, to_array

if TYPE_CHECKING:
    import torch

log = logging.getLogger("wardround")
Patient = TypeVar("Patient")

# What a patient may cost beyond its time limit: ending its process, and adding its gradient to the sum.
_SECONDS_PER_PATIENT, _SECONDS_PER_VALUE_OF_A_PATIENT = 2e-4, 1e-8
# Reading the model, and making and sending the sum.
_SECONDS_PER_VALUE = 1e-7
# The rest of the least training time is left for the script's own work.
_SHARE_FOR_PATIENTS = 0.8


class NoGradientError(Exception):
    """No patient has a gradient, which is most likely a mistake in the script."""


@dataclass(frozen=True)
class Privacy:
    """What a trainer may need to know of its study's `[privacy]` table."""

    unit: str
    """`"hospital"` or `"patient"`."""
    clip: float
    """The largest L2 norm of the hospital's update, or of one patient's gradient."""
    max_samples: int
    """What the sum of the patients' gradients is divided by. It is 1 if the unit is the hospital."""
    least_training_s: float = math.inf
    """The time to which a coordinator can cut any round. All patients must fit into it."""


def patients(loaded: Iterable[Patient]) -> list[Patient]:
    """Lists a hospital's patients, with one item for all the records of each.

    Call it as soon as they are loaded, before any step that looks at several.
    `wardround doctor` has it leave one patient out, to test how far that moves the trainer's update.
    """
    listed = list(loaded)
    position = os.environ.get("WARDROUND_WITHOUT_PATIENT")
    if position is not None and listed:
        del listed[round(float(position) * (len(listed) - 1))]
    return listed


def gradient_of(
    model: torch.nn.Module, loss: Callable[[Patient], torch.Tensor]
) -> Callable[[Patient], dict[str, torch.Tensor]]:
    """Turns one patient's loss under a PyTorch model into that patient's gradient, for `submit_gradients`."""
    import torch

    # PyTorch imports modules for its first gradient, which no patient's time limit allows for.
    with torch.enable_grad():
        first = torch.zeros((), requires_grad=True)
        torch.autograd.grad(first * first, first)
    trained = {name: tensor for name, tensor in model.named_parameters() if tensor.requires_grad}

    def gradient(patient: Patient) -> dict[str, torch.Tensor]:
        found = torch.autograd.grad(loss(patient), list(trained.values()), allow_unused=True)
        return {name: part for name, part in zip(trained, found, strict=True) if part is not None}

    return gradient


def least_time_needed(sizes: Sequence[int], patients: int, seconds_each: float) -> float:
    """The `least_training_s` in which all patients are done, on any model whose tensors have these sizes."""
    overrun = _SECONDS_PER_PATIENT + _SECONDS_PER_VALUE_OF_A_PATIENT * sum(sizes)
    return (patients * (seconds_each + overrun) + _SECONDS_PER_VALUE * sum(sizes)) / _SHARE_FOR_PATIENTS


def descent(
    model: Model,
    privacy: Privacy,
    patients: Sequence[Patient],
    gradient: Callable[[Patient], Mapping[str, Any]],
    should_stop: Callable[[], bool],
    seconds_each: float | None = None,
) -> list[NDArray[np.float32]]:
    """The negated sum of the patients' clipped gradients over `max_samples`, with tensors sorted by name.

    Without `seconds_each`, the gradients are worked out in this process, where a debugger can follow them.
    """
    shapes = {name: array.shape for name, array in sorted(model.unfrozen().items())}
    # The noise allows for rounding to float32 once, so all before that is in float64.
    total = np.zeros(sum(map(math.prod, shapes.values())))

    def fill(index: int, values: Values) -> None:
        tensors = _split(values, shapes)
        for name, part in _clipped(gradient(patients[index]), model, privacy.clip).items():
            tensors[name] += part

    failures, first_error = 0, ""
    with Apart(seconds_each or math.inf) as apart:
        for done, index in enumerate(random.sample(range(len(patients)), len(patients))):
            if should_stop():
                log.warning(
                    "stopping after %d of %d patients; epsilon assumes that all are done", done, len(patients)
                )
                break
            # A crafted model could make one patient fail, and that must not change the others' part.
            try:
                if seconds_each is None:
                    fill(index, total)
                else:
                    total += apart.run(functools.partial(fill, index), len(total))
            except Exception as error:
                why = str(error) if isinstance(error, PatientError) else traceback.format_exc()
                failures, first_error = failures + 1, first_error or why.strip()
    if failures and failures == len(patients):
        log.warning("the first patient's gradient failed: %s", first_error)
        raise NoGradientError(
            f"every patient's gradient failed, the first so: {first_error.splitlines()[-1]}"
        )
    if failures:
        log.warning("counting the gradients of %d patient(s) as zero. The first: %s", failures, first_error)
    total *= -privacy.clip / max(_norm([total]), privacy.clip * privacy.max_samples)
    return [np.ascontiguousarray(part, np.float32) for part in _split(total, shapes).values()]


def _split(values: Values, shapes: Mapping[str, tuple[int, ...]]) -> Weights:
    """Views of the consecutive tensors in `values`."""
    tensors, start = {}, 0
    for name, shape in shapes.items():
        end = start + math.prod(shape)
        tensors[name], start = values[start:end].reshape(shape), end
    return tensors


def _clipped(gradient: Mapping[str, Any], model: Model, clip: float) -> Weights:
    # Frozen tensors are not sent, so they must not use up the clip.
    parts = {
        name: to_array(gradient[name]).astype(np.float64) for name in gradient if name not in model.frozen
    }
    for name, part in parts.items():
        if name not in model.tensors or part.shape != model.tensors[name].shape:
            raise ValueError(f"the model has no tensor `{name}` of the shape {part.shape}")
    # A step makes a copy from its source, whose gradient is the sum over all the tensor's uses.
    for copy, source in model.ties.items():
        if copy in parts and source not in model.frozen:
            parts[source] = parts.pop(copy) + parts.get(source, 0)
    parts = {name: np.asarray(part) for name, part in parts.items()}
    norm = _norm(parts.values())
    if not math.isfinite(norm):
        raise ValueError("a gradient holds NaN or infinity")
    if norm > clip:
        for part in parts.values():
            part *= clip / norm
    return parts


def _norm(tensors: Iterable[Values]) -> float:
    return math.sqrt(sum(float(np.vdot(array, array)) for array in tensors))
