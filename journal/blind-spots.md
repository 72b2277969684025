# Closing the blind spots of the tests

**The problem.** An independent review planted 16 bugs at `7d6f251` and kept them secret. The first 300 seeds of [the deterministic simulation](../testing/dst/README.md) caught seven, and four passed every suite.
The review named five classes of bug that we would miss. They had one cause: our checks judged what the system reported, in small worlds where everybody was honest and the cluster never changed.

## What we built for each class

The other options were weighed by reading, and not built.

| Class | What we built | Another option, and why not |
|---|---|---|
| A. Sites and coordinator mask wrongly alike | A second implementation of keys, shares and masks, compared byte for byte at 300 sites and 20 million parameters | Statistical tests of an upload. They pass a mask that is random but known, or that repeats after 64 MB |
| B. A verdict or an audit line is owed and left out | An intruder in the simulation, and a checker that works out each request's verdict from the audit log | More kinds of garbage in the simulator of real processes. A run takes half a minute, and cannot say what a node knew when it answered |
| C. A bug beneath the replaced disk | The real programs under `strace`, and a model of what a power cut would lose | A FUSE file system or a block device that loses power. Both need privileges that `make test` does not have |
| D. A second safeguard hides the loss of the first | `make safeguards`, which switches each condition off in turn, in one build | `cargo-mutants`, which builds once for each mutant. There are about 400 conditions |
| E. A race between a node's check and the log's decision | Ambushes: a proposal is held for seconds, and what it relies on is struck | More seeds. The review reached one such path twice in 4,000 |

## Bugs that we planted to try them

After the checks were written, we planted 23 bugs that none of them had been written for. They were switched on by an environment variable in a copy of the source, and were not committed.
We knew the checks when we chose the bugs, so this is weaker evidence than an independent review. "Seed" is the first that failed among 0 to 299.

| Class | The bug | At first | After we mended the tests |
|---|---|---|---|
| A | The masks' counter wraps after 16 million words | caught | |
| A | No mask covers the words after 16 million | caught | |
| A | A pairwise mask ignores the agreed secret beyond place 255 | caught | |
| A | The threshold of the shares is capped at 64 | caught | |
| B | `too_slow`, `withdrawn` or `duplicate` becomes "try again" (three bugs) | seeds 5, 105 and 5 | |
| B | Bytes for a wrong round are never refused | seed 5 | |
| B | The log drops a site's message that it should refuse | only the ledger's tests | seed 22 |
| B | An upload that the log refuses inside a batch is told to try again | **missed** | **still missed** by the seeds and the ledger's tests |
| C | Files are not synced; folders are not synced; the wrong folder is synced; a sync's error is ignored (four bugs) | caught | |
| C | Files over 16 MB are not synced | **missed** | caught |
| C | A short write is taken for a whole one | **missed** | caught |
| E | A seal counts a node that has restarted | seed 6 | |
| E | A deal does | seed 57, and no test of the ledger | also a test of the ledger |
| E | A save does | only the ledger's tests | seed 77 |
| E | A late `Join` brings an old boot back | seed 118 | |
| E | A batch is taken after the close, is judged a second time, or builds on a batch that is gone (three bugs) | only the ledger's tests | |

Our guess about the one that is still missed is that an honest agent has hung up before that answer is given. If it asks again, it is refused, with an audit line. That guess was right, and [a script now catches the bug](weak-tests-of-0.4.0.md).
Six more bugs of classes B and E are permanent [fail points](../crates/core/planted/src/lib.rs). Two of those showed weak checks: one was first caught by none of the 300 seeds (`ec848c2`), and one by seed 271 (`bbaa95d`).

**Class D** is measured and not sampled. With `make safeguards`:

| Crate | Conditions | Whose loss no test noticed | After 30 new tests |
|---|---|---|---|
| `site-machine` | 104 | 28 | 11 |
| `ledger`, without its scheduler | 294 | 140 | 101 |

The ledger's figures count only its own suite, so they include 33 conditions of the inquest, which has its suite elsewhere. We tested those on which we judged a promise to rest: signatures, senders, counts, rotations and changes of nodes.
Among them were the signature of a confirmation, and the check that stops a colluder from having a site open its secret with an honest neighbour. All these checks were present and right.
Most of the rest decide what is reported or whether an entry is worth logging, or repeat a check that was just made. We did not prove that of each, and the list is work that remains.

## What the sweeps found

All ran on 8-core VMs, with `wardround-dst --seeds A..B` in the test build. A seed costs 1.0 to 1.8 core-seconds. Each sweep had the mends of those before it.

| Seeds | Failed | Exposed a site after the retry's deadline | The failures |
|---|---|---|---|
| 0 to 3,999 | 13 | 38 | All passed once the newcomer's address was kept |
| 4,000 to 9,499 | 1 | 54 | The intruder's check was wrong |
| 100,000 to 120,399 | 29 | 192 | One fork of the log, one stall in a revocation, and 27 times a check was wrong |
| 200,000 to 208,999 | 6 | 92 | The same fork three times, two stalls on a former voter's entry, and one kit that the simulation issued wrongly |
| 3,400 from 300,000 on | 1 | 33 | Lost shares |
| 400,000 to 420,399 | 3 | 164 | Lost shares once, and twice an assertion in `openraft` |

Five of the six bugs in the system need a change of nodes, which the simulation had never made before.

**The log could fork when a cluster of two or four voters gained or lost one** (seed 102041, mended in `19c3b62`). We believed that `openraft` goes through a joint configuration in every change, and the recovery gate's argument relies on that.
It skips that step when one voter comes or goes, which is safe in plain Raft. So two of four voters committed the removal of a third, and nine more entries. One of the two then came back with an old disk.
It and the other two were a majority of the old voters, none of whom knew of the change, and they elected a leader. This took one lost disk, which we promise to survive. The leader now writes the joint entry itself.
The other option was to have the gate hear more voters whenever their number is even. That would have made every restart of four replicas wait for all the others. The model checker could not find this, since its voters never change.

**A restart of all nodes in the middle of adding a replica stopped the cluster for good** (seed 846, `f360154`). The gate had to hear the newcomer, whose address was only in an entry that a node applies after the gate.
A node's kit now lists the newcomer from the order on. Putting addresses into Raft's membership would be tighter, but they would then live in two places. A node that crashes between applying the order and writing its kit still lacks the address.

**A revoked replica was shut out while the others still needed it** (seed 101243, `d8eae55`). Its ten seconds ran out while a second replica was restarting, and only it had the entries that the second waited for.
They now count only while the others could vote without it. The cost is that a stolen node gets the log for as long as another replica is down.

**A replica waited for an entry that only a former voter had** (seeds 201872 and 202742). A leader lost its disk after sending the last entry of a replacement to the leaver alone. The gate's floor now comes from the voters' logs only.

**A snapshot made `openraft` drop committed entries for a moment** (seeds 414463 and 414783). If a snapshot contradicts the end of a log, it truncates all that it does not know to be committed, and a node that has just restarted knows little.
Its own debug assertion fails if those entries include a change of members. The replica now first cuts the log at the contradiction alone. Switching the library's assertions off would have hidden the fork above in two seeds.
The mend gives these seeds other runs, so `a_snapshot_that_contradicts_the_end_of_a_log_is_installed_after_a_restart` shows it. That test fails without it.

**Not mended: a round whose encrypted shares are lost waits, and is not aborted** (seed 304001 at `19c3b62`, and 417196). In the first, disks were lost one after another, each after the last node had reported ready, and all other nodes crashed meanwhile.
A holder's polls then failed with "not found" until the check gave up after 90 s. We read this as a file of shares that was on no node any more, and did not confirm it. No saved version was at risk.

## Random worlds of real processes

We ran `wardround-sim sim --any N` for 83000 to 83089, and 88 passed. The other two broke no promise, and are of kinds that [the simulator's page](../testing/sim/README.md#worlds-that-cannot-end) describes.
In 83001, 40% of the sites stay offline until each attempt ends, so the round waits out an outage that cannot end, and the run reaches its time limit. In 83043 the only site of a region was not invited to the round of its event.

## What else went wrong

- The second implementation found that `docs/protocol.md` named three labels that the code does not use. A renaming had changed the document alone.
- The trace of system calls found that a power cut could take a new kit, a new backup folder or a file written with `--out`.
- The first mend for the newcomer's address also filtered the kit, in the belief that a cancelled newcomer is not counted as removed. It is, and the filter is gone.
- A planted bug stopped being "caught" when a new checker ended its runs before the old one could object. The old check was a duplicate, and was removed.
