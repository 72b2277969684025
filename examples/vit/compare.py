"""Scores results of the study beside plain averaging of the same training, in one process without masks."""

import argparse

import torch
from transformers import ViTForImageClassification

from recipe import SIZES, score, train


def average_plainly(rounds: int) -> ViTForImageClassification:
    model = ViTForImageClassification.from_pretrained("first")
    for version in range(rounds):
        base = {name: tensor.clone() for name, tensor in model.state_dict().items()}
        mean = {name: torch.zeros_like(tensor, dtype=torch.float64) for name, tensor in base.items()}
        for site, size in enumerate(SIZES):
            model.load_state_dict(base)
            train(model, site, version)
            for name, tensor in model.state_dict().items():
                mean[name] += tensor.double() * size / sum(SIZES)
        model.load_state_dict(mean)
    return model


def report(name: str, model: ViTForImageClassification) -> None:
    loss, accuracy = score(model)
    print(f"{name}: loss {loss:.4f}, accuracy {accuracy:.1%}", flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folders", nargs="*", help="results to score, such as trial/vit.pretrained")
    parser.add_argument("--rounds", type=int, default=5, help="the rounds of plain averaging")
    arguments = parser.parse_args()
    for folder in arguments.folders:
        report(folder, ViTForImageClassification.from_pretrained(folder))
    report("plain averaging", average_plainly(arguments.rounds))
