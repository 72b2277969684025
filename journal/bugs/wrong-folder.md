# One replica on the wrong data folder erased saved versions on all replicas

## How it showed

Three independent reviews found it (R1, C1, P1). One replica of three was started on its own folder from before a `cluster restore`, or on a folder of another alliance.
Depending on who won the next election, all replicas took over the foreign history and deleted their saved models, or served other hashes for saved versions, or the two healthy ones crashed again and again.
A restore with one surviving replica was enough, since the survivor has such a folder.

## The cause

Nothing tied a folder to a cluster. Terms start at 1 in each new or restored cluster, so the foreign log looked like the best one, and Raft copied it over the others.
Each node then cut its audit log back to the new ledger, and removed the models that this ledger did not name.

## The fix

**A cluster id** (`coordinator::cluster_id`). It is the name of an empty file in the data folder and in its `log`, and a header in every request and response between nodes. Nodes with different ids do not talk, and Raft does not run without an id.

| Folder | Its id |
|---|---|
| Of a new cluster | The replica with the lowest number draws it, once the recovery gate has heard that no replica has a log or an id. A new cluster needs all its replicas anyway. |
| Restored | `cluster restore` draws it. |
| Empty | That of a replica which has passed its gate, borrowed from its answer to a probe until this node has passed too. A node that is alone on a wrong folder never passes, so it cannot hand its id on. Requests do not count, since any node's kit can send one. |
| Of release 0.2.0 | A hash of the first audit line and the lines of each restore. All folders of one cluster have the same, and they hold times, so other clusters have others. It is written only once the gate has been passed. |

The id begins with a hash of the root's key, so another alliance's folder is refused without asking anyone. Any other node on a wrong folder keeps running and says what is wrong.
It does not stop, because it cannot know that it is the one in the wrong: after a restore, the two others may be.

We did not give a restored log a higher term, as two trial patches did. That needs a right clock, lets a stray restore overwrite a live cluster, and does nothing about two clusters under one root.
Nor is the id an entry of the log, since Raft would then compare logs before it knew whose they are.

**A second defence** (`audit::store::aside`). Whatever is cut off the audit log is first copied to a file beside it. That happens at every start, and the copy is removed once the log has the same lines again.
If they do not come back, the copy stays, and each model that it names is renamed and not deleted. The audit log is the record here because it outlasts a restart, and the ledger does not.
It does not name optimizer states, so those are not kept.

## The tests

`cargo test --workspace --test alliance folders::` starts real nodes on a folder of another alliance, of another cluster under the same root, from before a restore, and without a mark.
`models_and_audit_lines_that_the_cluster_has_forgotten_are_set_aside` puts all three logs back to an earlier state. Each of these failed before the fix.

The reviews' four scripts that start one replica on a wrong folder showed nothing in ten runs each. A fifth restores a backup and leaves the survivor on its old folder.
The restored cluster now waits for that node, since a new cluster needs all its replicas, and `wardround status` says why. Once the folder was moved away, all three served the restored log, in ten runs of ten.

## The independent attack

It found two holes, which are mended: [an empty node kept a survivor's id](empty-node-keeps-a-survivors-id.md), and [a part of another cluster's folder got in](folder-of-two-clusters.md).
After that, the reviews' four scripts and the episode `restore-and-an-old-disk` showed nothing in ten runs each. New and restored clusters of one, three and five replicas formed in each of some 140 runs in which nodes were started, killed, frozen and emptied in a random order.
A cluster that release 0.2.0 had restored kept its earlier folder out, and took its own old ones back, both in format 6 and after `cluster finish-upgrade`.

The attack also judged the wait for a survivor, and found it needed. The same three folders appear when the restored one is the stray, one disk is lost, and the survivor alone has the newest versions. Going on would then withdraw them.

## The cost

- The protocol has a new header, of about 60 bytes in each message between nodes.
- A new cluster, or a node with an empty folder, needs up to three more rounds of probes before it starts.
- Each start writes and syncs one copy of the audit lines since the last snapshot.
- A restored cluster does not form until every replica is off its old folder.
- `cluster restore` must be run for one replica only, as the guide always said. Two runs now make two clusters.
- A folder of 0.2.0 whose audit log is lost or damaged may work out another id than its peers, and must then be emptied. Two clusters of 0.2.0 under one root that have no audit line at all get the same id.
