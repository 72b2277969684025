"""Prints made-up triage notes for one hospital as CSV. The argument is the hospital's name."""

import csv
import random
import sys

SEPTIC = [
    "fever and rigors",
    "confused since morning",
    "low blood pressure",
    "rapid breathing",
    "mottled skin",
]
OTHER = ["twisted ankle", "mild headache", "routine check", "itchy rash", "back pain after lifting"]

draw, table = random.Random(sys.argv[1]), csv.writer(sys.stdout)
table.writerow(["note", "sepsis"])
for _ in range(200):
    has_sepsis = draw.random() < 0.4
    signs = [draw.choice(SEPTIC if draw.random() < (0.8 if has_sepsis else 0.2) else OTHER) for _ in range(3)]
    table.writerow([", ".join(signs), int(has_sepsis)])
