# The step to format 10

## The problem

Release 0.6.0 removes the gate, adds teams and revisions, and will change the encoding. Yet a replica that replays a log of 0.4.0 or 0.5.0 must write the very audit lines that sites hold receipts for, and `audit verify` must still judge those lines.
Release 0.5.0 did that with branches in the running code, about 80 in 29 files. They would have kept the whole gate alive, and bound every later change to the bytes of two old snapshots.

## The options

| Option | Cost | Verdict |
|---|---|---|
| Branch on the format again | Every removed rule stays in the running ledger | Not built. |
| Refuse a log that has entries after its snapshot | No frozen ledger | Not built. A cluster that crashed could never be opened. |
| Convert offline, as `migrate` does for 0.3.0 | A frozen ledger, and reports carried between the nodes' machines | Not built. Only Raft can tell which entries were committed, and the log's own files have not changed. |
| **Replay with a frozen ledger inside the node, until one committed entry converts it** | A frozen ledger, and about 150 lines in the node | Chosen. Operators only restart their nodes. |

An entry now begins with its format. Old entries begin with a time in milliseconds, so the first number tells them apart, even for a node with an empty folder that is sent a log from its beginning.
Until the upgrade, the node's ledger is a stand-in that has the nodes, the roster and the end of the audit log. It has no study, which is safe because a node removes no file and serves nobody before it has joined, and it joins only after the upgrade.

## What is frozen

We copied nine crates and the verifier, and deleted all that the compiler found unreachable from applying an entry, restoring a backup and judging a line. That left 22,000 lines with their comments, where the review had guessed 14,000.
The ledger is 9,800 of them, the protocol 4,500, the verifier 2,200, the shares and the retry rule 2,100, and the proofs' verifier 1,600. The proofs cannot be left out, since every replica checks the evidence of a conviction again.

Eleven files had not changed since 0.3.0, and are taken from its frozen crate, which leaves 21,200 lines.

A first pass kept the whole of the server's step, because the compiler counted some public methods as used although nothing called them. They went once everything was private to the crate.

**0.2.0 and 0.3.0 go through the frozen 0.5.0.** The plan was to import them straight into today's ledger. That would have needed two converters into every new field, and two hand-overs in the verifier, where old logs need the one from 0.3.0 to 0.4.0 anyway.
With the chain, `migrate` makes the same seed as before, so a migration that 0.5.0 began can be finished. The price is that the frozen ledger keeps its own import, and that such a log has three lines for one upgrade.

To check the copy, we recorded every log that the ledger's tests of 0.5.0 made, with the hash of its last snapshot. All 1,489 gave those hashes. The repository keeps 410 of them, beside those of 0.4.0. Each is replayed, upgraded at two places, and verified across the upgrade.

## What the upgrade ends

Open rounds and inquests hold shares, plans and proofs whose types will change, so they end, as they do at a restore. Agents likewise keep only the last round that they joined and their count of uploads.
An operator's earlier orders are void, since the `upgraded` line is a new origin.

A rule for deleting was at first always suspended. That is needless: a rule acts only in the history in which it was given, an imported one counts as given in the first, and a cluster that never left the first has lost no entry.

## Unfinished studies

Teams would change what the hospitals approved, and teams of one would remove a protection, so the root must choose. The exception is a study that has in effect had one team: every sum was over the same sites, and the quorum needs them all.

- **A lowered cap.** Going back to the charter's cap would change the weights, and the difference of two steps would show the heavy site. Pausing would be safe, but no promise needs it. The team takes the lowered weights, since a team's weights are fixed anyway.
- **An opened sum that was not saved,** or steps that going back has undone, will be repeated. So each such sum must be on record with the team's very weights. Otherwise the study waits, and its revision must name every site that it has counted.
- **0.2.0 and 0.3.0 forgot the weights of saved sums.** Such a study goes on only if its least quorum is all its sites, and then forms its team from what they declare.

## Wrong guesses

- We took the digest of a 0.5.0 charter to be over its fields. It also covers the byte that says which kind of charter follows. A test now compares both digests with the frozen crate's.
- The verifier refused `teams_formed` for a finished study, which the recorded logs found at once. Such a study needs its team, since it may go on.
