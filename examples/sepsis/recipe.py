"""What the two trainers share: the study's settings, and the batches of one round."""

from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np

from records import Records


@dataclass(frozen=True)
class Recipe:
    """The `[settings]` of `study.toml`."""

    learning_rate: float
    weight_decay: float
    proximal: float
    """FedProx's mu (Li et al., 2020): how hard a site's weights are pulled back to the shared version."""
    steps: int
    batch: int
    evaluate_on: int
    """At most how many records a site scores each version on."""

    def batches(self, records: Records, site: int, version: int) -> Iterator[Records]:
        """The same for a site and version every time, so that a study can be replayed."""
        random = np.random.default_rng([site, version])
        for _ in range(self.steps):
            yield records.take(random.integers(len(records), size=self.batch))

    def sample(self, records: Records) -> Records:
        """Records for evaluation, spread evenly over the site's stays."""
        return records.take(slice(None, None, -(-len(records) // self.evaluate_on)))
