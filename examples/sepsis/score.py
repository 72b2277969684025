"""Scores a saved model on every hour of every stay in a folder, or on synthetic stays."""

import argparse
from pathlib import Path

import numpy as np

import network
import records
import wardround


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", type=Path, help="a file from `wardround model get`")
    parser.add_argument("folder", type=Path, nargs="?", help="a folder of .psv files")
    parser.add_argument("--held-out", action="store_true", help="only the tenth that no site trains on")
    arguments = parser.parse_args()
    try:
        weights = wardround.load_model(arguments.model)
    except (OSError, ValueError) as error:
        parser.error(str(error))
    if arguments.folder is None:
        test = records.synthetic_held_out()
    elif arguments.held_out:
        test = records.held_out(arguments.folder)
    else:
        test = records.Records.of_files(records.files(arguments.folder))
    if len(np.unique(test.labels)) < 2:
        parser.error("AUROC needs hours with and without sepsis; use a larger folder")
    scores = network.predict(weights, test.inputs)
    print(f"hours {len(test)}, of which positive {int(test.labels.sum())}")
    print(f"loss  {network.loss(test.labels, scores):.4f}")
    print(f"AUPRC {auprc(test.labels, scores):.4f}")
    print(f"AUROC {auroc(test.labels, scores):.4f}")


def auroc_of(weights: wardround.Weights, test: records.Records) -> float:
    return auroc(test.labels, network.predict(weights, test.inputs))


def auroc(labels: np.ndarray, scores: np.ndarray) -> float:
    """The chance that a positive record scores above a negative one, with a tie counting half."""
    positives, negatives = _from_highest_score(labels, scores)
    above = positives.cumsum() - positives / 2
    return float(above @ negatives / (positives.sum() * negatives.sum()))


def auprc(labels: np.ndarray, scores: np.ndarray) -> float:
    """Average precision."""
    positives, negatives = _from_highest_score(labels, scores)
    precision = positives.cumsum() / (positives + negatives).cumsum()
    return float(precision @ positives / positives.sum())


def _from_highest_score(labels: np.ndarray, scores: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    _, rank = np.unique(-scores, return_inverse=True)
    return np.bincount(rank, labels), np.bincount(rank, 1 - labels)


if __name__ == "__main__":
    main()
