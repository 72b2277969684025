# Small rounds: an append-only log, fewer commits, and keys sent ahead

## The problem

`scenarios/small_rounds.toml` has 24 sites, a model of 4 kB and no training time, so it shows only what a round itself costs. The target was 2.5 times the versions a second of `875819e`, or about 22.
After [the first attempt](cheaper-rounds.md) we were slower than that commit. **The target is still missed.** A round now takes about as long as at `875819e`, although it does more, and the nodes write half as much.

## The figures

These are four runs of `wardround sim scenarios/small_rounds.toml --report r.json` for each program, in turn, on a quiet 32-core VM. Each run saves 60 versions.

| Program | Versions a second | Nodes' CPU time | Nodes' disk writes |
|---|---|---|---|
| `875819e` | 8.9, 9.3, 9.2, 8.9 | 22 s | 246 to 341 MB |
| Before these changes | 7.6, 6.4\*, 7.1, 7.6 | 28 to 31 s | 320 to 349 MB |
| After them, at `8aad3f9` | 9.1, 7.9\*, 7.3\*, 7.3\* | 21 to 25 s | 129 to 135 MB |
| The same, with a log line at each step | 8.8, 9.0, 8.3, 8.4 | 22 to 23 s | 133 MB |

\* In these runs each site used about one more second of CPU time, and the run took that much longer. Profiles of such runs show the proofs of a spot check, which follows one round in a hundred and so comes in 45% of the runs.
`875819e` has spot checks too, and happened to draw none here. Compare the runs without a star, or add `--set spot_check_rate=0`.

On an 8-core VM, with spot checks off and four runs each in turn, `875819e` made 9.6, 8.1, 8.6 and 8.7 versions a second, and the new code 9.7, 7.9, 9.1 and 9.3. The nodes wrote 340 to 394 MB, against 135 to 140 MB.
With six sites and a quorum of five the old commit is still ahead: 22.7 to 24.7, against 21.0 to 21.9. None of these figures includes the later change that checks each signature at one node only.

## Where the time goes now

The log lines give the time of each entry at one node, and of each step at the sites. These are the medians of the 32-core run that made 9.0 versions a second.

| Step | Ends after | Entries | At each site |
|---|---|---|---|
| Invitation heard, keys, committee | 15 ms | 6 | 0.6 ms of work and 2.2 ms of fsync |
| Deals, their files on two disks, cohort | 39 ms | 8 | 3.8 ms of work and 1.6 ms of fsync |
| Checking the cohort, masking, uploads, close | 67 ms | 7 | 5.2 ms of work, then masking, and 1.7 ms of fsync besides keeping the upload |
| Batches on disk, seal | 74 ms | 3 | |
| Confirmations, opening | 89 ms | 7 | 1.5 ms of work and 1.8 ms of fsync |
| Shares, unmasking, save | 104 ms | 7 | 1 ms of work |
| The next invitation | 107 ms | 1 | |

The target allows 45 ms. The sites' own work and fsyncs take about 20 ms, and privacy needs nearly all of them. The rest is a chain of commits, copies and requests, none of which is large.

**We had guessed that the disk made a commit slow, and that was wrong.** With a third of the pages written, a commit still takes 3 ms on 32 cores. With six sites on an 8-core VM, the same program needs 1.1 ms.
A commit passes through more than a dozen threads and sockets in a row, and we believe that waking an idle virtual core is what costs. The nodes' profile is flat: two fifths is the kernel, and no library has a tenth.
Reaching the target would take a protocol with fewer steps, or a node that keeps a small round on one thread.

## An append-only file for the log

The store keeps the log in memory and reads its file only at the start, so it never needed a tree. But `redb` wrote about ten pages for each commit.

| Option | Verdict |
|---|---|
| A write-ahead log library | We tried none, since those that we know open their own files. The tests of power loss and torn writes, and the deterministic simulation, reach a node's disk only through our `Disk`, so they would no longer cover the log. |
| Checksummed records alone | A file that was cut short, or damaged in the middle, would pass for one whose last write was torn. The node would then silently lose entries that it had acknowledged. |
| **Checksummed records, and a mark in the first page that says how much is durable** | Chosen (`51ca294b`). It writes two pages for a small commit. A bad record before the mark is damage, and the file is set aside as before. |

A node's own snapshot is now written once, with the purge. It used to be written when it was taken, and again with the purge.

Zeros are written ahead of the records, because on the 8-core VM a sync took 0.12 ms if the file did not grow and 0.26 ms if it did. Our first version wrote 256 kB of zeros in one call, and the nodes' writes rose from 334 to 737 MB.
Linux seems to cache such a write as one large page, and to count all of it at each later change. Written a page at a time, the zeros brought the figure to 134 MB.

## Fewer commits and wake-ups

These were measured together, and not one by one. With six sites on the 8-core VM, the median round fell from 52 to 40 ms.

- **A stage ends in the entry that brings its last answer** (`e76dea7f`). That saves three commits when every invited site answers. A retry still waits for the leader, which may have to leave sites out.
- **A site hears of a round's end together with the next invitation** (`0a14a235`). The node holds the first for at most a fifth of the declared round trip. That saves each site a poll and two fsyncs.
- **Rests of a few milliseconds are skipped** (`a0d02fd5`), between a node's batches and between the scheduler's looks.
- **Raft's tasks share one thread** (`b6605664`), and a small model is unmasked on one (`2bdd6afa`).

We did not change what a site syncs. Each of its four records in a round guards a rule, such as one committee or one upload, and their second copy guards against a flipped bit.
The leader's own sync already ran beside replication.

## Sending the next round's keys ahead

A round's set-up has two stages, keys and deals. We built the overlap of the first. It [came back later](few-commits.md), in the polls.

| Option | Verdict |
|---|---|
| Deal for the next round during this one | Not built. A site would hold two open write-ahead records, and would deal before it has seen the invitation. That is where the privacy argument lives. Even if the whole set-up were free, the rate would rise by only 1.6 times. |
| Put the next keys into a holder's confirmation | The log takes only as many confirmations as it needs, so some keys would always be missing. |
| Send the next keys beside the confirmation | Built, and removed again. It is the commit "set-up: send the next round's keys ahead in studies with short rounds". |

In the experiment, a site draws the next round's secrets when it joins a round, and they serve only that next round. If every invited site has sent its keys ahead, the invitation's entry also forms the committee.

| Versions a second on the 8-core VM, without spot checks | Without | With keys sent ahead, and a log line at each step |
|---|---|---|
| 24 sites | 9.7, 7.9, 9.1, 9.3 | 9.5, 6.8, 9.1, 9.7 |
| Six sites | 21.9, 21.1, 21.0, 21.2 | 23.4, 20.1, 22.4, 24.0 |

The log lines show that the stage of keys was gone. But the same messages were then sent beside the confirmations, and eight cores are busy with 24 sites. Six sites, which leave cores idle, gained about 7%.

Our first measurement, on 32 cores, was worthless. The simulator held each site's keys until their round had begun, so none arrived ahead, which only the log lines revealed. We did not measure the mended experiment on 32 cores, and did not run the tests on it.

That gain does not pay its price. Fresh keys are how a site shows that it is alive and willing, so a site that left after the seal would become a holder, and the round would wait longer for it. At real speed it gains nothing, because sites train during the set-up.
