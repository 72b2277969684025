# Old copies of a whole former cluster can run again

**This is a limit, and no open bug.** It lies [outside the promises](../../docs/threat-model.md#faults-outside-the-promises).

## How it shows

This is what remains of K22 after [removed nodes began to mark their kits](removed-nodes-vote-again.md). If all replicas of an earlier cluster are started without any trace of what came after, they elect a leader and go on from their old log.
That takes a removed node whose kit has no mark and whose data folder is old or empty, beside companions that have all lost their data or were removed unawares. Snapshots of whole machines do it. A single replica on an old disk is the smallest case.

## Why it cannot be fixed

In one world, three replicas lose power and start again. In another, they are copied at that moment, the originals are replaced by three new nodes, and later the copies are started while those are out of reach.
The three hold the same bytes and hear the same messages in both worlds. They must go on in the first, so they do in the second.
[A history's id](mending-across-a-forced-start.md) does not help, since no start is forced here and the copies hear nobody who knows better.

A cluster [does not grow](growth-splits-the-log.md) while two lost disks and a node that was removed earlier would do. But a founder can be replaced after the growth to five, and no refusal would help then, since its disk is lost already.
If it is started again while the other two founders go back to the time of three, they wait if [its folder is empty](empty-folder-beside-old-disk.md), or if [its kit has a milestone](replaced-founder-comes-back.md).
But it may come back on an old folder, with a kit that has none: it is read-only, or was put back too, or the node died between storing the growth and applying it.
Then the three go on from their old log, which is the two worlds above. The other three replicas stop serving, so saved versions are withdrawn.

### Asking the sites does not close it

A later review (K112) proposed that starting nodes ask the sites for their checkpoints before they serve. We worked it through, and did not build it. Nodes cannot call a site, so they would wait for its polls.
In the second world, the sites that saw the later versions may be offline, or may poll only the new nodes, whose addresses they have learned. The copies then hear just the sites that saw nothing new, or none.
In the first world the same sites can be offline, and between two studies all are. A cluster that waited for them would serve no reader after a power cut, and one that waited for a time would go on in both worlds.
A site that does reach the copies notices by itself that their log lacks its receipts, and stops with the evidence.

The remedy is to destroy a removed node's kit and data, or else to [rotate the cluster key](../../docs/operations.md#rotate-the-cluster-key), after which parties that have met the new key refuse the old nodes.

## The test

`after_a_rotation_a_member_that_knows_the_new_key_refuses_copies_of_the_former_cluster`, in `cargo test --workspace --test alliance former_nodes`, shows both the limit and the remedy.
