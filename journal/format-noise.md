# Does the format's noise harm a model that is tuned in bfloat16?

**The problem.** Each site adds up to half a step of its number format to every value that moved, because [the sum's last digits would otherwise show one site's update](one-bound.md).
An independent review (U7) tuned BERT with pure bfloat16 weights, and found that this noise was 59% to 99% of the mean step. Nobody had measured whether the model suffers.

**The method.** [`bench/format_noise.py`](../bench/format_noise.py) tunes all 23M parameters of the pretrained all-MiniLM-L6-v2 to tell a noun's subject, one of 26, from its definition. The texts and labels are those of Princeton's WordNet 3.0.
Four sites have 8,000, 4,000, 2,500 and 1,500 records, with different mixes of subjects. Few sites are the hard case, since the noise averages out among many. In each of 20 rounds, a site takes four steps of a fresh AdamW on batches of 32.
The last version is scored on 4,000 held-out records. Each seed runs with plain averaging and with the noise, on the same batches. A difference is the mean over those pairs, with its standard error.

The first five rows apply the noise's rule in PyTorch. The sixth checks that imitation with the real agents and nodes of release 0.3.0. The loss starts near 3.26.

| Weights in bfloat16, with | Sites' rate | Seeds | Noise over the mean step | Plain accuracy | With noise, in points | Plain loss | With noise |
|---|---|---|---|---|---|---|---|
| A float32 file | 1e-4 | 4 | 58% | 56.10% | 0.00 ± 0.01 | 1.8094 | +0.0004 ± 0.0003 |
| A float32 file | 2e-5 | 3 | 98% | 25.48% | -0.02 ± 0.05 | 3.1837 | +0.0002 ± 0.0000 |
| A bfloat16 file | 1e-4 | 3 | 9% | 55.48% | +0.04 ± 0.06 | 1.8175 | +0.0004 ± 0.0004 |
| A float32 file and FedAvgM at 0.9 | 1e-4 | 4 | 46% | 61.23% | +0.04 ± 0.13 | 1.3553 | +0.0002 ± 0.0033 |
| A float32 file and FedAdam | 1e-4 | 3 | 49% | 42.67% | +0.02 ± 0.06 | 2.0019 | +0.0004 ± 0.0001 |
| The first row's first two seeds, in a real study | 1e-4 | 2 | | 54.83% | +0.01 ± 0.01 | 1.8148 | +0.0007 ± 0.0000 |

**The noise does not change the accuracy measurably.** The loss is higher in every row, so there is probably a real cost. It is at most 0.0007, and at worst about 0.3% of what the training gained.
The likely reason is that the noise in the mean is below half a step of bfloat16, and each site rounds the next version to bfloat16 when it loads it. That removes the noise, unless the mean lay near the middle between two numbers.

**Pure bfloat16 does harm the model, with or without us.** At the rate 2e-5, float32 weights under `torch.autocast` reached 36.0% and a loss of 2.858 with plain averaging, on the same three seeds. Pure bfloat16 reached 25.5% and 3.184, since it rounds small steps away.
So a large share of noise is a good sign of a number format that is too coarse for the training.

**The decision.** The noise stays as it is, since any less reopens the leak. `doctor` shows its share of one site's update, and from 5% on it recommends autocast. The guide does so too.
That share is not the table's: it is for one site and the first round, in which the update also holds the rounding of a float32 first model.

**A wrong guess.** We expected a server's momentum or FedAdam to add the noise up until it did harm. Neither did in 20 rounds.

**What this does not show.** It is one model and one task, with few seeds, and no run was trained to convergence. Five seeds were planned, and the queue was cut short to make time for the slow rate and the real study.
