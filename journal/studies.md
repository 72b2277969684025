# Making room for many studies

## The problem

An alliance will want a second model, or two settings side by side. An independent review estimated that running two studies at once would touch 70 to 100 files. The ledger had one study, one round, one
round counter and one set of inquests as separate fields, and nine files added methods over them. The roster held each site's turnout and last acceptance. Versions and rounds were numbered across studies, and
an upload, a batch, a leader's decision and an audit line named only a round. Those formats are free to change until the first release, so we changed them now. A cluster still runs one study at a time.

## What we chose

**One value for a study.** `Study` holds its charter, settings, versions, round, round counter, inquests, retry record and attendance, and its methods are in `ledger/src/study`. While it applies an entry it is
lent the parts that all studies share, as `Shared`: the roster, the nodes, the cluster key and the audit log. The fields of `Ledger` are private to `ledger/src/ledger`, which only passes commands on.
A conviction stays in the roster, so a site that is convicted in one study is shut out of all.

**How a study is named.**

| Option | For | Against |
|---|---|---|
| A number in the order of starting | One byte | A site cannot check it against the charter that it approved, and a restored cluster could give it to another study |
| The name everywhere | People can read it | The root may sign two charters with one name, so a signature over the name does not fix the terms |
| The charter's digest everywhere | It fixes the terms, and keys, dealings and contexts had it already | Nobody can read it or type it |

We use both of the last two. Whatever a site signs, a node stores or the log applies has the digest. Commands, queries and audit lines have the name. A cluster takes each name once, so either gives the other, and
`study_started` has both. That also replaced the rule that a charter must be newer than the last, which existed to keep a charter from being used twice.

**Uploads, confirmations, releases and complaints sign the study**, although their context is a hash over it already. It costs 32 bytes each. An unsigned envelope would have been as safe, but then a node would
choose the study by one field and check it by another. The `accepted` line does not repeat the digest. A receipt does without it, because its context differs between studies.

**Audit lines get `study` in one place.** The ledger sets the study while it lets one act, and `Event::subject` says for every kind of line whether it is about a study. That match has no default, so a new kind must be
classified. Recording such a line outside a study stops the node, and `audit verify` rejects a line that lacks its study or names another.

**Rounds are numbered by each study too.** A counter for the whole cluster would have let the nodes go on comparing plain numbers. But with several studies at once, a higher number would not mean that a round is over.
So a node files what it keeps under a `RoundId`, and asks `Cursors` whether that round is over. A study that the node does not know counts as not over, because the node may be lagging.

## What users notice

- A study needs a new name, and an agent needs a new state folder for it. Resetting the old folder's memory would have been more convenient, but an agent that went back to its first study would then have forgotten what it signed there.
- An agent for a study that has not been started waits, even while another runs. It used to be invited to the other and stop with an error. It still stops if another charter has taken its study's name.
- A kit remembers the newest version of each study, and does not accept a node that lacks a study it has seen. Otherwise a lagging node could show the earlier study as the current one.

## Each study's own tasks in the node

A later review found that the formats were ready for many studies and the node was not: 25 lines in 15 files asked the ledger for "the current study", and every log entry woke every waiting task.
Each study now has its own scheduler, finisher, batcher, replication task and storing task, and [its own channels](../crates/apps/coordinator/src/signals.rs) on which they and its sites' polls wait.

The tasks of a finished study are not stopped. They wait on channels that no longer change, which costs nothing. Stopping them would have needed a rule for who removes the last round's batches, and another for a study that is extended after it has finished.

## What running several at once still takes

1. **Lift the limit** in `Ledger::check_new_study` and `Ledger::steer`, and the verifier's `SecondStudy`. Then delete `Studies::running`.
2. **Presence** is one bit for each site, and must become one for each site and study.
3. **Memory and the link** are shared with no regard to studies. The model cache keeps only the current study's files, and so do aggregators. The log is compacted after every study's every round.
4. **Who may read what.** Every site is invited to every study, and every site and reader may fetch every study's models.
5. **Metrics** have no `study` label. The dashboard keeps a history for each study, but shows only the current one. `roster list` shows the current study's turnout. `study list` and `model list` are missing, and so is `dev` with several studies.
6. **A refused poll or download** is filed under the current study, and should be filed under the one that it names.
7. **The simulator, the checker and the deterministic simulation** play one study in a run. So a change of study is tested in the ledger, the verifier and on real nodes, but not under injected faults.
