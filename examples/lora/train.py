"""One site's trainer. It tunes the adapters on made-up records, and leaves the rest of the network alone."""

import sys

import torch
from torch.nn.functional import binary_cross_entropy_with_logits as loss_of

import wardround
from network import WIDTH, Network

torch.manual_seed(1 + int(sys.argv[1]))
features = torch.randn(1280, WIDTH)
labels = (features[:, :8].sum(1) > 0).float()
held_out, training = slice(256), torch.arange(256, len(labels))
network = Network()

for task in wardround.connect(samples=len(training)):
    network.load_state_dict(task.state_dict())
    for name, parameter in network.named_parameters():
        parameter.requires_grad_(name not in task.frozen)

    with torch.no_grad():
        logits = network(features[held_out])
    task.evaluate(labels[held_out], logits.sigmoid(), loss=loss_of(logits, labels[held_out]))

    optimizer = torch.optim.Adam(network.parameters(), lr=task.settings["learning_rate"])
    for batch in training[torch.randperm(len(training))].split(128):
        optimizer.zero_grad()
        loss_of(network(features[batch]), labels[batch]).backward()
        optimizer.step()

    task.submit(network.state_dict())
