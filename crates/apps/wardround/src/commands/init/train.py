"""One site's trainer: logistic regression on made-up records. Replace the records and the model with yours.

wardround dev -- python train.py {site}    runs the whole study on this machine
python train.py 0                          runs site 0 by itself, for instance under a debugger
"""

import sys

import numpy as np

import wardround


def load_records(site):
    """At a real hospital this reads its own records. Here each site makes up a different population."""
    random = np.random.default_rng(site)
    features = random.normal(loc=random.normal(scale=0.3, size=8), size=(random.integers(200, 800), 8))
    features[:, 1] += features[:, 0]
    labels = features @ [2.0, -1.5, 1.0, -0.5, 0.5, 0.0, 0.0, 0.0] + random.logistic(size=len(features)) > 1
    return features, labels


def predict(weights, features):
    return 1 / (1 + np.exp(-features @ weights["weight"] - weights["bias"]))


features, labels = load_records(site=int(sys.argv[1]) if len(sys.argv) > 1 else 0)

for task in wardround.connect(samples=len(labels)):
    weights = task.weights  # {name: NumPy array}; for PyTorch, use net.load_state_dict(task.state_dict())

    risk = predict(weights, features)
    task.evaluate(labels, risk, loss=-np.log(np.where(labels, risk, 1 - risk)).mean())
    task.report(accuracy=(risk > 0.5) == labels)  # any metric that study.toml names under [metrics]

    for _ in range(task.settings["steps"]):
        error = predict(weights, features) - labels
        weights["weight"] -= task.settings["learning_rate"] * features.T @ error / len(labels)
        weights["bias"] -= task.settings["learning_rate"] * error.mean()

    task.submit(weights)  # the new weights, not the difference; for PyTorch, net.state_dict()
