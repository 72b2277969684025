# Aggregators take uploads

## The problem

With hundreds of sites, the replicas' links set a round's pace: 300 uploads of 100M parameters are about 90 GB, which is 96 s on three links of 2.5 Gbit/s. Aggregators [stopped taking uploads](bugs/spoiled-sum.md) in release 0.3.0, because nothing could check their sums. Commitments now can.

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

**The target was twice the bytes a second with six aggregators. We reached 1.9 times in a first round and 1.6 in a later one, so it is missed.**

`bench/throughput.py` plays `scenarios/six_aggregators.toml`: 300 sites, 2M parameters, and nodes whose links carry 250 Mbit/s. We played commit `4bc2ff2b` without and with the aggregators, in turn, three times. The machine had 32 AMD EPYC cores. In the last three runs, two of them with aggregators, those waited 220 to 560 s for their host. No run had a violation, an aborted round or an election.

| | Three replicas | With six aggregators | Gain in the median |
|---|---|---|--:|
| Version 1, with 2.7 GB of uploads, s | 75.2, 72.0, 70.0 | 38.1, 41.1, 34.6 | 1.89 |
| Version 2, with 2.2 GB, s | 40.9, 40.6, 42.6 | 26.7, 25.1, 25.8 | 1.59 |
| Its uploads alone, from the first byte to the last receipt, MB/s | 78, 80, 77 | 109, 134, 122 | 1.56 |
| Its uploads at the fullest node | 112, 110, 112 | 49, 44, 49 | |
| The nodes' CPU for both versions, s | 94, 76, 93 | 141, 172, 178 | |
| Their disk writes, GB | 2.6, 2.0, 2.2 | 4.5, 4.5, 4.5 | |
| Between nodes, GB | 0.7, 0.9, 0.9 | 1.3, 1.4, 1.4 | |
| A node's peak memory, MB | 1,226, 1,206, 1,206 | 835, 842, 814 | |

Three replicas took uploads at 83% of their links' 94 MB/s. Nine nodes took them at 43% of 281 MB/s. We see three causes, and have not measured them apart.

- Sites choose their nodes by a hash, which gave those 23 to 49 sites. The fullest link alone needs 11.4 s of the 18 s, and an even share would need 7.7 s.
- A replica takes as many sites as an aggregator, and the aggregators' sums and their copies as well.
- All parties share the cores. A run without aggregators used about 900 CPU seconds, so the two versions and their checks need 28 s of this machine however many nodes there are.

The next thing to try is an even choice of nodes that spares the replicas. In the first run without aggregators, only two replicas gave receipts in version 1, and we did not keep the logs that would say why.
A trial with 120 sites on an overloaded machine gained 1.6 and 1.5 times. We have not run 100M parameters, or separate machines.

## The tests

`cargo test --workspace --test seeds aggregators::` has an aggregator that changes values, one that changes metrics, one that dies with a sum, and one that loses its disk together with a replica. It also has cheating sites behind honest and empty aggregators, and random storms. `scenarios/aggregators.toml` plays a death and a false sum on real processes.
Before the change landed, 400 further seeds of the storms kept every promise. So did 40 further seeds each of five of the scripts.
No test has an aggregator pass on a false proof. The replica's check is the only way to make a `ProvenUpload`.

## Changed tests

| Old test | Its replacement | Why |
|---|---|---|
| The deterministic simulation failed if an aggregator gave any verdict on an upload | It fails if one gives a refusal. Its welcomes and receipts are judged like a replica's | Aggregators now take uploads |
| It failed on an abort for garbage unless a script's cheating site was counted | Or unless a script's lying aggregator was barred in that round. It also fails if any other is called a liar | No node could lie before |
| Its check of closing failed if a round was sealed early without any site that had no trouble | The same, but not for a script's cheat that the log has convicted | No round can count a convicted site. No earlier script had both a cheat and a long time box |
| A first draft of the test on real processes aimed a death and a flipped bit at one of three aggregators, and failed in its second run | Two tests with one aggregator, which also assert that it had uploads | That aggregator was no site's first node, so it made no sum and neither fault struck |

**A second reader** found the first change weaker, since it also let an aggregator take a noised upload. Such a welcome fails the check again. `an_aggregator_takes_no_noised_upload` plays it, and fails if the node's guard is removed.
The other three are as strict. Each new excuse needs a script's liar, and the tests on real processes now prove that their faults strike. The check also excuses an honest aggregator's bar in a round with a cheat, but a test forbids that where no node fails.
