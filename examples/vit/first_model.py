"""Downloads the pretrained ViT-B, gives it a head for ten classes, and writes the folder `first`."""

import torch
from transformers import ViTForImageClassification

torch.manual_seed(0)
model = ViTForImageClassification.from_pretrained(
    "google/vit-base-patch16-224", num_labels=10, ignore_mismatched_sizes=True
)
# The study's tensors must have the names that the loaded model uses, and not the checkpoint's older ones.
model.save_pretrained("first", save_original_format=False)
