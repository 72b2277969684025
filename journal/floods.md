# Floods and bad input

**The problem.** Every refusal must be in the audit log, so every refused request costs a replicated write, and anyone can cause one. A hostile
site is also a member, with the right to long polls, downloads and staging room. We went through `net`, `coordinator` and `site`, asking of each
size, queue and count who chooses it.

All figures are from debug builds on a 32-core machine that other work kept at a load of 150 to 570. Trust the counts, and not the times.

## The bounds

| Who chooses | What | Bound |
|---|---|---|
| anyone | connections | three pools, which do not displace each other: see `transport.md` |
| anyone | a body's size and pace | a limit for each route; 2 KiB/s, with 30 s of slack. A stranger's is never read |
| anyone | audit lines | at each node a burst of 64 and then two a second, for each member and for all strangers together. Requests in between share a line and its `count` |
| a site | the rounds that its refusals name | 8 waiting lines. Further requests are counted in a line for their reason, and get no verdict |
| a site | log entries that the ledger will refuse | the same pace again, **paid in advance**, and **no larger than an honest one** |
| a site | staging | one slot at each node, in 800 MiB that all share. One that **gains under 128 KiB in a second** moves to scratch when another waits |
| a member | downloads | **a piece at a time**; old versions come from disk, and **never enter the cache** |
| either end | lists with one-byte entries | **16 notices, and 10,000 places** |
| a node | a site's memory | replies of 64 MiB; **a model of the size in the charter** |
| a node | a site's disk | **16 receipts a round, whose line is at most 1 KiB** |
| a node | a site's CPU | polls **and offers** that are answered at once are not repeated at once |

What is in bold was missing.

## Refusals

`cargo test -p wardround --test floods -- --nocapture` runs 8 versions on three nodes, under 432 callers and 600 silent sockets. The callers are
strangers and two members, with endless bodies, a byte a second, noise, made-up rounds, forged keys, long polls and unread downloads.

| | Verdicts given | Lines: strangers, one member | Largest node's disk, memory |
|---|---|---|---|
| no pace (`PER_LINE` = 0), 36 s | 54,886 | 1,506 and 14,145 | 9 MB, 184 MB |
| as shipped, 38 s | 14,370 | 426 and 841 | 3 MB, 157 MB |

Making a caller wait for its line is what slows it down. Dropping refusals would have been simpler, and would break the promise.
A member that floods all of three nodes without a pause can still add 12 lines a second, about 130 MB a day. Revoking it halves that and does not
end it, since a revoked caller's refusals are audited too.

We took those 38 s for the flood's cost. Without the long polls the same run takes 11 s. A site that polls looks online, and when the quorum has
none to spare, each round waits up to 3 s for it. That wait is bounded, and is nothing beside ten minutes of training.

## Downloads

A response used to hold its whole file. The same test file asks 48 times for 16 versions of 16 MiB, and reads nothing.

| | The node's memory grows by |
|---|---|
| whole files | 209 MB |
| pieces, after checking one whole file at a time | 31 MB, but 137 MB on two cores |
| pieces, and hashed in pieces (as shipped) | 7, 14 and 13 MB on two cores |

The second looked right, as only one file was ever in memory. The likely cause is that each blocking thread's allocator kept its own.

## Fuzzing

`testing/fuzz` mutates what a real round sends and stores: as bytes, minding varints and lengths; as tokens; and as values, written as text, so that
every field is reached inside a valid encoding. What decodes goes on to the code that uses it: news to a real site at each stage, messages to
the ledger's screen. A panic fails, and so does memory out of proportion to the input. It is not guided by coverage, which needs a nightly compiler.

`WARDROUND_FUZZ_S=45 cargo test -p wardround-fuzz -p wardround-trainer -- --nocapture` ran 48 targets for 45 s each: 42.9 million inputs, of which 9.6
million were taken, and no failure. Values were then written as JSON; they are now RON, whose maps can have any key. The one-byte entries were found by reading, and fixed before it ran. The nodes' own Raft messages are not fuzzed.

## What is not bounded

- **CPU for handshakes and for good requests.** A member past its 64 connections pushes out its own oldest, and each new one costs a handshake. With 22
  senders at 200 requests a second each, no round failed, but versions took 13 to 25 s instead of under 2, and a node reached 650 MB. The senders shared
  the machine, so we cannot say how much of that is the nodes'. A flood of that kind is a job for the network in front.
- **A stalled download of the newest version** holds that version, once for all its readers, until the write times out after 75 s without progress.

Since then, [strangers and former members have a far slower pace](bugs/stranger-flood.md), and [handshakes have a bound](node-bounds.md#handshakes). A lying node could also make a site fetch 4 GiB, until the model's size went into the charter. Remembering the
first size seen would have needed no new format, but would leave each site's first download open to the lie.
