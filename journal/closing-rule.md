# When a round closes

**Problem.** Closing at Q left 27 of 400 sites out of all 20 versions of `long_tail.toml`. Waiting for more is dear: the same run took 5.6 times as long to count all but one.
[docs/long-tail.md](../docs/long-tail.md) has the figures.

## The rule

| Option | Why not |
|---|---|
| A fixed wait after the Q-th update, as in NVFlare | It is a time, so it is wrong whenever sites speed up or slow down; and it is paid in every round, whether or not anyone comes |
| A share of the invited, as in OpenFL | That is only a higher Q |
| Fit each site's speed from past rounds | Stragglers are cancelled at the close, so the times that matter are never seen. Closing at Q would teach it to close at Q |
| **A rate of exchange, against the arrivals of this round** | Chosen |

Only the last was built. One more site among `n` after `t` seconds is worth `inclusion · t / n` seconds, and the round stays open while updates come faster than that. It needs no history, so a new leader
is as good as the old, and it has no time constant.

A rate cannot see a rush that is still to come, and time-boxed trainers all arrive together. So the leader also learns one number across rounds: the share of the sites still out that arrive between 0.8 and 1.1
of the box. It starts at 1, since a round that closes early could never find out.

## Wrong guesses, in the order that `time_boxed.toml` showed them

| Change | Rural share of counted invitations (city: 0.91) |
|---|---|
| The rule alone. The cohort formed at 3.1 s of a 3 s box | 0.12, on a very busy machine |
| Shorter waits for keys and deals ([deadlines.md](deadlines.md)) | 0.80 |
| Sites allow for the *spread* of their upload times, as TCP does | 0.72: worse |
| Seat a full committee early, and wait out the box for sites that keep to it | 0.86; 0.84 in a later run |

We thought that the closing rule was the hard part, but set-up was: nobody can upload before the cohort forms. The third row was worse because punctual sites now came sooner, the rush thinned sooner, and
the rule rightly judged the last nine rural uploads not worth 0.4 s. But a site that has cut its training short to be in time is owed the rest of the box, so the last row waits for it.

## Partial work

FedNova scales each update by the inverse of the steps done. On real records it reached an AUROC of 0.80 in 48, 44 and 41 s against 40, 42 and 39 s for plain averaging, and ended no better. Presumably a
site that did one step of twenty then adds mostly noise. So partial work counts as it is, and the API has no option for it.

## Invitations

By turns. Inviting the least *counted* would fill each round with the slowest hundred, and push the Q-th arrival further into the tail without getting them counted.

## Gaps between rounds

Keys and deals run beside the download and the training, the next invitation follows the save at once, and a site that holds the version before fetches half the bytes ([compact-steps.md](compact-steps.md)). What is left is 0.7 s
from the last upload to the save, in `long_tail.toml`: two round trips to rural holders, and the checks. Dealing the next round's shares during this one would hide set-up entirely, but needs two open rounds at every
site; at real speed it would gain a second in ten minutes, so it was not built. Nor was fetching models while not invited.
