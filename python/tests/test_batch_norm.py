"""Batch normalization under Flower, where tensors have numbers for names."""

import sys

import numpy as np
import pytest

import batch_norm_site
import study
import wardround.flower
from alliance import SMALLEST_STUDY
from batch_norm_site import Client
from cluster import Cluster

SITES, ROUNDS = 3, 3
VARIANCE = "3"


@pytest.mark.parametrize("optimizer", ["FedAvg", "FedAvgM"])
def test_a_flower_clients_numbered_variances_are_the_plain_mean(model, optimizer):
    wardround.flower.save_model(Client(), model)
    keys = {"rounds": ROUNDS, "optimizer": {"name": optimizer}}
    limits = {"max_abs_update": {"default": 1.0, "2": 1e3, VARIANCE: 1e5, "4": 10}}
    mean = np.mean([Client(site).records.double().var(0).numpy() for site in range(SITES)], axis=0)
    with Cluster(model.parent, study.write(model.parent, SMALLEST_STUDY | keys | limits), SITES) as cluster:
        for site in range(SITES):
            cluster.start_site(site, [sys.executable, batch_norm_site.__file__, str(site)])
        assert max(cluster.versions()) == ROUNDS
        for version in range(1, ROUNDS + 1):
            saved = cluster.model(version)[VARIANCE]
            assert saved.min() >= 0
            np.testing.assert_allclose(saved, mean, rtol=1e-4, atol=3e-7)
