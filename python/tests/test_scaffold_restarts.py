"""SCAFFOLD's sites begin their controls afresh only when they must, and that throws no model off."""

from collections.abc import Callable, Iterator
from itertools import count, islice
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

import wardround
from wardround.algorithms import scaffold

OPTIMA = np.random.default_rng(0).normal(size=(8, 14))
CURVATURES = np.random.default_rng(1).uniform(1, 3, (8, 14))
SAMPLES = np.array([500] * 7 + [60])


def fit(sites: int) -> np.ndarray:
    return np.average(OPTIMA[:sites], axis=0, weights=(CURVATURES * SAMPLES[:, None])[:sites])


def versions(study: str, folder: Path, counted: Callable[[int], set[int]]) -> Iterator[np.ndarray]:
    """Plays the nodes' part too. `counted` gives the sites that train on a version."""
    sums, model, pooled = scaffold.terms(14, 8)["sums"], np.zeros(14), None
    for version in count():
        parts, models, sites = [], [], sorted(counted(version))
        for site in sites:
            parts.append(sent := {})
            task = SimpleNamespace(study=study, version=version, step=version, round=version + 1)
            task.sums, task.pooled, task.add = sums, pooled, sent.update
            task._adds_up_ranks, task._rank = False, 0
            task.scoring, task._earlier_trainings = False, 0
            own, slope = model, CURVATURES[site] * (model - OPTIMA[site])
            shift = scaffold.correction(
                task, slope, samples=SAMPLES[site], site=site, folder=folder / str(site)
            )
            for _ in range(5):
                own = own - 0.05 * (CURVATURES[site] * (own - OPTIMA[site]) + shift)
            models.append(own)
        pooled = wardround.Pooled({name: sum(it[name] for it in parts) for name in sums}, len(sites))
        yield (model := np.average(models, axis=0, weights=SAMPLES[sites]))


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("drawn", [3, 5, 6])
def test_a_model_goes_from_one_fit_to_the_other_if_a_site_leaves_a_study_that_draws(tmp_path, drawn, seed):
    random = np.random.default_rng(seed)

    def counted(version: int) -> set[int]:
        return set(random.choice(8 if version < 40 else 7, drawn, replace=False))

    models = list(islice(versions("a", tmp_path, counted), 40, 220))
    assert max(np.abs(it - fit(7)).max() for it in models) < 1.1 * np.abs(fit(8) - fit(7)).max()
    np.testing.assert_allclose(models[-1], fit(7), atol=1e-6)


def test_two_studies_may_share_the_folder(tmp_path, caplog):
    both = zip(*(versions(study, tmp_path, lambda _: set(range(8))) for study in "ab"), strict=True)
    for model in list(islice(both, 50))[-1]:
        np.testing.assert_allclose(model, fit(8), atol=1e-6)
    assert "afresh" not in caplog.text
