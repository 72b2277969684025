"""The first model, which FLARE's server loads by name."""

# mypy: allow-subclassing-any

import torch

from work import Work


class Net(torch.nn.Module):
    def __init__(self) -> None:
        super().__init__()
        for name, values in Work.of_this_process().first_model().items():
            self.register_parameter(name, torch.nn.Parameter(torch.from_numpy(values)))
