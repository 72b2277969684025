# An empty node kept a survivor's cluster id, and the restored cluster never formed

## How it showed

An independent attack on [the cluster id](wrong-folder.md) lost two replicas of three and left the third running. It restored a backup for node 1, and started node 2 on an empty folder.
The cluster waited, as it should, and `wardround status` said to move the wrong folder away. But it went on waiting after the survivor's folder was emptied. Node 2 was then said to be of another cluster, although its folder was empty.

## The cause

An empty node took the id of the first running replica that answered, which was the survivor, and kept it from then on. It could also write that id to its folder before the recovery gate had heard anyone under it.

## The fix

Such an id is only borrowed. The node gives it up as soon as no replica's latest answer calls it running, and writes it to the folder only once a whole round of probes has succeeded under it.

## The test

`a_restored_cluster_forms_once_a_survivor_that_was_left_running_is_emptied`, in `cargo test --workspace --test alliance folders::`, failed before the fix.

## The cost

None. A node needs as many rounds of probes as before.
