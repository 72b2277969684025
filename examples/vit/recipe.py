"""The data, the local training and the scoring, which the trainer and the comparison share."""

import torch
from sklearn.datasets import load_digits
from torch.nn.functional import cross_entropy, interpolate
from transformers import ViTForImageClassification

SIZES = [500, 400, 300, 200]  # each site's images; the other 397 are held out
SIDE = 48  # pixels. Nine patches in place of the usual 196 let a processor train it.
LEARNING_RATE = 1e-4


def images(site: int | None) -> tuple[torch.Tensor, torch.Tensor]:
    """One site's images and labels, or the held-out ones for `None`."""
    digits = load_digits()
    pixels = torch.tensor(digits.images, dtype=torch.float32).unsqueeze(1) / 8 - 1
    pixels = interpolate(pixels, size=SIDE, mode="bilinear").expand(-1, 3, -1, -1)
    part = slice(sum(SIZES), None) if site is None else slice(sum(SIZES[:site]), sum(SIZES[: site + 1]))
    return pixels[part], torch.tensor(digits.target)[part]


def train(model: ViTForImageClassification, site: int, version: int) -> None:
    """Train every parameter for one epoch, in an order that depends only on the site and the version."""
    pixels, labels = images(site)
    torch.manual_seed(version * len(SIZES) + site)
    optimizer = torch.optim.AdamW(model.parameters(), lr=LEARNING_RATE)
    model.train()
    for batch in torch.randperm(len(labels)).split(25):
        optimizer.zero_grad()
        logits = model(pixels[batch], interpolate_pos_encoding=True).logits
        cross_entropy(logits, labels[batch]).backward()
        optimizer.step()


def score(model: ViTForImageClassification) -> tuple[float, float]:
    """The loss and the accuracy on the held-out images."""
    pixels, labels = images(None)
    model.eval()
    with torch.no_grad():
        logits = model(pixels, interpolate_pos_encoding=True).logits
    return cross_entropy(logits, labels).item(), (logits.argmax(1) == labels).float().mean().item()
