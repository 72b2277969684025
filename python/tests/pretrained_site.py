"""A tiny language model whose head is tied to its embedding. The argument says what to do with it."""

import sys

import torch
import transformers

import wardround

TEXT = torch.arange(16)[None]


def train(model):
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    model.eval()(TEXT, labels=TEXT).loss.backward()
    optimizer.step()
    optimizer.zero_grad()


def load(folder):
    model, problems = transformers.GPT2LMHeadModel.from_pretrained(folder, output_loading_info=True)
    assert not any(problems.values()), problems
    assert model.lm_head.weight is model.transformer.wte.weight
    return model


if sys.argv[1] == "make":
    torch.manual_seed(0)
    config = transformers.GPT2Config(vocab_size=32, n_positions=16, n_embd=8, n_layer=1, n_head=2)
    transformers.GPT2LMHeadModel(config).save_pretrained("original", max_shard_size="2KB")
elif sys.argv[1] == "train":
    model = load("original")
    for task in wardround.connect(samples=1):
        model.load_state_dict(task.state_dict(model))
        train(model)
        task.submit(model.state_dict())
else:
    first, expected, result = load("original"), load("original"), load(sys.argv[2])
    train(expected)
    train(expected)
    first, expected, result = (
        torch.nn.utils.parameters_to_vector(model.parameters()) for model in (first, expected, result)
    )
    assert (result - expected).norm() < 0.01 * (expected - first).norm()
