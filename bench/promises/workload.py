"""The studies that a run trains, and the update that each site makes in each round.

An update is a function of the study, the site and a number that its trainer draws and records. So the
checker can work out what each version should be.
"""

import hashlib
import zlib
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

Tensors = dict[str, NDArray[np.float32]]

MAX_SAMPLES = 2000
REVOKED_SITE = 9
#: Hospitals whose own limit on epsilon is below that of the study.
OWN_EPSILON = {12: 3000, 13: 5000}
#: Far too weak for real use. With so little noise, the checker can find each update in a noised sum.
EPSILON = 10000
DELTA = 1e-6
#: A large update repeats itself after this many values, which keeps trainers cheap. It is a prime, so that
#: a part of a sum that lands in the wrong place still shows.
PERIOD = 100_003


@dataclass(frozen=True)
class Study:
    """A study that names the sites from 0 to `sites` - 1. Its model has a matrix and a vector."""

    name: str
    shape: tuple[int, int]
    box_s: int
    sites: int
    quorum: int
    settings: str = 'clip_norm = "none"'

    def first_model(self) -> Tensors:
        """Each study needs values of its own, or the cluster refuses to start it."""
        bias = np.full(self.shape[1], zlib.crc32(self.name.encode()) / 2**42, np.float32)
        return {"b": bias, "w": np.zeros(self.shape, np.float32)}

    def pattern(self, site: int, draw: int) -> NDArray[np.float32]:
        random = np.random.default_rng([zlib.crc32(self.name.encode()), site, draw])
        length = min(PERIOD, (self.shape[0] + 1) * self.shape[1])
        return random.standard_normal(length, dtype=np.float32) * np.float32(0.01)

    def spread(self, pattern: NDArray[np.float32]) -> Tensors:
        """Repeats a pattern over all of the model's tensors."""
        rows = np.resize(pattern, (self.shape[0] + 1, self.shape[1]))
        return {"b": rows[0], "w": rows[1:]}

    def weight(self, site: int) -> int:
        return 1 if self.name == "private" else min(MAX_SAMPLES, samples(site))

    def is_late_on_purpose(self, site: int, round_number: int) -> bool:
        return self.name == "closed" and site == 2 and round_number % 6 == 0


_MARKS = 'clip_norm = "none"\nexact_metrics = true\n[metrics]\nmark = "sum"'
_PRIVACY = (
    "running_variances = []\nrunning_means = []\n"
    f'least_training_s = 1\n[privacy]\nunit = "hospital"\nepsilon = {EPSILON}\ndelta = {DELTA}\n'
    "clip = 1.0\nuploads = 70"
)
STUDIES = {
    study.name: study
    for study in [
        Study("quick", (300, 300), box_s=8, sites=16, quorum=10, settings=_MARKS),
        Study("large", (1100, 1000), box_s=15, sites=16, quorum=10, settings=""),
        Study("closed", (100, 100), box_s=3, sites=10, quorum=6, settings='readers = ["named"]'),
        Study("long", (100, 100), box_s=400, sites=12, quorum=8),
        Study("private", (200, 100), box_s=3, sites=16, quorum=10, settings=_PRIVACY),
        # Its uploads of 120 MB arrive together, and are more than a node's memory holds. It needs 24 GB.
        Study("heavy", (6000, 5000), box_s=200, sites=33, quorum=30),
    ]
}
WORKLOADS = {"mixed": ["quick", "large", "closed", "long", "private"], "heavy": ["heavy", "long"]}


def samples(site: int) -> int:
    return 500 + 120 * site


def fingerprint(model: Tensors) -> str:
    digest = hashlib.sha256()
    for name in sorted(model):
        digest.update(np.ascontiguousarray(model[name]).data)
    return digest.hexdigest()
