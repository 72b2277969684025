# Opening the votes before the updates

## The problem

A round whose scales did not fit was repeated, and the leader found that out only by opening its sum. The retry rule always allows the same set again, so the leader then held two sums of nearly the same updates
under different bounds. An independent review showed what that reveals, with the real ledger and nobody misbehaving: one site's update grew fourfold and was clipped, the round was repeated,
and the difference of the two sums had a cosine of 1.000000 with that site's update.

## The options

| Option | Why not |
|---|---|
| Forbid opening the same set under other bounds | A small study has no other set, so every change of scale would stop it. |
| Save the clipped mean, and widen the next round | The saved step is then wrong whenever many sites' updates grow together. |
| Put the mask keys' shares in the confirmation too, so that the first pass never takes a step | The updates would stay safe. But a coordinator that showed holders different seals could collect one site's vote seed and all its neighbours' mask keys, and so read that site's votes. |
| **Give the votes a mask of their own, and open them first** | Chosen. It costs a third share in every parcel (160 bytes, from 112), one log entry, and one more exchange with the holders if a site is absent. |

The shares of the vote seeds do go with the confirmation. [The protocol](../spec/protocol.md#unmasking) says why that is safe, and `it_collects_a_victims_vote_seed_and_then_declares_it_absent` tries the attack.
Each release now names its secret, so a holder that sends the share of another secret is convicted. Before, it was treated as offline.

## Winning the time back

- The leader starts at the seal, and not at the last share. It loads the base model, and fetches and adds up the last 131,072 words of the batches, which for a small model are all of them.
  It strips the absent sites' masks from those while the holders answer the second pass.
- The rest of a large model is stripped once, after the last share, by all nodes as before. Stripping it in two steps would send every range to the leader twice. That was reasoned, and not measured.
- When no site is absent, a holder hears nothing between the seal and the second pass, so its poll is still held when that begins.
- A holder checks the `t` confirmations once for both passes, and checks signatures as a batch. On one core, 250 took 5.4 ms instead of 13.2, and 72 took 1.7 ms instead of 3.7.
- We looked for sleeps and polls between the seal and the next invitation, and found none on the path of a healthy round. In a profile of `time_boxed.toml`, applying the log took about 0.1 s of a node's CPU for a whole round.
  The rest of each step is the network, an fsync, and the holders' own work.

These are medians over the rounds of a run, in milliseconds, from the audit log's times. The machine's 32 cores had a load of 160 to 360 from other work, so each pair ran side by side, and only the two figures of a pair can be compared.
"Before" is commit `875819e`. "After" also [stores the batches before the seal](storing-before-the-seal.md), which is most of its longer time from the last upload to the seal.

| Scenario | Last upload to seal, before / after | Seal to save, before / after | Whole run in s, before / after |
|---|---|---|---|
| `time_boxed.toml` | 48 / 200 | 1,566 / 1,494 | 145.6 / 152.6 |
| | 79 / 182 | 993 / 912 | 104.9 / 107.0 |
| `small_rounds.toml` | 6 / 22 | 72 / 83 | 18.0 / 19.6 |
| | 5 / 18 | 66 / 70 | 15.6 / 18.0 |
| | 3 / 13 | 42 / 48 | 12.9 / 14.8 |

Later the load fell to between 50 and 90, and these ran one after the other:

| Scenario | Last upload to seal, before / after | Seal to save, before / after | Median round, before / after |
|---|---|---|---|
| `time_boxed.toml` | 20 / 98 | 364 / 467 | 3,714 / 3,857 |
| `small_rounds.toml` | 3 / 7 | 25 / 29 | 91 / 114 |
| | 3 / 6 | 23 / 26 | 85 / 90 |

A second pair of `time_boxed.toml` gave 563 / 702 from seal to save, but the load tripled during its second run.

So we did not win all the time back. Where cores are short, the cheaper checks and the earlier work pay for the second pass. Where they are not, a round of `time_boxed.toml` is about 0.1 s longer, or 3%,
because some site is always absent and the mask keys take one more exchange with the holders. With no site absent, the cost is one log entry.

### On an idle machine

These are whole runs in seconds on 32 cores that ran nothing else, three of each commit in turn, with `wardround sim scenarios/NAME.toml --report FILE`.
"After" is `5ceb537`, which has all of the new encoding.

| Scenario | `875819e` | After | Notes |
|---|---|---|---|
| `time_boxed.toml` | 77.6, 74.1, 74.3 | 77.0, 77.5, 76.8 | The median is 3.7% slower, which **misses** the aim of no slowdown. The nodes wrote 6.6 to 7.0 GB to disk, against 2.1 to 2.2. |
| `flat_out.toml` | 68.0 (one round lost), 31.9, 31.6 | 34.4, 35.1, 34.0 | About 8% slower. From the close to the saved version takes 1.10 to 1.16 s, against 0.87 to 0.91. An upload is 80.04 MB, against 80.03. |
| `hostile.toml` | 13.4, 13.6, 13.4 | 12.8, 13.2, 13.1 | Both lose two rounds. |
| `small_rounds.toml` | 6.8, 7.9, 7.1 | 6.8, 7.6, 7.7 | The ranges overlap. |

The extra writes are the batches that are now stored before the seal.

## What it does not cure

- A holder cannot check the leader's review, so a coordinator that lies can always ask for the second pass.
- The retry rule does not cover the votes. Two attempts that both end at their votes, and whose sets differ by one site, can show the coordinator that site's size classes.
- A round that is repeated after its second pass, as for a bad sum, has still opened its updates.
