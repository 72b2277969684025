# The second review

After the fixes for the first review, an independent review attacked the code again. It had to write each finding as a test that failed.
Its repeats of the earlier attacks F1, F2, F3, F7, F8, F9 and F11 all failed. It made ten new findings.

| Finding | Outcome |
|---|---|
| A coordinator moves the rotation of the cluster key to the log's first line, and so denies every earlier receipt and export | [Fixed](#a-rotation-could-be-moved) |
| `approve` says that privacy holds even if the coordinator lies, but two rounds on one version give a site's exact update | [Still possible. Hospitals are now told, and the agent warns](#the-consent-text-promised-too-much) |
| One crafted round makes a long-lived Flower client submit zeros | [Fixed for Flower; other trainers must take care](#a-crafted-round-silenced-a-flower-client) |
| One invitation from a stolen node disables a site silently and for good | [The site now stops with evidence, and can return](#one-invitation-disabled-a-site) |
| An operator isolates a site by restoring a version and shortening the time box: cosine 0.999999 | [See below](#the-operator-the-retry-rule-and-the-cluster) |
| An operator isolates a site by restoring a version and revoking it with the two lightest sites: cosine 0.92 on the sepsis example | [See below](#the-operator-the-retry-rule-and-the-cluster) |
| One site stalls a small study for good by leaving after an opened sum | [See below](#the-operator-the-retry-rule-and-the-cluster) |
| `audit verify` misses a dropped `opened` line, and a backdated line | [See below](#the-operator-the-retry-rule-and-the-cluster) |
| Three `cluster move` commands to dead addresses stop the cluster | [See below](#the-operator-the-retry-rule-and-the-cluster) |
| A restored cluster forgets which nodes were removed | [See below](#the-operator-the-retry-rule-and-the-cluster) |

The options below were weighed on paper, and only the chosen ones were built.

## A rotation could be moved

The verifier set aside whatever an old key had signed for lines after its rotation, as a thief's work. But the coordinator chose where the rotation stood. With it on line 1, a log with no rounds verified against every true checkpoint.

| Option | Why not |
|---|---|
| Count all evidence, whatever key signed it | A thief with a retired kit could make the true log fail, with no way to check the rest. |
| The root signs the exact line of the rotation | The study would have to stand still during the trip to the offline machine. |
| **The root signs a recent checkpoint, the *anchor*, and evidence that disagrees fails unless the auditor waives it** | Chosen. It costs the operator one more command. |

Both halves are needed. The anchor protects the lines above it even from a waiver. The failure protects the lines between the anchor and the rotation, which matters because an operator could show the root an old checkpoint.

- The ledger keeps only the right edge of the tree, so the node that takes the request compares the anchor with its store. The log only grows, so the answer still holds when the entry is applied.
- The root also signs a rotation for each new node's kit, to carry the keys. With a made-up anchor, that one would have reopened the hole. It has none, and no log accepts it.
- Sites are not given the anchor. They already require each receipt to extend their earlier ones, whichever key signed them. A test now holds them to that.
- We had overlooked that a new cluster with an empty log has no checkpoint, until two existing tests failed. Accepting an empty export would let a failed export make a rotation that fits any log. So the log needs one line first.

## The consent text promised too much

The threat model admitted this attack, but the text that hospitals approve said the opposite. `approve`, the README and the guides now say what holds within one round, what a coordinator that lies can learn across rounds, and what many honest rounds reveal.

| Option | Why not |
|---|---|
| A site uploads at most a few times for each version | Two uploads are enough for the attack, and honest retries need more than one. Any cap could also stall a study for good. |
| Sites check the retry rule | They do not see which sums were opened, and a liar can call a nearly equal model the next version. |
| **Say so, and warn with a count at each repeated upload** | Chosen, until sites add noise. |

The count is kept on disk and goes by the model's hash, so neither a reboot nor a new version number resets it. A slightly changed model does, and the hospital's guide says so.
The review's test asked for the attack to fail, which we cannot give. It now asserts that the attack succeeds and that every site warns.

## A crafted round silenced a Flower client

Weights of 1e25 overflowed Adam's second moment, and the next update from a genuine model was exactly zero. The adapter now takes a function, builds a client for each task, and refuses a ready-made one. The sepsis trainers were not affected.

We considered having the agent protect every trainer:

| Option | Why not |
|---|---|
| Restart the trainer after a round that it trained for and that was not saved | A site knows only from the coordinator that a round was saved. A liar gives the next invitation a higher version number, and nothing restarts. Honest aborts would pay for a restart. |
| Restart the trainer after every task | This is sound for state in memory, but every hospital would load its records again in every round. It does not cover state on disk. |

So the agent does neither, and the data scientist's guide warns of it.

## One invitation disabled a site

A site never joins a round below one that it has joined, so that it never signs twice for one round. After an invitation to round 2^64 − 2 it waited for a later one, and true nodes had nothing to tell it.

| Option | Why not |
|---|---|
| Bound how far a round number may jump | A restore jumps by a million, and a new site has nothing to measure from. A jump within any such bound is as bad. |
| Let the site go back by itself | A lying coordinator could then make it sign twice for one round. |
| **A node that is up to date says that it is behind, and the site stops with evidence** | Chosen. `enrol accept-restore` then applies. |

The node checks at the end of a held poll, and confirms it with a majority, so a node that merely lags never says so. A site that only heard of the false round, without joining it, sets its cursor back and goes on.
The review's test expected the site to rejoin with no act by its staff. Ours expects the stop, and that the site rejoins after `accept-restore`.

## The operator, the retry rule and the cluster

What was done about the other six findings is yet to be recorded here.
