# Rare stalls of a majority that runs

**One of these five bugs is fixed, and the others are open.** The list of known bugs has them as K66 and K68. They cost time, and never a result.

## Four of five replicas reach only the fifth (fixed)

**How it showed.** We cut those links on real processes. The fifth took the lead, and a study of 100,000 parameters went on, since its shares and sums go through the log. One of 5 million stood in its exchange of keys until the links came back.

**The cause.** A site's node copies its shares to a majority, and the four could not. None of them stepped aside, because that takes a prompt majority to compare with. So the sites stayed with them.

**The fix.** A replica that hears no majority sends its sites elsewhere, if it hears a leader that has one. It does not count as sick, so it still takes copies and work. The rule cannot apply among three replicas.

**The test** is in [`test_broken_links.py`](../../python/tests/test_broken_links.py). It had not saved its three versions after 180 s, and now ends in 12 s. **The cost** is that the fifth takes every upload meanwhile.

## Queues of over three seconds

Calls between replicas time out after 30 of the declared round trips, so the log stops until the queues drain. We tried limits of 9 s, both for a call and for a leader that hears no majority. The log then went on behind queues of 4 s, and the 13 tests of elections passed.

We took that back, because it only moves the limit, and makes more common faults slower. By those timers, a leader that can send but not hear would stay for 9 s instead of 1.5, and a failed handover would last 18 s instead of 6.
No limit serves both. Until a late answer comes, a leader behind a long queue has heard just what a deaf one has. A port of its own would not help Raft either, since the queue is in a router. Links that are often so slow need [their round trip declared](../../docs/operations.md#slow-networks).

A simulated run of 0.5.0, seed 2,000,000,004, stalled on slow links, and we first took it for this bug. Five replicas and an aggregator had links of 500 kB/s. After the storm, each leader's entries waited 7 to 10 s until it stepped aside.
Those are the signs of [appends that were given up while they still moved](thin-links-stop-the-log.md), which is fixed. The seed had taken another path before that fix, so it cannot confirm this, and a script now forces the case.

`the_log_goes_on_behind_queues_of_four_seconds` in [the replica's `open_bugs.rs`](../../crates/io/replica/tests/cluster/open_bugs.rs) is expected to fail.

## After a power cut, a replica copies every version that it missed before it votes

It [cannot tell that from an old disk](power-loss-with-one-gone.md), and a node on an old disk must catch up before it votes. So this wait is a promise. It stalls the cluster only if a second replica of three fails meanwhile. A replica that can prove its disk [votes at once](../returning-replica.md).

## A replica waits inside a snapshot for audit lines

[That takes](snapshot-blocks-vote.md) a damaged disk or a lying peer, and a leader that dies at that moment. Two replicas of three are then faulty, and the requirements allow a wait without a majority. It ends when the leader is back.

## A replica was away while all its peers were replaced

It knows no address of the cluster, and turns the new replicas away until its kit gets the present `cluster.toml`. The others go on without it.

It cannot take their word. Suppose that its old peers are merely out of reach, and that a thief calls it with two spare kits and that of an operator who was revoked meanwhile. Every node's kit has the cluster key, so the thief can show all that the true successors can, and would then replace its log.
Only a signature by the old peers' own keys could tell the two apart. That needs a new entry for each change, a chain of them in the ledger, and a new request between nodes. We did not build so much for a wait that one copied file ends.

`test_a_replica_rejoins_after_all_its_peers_were_replaced` in [`test_open_nodes.py`](../../python/tests/test_open_nodes.py) is expected to fail.
