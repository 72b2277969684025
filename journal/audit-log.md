# The audit log: whole through compaction, and checkable offline

**The problem.** A full study writes about 770,000 lines (3,000 rounds of 250 acceptances), and a flood of refusals adds more. The log must
outlive Raft's compaction, be the same bytes everywhere, and give proofs. In the replicated state it would make every snapshot 300 MB.

**The decision.** The ledger keeps only the tree's right edge (at most 64 hashes). Each node appends the lines to a plain file without
fsync, syncs before a snapshot, and at a start cuts the file back to the snapshot, since Raft replays the rest. The snapshot's
root then authenticates the file, and any lines fetched from a peer.

## Options

Only the chosen ones were built and measured; the others were ruled out by reading.

- **`ct-merkle` for the tree.** Its tree keeps every leaf in memory, it has no right edge that can be saved, and its provers panic
  out of range. `tlog_tiles` brings 55 packages and an old `digest`. So `crates/core/merkle` is a thin layer over `sha2`, and `ct-merkle` is its oracle:
  every root, inclusion proof and consistency proof up to 130 leaves is the same bytes. The eight reference roots of Certificate Transparency match too.
- **Lines and hashes in redb.** It would add a transaction to each applied entry, for data that only grows at its end. Two flat files
  need no lookup structure: hashes in the order in which subtrees fill have places that can be computed.
- **On damage, drop the file and fetch it all.** This was the plan, and it is wrong: if each node has one bad bit, a restart of the
  cluster destroys every copy. Now a node keeps what follows a bad line, fetches only from that line on, and takes up its own bytes again
  as soon as they hash to the snapshot's root. A bad index is rebuilt with no peer. Only a log that is sound in itself and has the wrong root is dropped.

## Figures

`cargo test --release -p wardround-audit --test verify -- --ignored --nocapture`, one run, on a busy 32-core machine (load average 15), files in the page cache.

| 768,252 lines, 313 MB | |
|---|---|
| Append, one line a call | 1.79 s in all, 2.3 µs a line |
| Open, which reads and checks everything | 0.59 s |
| Rewind to the snapshot after that | 0.7 ms |
| An inclusion proof with its line, checked | 44 µs |
| `verify`, on one core | 45.5 s |
| Peak memory of the whole test | 4.7 MB |

A full check at each start is cheap enough that we never trust the index blindly. `verify` takes 61 µs for each site's signature,
everything included, and was left on one core, since it is run rarely and a plain loop is easier to audit.

## What writing the verifier showed

- **Nothing signs an export's last line.** It is the checkpoint, so its `at` could be changed unseen, and the first draft of the ledger gave it a time of its own.
  A checkpoint now repeats the time of the line above. A test changes each byte of an export in turn.
- **A cut at a checkpoint is invisible**, and so is a rewrite by whoever holds the cluster key. Only something handed out earlier can
  show either, hence `--against`. The command says so whenever it passes.
- **A wrong guess: that `at` never decreases.** The verifier first required it, and rejected the real ledger's log as soon as a test gave
  nodes different clocks. Each line has its proposer's time, which is also the time at which the ledger judged memberships, so the rule went.
- **Can the tests fail?** Each of the verifier's 25 `ensure` calls and each of the store's 6 syncs was disabled in turn. The sync after a
  repair had no test, and now has one; all 31 are caught.

**Known limit.** A repair while running proves the peer's lines with a few stored hashes of later lines. If one of those is damaged
too, it refuses until it is offered the lines up to there; a restart also mends it.

## A new line or setting must not break `verify`

**The problem.** An independent review added one setting and one kind of line, as a newcomer would. All 53 tests of the verifier passed, and yet `audit verify` was broken twice.
A wildcard arm rejected every true log with the new line. And the verifier wrote each line out again and compared the bytes, so the new key's `null` made every older log look edited.

| Question | Options | Choice |
|---|---|---|
| How does the compiler list what a new line must touch? | Two enums under a third, or only the 15 lines about the alliance in an enum of their own | The second. Both make the verifier's two matches exhaustive, and Clippy now denies a wildcard in either. The first would have changed several hundred patterns and gained nothing more. |
| What does "as stored" mean? | Accept any JSON that parses, or accept our own spelling with keys missing | The second. The tree already hashes the stored bytes, so the comparison is only there against a coordinator that signs a line which two parsers read differently, such as one with both `quorum` and `Quorum`. That protection stays. A checkpoint must still match byte for byte, since nothing signs an export's last line. |
| How are absent settings left out? | `skip_serializing_if`, or a pass over the JSON text | The second. `Settings` also goes through postcard, which cannot read a value with a field skipped. The other fields of a line keep their `null`, because scripts read `site` in a `refused` line. |

`tests/verify/stored.jsonl` is a log from an earlier commit. It also catches what no spelling rule can allow: a new field in the charter changes the bytes that the root signed, so a release that adds one needs a second version of the charter.
Two tests in `crates/core/protocol/tests/documents.rs` compare the hand-written lists of lines and of amendable settings with the code.
