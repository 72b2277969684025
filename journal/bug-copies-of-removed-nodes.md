# Old copies of a whole former cluster can run again

## How it shows

This is what remains of K22 after [removed nodes began to mark their kits](bug-removed-nodes-vote-again.md). If all replicas of an earlier cluster are started without any trace of what came after, they elect a leader and go on from their old log.
That takes a removed node whose kit has no mark and whose data folder is old or empty, beside companions that have all lost their data or were removed unawares. Snapshots of whole machines do it. A single replica on an old disk is the smallest case.

## Why it cannot be fixed

In one world, three replicas lose power and start again. In another, they are copied at that moment, the originals are replaced by three new nodes, and later the copies are started while those are out of reach.
The three hold the same bytes and hear the same messages in both worlds. They must go on in the first, so they do in the second.

A cluster [does not grow](bug-growth-splits-the-log.md) while two lost disks and a node that was removed earlier would do. But a founder can be replaced after the growth to five, and no refusal would help then, since its disk is lost already.
If it is started again on an empty folder while the other two founders go back to the time of three, kits included, those three go on from their old log. The other three replicas then stop serving, so saved versions are withdrawn. An independent attack showed this.

The replaced node's own kit may still list five replicas, and the recovery gate could make use of that. This is not built. A kit from before a cluster shrank looks the same, so one lost disk could then leave a sound cluster waiting for nodes that are gone.

The remedy is to destroy a removed node's kit and data, or else to [rotate the cluster key](../docs/operations.md#rotate-the-cluster-key), after which parties that have met the new key refuse the old nodes.

## The test

`copies_of_removed_nodes_with_their_kits_form_no_second_cluster` and `a_founder_that_was_replaced_after_a_growth_and_copies_of_two_others_form_no_second_cluster`, in `cargo test --workspace --test alliance former_nodes`, are expected to fail.
