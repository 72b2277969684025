"""The model, the records and the training that the Flower and FLARE clients share."""

import torch
from torch import nn
from torch.utils.data import DataLoader, TensorDataset

RECORDS = 96


class Net(nn.Module):
    """Its tensors are not in alphabetical order, and one is an integer without dimensions."""

    def __init__(self):
        super().__init__()
        self.widen = nn.Linear(4, 8)
        self.norm = nn.BatchNorm1d(8)
        self.classify = nn.Linear(8, 3)

    def forward(self, features):
        return self.classify(self.norm(self.widen(features)).relu())


def load_data(partition, batch_size):
    features = torch.randn(RECORDS, 4, generator=torch.Generator().manual_seed(partition))
    return DataLoader(TensorDataset(features, features[:, :3].argmax(dim=1)), batch_size=batch_size)


def make_optimizer(net, lr):
    return torch.optim.SGD(net.parameters(), lr=lr, momentum=0.9)


def train(net, loader, optimizer):
    net.train()
    for features, labels in loader:
        optimizer.zero_grad()
        nn.functional.cross_entropy(net(features), labels).backward()
        optimizer.step()


@torch.no_grad()
def score(net, loader):
    """The loss and the accuracy."""
    net.eval()
    features, labels = loader.dataset.tensors
    logits = net(features)
    return nn.functional.cross_entropy(logits, labels).item(), (
        logits.argmax(1) == labels
    ).float().mean().item()
