# One format in the running code

## The problem

Release 0.3.0 ran a cluster in format 6 or 7, and raised the format while it ran. A review counted 308 lines in 76 files that named one of them. Each entry had two effects, 17 fields were stored by a thread-local switch, and three files hid a third variant in an `Option`.
Release 0.4.0 rebuilds the round, so it cannot run beside 0.3.0 at all. We therefore gave up rolling upgrades and going back, and kept one promise: all that a release stored must open whole.
This entry is about the audit log and a site's files, which `wardround migrate` does not rewrite.

## The audit log

Sites hold receipts for the old lines' bytes, so the tree must go on from them. The lines of the proofs and of the encoding are about to change.

| Option | What it costs | Verdict |
|---|---|---|
| One verifier with a flag for each format, as 0.3.0 had | The live `Event` keeps every old kind, and every old offence with its mathematics | Rejected. It is what we were removing |
| Translate old lines, and judge them by today's rules | A true log of format 6 breaks today's rules, and signatures cover the old binary forms | Rejected. It fails true logs |
| Start afresh from a summary in the `migrated` line | The coordinator would write that summary, and could drop an opened sum or a revocation | Rejected |
| Freeze the old rules, and convert their state at `migrated` | About 1,400 frozen lines, and one conversion for each of eight structs | Chosen |

We built only the last. The tree, the checkpoints, the rotations and the evidence are the same in every format, so that code is shared.

Other readers, such as the dashboard, may start in the middle of the log, and cannot know a line's format. `Logged` tries today's types, and then the frozen ones. That is sound only because a JSON key never changes its meaning.
An exception is `authorship`, which holds postcard in hexadecimal. Removing `Operation::RaiseFormat` moved the next variant into its place, so an old order could read as another act. `Logged` drops that field.

**A wrong guess.** We took a log without a `founded` line to be old, and parsed it so. A filtered export of a new log has no such line either, and was then called unreadable where it had been out of sequence. The test that moves each line to each place found that. A line that does not parse is now first checked for its `seq`.

**The first real change.** Storing an inquest's claim as a plain struct made an old `convicted` line unreadable, since its evidence is postcard too. The test over every released kind of line failed, as it should, and `Logged` now gives such a conviction without its evidence.

**The same verdicts.** We gave release 0.3.0 and this one 1,200 whole, cut or damaged copies of the three stored alliances' logs. Both accepted the same 31, and their output was the same in every case.

**A gap that this showed.** Nearly all the verifier's tests used a story without a `founded` line, so they had tested format 6 alone. They now run in format 8, with signed orders.

## A site's state

Only the file `memory` holds types that change. Receipts, local tensors, budgets, used models and kits keep their bytes, so they need no conversion.

Writing a new file and renaming it would leave the old secrets in freed blocks, and would need the folder's mark to change in the same step. The file already has two copies that are overwritten in turn. So each copy now says its format by the label of its hash, and converting is one more such overwrite.

**What the test of killing it at each write found.** Our first version overwrote the copies in their usual order. If the old agent had died while it wrote the second copy, and the new one died while it wrote the first, both were torn. The copy that was read is now overwritten last.
The faulty disk tears a write after a quarter of a page, and the stored memories are shorter than that, so the test lengthens them.

## Smaller decisions

- **A node's folder that has data and no cluster id is refused.** Release 0.3.0 derived an id from the audit log, for the folders of 0.2.0. Borrowing the peers' id would let another cluster's log pass for this one's.
- **An entry's signature is a field of `Entry`.** An aggregator may send one only with a withdrawal, or it could pad the log.
- **A rolling restart still loses no round.** Only the half of that promise about upgrades has ended.
- **An inquest still projects rows 16 to 41,** which only format 6 proved. They go with the inquest.
- **OpenDP has a crate of its own,** and `Noise::draw` takes the sampler as an argument. A Cargo feature would not have done, since a build of the workspace unifies features.
