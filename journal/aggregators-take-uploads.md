# Aggregators take uploads

## The problem

With hundreds of sites, the replicas' links set a round's pace: 300 uploads of 100M parameters are about 90 GB, which is 96 s on three links of 2.5 Gbit/s. Aggregators [stopped taking uploads](bug-spoiled-sum.md) in release 0.3.0, because nothing could check their sums. Commitments now can.

## The design

An aggregator takes an upload and verifies it as a replica would. It adds up all that it has, and sends one replica the sum, with each site's signed upload and whole trailer. That replica:

1. verifies every signature and proof itself, and takes the commitments from those trailers;
2. adds up the marks and the metrics itself. Nothing commits to them, so the aggregator shows each site's rows in a Bao slice, under the hash that the site signed;
3. adds the sum to its own running sum, which it stores, copies and proposes as ever. The entry names the aggregator, its sites and the hash of its sum.

So a receipt means what it meant before, and the replicas' disks hold no more batches than before. The other rows are checked when the sum is opened, and no version is saved unless they open the commitments.

**Blame.** The aggregator keeps its sums and their uploads until the round ends. If a row is bad, the leader first asks each aggregator for that row of each sum and of each upload in it, as slices under the hashes in the log. If all add up, the inquest goes on among the sites as before.
An aggregator that shows something false, or nothing within 10 s, is named in an `aggregator_barred` line and takes no more of that study's uploads. No inquest follows then, so no site is asked, suspended or struck for an aggregator's lie.

## Options for the blame

Only the last was built.

| Option | Verdict |
|---|---|
| Check random rows before the receipt | It misses a change in one row of thousands |
| Add up the rows in the sites' answers to the inquest, as we had first planned | An honest site that is offline would be suspended for an aggregator's lie. An accomplice's silence would hide the aggregator. The replicas would have to keep each aggregator's sum apart, and the log would need a linear digest of every answer |
| Bar every aggregator of a spoiled round | It names nobody, and one cheating site would end the gain |
| The aggregator shows the row | It needs no site and nothing more on a replica's disk. The aggregator writes every upload once, without a sync, and needs room for its share of a round |

## Where aggregators take nothing

The site is then sent to a replica, at the cost of one request.

- **Studies with differential privacy.** Only one side of each upload is opened. An aggregator could spoil the other side unseen, and so choose which noise is saved.
- **Uploads of up to 4 MiB, and rounds of up to six sites for each replica.** A sum would spare the replicas little, and would add a transfer before the receipt.
- **An upload that is slow enough to need a standby copy,** which is over 10 s and a twentieth of the time box. An aggregator makes no copies, and a round gives a site only that much time back when its node fails.
- **An upload that has begun at a replica, or that an aggregator has failed with.** Only a site's first node can be an aggregator.

## What it costs

- A lying aggregator costs each study one round. A false metric costs none, since the replica refuses that sum.
- An aggregator that restarts between its sum and the check cannot show the row. If that very round is bad, through a wrap or a cheat, the aggregator is barred though it is honest, and the cheat is found one round later. The line says `false_sum: false`. Only replacing the node lifts a bar.
- An aggregator now sees masked uploads, as a replica does.
- A proven upload waits at an aggregator for those that are still coming, for a hundredth of the time box and at most 10 s.

## Measurements

`bench/throughput.py` plays `scenarios/six_aggregators.toml`. It has not been run on a quiet machine yet.

## The tests

`cargo test --workspace --test seeds aggregators::` has an aggregator that changes values, one that changes metrics, one that dies with a sum, and one that loses its disk together with a replica. It also has cheating sites behind honest and empty aggregators, and random storms. `scenarios/aggregators.toml` plays a death and a false sum on real processes.
No test has an aggregator pass on a false proof. The replica's check is the only way to make a `ProvenUpload`.

## Changed tests

| Old test | Its replacement | Why |
|---|---|---|
| The deterministic simulation failed if an aggregator gave any verdict on an upload | It fails if one gives a refusal. Its welcomes and receipts are judged like a replica's | Aggregators now take uploads |
| It failed on an abort for garbage unless a script's cheating site was counted | Or unless a script's lying aggregator was barred in that round. It also fails if any other is called a liar | No node could lie before |
| Its check of closing failed if a round was sealed early without any site that had no trouble | The same, but not for a script's cheat that the log has convicted | No round can count a convicted site. No earlier script had both a cheat and a long time box |
| A first draft of the test on real processes aimed a death and a flipped bit at one of three aggregators, and failed in its second run | Two tests with one aggregator, which also assert that it had uploads | That aggregator was no site's first node, so it made no sum and neither fault struck |
