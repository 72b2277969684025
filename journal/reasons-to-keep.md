# One list of reasons to keep a version

**The problem.** Five findings lost a version that the root had not given up, and two kept versions for ever. Each reason to keep one was encoded indirectly: a backup was one range, a target was the field that also pauses the study, a named version was a number that a restore changes, and a node's hold was a round in the future.

**The decision.** [`deletion.rs`](../crates/core/ledger/src/versions/deletion.rs) lists the reasons, each with its end. A save moves versions that are no longer among the rule's last into the set `spared`. After every entry, the ledger deletes those of them that no reason names. So a reason needs no code at the place where it ends.

## How a backup's hold ends

| Option | Why not, or why |
|---|---|
| After a day, as before, but with one hold for each backup | With hourly backups, every version of the last day would stay: 144 in place of 20 at ten-minute rounds. |
| At the backup's word, or after a day | A killed backup would keep `study delete` from freeing a full disk for a day. |
| The same, but a new rule ends all holds | Simple, but a version could then go while a backup that lists it is running. |
| At the backup's word, or after 15 minutes of silence | Chosen. It also has no limit on how long a backup may take. |

A paused backup loses its hold. It then hears that a version was deleted, and takes another snapshot, up to three in all. The same covers a node that takes its snapshot more than one version after the entry that began the hold, so we did not build a snapshot at exactly that entry.

A hold does not store its set of versions, which can have thousands. It stores the number at which they end, and the few that were given up already.

## Smaller choices

- **Every** version that has reached a target stays, and not only the latest. Each took an operator's `study resume`, so they are few, and a later one need not be better.
- A restore suspends the rule. We weighed having the root's folder remember its latest rule and put that into the waiver, which would spare the operator a step. But the root has two copies, and a stale one would bring an ended rule back.
- The suspended rule can be given again as it is. Demanding a new signature would not stop a dishonest operator, who has the nodes' disks at a restore.
- A backup of format 8 is restored with all that it lists, since its run fetched all of that.
