# Three changes that did not speed up a small round

`small_rounds.toml` should make 20 versions a second. **It makes about 10, as before.** The times are from a quiet machine with 32 virtual AMD EPYC cores and no IFMA, on which a sync takes 0.5 ms.

## Where the time goes

| Step | Ends after, in the median round |
|---|--:|
| The median site has checked the committee and sent its deal | 8 ms |
| The cohort is committed | 19 ms |
| The median site has checked the cohort and begun its upload | 28 ms, and 35 for the last |
| All proofs are made and verified, and the seal is committed | 61 ms |
| The confirmations are committed | 72 ms |
| The last shares are committed | 78 ms |
| The version is saved | 91 ms |

A site uses 29 ms of processor time a round, of which 10 are its proof, and the nodes use 230 ms. That is 0.93 s in all, so **the floor is 29 ms** if all cores were always busy, and 37 ms with the 16 syncs in a row. But sites and leader take turns, and neither has one large cost besides the proofs.

## What we tried

Each cell is the median round in three runs, with a switch as the only difference. The host grew slower during the third runs.

| Change | Median round, ms |
|---|---|
| None | 90, 94, 100 |
| A site prepares its prover while the cohort forms, if the statement has repeated. It does in 58 rounds of 60 | 99, 94, 101 |
| A holder does not verify its neighbours' dealings a second time | 99, 91, 98 |
| The leader verifies the next round's keys on several threads | 97, 91, 99 |
| All three | 92, 92, 100 |

We expected 7 ms in all, and **measured no gain**. The first change does shorten the uploads' stage by 4 ms. But it lengthens the cohort's by as much, probably because the provers then take cores from the leader and the last dealers. Sites with machines of their own might gain, which we have not measured.
The changes were measured only after the release's code was frozen, so they are in it. Remove them unless a run on separate machines shows a gain.

We did not move a holder's checks behind its proof, since its complaint of a dealer could then come after the seal. Reaching the target on one machine needs less arithmetic at the sites, and not another order.

## The syncs, without the start

A preloaded library logged each sync's file. We counted from the eleventh round to the third from last.

| In each round | `small_rounds` | `far_rounds`, with 10 ms more for each sync |
|---|--:|--:|
| The three nodes' logs | 30 | 30.4 |
| Their models | 6 | 6 |
| Compaction, audit lines and milestones, which go by the clock | 1.7 | 11.5 |
| **The nodes in all, against a target of 50** | **38** | **48** |
| A simulated site | 5 | 5 |

A site syncs when it joins, signs its upload, keeps that upload, gets its receipt and confirms. A real agent also syncs its record of used models, which makes six, against a target of four. Only four are in a row. Each guards a promise, so we kept them.

With those slow syncs at nodes and sites, `far_rounds` took 0.64 s in the median, 2.1 s in its first round and at most 1.2 s in any other, in one run. That meets the target of 3 s.

## Thousands of sites

We changed nothing for `fanout.toml`, and did not run it whole. With 450 sites and three rounds, the nodes wrote 494 MB: 205 MB of logs, 147 MB of batches and 133 MB of encrypted shares.
The shares are 160 bytes for each site and each of 304 holders, on two disks. For 3,000 sites that alone is about 880 MB, so **the target of 225 MB cannot be met** with a committee of that size and durable shares.
The profile of a test build had 21% in curve arithmetic, 18% in the kernel and 14% in the C library, so no one change would cut it to a third.
