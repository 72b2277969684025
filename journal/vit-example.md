# A whole pretrained model as an example

We needed a model of about 100M parameters that a user can tune without a GPU or an account.

| Choice | Why |
|---|---|
| ViT-B, and not BERT-base | Real labelled images come with scikit-learn, so only the model is downloaded |
| Images of 48 pixels | Ten tokens in place of 197 let a round end in about 45 s with one thread for each trainer |
| A fixed order of batches | Plain averaging then repeats the same training, and only the averaging differs |

The first pair of runs used commit `3bd1b6a3` and no fault. Their losses were 0.188 at precision 0.001 and 0.199 at 0.1, against 0.186 for plain averaging, which looked like a small price for the coarser step.
The second pair used `4d2c83db`, with the leader killed after version 1, and gave 0.215 and 0.165. So the first reading was chance. We take the spread to come from training, which magnifies the random rounding, but we did not compare these runs' steps with the true means.

Ordinary AdamW did not set off the guard against tensors of few values here, with 8 to 20 steps in a round.
