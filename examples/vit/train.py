"""One site's trainer, which tunes the whole network."""

import sys

from transformers import ViTConfig, ViTForImageClassification

import wardround
from recipe import SIZES, train

site = int(sys.argv[1])
model = ViTForImageClassification(ViTConfig.from_pretrained("first"))

for task in wardround.connect(samples=SIZES[site]):
    model.load_state_dict(task.state_dict(model))
    train(model, site, task.version)
    task.submit(model.state_dict())
