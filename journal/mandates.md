# A mandate for a study lead

## The problem

Every study needed the offline root: three steps there, and an approval at each hospital even if only a learning rate had changed. The data scientist had no role, since a reader sees no metrics and an operator sees everything. FLARE and Flower start a job with one command.

## How a lead's charter is verified

| Option | Result |
|---|---|
| Mandates are entries of the log, and a charter names one | Sites and `audit verify` would each need a second lookup, and a restore could lose the entry. Not built. |
| Each place that verifies a charter calls a new function | There are over a dozen, and one that was missed would refuse leads or skip the limits. Not built. |
| **The charter carries the signed mandate and the lead's membership, and `Statement::signer` follows the chain** | Every existing `verify(root)` checks the chain and the limits, with no change. A charter beyond its mandate does not verify anywhere. It adds two signatures and the list of sites to each invitation of such a study. |

The mandate names the lead and not her key, so a renewed kit keeps it. Revoking the lead is the existing revocation of staff, which already outlasts a restore through the nodes' kits. A separate revocation of one mandate would have needed that machinery again, so there is none. The price is that a revoked lead needs a new name.

## What several studies could show

The first design only bounded the sites and the quorum. That is unsafe. The rule against two studies on one model is passed by changing one bit, and the lead chooses her first models. So she could run two studies on nearly one model, and subtract their steps:

| She varies | She gets | Now |
|---|---|---|
| `sites`, by one hospital | That hospital's update | A study has whole teams of the mandate |
| `max_samples`, or the samples that her code declares | The update of the one hospital above the cap | The mandate has the weights |
| Who is online when the teams form, with `max_wait_s` | Sums over two cuts, which can be solved for most sites | The mandate has the teams |
| `clip_norm` | The one update that is clipped in only one study | The mandate has the clipping |
| `[privacy]` with an epsilon of 10,000 | Teams of one with next to no noise | Noise is all or nothing for a mandate, and has a total |
| `shown_sites` | A team's figures less two of its sites | Only the root signs those |
| `local_from` | Another study's local tensors, for her code | Only her own studies' |
| Another study's digest in `[trainer]` | That code, from the nodes | She must have sent the archive herself |
| A name | Whether another's study has it, or that study's approval and rules at a hospital | Her names begin with her own |
| The time box, a setting or a crafted model | What affects one hospital alone | **Open**, and stated to each hospital. `least_training_s` limits the first, and only noise bounds the rest. |

We first meant later studies to inherit the teams of her first. Two studies that start together, and latecomers, each form teams by themselves, so that needed a team record shared between studies, and a hospital could not check it against anything signed. With the teams in the mandate, each site compares its invitation with the root's signature. The price is that the root must know the weights, and that they do not follow the samples.

## Totals

A study claims its whole `max_rounds` and epsilon when it starts. Counting what it really used would be kinder, but a stopped study can be started again, and a hospital cannot check the coordinator's word that it will not be. The nodes, each hospital and `audit verify` use one type for this, `Claims`. A test restores the cluster from before her studies, and the hospital still refuses the next one.

## What went wrong on the way

- A study whose mandate had expired stayed open while nothing was logged, because the ledger learns the time only from entries. The leader now proposes a checkpoint.
- A lead's own export did not verify with her kit, which allowed no withheld lines.
- For five seconds after an approval, `status` still said that the hospital had not approved. The agent now reports when it starts a study.
- The tutorial first kept two of MiniLM's six layers, to be cheap. Its loss stayed at 0.68, whichever part was trained. With all six and only the classifier, it falls from 0.69 to 0.35 in two rounds. Its AUROC was withheld for 300 blurred records, so it reports the accuracy.

## Measured

The tutorial's test, with a debug build, six hospitals and MiniLM (90 MB) on a busy machine of 32 cores, in one run: the first version was saved 10.5 s after the last approval. The last hospital's trainer took 7.4 s of that to start, which includes importing PyTorch and Transformers. Downloading, training and uploading took 2.4 s, and all else 0.7 s. A run on four cores took 15.8 s.
The aim was the training and 10 s. The first run met it even if the trainer's start does not count as training. The run on four cores, where six trainers start at once, can have met it only if that counts, and was not broken down. No release build was timed.

## Not built

The dashboard and `roster list` are closed to a lead. An agent without `--all` approves nothing by itself. The deterministic simulation has the lead's orders, but its hospitals approve directly, so only the tests with real processes cover an agent's own approvals.
