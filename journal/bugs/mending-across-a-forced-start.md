# `mend-logs` could take a snapshot from a history that a forced start gave up

**This bug is fixed.** It came with [the mending of a log from another snapshot](logs-damaged-in-different-records.md).

**How it showed.** An independent review found it on real processes. An operator starts the cluster on an old disk with `--trust-disk`, which gives up the entries that this disk lacks. Later most logs lose their snapshots in both files.
If the operator then gave `cluster mend-logs` a folder from before that start too, the command joined one history's snapshot to the other's log, and said that it was mended.

Writing the test showed two more faults of the same kind in release 0.3.0. Emptying most folders beside a survivor that lags is a forced start too, and the runbook tells the operator to keep the old folders.
And a node that was started on the given-up folder did not say what was wrong. In two runs of three it neither served nor stopped, and in the third it answered a client. Raft takes committed entries for equal without comparing them.

**The cause.** A forced start kept the cluster id and went on with the next term that it knew of. So other entries could get the ids of those that were given up, and a given-up snapshot looked like one that was merely ahead.

## The fix

A forced start gives its history an id, and [that id is a part of the Raft term](../../crates/io/replica/src/history.rs). Before Raft runs, the node enters the term `1,000,000 × the time in seconds`, with its vote spent.
A voter does so if it has `--trust-disk`, or if it is one of a majority with empty folders. Entering a later term is always safe in Raft, and costs one election.

- The node confirms nothing in an earlier term, so all that is committed with its help belongs to the new history.
- Raft spreads and stores the id by itself. No message or record has a new field, and no rule says when a replica takes the id on.
- An entry's id again stands for one entry, so a snapshot that lies on the damaged log's own chain of entries is right whichever folder it comes from. A folder from before a forced start can therefore still help.
- A snapshot that is ahead of the log, or overrules its last entries, [counts only if](../../crates/io/replica/src/store/remains.rs) it is of the history that the node was in, and no folder shows an entry of a later one. A snapshot holds what a majority had, so this rule can leave only a minority unmended.
- A given-up log can no longer win an election against the new history, whose terms are all greater.
- A node [stops](../../crates/io/replica/src/serve.rs) if the leader names an entry of a later history at an index that the node has already applied. If the operator's word was true, that never happens, and a replica that missed the start rejoins as it is.

A founding, a restore and the migration's seed begin in history 0, and the cluster id keeps them apart. A seed must not draw a history, since the greatest age has to win among several seeded replicas. The empty replicas beside a seeded one begin one as usual.

## What else we considered

None of these was built.

| Design | Why it lost |
|---|---|
| A new cluster id | Nodes with different ids do not talk, so every replica that missed a truthful forced start would have to be emptied. |
| An id for each folder, taken on from the leader, as this page first proposed | A returning node would take the id while it still had its given-up snapshot, because Raft sees no conflict below a snapshot. |
| An entry in the log that begins the history | The forced node may not lead, so it would have to refuse entries until the leader had added that one. |
| A hash chain through all entries and snapshots | It proves an earlier snapshot, but says nothing of one that is ahead of the log. |
| A random leap of the term | Of two forced starts that never heard of each other, the earlier would have the greater term half of the time. The clock orders them. Chance is used only if the clock is behind the last id. |

Two first guesses were wrong. If a survivor also leaps when it sees most logs lost, or if a mere vote marks the latest history, then a failed attempt to start keeps a lagging log from being mended.
And a leader gave way to an aggregator by only one term at a time, so an aggregator that alone had heard of a forced start would never have followed again. The leader now also enters a history whose id is not far ahead of its clock.

**What it does not cover.** If most disks are put back to old copies and all replicas answer, or a single replica's disk is, no node can know that the start is forced. [A later fix](restored-machines-reuse-ids.md) gives every such start a history.
Nor does the id close [the proof that outlives a forced start](forced-start-leaves-a-proof.md), or [copies of removed nodes](copies-of-removed-nodes.md).

**The tests.** [`test_damaged_logs.py`](../../python/tests/test_damaged_logs.py) forces a start in both ways under real nodes, and then mends beside the given-up folder or starts a node on it. All four cases fail on release 0.3.0.
[The store's tests](../../crates/io/replica/src/store/tests/repair/other_snapshots.rs) try each length of both histories, and [`forced_starts.rs`](../../crates/io/replica/tests/cluster/forced_starts.rs) shows that the term spreads.
