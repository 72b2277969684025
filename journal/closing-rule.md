# When a round closes

There have been two rules. [The second](#the-second-rule-the-time-box-is-a-promise) is the one in use, and the sections before it describe the first.

**Problem.** Closing at Q left 27 of 400 sites out of all 20 versions of `long_tail.toml`. Waiting for more is dear: the same run took 5.6 times as long to count all but one.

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

## The second rule: the time box is a promise

**The problem.** The first rule counted sites and not records, and closed long before the box ended. An independent review trained real models with it, and found that the largest hospitals, which train longest, were left out.
So the rounds looked fast and the model was worse. Our own scenarios could not show that, because no figure told how many records were counted.

Now a round stays open for the whole box while any site is at work. [One page](../spec/scheduling.md) has the rules. These are the review's two studies, one run each, on a busy machine:

| Study | At `7d6f251` | With the second rule | Plain federated averaging |
|---|---|---|---|
| A ResNet on handwritten digits, with 20 sites and a quorum of 16 | Accuracy 0.955 (the review got 0.903). Four sites were counted at most once in 25 versions. | 0.975, with every site in every version | 0.983 |
| ICU records, with five sites and a quorum of 4 | AUROC 0.660. The site with 74% of the records was never counted. | 0.747, with every site in every version | 0.747 |

The ResNet's remaining gap is three of 400 test images. Its steps were within 1e-3 of the plain mean.

### What to wait for after the box

We compared rules on paper first, with `python bench/closing_rules.py`, over 1,000 rounds of each world. A cell gives the length of a round beside closing at the quorum, and the share of the records that was counted.
In `one_giant`, one of 30 hospitals has about 43% of the records. In `queue`, the trainers keep to the box and their uploads queue at the nodes.

| Rule | `long_tail` | `larkspur` | `big_hospitals` | `brief_dropouts` | `one_giant` | `queue` |
|---|---|---|---|---|---|---|
| Close at the quorum | 1.000, 0.487 | 1.000, 0.570 | 1.000, 0.350 | 1.000, 0.795 | 1.000, 0.267 | 1.000, 0.669 |
| A. Close when the box ends | 1.000, 0.487 | 1.000, 0.570 | 1.002, 0.351 | 1.001, 0.796 | 1.002, 0.268 | 1.000, 0.669 |
| B. Wait for everyone, up to ten times as long | 8.918, 0.964 | 8.172, 0.978 | 1.562, 1.000 | 1.560, 1.000 | 3.662, 0.997 | 1.092, 1.000 |
| C. Wait for 90% of the records | 4.710, 0.913 | 3.447, 0.917 | 1.543, 0.994 | 1.360, 0.978 | 3.341, 0.968 | 1.075, 0.906 |
| D. Wait only for a site with 30% of the records | 1.000, 0.487 | 1.000, 0.570 | 1.438, 0.877 | 1.100, 0.870 | 3.266, 0.954 | 1.000, 0.669 |
| E. Each arrival starts a wait that an average site at work is worth | 1.025, 0.496 | 1.016, 0.576 | 1.499, 0.937 | 1.165, 0.894 | 2.396, 0.685 | 1.012, 0.839 |
| F. D and E, and all finished trainings count together | 1.157, 0.547 | 1.077, 0.608 | 1.529, 0.972 | 1.208, 0.921 | 3.318, 0.960 | 1.092, 1.000 |
| G. Like F, but late records add to one budget of time | 1.114, 0.528 | 1.073, 0.603 | 1.557, 0.995 | 1.234, 0.925 | 3.580, 0.989 | 1.092, 1.000 |
| H. D and E, the largest upload under way, and those that kept to the box together | 1.047, 0.509 | 1.029, 0.589 | 1.529, 0.972 | 1.207, 0.920 | 3.318, 0.960 | 1.092, 1.000 |
| I. Like J, but a site that is still training counts half | 1.037, 0.506 | 1.024, 0.587 | 1.495, 0.943 | 1.167, 0.909 | 3.293, 0.958 | 1.092, 1.000 |
| J. K, and the largest upload under way | 1.047, 0.509 | 1.029, 0.589 | 1.529, 0.972 | 1.208, 0.921 | 3.318, 0.960 | 1.092, 1.000 |
| **K. D and E, and finished trainings together, times their share of the sites at work** | 1.027, 0.499 | 1.017, 0.580 | 1.529, 0.971 | 1.204, 0.917 | 3.318, 0.960 | 1.092, 1.000 |

- A, D and E each leave out about a third of the records, or more, in a world where they could have been counted. B and C let the slowest sites set the pace of a large study.
- **F was built first** (`48aa196`), and real processes showed its flaw. A long tail always has a few uploads under way, and sites that dropped out in mid-upload count as online for some seconds more. So each arrival bought time for the next.
  `long_tail.toml` took 209 s in place of 162 s, and counted 0.57 of the records in place of 0.48, which is 7% fewer in an hour.
- H needs to remember who had finished when the box ended, and would not wait for a thin link whose trainer had only just had its least time.
- I gives up records in `big_hospitals` to save 3% of the time in `brief_dropouts`.
- **J was built next** (`c6b0791`). It counts no more records in an hour than K, and has one more term, so `73e8a37` removed that.

The threshold of 30% in D is a cliff, and a judgement. Without it, `one_giant` counts 0.69 of its records. At 20%, the largest site of `larkspur` would sometimes set the pace of 300 others.

### The set-up was the hard part again

We expected the rule above to decide `time_boxed.toml`. But its rural sites need most of the box to upload, and nobody can upload before the cohort forms.
These runs are of a copy with a quarter of the sites, on 8-core virtual machines. At `7d6f251` it took 75 to 78 s, and counted 0.86 to 0.91 of the rural invitations, of a possible 0.92.

| Change | Seconds | Rural share |
|---|---|---|
| [The open cohort](open-cohort.md), as first built | 96 | 0.84 |
| Rule J, and no silence after half of the box (`9a75d61`) | 85 | 0.77 |
| The same with [the new encoding](one-bound.md), which doubles a small model's upload | 96 | 0.42 |
| Stragglers do not renew the wait for silent sites, which get a quarter of the box (`24477ee`) | 89, 90 | 0.73, 0.77 |
| The speed test may finish (`359bc51`) | 87, 93, 94 | 0.82, 0.85, 0.86 |
| Rule K | 89, 90, 91 | 0.84, 0.80, 0.86 |

Some invited site has always just dropped out, and still counts as online. The leader waited for it until the others' keys had stopped coming, and again for their deals, and each straggler renewed that wait.
The second row was a wrong guess: we mended the wait for deals, and the time was going in the wait for keys. Now both last as long again as the quorum took, so a busy machine still stretches them.

A few rural sites then still missed every round. An agent gave up its speed test after 5% of the box, which was 150 ms, so it never learned that its uplink was thin, and trained until the box ended.

### The targets

Three runs of `73e8a37` and of `7d6f251`, whose simulator was given `records_counted` and the dropouts' `duration_s`. The command is `wardround sim scenarios/NAME.toml --report R.json`.
`larkspur` and `time_boxed` alternated on 32 cores. The others ran on three 8-core virtual machines, where up to three small scenarios shared a machine.

| Scenario | Target | `7d6f251` | `73e8a37` | |
|---|---|---|---|---|
| `big_hospitals` | 0.9 of the records, and 0.8 for each of the three heaviest, in 90 s | 0.31, and 0.08 to 0.17, in 67 s | 0.977 to 0.998, and 0.92 to 1, in 85.2 to 85.6 s | met |
| `short_outages` | No abort, and no training lost | 2 aborts, in 135 s | None, in 125 to 126 s | met |
| `blinking_links` | 95% of the sites in every round | 40 of 50 | 50 of 50 | met |
| | No longer than without the outages | 161.6, 161.2, 161.6 s against 161.4, 161.1, 161.3 | 163.6, 163.4, 163.9 s against 163.5, 163.6, 164.1 | met |
| `brief_dropouts` | No abort | 1 | 0 | met |
| | 1.5 times the ideal | 1.60 to 1.61, with 0.87 of the records | 1.67, 1.69, 1.71, with 0.92 to 0.93 | **missed** |
| `long_tail` | 0.9 of the versions an hour | 457, 423, 377 | 405, 376, 386, or 0.89, 0.89, 1.03 | **missed** in two runs |
| | No lower a product with the records | 211, 200, 182 | 209, 192, 204 | **missed** in two runs |
| | No region counted less | City 0.68 to 0.69; rural 0.646, 0.637, 0.635 | 0.70 to 0.71; 0.640, 0.647, 0.647 | met in two runs |
| `time_boxed` | 0.9 of the versions an hour | 929, 932, 868 | 706, 687, 750, or 0.76, 0.74, 0.86 | **missed** |
| | No lower a product with the records | 906, 909, 830 | 700, 681, 742 | **missed** |
| | No region counted less | City 0.91 to 0.92; rural 0.85, 0.86, 0.77 | 0.92; 0.88, 0.89, 0.88 | met |
| `larkspur` | 1.3 times the ideal, with more records | 1.30, 1.28, 1.31, with 0.57, 0.56, 0.58 | 1.72, 1.63, 1.65, with 0.61, 0.63, 0.60 | **missed** |
| | 1.2 when it closes at the quorum | | 1.56, 1.66, 1.65 | **missed** |

- **`brief_dropouts`** takes 1.56 times its ideal even when it closes at the quorum, and then counts 0.85 of the records. Its ideal is 99 s. Two power cuts cost 6 s, and three rounds that lack a quorum until a site returns cost about 12 s.
  Each of the 40 rounds spends about 0.7 s on messages and on saving. Waiting for more records costs the remaining 12 s, and we kept it.
- **`time_boxed` and `long_tail`** pay for the doubled upload. A rural site now needs 2 s to send it, and cannot begin before the cohort has formed, over a second into a box of 3 s. The round could be on time only by leaving the rural sites out.
  In `long_tail`, closing at the quorum saves 420 versions an hour on the machine where `7d6f251` saved 457, so rule K costs only about 4%.
- **`larkspur`** had found a fault that is not in the closing rule. Its downloads took 4.4 to 7.8 s in place of 1.5 to 1.9 s, with idle cores, because every piece of every download had begun to pass through one lock for its study.
  Pieces now skip that lock while the link has room. With a quarter of the sites and one node on 8 cores, that took a download from 1.8 or 1.9 s to 0.9 or 1.0 s, in one run each.
  **At full size, `3916070` then took [1.37, 1.32 and 1.32 times the ideal](benchmark-runs.md#later-runs)**, which still misses 1.3.
  Closing at the quorum has not been timed since. One such run before the lock and the new encoding took 1.31 times the ideal, so we expect 1.2 to be missed.
  It would need a round's downloads, last upload and save to take 2.6 s together, and they take about 4 s when 300 sites share the machine.

**What serving real outages costs.** The dropouts of `small_consortium.toml` stay away until their attempt ends, which rewards an early abort. It now takes 376 s in place of 178 s, because two of its rounds wait out an outage that never ends.
