"""Trains a model at ten unequal sites, and has the encoding encode every version's updates.

    cargo build --release -p wardround-encoding --example turning_bits
    .venv-frameworks/bin/python bench/turning_bits.py gpt2 12 | target/release/examples/turning_bits

The models are pretrained, and are downloaded from Hugging Face. The learning rate warms up and then decays.
The studies follow the exact mean. `consortium` trains nothing: it draws updates as that scenario does.
"""

import argparse
import json
import math
import pydoc_data.topics
import sys
from collections.abc import Callable, Iterable
from functools import partial

import torch
import transformers
from sklearn.datasets import load_digits

WEIGHTS = [52_000, 17_000, 12_000, 9800, 8000, 6600, 5500, 4500, 3700, 2900]
LOCAL_STEPS = 2

# A model, one batch's loss at a site, an optimizer for some parameters, and its highest learning rate.
Task = tuple[torch.nn.Module, Callable[[int], torch.Tensor], Callable[..., torch.optim.Optimizer], float]


def passages(name: str) -> Callable[[int], torch.Tensor]:
    """Each site has a tenth of Python's own manual. The function draws a site's batch of tokens."""
    text = " ".join(" ".join(pydoc_data.topics.topics.values()).split())
    tokens = transformers.AutoTokenizer.from_pretrained(name)(text, verbose=False)["input_ids"]
    parts = torch.tensor(tokens).chunk(len(WEIGHTS))
    return lambda site: torch.stack(
        [parts[site][at : at + 24] for at in torch.randint(len(parts[site]) - 24, [2])]
    )


def gpt2() -> Task:
    name = "distilbert/distilgpt2"
    model, draw = transformers.AutoModelForCausalLM.from_pretrained(name), passages(name)

    def loss(site: int) -> torch.Tensor:
        tokens = draw(site)
        return model(tokens, labels=tokens).loss

    return model, loss, partial(torch.optim.AdamW, fused=True), 1e-4


def t5() -> Task:
    name = "google-t5/t5-small"
    model, draw = transformers.AutoModelForSeq2SeqLM.from_pretrained(name), passages(name)

    def loss(site: int) -> torch.Tensor:
        tokens = draw(site)
        return model(tokens[:, :16], labels=tokens[:, 16:].contiguous()).loss

    return model, loss, torch.optim.SGD, 3e-3


def resnet() -> Task:
    """Each site has mostly five of the ten digits."""
    model = transformers.AutoModelForImageClassification.from_pretrained(
        "microsoft/resnet-50", num_labels=10, ignore_mismatched_sizes=True
    )
    digits = load_digits()
    images, labels = torch.tensor(digits.images).float()[:, None] / 8 - 1, torch.tensor(digits.target)
    images = torch.nn.functional.interpolate(images, size=32, mode="bilinear").expand(-1, 3, -1, -1)

    def loss(site: int) -> torch.Tensor:
        batch = torch.multinomial(0.1 + ((labels - site) % 10 < 5), 16)
        return model(images[batch], labels=labels[batch]).loss

    return model, loss, partial(torch.optim.SGD, momentum=0.9, weight_decay=1e-4), 1e-2


def write_shapes(shapes: list[tuple[int, ...]], versions: int) -> None:
    lengths = [math.prod(shape) for shape in shapes]
    rows = [math.prod(shape[1:]) for shape in shapes]
    print(json.dumps({"lengths": lengths, "row_lens": rows, "weights": WEIGHTS, "versions": versions}))
    sys.stdout.flush()


def write(tensors: Iterable[torch.Tensor]) -> None:
    for tensor in tensors:
        sys.stdout.buffer.write(tensor.detach().contiguous().numpy().data)


def train(task: Task, versions: int) -> None:
    model, loss, make_optimizer, rate = task
    parameters = list(model.train().parameters())
    base, warm = [it.detach().clone() for it in parameters], max(3, versions // 6)
    write_shapes([tuple(it.shape) for it in base], versions)
    for version in range(versions):
        decayed = 0.51 + 0.49 * math.cos(math.pi * (version - warm) / max(1, versions - warm))
        factor = (version + 1) / warm if version < warm else decayed
        write(base)
        after = [it.clone() for it in base]
        for site, weight in enumerate(WEIGHTS):
            for parameter, old in zip(parameters, base, strict=True):
                parameter.data.copy_(old)
            optimizer = make_optimizer(parameters, lr=rate * factor)
            for _ in range(LOCAL_STEPS):
                optimizer.zero_grad()
                loss(site).backward()
                optimizer.step()
            for parameter, old, new in zip(parameters, base, after, strict=True):
                new.add_(parameter.data.sub_(old), alpha=weight / sum(WEIGHTS))
            write(parameters)
        base = after


def consortium(versions: int) -> None:
    """The scenario's tensors at a quarter of their size. A site moves one in fifty rows of the first."""
    rows, scales = [7758, 9216, 18_432, 110, 51], [2e-3, 3e-4, 2e-4, 5e-4, 1e-3]
    laws = torch.distributions
    normal, laplace, student = laws.Normal(0, 1), laws.Laplace(0, 0.5**0.5), laws.StudentT(3, 0, 3**-0.5)
    kinds = list(zip([normal, normal, laplace, student, normal], rows, strict=True))
    write_shapes([(count, 768) for count in rows], versions)
    for _ in range(versions):
        write(torch.zeros(count, 768) for count in rows)
        shared = [law.sample((count, 768)) for law, count in kinds]
        for _ in WEIGHTS:
            update = [
                scale * (0.6 * common + 0.8 * law.sample((count, 768)))
                for (law, count), scale, common in zip(kinds, scales, shared, strict=True)
            ]
            update[0] *= torch.rand(rows[0], 1) < 0.02
            write(update)


if __name__ == "__main__":
    tasks = {"gpt2": gpt2, "t5": t5, "resnet": resnet}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("model", choices=[*tasks, "consortium"])
    parser.add_argument("versions", type=int)
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    torch.manual_seed(arguments.seed)
    if arguments.model == "consortium":
        consortium(arguments.versions)
    else:
        train(tasks[arguments.model](), arguments.versions)
