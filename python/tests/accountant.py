"""Asks Google's dp-accounting what a list of privacy terms costs. It runs in an environment of its own."""

import json
import math
import sys

from dp_accounting import GaussianDpEvent, rdp
from dp_accounting.pld import privacy_loss_distribution

ORDERS = [1 + 1.02**power for power in range(-200, 500)]


def epsilons(figures: dict) -> dict:
    terms, sensitivity = figures["terms"], figures["sensitivity_steps"]
    sigma, uploads = terms["noise_steps"] * math.sqrt(terms["honest_sites"]), terms["uploads"]
    renyi = rdp.RdpAccountant(ORDERS).compose(GaussianDpEvent(sigma / sensitivity), uploads)
    # The discrete Gaussian itself, on a grid that is coarse enough to list. That makes it no more private.
    one_sum = privacy_loss_distribution.from_discrete_gaussian_mechanism(
        sigma * 8 / sensitivity, sensitivity=8, value_discretization_interval=1e-4 / math.sqrt(uploads)
    )
    tight = one_sum.self_compose(uploads).get_epsilon_for_delta(terms["delta"])
    return {"renyi": renyi.get_epsilon(terms["delta"]), "tight": tight}


print(json.dumps([epsilons(figures) for figures in json.load(sys.stdin)]))
