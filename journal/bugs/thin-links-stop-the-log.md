# Thin links between replicas stopped the whole cluster

**This bug is fixed,** with the limit that is stated at the end.

**How it showed.** A stress test (ST2) ran a quick study of 60,000 parameters on five replicas, and then limited each replica's link to 2 Mbit/s. Release 0.5.0 saved nothing more, `study abort-round` failed, and a second study of 24 parameters stood still too. With links that were thin from the start, rounds took about 50 s.
We saw the same again before we changed anything: no version in 100 s, and three elections.

**The cause.** A quick study's sum travels in a log entry. This one has 500 kB, so the leader needs 8 s of its link for four followers. Four things then fed each other.

1. An append was given up 3 s after the connection had taken its last piece. But the kernel takes all 500 kB at once, so that was 3 s after it began. The kernel went on sending the abandoned copy, beside the next.
2. The appends behind it could not be answered either. They timed out, which ended the stream, and Raft sent all of it again.
3. The leader's entry waited, so it stepped aside. Its successor sent the same entries again, and the batch's maker proposed another copy.
4. A study is quick by its saved rounds, so one that saved nothing stayed quick.

## The changes, and what each gains

The figures are single runs on real processes, of unoptimized builds on a shared machine.

| Build | The study's next rounds | Elections | Versions of the small study |
|---|---|--:|--:|
| 0.5.0 | None in 100 s | 3 | 1 |
| A: progress, and timeouts that wait their turn | **None in 200 s** | 12 | 0 |
| A and B: a late round leaves the log | 72 and 64 s | 0 | 11 in 200 s |
| A, C and D, without B | 85 s, and no second in 150 s | 2 | 3 in 150 s |
| A to D | 68 and 43 s | 0 | 13 in 150 s |
| **A to E** | **51, 46 and 55 s** | 0 | 11 in 200 s |
| Its control, thin from the start | 50, 53, 56 and 40 s | 0 | 13 in 200 s |

The goal was half the control's pace, and it is now about the same. The small study trains for 6 s. Under teams its first round waits a minute for other sites, so the rows with 200 s include that wait.
With only the links between the replicas thin, rounds took 25 to 33 s, the small study saved 15 versions in 200 s, and `abort-round` took 1.9 s. Three replicas took 36 to 42 s a round, with one election that we did not look into.

**A. The receiver reports progress.** A request of 8 KiB or more asks for the heartbeats that commands already use. The peer sends one a second while the body arrives, and gives up if it stops for 5 s. A heartbeat that meets a closed socket also makes the sender's kernel drop the abandoned bytes.
An append's timeout begins only when the one before it is answered, and a follower holds it for as long as it hears that leader. A former leader's appends end with its term.

**B. A round stops using the log** once it is 2 s later than the study's usual round. Its shares and sums are then copied beside the log, to two peers of five where the log sends to four.

**C. A sum is proposed once, and a leader does not step aside while its entries move.** After a failed proposal, that round's sums go beside the log.

**D. Five replicas send half as many echoes.** Each node sent 16 KiB to each peer every second, and got as much back. Among five that is 130 kB/s before the handshakes, and so half of such a link. With A and B, the control's rounds took 50 to 55 s, and with D 42 to 51 s.

**E. Only the leader puts a sum in the log.** In the deterministic simulation, three nodes proposed a sum each just as the links became thin, and the log was held for 55 s. With only the leader's it was 18 s. A quick study's sites are at the leader anyway.

## Wrong guesses, and what we did not build

- We expected A to be the fix, as [the earlier note](rare-stalls-of-replicas.md) had. By itself it cured nothing, because every leader stepped aside before its entries had arrived. B is what ends the stall in this test: the uploads are slow too, so the round is late before it has a sum. A and C matter when the links thin after the upload, or only between the replicas.
- A timeout that grows faster with the bytes only moves the limit, and makes a dead connection slower to find.
- Cutting a long append into pieces, each with its own answer, would resume too. But it costs fast links a round trip for each window of pieces.
- We kept the rule for being quick. It ends by itself after two slow rounds, and B covers those.

## The limit

The log is one queue. A sum that was proposed just before the links became thin still holds the other studies until it has crossed them. That is one sum of each quick study, of at most 768 KiB, and so about 13 s at 2 Mbit/s among five replicas, and more beside other traffic. It can happen in two rounds. Only keeping every sum out of the log would end that, and it would cost each quick round a round trip.

## The tests

- `long_appends_cross_a_thin_link_once_and_so_does_a_short_one_between_them`, in the replica's [`pipeline.rs`](../../crates/io/replica/tests/cluster/pipeline.rs), counts the bytes.
- The deterministic script `thin-links` thins the links as a sum is proposed, and allows no election. With A's heartbeats and C's excuse switched off, the leader stepped aside after 31 s.
- The ledger's `a_quick_studys_round_sends_no_more_data_in_the_log_once_it_is_late` shows B.
