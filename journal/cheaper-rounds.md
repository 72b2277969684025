# A cheaper round for small models

## The problem

With a small model, a round's cost is its control traffic. An independent review of `7d6f251` named three causes. Waiting sites polled every 400 ms. Every encrypted share went through the Raft log and its snapshots.
And a round is more than ten steps in a row through the log. The targets, against `875819e`, were 2.5 times the versions a second in `small_rounds.toml`, and in `fanout.toml` a third of the nodes' CPU time and a fifth of their disk writes.

**All three were missed.** This file, and [a later one](small-rounds.md), say what was built, where the cost now is, and what it would take.

## Where a small round's time goes

We logged the time of each entry at one node, and of each step at the sites. These are the medians of the middle one of three runs of `small_rounds.toml`, with 24 sites on a quiet 32-core machine.

| Step | Ends after | Of which at each site |
|---|---|---|
| Invitation, keys, committee | 21 ms | 2 ms of fsync |
| Deals, their file on two disks, cohort | 52 ms | 4 ms of cryptography and 2 ms of fsync |
| Masking, uploads, batches | 81 ms | 5 ms of cryptography and 2 ms of fsync, besides keeping the upload |
| Close, batches on disk, seal | 90 ms | |
| Confirmations, opening | 110 ms | 1 ms of cryptography and 2 ms of fsync |
| Shares, unmasking, the model on two disks, save | 130 ms | 1 ms of cryptography |
| The next invitation | 133 ms | 3 ms of fsync |

No step stands out. One commit takes about 3 ms, and a round needs about fourteen in a row. The nodes' profile is as flat: a third is the kernel waking threads, and no library has more than an eighth.

## Encrypted shares beside the log

| Option | Verdict |
|---|---|
| Keep them only in memory, or only at the holders | It writes nothing. But a dealer that has vanished cannot deal again, so a power cut would lose a round that survives it today. |
| Let the Raft layer store large entries apart | The log would still copy them to every node's disk, and the ledger would still need them while applying. |
| Use the model store | It copies each file to every replica in the end, and has no group commit. |
| **Files of their own on two disks of three, named in the log by hash** | Chosen. The node that receives some deals writes one file for all of them. The node that proposes a holder's release checks it against those files, so applying an entry needs no file. |

Snapshots no longer hold shares, which matters most with [several studies](../docs/studies.md): a small study's compaction does not rewrite a large one's shares.

**We expected this to cut the disk writes, and it did not.** At `875819e` the nodes wrote 840 MB in the three rounds of `fanout.toml`, at `7d6f251` 3,900 MB by the review's count, and now 980 MB.
The shares alone are 61 MB a round on two disks, or 366 MB, so a fifth of 840 MB cannot be reached while they survive a power cut. Most of the rest is the log, which still holds the dealings, each upload's projections and the released shares.
A trace of `small_rounds.toml` showed that `redb` writes about ten pages for each commit, and that the log was 91% of the bytes. An append-only file would write one or two pages. It [has since replaced `redb`](small-rounds.md#an-append-only-file-for-the-log).

## Heartbeats in place of polls

A site wants a sign of life every 400 ms in short rounds, so that it leaves a frozen node about when the next leader is elected.

| Option | Verdict |
|---|---|
| Longer polls for everyone | A frozen node would hold a third of the sites for as long as the poll. |
| One stream for the whole study, by HTTP/2 or WebSocket | The node also needs to hear from the site, to know that it is online and how far it has got. So the site would have to send as often as it polls, over a second protocol. |
| **Keep the reply to a poll open, and send one byte as the sign of life** | Chosen. News still ends the reply at once. A node lengthens polls only as far as it needs to answer about 400 idle ones a second. |

The cost is that a site which goes silent counts as online until its poll ends: 3 s at 4,000 sites, and 8 s at 10,000. Small studies, in which each site is worth waiting for, get no heartbeats and so pay nothing.
On an overloaded 8-core VM, polls of 5 s lowered the nodes' CPU time in `fanout.toml` from 246 s to 196 s, in one run each. So polls were about a fifth of it, and not most of it as we had guessed.

## Smaller changes

- **Proposals gather while an entry is being committed.** A burst of 24 messages took 15 to 18 entries, and now takes 6. That is Nagle's algorithm, with a limit of a tenth of the declared round trip.
- **Sites check the committee's and the cohort's signatures in batches**, and Merkle proofs are read off the tree without hashing. Sites' CPU time in `fanout.toml` is 0.08 s a round, against 0.09 s at `875819e`.
- **mimalloc for small blocks lost.** The nodes' CPU time in `fanout.toml` was 169, 155 and 159 s with it, and 203, 188 and 173 s without. Small rounds gained nothing, and a small node took 94 MB in place of 60.
  That did not pay for a library in C and more unsafe code. It is the commit "allocator: take small blocks from mimalloc", which the next one removes.

## The figures

Three runs each, in turn, on a quiet 32-core machine, before the encoding of small models grew to two words. Run them with `make bench BENCH="--only small_rounds fanout --against OLD/wardround"`.

| | `875819e` | Now | Target |
|---|---|---|---|
| `small_rounds.toml`, versions a second | 8.9, 9.2, 8.7 | 6.5, 8.0, 8.1 | 22 |
| `fanout.toml`, nodes' CPU time | 191, 122, 122 s | 203, 188, 173 s | 41 s |
| `fanout.toml`, nodes' disk writes | 840, 838, 859 MB | 977, 1,011, 984 MB | 168 MB |
| `fanout.toml`, time | 45, 34, 34 s | 57, 54, 53 s | |

A round now does more than at `875819e`. It opens the size histograms in a pass of their own, puts its batches on disk before the seal, and keeps each site's upload on that site's disk.
In `fanout.toml` it also [waits for the sites that are at work](../spec/scheduling.md), and so counts about 2,700 of them where the quorum is 2,000.

We ran `fanout.toml` three more times on the code of `0821c1c`, on a quiet 32-core machine but with no older build beside it. It took 40, 41 and 45 s, with 155, 144 and 163 s of the nodes' CPU time and 953 to 997 MB of writes.
There was no election, and rounds counted 2,150 to 2,390 sites. Three runs that shared the machine with a build took 38, 53 and 42 s.

## A second attempt at small rounds

[Its own file](small-rounds.md) covers what followed: an append-only log, fewer commits in a row, and an experiment in overlapping the next round's set-up.

## A stall that the seeds found

One seed in 3,400 lost two disks a few seconds apart, and with them a file of shares. Holders' polls then failed for ever, and the round waited for sites that seemed to be at work. Two rules were missing.
A restarted node now counts as ready only once it has written the files that are short of disks. And a leader that cannot get a file for the abort timeout aborts the round as `shares_lost`, which the script `lost-shares` plays.
