"""The work that both systems do: each site adds a seeded dense step to each tensor in each round."""

import functools
import json
import os
import time
from collections.abc import Mapping
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

VARIABLE = "WARDROUND_BENCH_WORK"
LARGEST_TENSOR = 2_000_000


@dataclass(frozen=True)
class Work:
    parameters: int
    sites: int
    rounds: int
    folder: str

    @staticmethod
    def of_this_process() -> "Work":
        return Work(**json.loads(os.environ[VARIABLE]))

    def environment(self) -> dict[str, str]:
        return {VARIABLE: json.dumps(asdict(self))}

    def samples(self, site: int) -> int:
        return 100 * (site + 1)

    def first_model(self) -> dict[str, NDArray[np.float32]]:
        return {name: 20 * self._step(self.sites, 0, name) for name in self._names()}

    def train(self, weights: Mapping[str, Any], site: int, round_number: int) -> None:
        """Notes that this site now holds this round's model, and changes the weights in place."""
        with Path(self.folder, "marks").open("a") as marks:
            marks.write(f"{round_number} {time.time()}\n")
        for name in self._names():
            np.asarray(weights[name])[...] += self._step(site, round_number, name)

    def round_times_s(self) -> list[float]:
        """A round lasts from when all trainers hold one version until all hold the next."""
        numbers, times = np.loadtxt(Path(self.folder, "marks")).T
        return list(np.diff([times[numbers == number].max() for number in range(self.rounds)]))

    def relative_error(self, last_model: Mapping[str, Any]) -> float:
        """The worst tensor's distance from the float64 weighted mean, over the length of its whole way."""
        samples = [self.samples(site) for site in range(self.sites)]
        errors = []
        for name, first in self.first_model().items():
            way = np.zeros(first.shape)
            for site, number in np.ndindex(self.sites, self.rounds):
                way += self._step(site, number, name) * np.float64(samples[site] / sum(samples))
            errors.append(np.linalg.norm(first + way - np.asarray(last_model[name])) / np.linalg.norm(way))
        return float(np.max(errors))

    def _names(self) -> list[str]:
        return [f"w{start:012}" for start in range(0, self.parameters, LARGEST_TENSOR)]

    def _step(self, site: int, round_number: int, name: str) -> NDArray[np.float32]:
        start = int(name[1:])
        offset = np.random.default_rng([site, round_number, start]).integers(LARGEST_TENSOR)
        return _pool(site)[offset : offset + min(LARGEST_TENSOR, self.parameters - start)]


@functools.cache
def _pool(site: int) -> NDArray[np.float32]:
    """Steps are cut from this, so that making one costs next to nothing."""
    return np.random.default_rng(site).standard_normal(2 * LARGEST_TENSOR, np.float32) * np.float32(1e-3)
