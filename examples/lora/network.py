"""A frozen network with a LoRA adapter on each layer. Run this file to write the study's first model."""

import torch
from torch import nn

import wardround

WIDTH, DEPTH, RANK = 512, 10, 8


class Layer(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.base = nn.Linear(WIDTH, WIDTH)
        self.lora_A = nn.Linear(WIDTH, RANK, bias=False)
        self.lora_B = nn.Linear(RANK, WIDTH, bias=False)
        nn.init.zeros_(self.lora_B.weight)  # so that training starts from the base model

    def forward(self, hidden: torch.Tensor) -> torch.Tensor:
        return hidden + torch.tanh(self.base(hidden) + self.lora_B(self.lora_A(hidden))) / 3


class Network(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.layers = nn.Sequential(*(Layer() for _ in range(DEPTH)))
        self.head = nn.Linear(WIDTH, 1)

    def forward(self, features: torch.Tensor) -> torch.Tensor:
        return self.head(self.layers(features)).squeeze(1)


if __name__ == "__main__":
    torch.manual_seed(0)  # Random weights stand in for a pretrained model.
    wardround.save_model(Network().state_dict(), "first.safetensors")
