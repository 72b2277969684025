# Many studies on one cluster

## The problem

An alliance will want a second model, or two settings side by side. An independent review estimated that running two studies at once would touch 70 to 100 files. The ledger had one study, one round, one
round counter and one set of inquests as separate fields, and nine files added methods over them. The roster held each site's turnout and last acceptance. Versions and rounds were numbered across studies, and
an upload, a batch, a leader's decision and an audit line named only a round. Those formats are free to change until the first release, so we changed them now. Then we lifted the limit.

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
Each study now has its own scheduler, finisher, batcher, replication task and storing task, and [its own channels](../crates/apps/coordinator/src/resources/signals.rs) on which they and its sites' polls wait.

The tasks of a finished study are not stopped. They wait on channels that no longer change, which costs nothing. Stopping them would have needed a rule for who removes the last round's batches, and another for a study that is extended after it has finished.

## Who belongs to a study

The lists of sites and readers are in the charter. We also weighed naming the studies in each membership, or letting the operator keep the lists. With the first, every new study would need a new membership for each of its sites.
With the second, an operator could fill a study with colluders, or give its models to any reader. In the charter, a hospital sees its partners before it approves, and `audit verify` can check each invitation.
The price is that the lists cannot change.

## One signature for a series

The root could have signed a template from which the operator makes studies. But then digests, approvals and the verifier would each have needed a second kind of charter.
Instead each run has an ordinary charter, and differs from run 1 only in its number, its name and its first model. The signature is checked against run 1's charter, which anyone can derive.
So runs have different digests, and nothing else in the system knows of series.

The root lists a first model for each run. Two runs from one model have first steps that can be subtracted, and the retry rule sees only one study.

## Sharing a node

One queue for all would let a large study hold up a small one. A fixed share for each study would leave most of a node idle. So each study has its own queue, and the heads of those queues take turns at the link and at the cores that check proofs.
Memory cannot be shared by turns, since an upload holds it for minutes. Each study may therefore always stage two uploads, beyond the common budget.

Lifting the limit showed one real collision: all studies wrote their candidate for `--validate` to one file.

With twenty studies beside a full-size one, [none took more than 1.06 times its ideal](fleet-runs.md#twenty-studies). The nodes' cores were about a quarter busy, so that run does not show what happens when they are full.

## Testing them

The checker and the deterministic simulation were written for one study. We kept their rules as they are, and show them one study at a time: the other studies' lines are passed over, and keep their numbers.
One new rule in each looks across studies, for masks that serve in two.

In the deterministic simulation the two studies have the same sites, terms and first model, so a missing check of the study has the best chance to matter. Of 2,000 such seeds, 1,999 passed.
The other stalled while a node was being replaced, before either study had begun a round.

In the simulator we played 22 of the fault scenarios with two studies, and 12 `--random` and 40 `--any` worlds with three. None of the 74 had a violation.

## A simulator for 10,000 sites

All sites' connections pass through the runner, because they share each node's rate. That took two open files for each, and 4,000 sites used up 20,000.

| Option | Against |
|---|---|
| Several processes, each with a fixed part of the rate | An idle part would be lost to the others, which changes what we measure |
| Several processes, with the rates in shared memory | Faults, delays and resets would have to cross processes too |
| **Threads with their own table of open files** | One `unsafe` system call, and no socket may pass between threads |

Three more limits lay behind that one. Each proxy had its own port, and now has its own loopback address. All sites called from one address, which has too few ports, and which a node allows only so many handshakes.
And a proxy went on dialling a busy node for a caller that had given up. With 10,000 sites, 150,000 such calls were waiting at once.

These are single runs of `many_links.toml`, with the three nodes and all sites on one 8-core machine that allows 20,000 open files. The ideal for its two versions is 74 s.

| Sites | Declared round trip | Result |
|---|---|---|
| 4,000 | 100 ms | Passed in 88 s |
| 10,000 | 1,000 ms | Passed in 266 s, with no election. All cores were busy for 247 s |
| 10,000 | 100 ms | **Nothing was saved in nine minutes,** when we stopped it. An earlier run saved one version in 349 s, and no second |

In the last row the cores are too few for the timers. Sites take a slow node for a silent one and connect again, and the handshakes seem to keep the nodes slow. We have not tried that row on a larger machine.

A lack of files, ports, memory or disk now breaks the run off, and the report says that the simulator failed. Whatever the checker found is kept under `unconfirmed`, since a real bug may be among it.
