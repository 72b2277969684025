"""A multilayer perceptron in NumPy. Its tensors are named and shaped like those of `train_torch.py`."""

from itertools import pairwise

import numpy as np

import features
from wardround import Weights

SIZES = {"linear": [], "small": [64], "wide": [640], "20m": [4400, 4400]}
"""The widths of the hidden layers."""


def initial(size: str) -> Weights:
    random = np.random.default_rng(0)
    weights = {}
    for layer, (inputs, outputs) in enumerate(pairwise([features.COUNT, *SIZES[size], 1])):
        spread = np.float32(np.sqrt(1 / inputs) * (0.1 if outputs == 1 else 1))
        weights[f"layers.{layer}.weight"] = spread * random.standard_normal((outputs, inputs), np.float32)
        # The output starts at the rarity of sepsis: about 2% of hours.
        weights[f"layers.{layer}.bias"] = np.full(outputs, -4 if outputs == 1 else 0, np.float32)
    return weights


def predict(weights: Weights, inputs: np.ndarray) -> np.ndarray:
    """The probability of sepsis for each record."""
    pieces = np.split(inputs, range(4096, len(inputs), 4096))
    return _sigmoid(np.concatenate([_activations(weights, piece)[-1][:, 0] for piece in pieces]))


def loss(labels: np.ndarray, scores: np.ndarray) -> float:
    """The mean cross-entropy."""
    return float(-np.log(np.where(labels == 1, scores, 1 - scores).clip(1e-7)).mean())


def gradients(weights: Weights, inputs: np.ndarray, labels: np.ndarray) -> Weights:
    """Of `loss`, by backpropagation."""
    *activations, logits = _activations(weights, inputs)
    error = (_sigmoid(logits) - labels[:, None]) / len(labels)
    result = {}
    for layer, below in reversed(list(enumerate(activations))):
        result[f"layers.{layer}.weight"] = error.T @ below
        result[f"layers.{layer}.bias"] = error.sum(axis=0)
        if layer > 0:
            error = np.dot(error, weights[f"layers.{layer}.weight"]) * (below > 0)
    return result


def _activations(weights: Weights, inputs: np.ndarray) -> list[np.ndarray]:
    layers = len(weights) // 2
    result = [inputs]
    for layer in range(layers):
        output = result[-1] @ weights[f"layers.{layer}.weight"].T + weights[f"layers.{layer}.bias"]
        result.append(output if layer == layers - 1 else np.maximum(output, 0))
    return result


def _sigmoid(logits: np.ndarray) -> np.ndarray:
    return 1 / (1 + np.exp(-logits.clip(-30, 30)))
