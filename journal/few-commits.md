# A small round commits five times

Regressions and boosted trees need thousands of rounds. In `far_rounds.toml` each took 1.7 s, because every message was its own commit, and deals and batches first went to files on two disks.
[The protocol](../spec/protocol.md#small-rounds) describes what we built. The stages and the ledger's rules are as they were. One entry of the log now holds several ordinary commands, which the ledger judges one by one.

## The steps in a row

The round trips are counted from the code and from the simulator's record of requests. The syncs were counted with a preloaded library, in 16 rounds that include the start and the slower first round.

| For each round | Before | After |
|---|--:|--:|
| A site's round trips in a row | 7 | 4 |
| Round trips between replicas in a row | 35 | 6: five commits, and the version's files |
| Syncs of each file of a node's log | 34 | 8.6, and 5 once the study is quick |
| The nodes' syncs in all | 300 | 77 |
| Syncs in a row at the nodes | 45 | 12 |
| Records that a site syncs in a row | 5 | 4: joining, its upload's signature, the upload, and its confirmation |

A quick round has 30 syncs of the logs and 6 of the models. Compaction adds about 20 each second, so we calculate 47 for a round of half a second.

## What each change gains

**All times are from unoptimized builds on a busy machine, with one run of 16 rounds each.** We measured the changes in three groups, and never alone. The last column is calculated for sites at 80 ms and replicas at 30 ms, with all other changes in place.

| Change | Median round after it | By itself |
|---|--:|---|
| None | 1.83 s | |
| Sites talk to the leader | | One or two replica round trips in each of four stages |
| Keys go ahead | | 110 ms |
| The save carries the invitation | | 30 ms |
| Shares go in the log | | 30 ms, and 32 syncs |
| The leader gathers messages | 1.20 s | Little time, and over half of the log's syncs |
| Uploads are gathered, and their sum goes in the log | | 60 to 90 ms, and 27 syncs |
| The sum is opened with the confirmations | 0.84 s | 30 ms, and 6 syncs |
| An upload needs no offer | | 110 ms |
| The model comes with the invitation | | 110 ms, or 220 ms if training follows |
| [A commit takes one round trip](commit-path.md), and no longer two | 0.52 s | 150 ms |

`small_rounds.toml` made 13 versions a second, against a target of 20. Of its 72 ms, 27 were proving and verifying the uploads, and 12 were the confirmations. We then moved the holders' signatures out of the ledger's lock, and did not measure that.

## Other worlds

These ran four at a time, with six times as many busy threads as cores. The plain world was not run beside them. Times leave out training and the first round.

| World | Median | Slowest |
|---|--:|--:|
| All sites at 80 ms | 0.92 s | 1.5 s |
| The leader is killed once, and frozen once | 0.78 s | 2.8 s |
| Three reboots of a site, of which one costs a round | 0.82 s | 1.5 s |
| Each sync takes 10 ms more | 0.92 s | 1.5 s |
| A quorum of 8, and 14% drop out of each round | 0.94 s | 1.2 s |
| Five replicas 2 ms apart, and a time box declared as 60 s | 0.69 s | 1.3 s |
| Training takes 1 s, and is declared as 0.2 s | 0.59 s | 0.9 s |
| 30 sites and 24,000 parameters | 1.00 s | 1.3 s |

The last world's sum was just over the first limit for the log, so we raised that to 768 KiB.

## Choices, and wrong guesses

- **Keys ride on the polls.** [An earlier attempt](small-rounds.md#sending-the-next-rounds-keys-ahead) sent them as messages, which cost as much as it saved. A poll also shows that its site is alive, and a site that hangs up takes its key back.
- **The key that goes ahead is not on the site's disk.** If it were, a folder from before the round could be made to confirm a second seal.
- **The leader holds no answer once the log has a quorum.** Its scheduler could otherwise end the stage without the sites that it holds.
- **An answer to a message carries no news.** A site's next poll leaves with its message, and the record shows both answered within a millisecond.
- **A small model has no compact step.** We first enclosed only steps, and gained nothing. Sites asked for the step, were refused, and then asked for the file.
- **A sum in the log needs its own hash.** Without one, the test that flips a bit in each batch that a node reads never finished.
- **The last shares are still committed before the version is made.** Merging those two would save one more round trip, but the replicas unmask from their own ledgers.

## Thousands of sites

The targets were a third of the nodes' writes and processor time in `fanout.toml`. **Both are missed.** One round of 2,000 sites wrote 510 to 980 MB and took 60 to 107 s, depending on the machine's load.
The encrypted shares alone were 170 MB on two disks, since the committee has grown. A profile found about a quarter of the time in curve arithmetic, a quarter in the kernel, and no other large part.

We made two changes, and could not tell either from that noise.

- Each node commits its holders' answers a megabyte at a time, and drops those that are no longer needed. That should save up to 90 MB.
- A node begins a new sum once the commitments in its last are half as long as the words. We guessed that those were most of the writes. Afterwards the batches were 57 MB, and we calculate about 120 MB without the change.

## Changed tests

- `a_node_that_cannot_write_shares_stops_as_for_any_other_failed_write` sets `invite = 61`, since a quick study writes no files of shares. Its sites and its fault are the same.
- `test_system_calls.py` asks for synced batch files only in the rounds of the first version. Later sums are in the entry that accepts them, whose syncs it checks as before.
- The deterministic simulation's check of a batch's copies passes over a batch that is in its entry.
- That simulation hides the leader from the sites in a third of its seeds, and until a script has struck a slow batch. One of twelve seeds of `CutOffLastBatch` had no batch at a follower otherwise, so its fault never struck.
- The simulator's moment `before_keys` strikes before the deal of a site whose keys went ahead. Hostile sites in both simulators always offer their uploads first.
- The test of binding lists `leader` and `model` as harmless. The site's state machine reads only `leader`, to draw its next share key.

**A second reader** has [judged these](attacking-the-streamed-round.md#the-changed-tests), and named two gaps. The episode `uploads-without-an-offer` has since closed one. The test of binding still does not watch the keys that go ahead.

## A simulated cheat forgot its update

A test of boosted updates failed because its attack never took place, in 8 of 16 runs of that scenario. A site that moves to the leader can hear its invitation twice. The simulator then began its part again, and dropped the update from which it forges.
It now begins a part once in a round. The test is unchanged.
