"""A ResNet with batch normalization, on pixels from 0 to 255 whose range differs from site to site."""

import sys

import torch
from torch import nn

import wardround


class Block(nn.Module):
    def __init__(self, inputs: int, outputs: int) -> None:
        super().__init__()
        self.conv1, self.bn1 = nn.Conv2d(inputs, outputs, 3, 2, 1, bias=False), nn.BatchNorm2d(outputs)
        self.conv2, self.bn2 = nn.Conv2d(outputs, outputs, 3, 1, 1, bias=False), nn.BatchNorm2d(outputs)
        self.shortcut = nn.Conv2d(inputs, outputs, 1, 2, bias=False)

    def forward(self, images: torch.Tensor) -> torch.Tensor:
        inner = self.bn2(self.conv2(self.bn1(self.conv1(images)).relu()))
        return (inner + self.shortcut(images)).relu()


def resnet() -> nn.Module:
    stem = [nn.Conv2d(3, 8, 3, 1, 1, bias=False), nn.BatchNorm2d(8), nn.ReLU()]
    head = [nn.AdaptiveAvgPool2d(1), nn.Flatten(), nn.Linear(32, 2)]
    return nn.Sequential(*stem, Block(8, 16), Block(16, 32), *head)


def records(site: int) -> tuple[torch.Tensor, torch.Tensor]:
    random = torch.Generator().manual_seed(site)
    labels = torch.randint(2, (64 + 16 * site,), generator=random)
    images = (150 + 15 * site) * torch.rand(len(labels), 3, 12, 12, generator=random)
    images[labels == 1, 0, 4:8] += 40
    return images, labels


def trained(state: dict[str, torch.Tensor], site: int) -> dict[str, torch.Tensor]:
    model, (images, labels) = resnet(), records(site)
    model.load_state_dict(state)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.05)
    for batch in torch.arange(len(labels)).split(16):
        optimizer.zero_grad()
        nn.functional.cross_entropy(model(images[batch]), labels[batch]).backward()
        optimizer.step()
    return model.state_dict()


if __name__ == "__main__":
    site = int(sys.argv[1])
    for task in wardround.connect(samples=len(records(site)[1])):
        state = trained(task.state_dict(), site)
        wardround.save_model(task.weights, f"given-{task.version}-{site}.safetensors")
        wardround.save_model(state, f"trained-{task.version}-{site}.safetensors")
        task.submit(state)
