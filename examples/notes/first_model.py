"""Downloads a small text encoder, gives it a classifier, and writes the first model to the folder `first`."""

import shutil

import torch
from transformers import AutoModelForSequenceClassification, AutoTokenizer

ENCODER = "sentence-transformers/all-MiniLM-L6-v2"

torch.manual_seed(0)
model = AutoModelForSequenceClassification.from_pretrained(ENCODER, num_labels=1)
model.save_pretrained("first")
AutoTokenizer.from_pretrained(ENCODER).save_pretrained("first")
# The cluster delivers the weights. The rest travels with the code, since a trainer has no network.
for name in "config.json", "tokenizer.json":
    shutil.copy(f"first/{name}", "code")
