# Full disks, and deleting versions

## The problem

Replicas keep every version and have equal disks, so a long study fills all of them at once. With versions of 80 MB and 1.2 GB free, release 0.3.0's nodes exited 171 times in 221 s.
`status`, `model get` and `cluster archive` all failed, because each needs a running log, and the log had no room.

## Pausing

| Option | Verdict |
|---|---|
| A pause in the log | It needs a write just when writes are at risk, a second entry to end it, and a rule for how it mixes with an operator's pause. |
| The leader starts no round without room on a majority | Chosen. Nodes already tell each other their free space, so there is no new state, and any node can tell `status` the reason. |

These options were weighed, and only the chosen one was built. A round's need is one function, `Room::for_study`. It asks for the least with which a round can work, which is eight uploads.
Room for every invited site's upload would have kept the study above from ever starting. Before the first save the number of parameters is guessed from the file, as if they had 32 bits, so the first round of a 16-bit model may need twice the estimate.

With three disks of 1,200 MiB, that study now paused after its first version, with 989 MB needed. No node exited and no round was aborted. `model get` worked, and the study went on under a rule that keeps two versions.

One full replica of three steps aside like a sick one. It goes on voting, which needs only the log.

## When something else fills the disk

| Free space | What a node does |
|---|---|
| Under a round's need and 256 MiB | It starts no round, or steps aside |
| Under 192 MiB | It stops copying the versions that it lacks in the background |
| Under 64 MiB | It refuses to write any chunk of a large model, upload or sum. That is not fatal |
| Under 32 MiB | It refuses those of small ones too |
| Under 16 MiB | It deletes its reserve of 64 MiB. A node that is starting without one waits |

A failed write to the log still stops the node, since a failed sync cannot safely be tried again. The restart then finds the reserve. When a test filled each disk to the last byte under a running study, each node stopped once.

One trap showed only on reading the code. A restarted node removed surplus files only after it had caught up, so a full one could never have used the room that a deletion made. It now removes them as soon as its ledger is current.

## Deleting

One signed statement serves both a standing rule and a finished study. Deleting only takes versions out of the files that the ledger names. The sweep that already served archiving does the rest:
it keeps a file that any study names, and the chunk store keeps a removed file for as long as another shares its chunks. So no new code removes a file.

- A deleted version keeps its hash and its opened sums. Sites' checks of the history and the retry rule need those.
- A rule carries the time of its signing. Otherwise an operator could bring back a strict rule that the root had relaxed.
- A rule keeps at least two versions. A version's figures arrive with the next save, and only then is it known whether it reached the target. `notable_versions` lists what is spared for such reasons.
- A backup fetches versions after its snapshot. With rounds of a second, a rule would delete the snapshot's newest first, so the backup's entry spares the recent ones.
- Archived versions are not deleted. The nodes need no right to delete in the archive, and that protects it.

## Eight uploads were too few

The first run of 1.3B parameters stood at three uploads of four, and `status` gave no reason. A node takes an upload only while it has room for seven, and the uploads of a few sites are kept whole and never added up.
So a round could start with room for eight and then lack room for its third. It now starts only with room for six more than its sites. The guess for a 16-bit model's first round is still half the need, so that round can still stand in this way until the disks grow.

## Quick rounds outran the gauge

Once rounds were faster, the test of pausing timed out once, waiting for the study to go on after four versions were archived. Its logs were not kept, and a run on a busier machine got past that point.
By reading, the free space was a second old, so a quick study could save several versions beyond its room, and archiving four would then free too little. The leader now counts the versions saved since the checks before last.
