# Backups and the archive

The options here were argued, not built.

## A restore seeds one node's log with a snapshot

| Option | Why not |
|---|---|
| Copy a node's data folder | It holds the open round's shares, and is consistent only while the node is stopped. |
| Upload the backup to a running, empty cluster | The audit log must jump to lines that no entry made. A node that replayed the log from its start would not have them. |
| Start each node's ledger from a file | A node that is wiped later starts from nothing, and diverges. |

A seeded log has no start to replay, so every other node gets the state as any wiped node does: a snapshot, and audit lines and models from its peer. The gate already lets no emptier node lead.
That took no new path between nodes.

## A restore is loud on purpose

Sites treat a shortened log as evidence. Letting the coordinator announce a restore would give a lying one a way to rewrite history. A notice signed by the root would be safe from that, and would need nobody at the hospital;
but the hospital would then never hear that its receipts no longer hold. So it takes one command there, which works only on a site that has stopped, and keeps the evidence.

Two more things go back with a backup. Round numbers would be used twice, and sites that are ahead would wait in silence, so the numbers jump. The retry rule forgets the sums opened since,
so the study comes back blocked, and only a [waiver from the root](retry-rule.md#who-can-get-past-the-rule) unblocks it.

## The archive is a prefix, and the nodes hold its keys

One number says what is archived, so the ledger does not grow, and catching up and sweeping needed no change: both follow the list of files that the ledger names.
The store is each node's own setting and not the operator's argument, so an operator's kit cannot make a node write to any path or host, and no credential is in the log.
The likeliest mistake is a folder that is not shared, which would leave one copy on one disk. So every running node must find the file before the entry is proposed.
