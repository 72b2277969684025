"""Measures whether the noise that hides a number format's digits harms a model that is tuned in bfloat16.

    python bench/format_noise.py run --wordnet /usr/share/wordnet --setup fedavg --seed 0 >> results.jsonl
    python bench/format_noise.py table results.jsonl

Four unequal sites tune all-MiniLM-L6-v2 to tell the subject of a noun from its definition in Princeton's
WordNet 3.0 (Debian's `wordnet-base`). A seed fixes the head, the records and the batches, so runs compare
in pairs. It needs `torch` and `transformers`. `journal/format-noise.md` has the results.
"""

from __future__ import annotations

import argparse
import json
import statistics
import sys
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import numpy as np
import torch

import wardround

State = dict[str, torch.Tensor]

PRETRAINED = "sentence-transformers/all-MiniLM-L6-v2"
SAMPLES = [8000, 4000, 2500, 1500]
SUBJECTS, FIRST_SUBJECT, TOKENS, BATCH, HELD_OUT = 26, 3, 16, 32, 4000


@dataclass(frozen=True)
class Setup:
    file: torch.dtype = torch.float32
    trainer: torch.dtype = torch.bfloat16
    optimizer: dict[str, Any] = field(default_factory=dict)


SETUPS = {
    "fedavg": Setup(),
    "bfloat16-file": Setup(file=torch.bfloat16),
    "momentum": Setup(optimizer={"name": "FedAvgM", "momentum": 0.9}),
    "adam": Setup(optimizer={"name": "FedAdam", "learning_rate": 5e-4, "tau": 1e-4}),
    "autocast": Setup(trainer=torch.float32),
}


class Tuner:
    """The network and the records. Each site has a share of them, with its own mix of subjects."""

    def __init__(self, options: argparse.Namespace) -> None:
        import transformers

        transformers.logging.set_verbosity_error()
        transformers.logging.disable_progress_bar()
        torch.set_num_threads(1)
        torch.manual_seed(options.seed)
        self.options, self.setup = options, SETUPS[options.setup]
        classifier = transformers.AutoModelForSequenceClassification
        self.net = classifier.from_pretrained(PRETRAINED, num_labels=SUBJECTS)
        self.first = {name: it.to(self.setup.file, copy=True) for name, it in self.net.state_dict().items()}
        self.net.to(self.setup.trainer)

        random = np.random.default_rng(options.seed)
        lines = [it for it in (options.wordnet / "data.noun").read_text().splitlines() if it[0] != " "]
        lines = [lines[index] for index in random.permutation(len(lines))[: HELD_OUT + sum(SAMPLES)]]
        self.labels = torch.tensor([int(line.split()[1]) - FIRST_SUBJECT for line in lines])
        texts = [line.partition("| ")[2] for line in lines]
        tokenizer = transformers.AutoTokenizer.from_pretrained(PRETRAINED)
        self.inputs = tokenizer(texts, padding=True, truncation=True, max_length=TOKENS, return_tensors="pt")
        leaning = random.normal(size=SUBJECTS)[self.labels[HELD_OUT:]] + random.normal(0, 2, sum(SAMPLES))
        self.rows = np.split(HELD_OUT + np.argsort(leaning), np.cumsum(SAMPLES)[:-1])

    def train(self, weights: State, site: int, version: int) -> State:
        random = np.random.default_rng([self.options.seed, site, version])
        torch.manual_seed(random.integers(2**32))
        self.net.train().load_state_dict(weights)
        optimizer = torch.optim.AdamW(self.net.parameters(), self.options.rate, fused=True)
        for _ in range(self.options.steps):
            rows = random.choice(self.rows[site], BATCH)
            optimizer.zero_grad()
            torch.nn.functional.cross_entropy(self._logits(rows), self.labels[rows]).backward()
            optimizer.step()
        return self.net.state_dict()

    @torch.no_grad()
    def score(self, weights: State) -> dict[str, float]:
        self.net.eval().load_state_dict(weights)
        logits = torch.cat([self._logits(rows) for rows in np.arange(HELD_OUT).reshape(-1, 100)])
        labels = self.labels[:HELD_OUT]
        return {
            "loss": torch.nn.functional.cross_entropy(logits, labels).item(),
            "accuracy": 100 * (logits.argmax(1) == labels).float().mean().item(),
        }

    def _logits(self, rows: np.ndarray) -> torch.Tensor:
        with torch.autocast("cpu", torch.bfloat16, enabled=self.setup.trainer == torch.float32):
            return self.net(**{name: it[rows] for name, it in self.inputs.items()}).logits.float()


def in_process(tuner: Tuner, *, with_noise: bool) -> tuple[State, dict[str, float]]:
    """The last version, and the median over the rounds of the noise's norm over the true mean's."""
    weights = {name: it.to(torch.float32, copy=True) for name, it in tuner.first.items()}
    secret, moments, shares = torch.Generator().manual_seed(tuner.options.seed), defaultdict(dict), []
    for version in range(tuner.options.rounds):
        mean = {name: torch.zeros_like(it) for name, it in weights.items()}
        noise = {name: torch.zeros_like(it) for name, it in weights.items()}
        for site, samples in enumerate(SAMPLES):
            for name, new in tuner.train(weights, site, version).items():
                mean[name].add_(new - weights[name], alpha=samples / sum(SAMPLES))
                if with_noise:
                    noise[name].add_(format_noise(weights[name], new, secret), alpha=samples / sum(SAMPLES))
        shares.append(norm(noise) / norm(mean))
        for name, old in weights.items():
            step = server_step(tuner.setup.optimizer, mean[name] + noise[name], moments[name])
            weights[name] = (old + step).to(tuner.setup.file).float()
    return weights, {"noise": statistics.median(shares)}


def format_noise(old: torch.Tensor, new: torch.Tensor, secret: torch.Generator) -> torch.Tensor:
    """The rule of spec/encoding.md: up to half a step of the format either way, on each value that moved."""
    power_of_two = (new.float().view(torch.int32) & 0x7F800000).view(torch.float32)
    noise = torch.rand(new.shape, generator=secret).sub_(0.5).mul_(torch.finfo(new.dtype).eps)
    return noise.mul_(power_of_two).masked_fill_(new == old, 0)


def server_step(optimizer: dict[str, Any], mean: torch.Tensor, moments: State) -> torch.Tensor:
    if not optimizer:
        return mean
    if optimizer["name"] == "FedAvgM":
        moments["first"] = optimizer["momentum"] * moments.get("first", 0) + mean
        return moments["first"]
    moments["first"] = 0.9 * moments.get("first", 0) + 0.1 * mean
    moments["second"] = 0.99 * moments.get("second", optimizer["tau"] ** 2) + 0.01 * mean**2
    return optimizer["learning_rate"] * moments["first"] / (moments["second"].sqrt() + optimizer["tau"])


def norm(tensors: State) -> float:
    return sum(it.square().sum().item() for it in tensors.values()) ** 0.5


def in_a_study(tuner: Tuner) -> State:
    """The last version of a study with real agents and nodes."""
    study = {
        "name": "noise",
        "model": tuner.first,
        "rounds": tuner.options.rounds,
        "invite": len(SAMPLES),
        "quorum": len(SAMPLES),
        "expected_training_s": 300,
        "max_abs_update": 1.0,
        "max_samples": max(SAMPLES),
        "optimizer": tuner.setup.optimizer,
    }
    command = [sys.executable, __file__, *sys.argv[1:], "--site", "{site}"]
    return wardround.to_state_dict(wardround.simulate(command, study, quiet=True).model)


def run(options: argparse.Namespace) -> None:
    tuner = Tuner(options)
    if options.site is not None:
        for task in wardround.connect(samples=SAMPLES[options.site]):
            task.submit(tuner.train(task.state_dict(), options.site, task.version))
        return
    terms = {key: getattr(options, key) for key in ("setup", "rate", "steps", "rounds", "seed")}
    for mean in options.means:
        if mean == "wardround":
            last, figures = in_a_study(tuner), {}
        else:
            last, figures = in_process(tuner, with_noise=mean == "noise")
        print(json.dumps({**terms, "mean": mean, **tuner.score(last), **figures}), flush=True)


def table(options: argparse.Namespace) -> None:
    """Prints each mean's distance from plain averaging with the same seed, and the standard error of that."""
    groups: dict[tuple[Any, ...], dict[int, dict[str, Any]]] = defaultdict(dict)
    for row in map(json.loads, options.results.read_text().splitlines()):
        groups[row["setup"], row["rate"], row["steps"], row["rounds"], row["mean"]][row["seed"]] = row
    for (*terms, mean), rows in sorted(groups.items()):
        plain, cells = groups.get((*terms, "plain"), {}), [*terms, mean, f"{len(rows)} seeds"]
        for figure in "loss", "accuracy", "noise":
            if values := [row[figure] for row in rows.values() if figure in row]:
                cells.append(f"{figure} {statistics.mean(values):.4f}")
            if mean != "plain" and figure != "noise" and len(seeds := rows.keys() & plain.keys()) > 1:
                gaps = [rows[seed][figure] - plain[seed][figure] for seed in seeds]
                error = statistics.stdev(gaps) / len(gaps) ** 0.5
                cells[-1] += f" ({statistics.mean(gaps):+.4f} ± {error:.4f})"
        print(*cells, sep=" | ")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    commands = parser.add_subparsers(required=True)
    runs = commands.add_parser("run")
    runs.set_defaults(command=run)
    runs.add_argument("--wordnet", type=Path, required=True, help="the folder that has data.noun")
    runs.add_argument("--setup", choices=SETUPS, default="fedavg")
    runs.add_argument(
        "--means", nargs="+", choices=["plain", "noise", "wardround"], default=["plain", "noise"]
    )
    runs.add_argument("--seed", type=int, default=0)
    runs.add_argument("--rate", type=float, default=1e-4, help="the sites' learning rate")
    runs.add_argument("--steps", type=int, default=4, help="each site's batches in a round")
    runs.add_argument("--rounds", type=int, default=20)
    runs.add_argument("--site", type=int, help=argparse.SUPPRESS)
    tables = commands.add_parser("table")
    tables.set_defaults(command=table)
    tables.add_argument("results", type=Path)
    options = parser.parse_args()
    options.command(options)


if __name__ == "__main__":
    main()
