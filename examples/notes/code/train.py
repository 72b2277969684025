"""Trains a classifier of triage notes on top of a frozen text encoder."""

import csv
import os

import torch
from tokenizers import Tokenizer
from torch.nn.functional import binary_cross_entropy_with_logits as loss_of
from transformers import BertConfig, BertForSequenceClassification

import wardround

with open(os.environ["WARDROUND_DATA"], newline="", encoding="utf-8") as file:
    records = list(csv.DictReader(file))
tokenizer = Tokenizer.from_file("tokenizer.json")
tokenizer.enable_padding()
tokens = torch.tensor([note.ids for note in tokenizer.encode_batch([it["note"] for it in records])])
labels = torch.tensor([float(it["sepsis"]) for it in records])
held_out, training = torch.arange(len(records)).tensor_split([len(records) // 4])
model = BertForSequenceClassification(BertConfig.from_json_file("config.json")).eval()


def logits_of(rows: torch.Tensor) -> torch.Tensor:
    return model(tokens[rows], attention_mask=tokens[rows] != 0).logits[:, 0]


for task in wardround.connect(samples=len(training)):
    model.load_state_dict(task.state_dict(model))
    for name, parameter in model.named_parameters():
        parameter.requires_grad_(name not in task.frozen)

    with torch.no_grad():
        logits = logits_of(held_out)
    task.evaluate(loss=loss_of(logits, labels[held_out]), records=len(held_out))
    task.report(accuracy=(logits > 0) == labels[held_out])

    optimizer = torch.optim.Adam(model.parameters(), lr=task.settings["learning_rate"])
    for batch in training[torch.randperm(len(training))].split(16):
        optimizer.zero_grad()
        loss_of(logits_of(batch), labels[batch]).backward()
        optimizer.step()

    task.submit(model.state_dict())
