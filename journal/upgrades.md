# A release that can be upgraded

Release 0.4.0 [gave up rolling upgrades](one-format.md). This entry describes releases 0.2.0 and 0.3.0.

## The problem

A study runs for weeks, and hospitals install software when they please. Yet a node served only callers with exactly its own protocol number, and read only its own format.
So any change meant stopping every node and every hospital at once. Reading the code with a later release in mind, we also found three ways in which an old program would go wrong without a clear word:

- The replicated log's decoder ignored bytes that were left over. A node would have applied an entry without its new last field, and drifted from the others.
- A record of the log with a right checksum and an unknown shape counted as damage. The node would have set its whole log aside, and started empty.
- A site's `memory` had no format. An agent would have called a newer one damaged, and told the hospital to delete it.

The old release cannot be mended afterwards, so all that an upgrade needs from it had to go into the first release.

## What others do

In [etcd](https://etcd.io/docs/v2.3/upgrade_2_3), a mixed cluster works at the lowest version that its members have in common, and goes up by itself once all are upgraded. Going back was at first possible only from a backup, and etcd later added [a procedure for downgrades](https://etcd.io/docs/v3.7/downgrades/downgrade_3_7/).
CockroachDB and [Redpanda](https://docs.redpanda.com/streaming/current/upgrade/deferred-finalization/) can leave that last step to the operator, who can go back until then.

We took etcd's one version for the whole cluster, kept in the log, and left the last step to the operator. If the cluster went up by itself, the way back would close seconds after the last node had the new program, which is before anyone has seen it finish a round.
With a command for it, there is no code for downgrades at all: until that command, the new release writes only what the old one would.

## What had to be built now, and what can wait

For each idea we asked whether a later release could add it alone.

| Built now | Why it cannot wait |
|---|---|
| A request names a range of protocols, and a node serves any that overlaps its own | The old node must accept the newer caller |
| The ledger names the cluster's format, in its first field, from the entry that founds the cluster | The old node must know a snapshot or an entry that is not for it. A default in the code would differ between releases, and so would their replays of one log |
| A node's report to its peers names its formats | The report is in postcard, and can never gain a field |
| `cluster finish-upgrade`, and its entry and audit line | An old node and an old verifier must understand the very entry that shuts them out, to say why they stop |
| A folder and a backup carry the cluster's format, and not the program's | Otherwise starting the new program once would close the way back |
| The three mends above | They are in the old program |

| Left out | Why |
|---|---|
| A format number in each entry | Entries of a new format come only after the entry that raises it, where an old node has already stopped |
| Each node's formats in the ledger | The node that proposes the raise asks all the others. A node that goes back in the same moment stops with a clear message, which a record in the ledger would not prevent either |
| A header on replies, and a handshake with the trainer | A later release can add these, since their absence then names this release |
| An encoding with named fields, such as Protocol Buffers | An old node would pass over a field that it does not know. In a replicated state machine that is the very fault to avoid, and signatures need one canonical encoding |

The price of postcard is that a released struct can never change. A new term of the charter will need a second kind of charter. We expect this to be the part that hurts most.

## The samples

We wanted a test that fails when someone forgets a sample, so samples written by hand would not do.

| Option | Result |
|---|---|
| Record the messages of a simulated study | It has only the variants that happened to occur, and its bytes change with every change of timing. Not built |
| `serde-reflection`, which Diem used for this | It names types without their module or their parameters. We have several called `Entry`, and many kinds of `Signed<T>`. Not built |
| A deserializer of our own that invents values, until each variant has occurred | Chosen. It is about 200 lines. Enums that are tagged in JSON, such as audit lines, are listed in a macro that the compiler checks |

Each binary sample has its meaning beside its bytes, because two fields of one type can change places without a byte changing. There are about 620 samples, in 425 kB of text that compresses to 23 kB.
A scan of the sources lists the types that can be deserialized and are in no sample. It paid within minutes: the first rebase brought a new message between nodes, `FileList`, and the test named it.

Folders are stored as the real programs left them, in under 100 kB. We first meant to give their kits very long memberships, but the cluster key lasts ten years whatever one asks, and a machine whose clock is behind would find the certificates not yet valid.
So the test sets the processes' clocks with `libfaketime`. Python's `time.sleep` fails under that library, so the trainer runs without it.

To see that this test can fail, we spoiled the stored alliance in four ways. It failed each time: without the batches, without a site's kept upload, without its local tensor, and without its budget.
It passed with an alliance that was stored with the clock set fifteen years back.

## Two real builds

We played the next release in a throwaway commit of 69 added lines, following [the procedure](../testing/samples/README.md#changing-a-message-or-a-format). The numbers were still 5 at the time. We froze the samples, and then made these changes:

- **Format 6:** a new entry in which each node notes its release, proposed only once `Ledger::format` is 6; a new kind of audit line for it; and a table of those releases, which follows the rest of the snapshot from format 6 on.
- **Protocol 6:** the answer to an offer begins with the node's release, but only if the request's header names protocol 6. The reply then has the header too.

Before the numbers were raised, the samples' test failed with "Offer since protocol 6 differs from release 0.2.0, which has version 5". Afterwards `make samples` passed, and the new code finished the rounds of both stored alliances.

| Run | Steps | Result |
|---|---|---|
| `make upgrade-test FROM=REVISION`, on one machine, in 35 s after the builds | One site early, three nodes forward, all back with one disk wiped, forward again, finish, the sites. Then the old program is tried on a folder in the new format, an empty one, an old one, a backup and an export | All 63 versions equal the weighted mean to within 1e-3, and no round was lost. The old program stopped each time, and named both formats |
| The same two programs on four VMs: three nodes with one core each, and five sites on the fourth. Each round needed all five | One site early, the nodes forward, back and forward, finish, the sites. That is nine restarts of nodes and seven of sites | All 300 versions are right, with no round aborted and no request refused. The three audit logs are the same bytes, and bear out all 1,500 receipts. A version took 0.53 s at the median, and 1.6 s at worst |

`make test` runs the first of these with a single build, which claims one more protocol and format when a variable asks it to. Only a build for the tests reads that variable.
That shows the gates and the refusals, but no real difference in bytes. The stored samples stand in for that.

## What is not covered

- Nothing stops a later release from using a new entry too early. The old nodes would stop rather than drift, but they might be a majority. `make upgrade-test` finds that only if its study brings the entry about.
- The samples cannot show a change in what an old entry does. The comparison of the nodes' audit logs in `make upgrade-test` does, for the entries of a healthy study.
- No upgrade was tried together with other faults, or in the deterministic simulation.
- The coordinator does not show which release each hospital runs. Every request names its protocols, so the release that first wants to drop one can add that.
