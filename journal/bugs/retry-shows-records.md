# The retry of an aborted sum can show how a site's records have changed

**This bug is open** where all sites train again after an opened sum: after a rejection by `--validate`, after four seals, or when a needed site has restarted since. Any other retry now [sends the same updates](../sending-again.md), so its sum shows nothing new. The rest of this entry is from before that.

**How it shows.** It is what is left of [V1](repeated-step-shows-records.md). A sum is opened and then aborted, and its retry counts the same sites. If one of them has replaced a record meanwhile, the two sums differ by that change.
The same holds for any change at a site whose weight is capped. The nodes see both sums, and so does an operator's `--validate` command. Hospitals and readers see only the saved one.

**The cause.** The retry rule lets a set be opened again until its step has been saved, because it takes the updates to be the same. It [notices a change of weight](retry-shows-new-records.md), and no other.

**What was tried.** We had the ledger count every opened sum as outdated at once, so that no set is opened twice. That closes the leak, and the test below passes.
But a study with fewer than three sites to spare then waits for the root at its first aborted sum, though its records have hardly ever changed by then. Six tests of the `seeds` suite failed with studies that stood still, among them the ordinary seeds with random faults, and so did over twenty of the ledger's tests of retries and progress.
It was not kept. The root's key would be needed after ordinary failures, to hide from the nodes what [two consecutive versions](../../docs/threat-model.md#what-several-sums-reveal) show to every reader.

**What is left.** A site could keep its update until the step is saved, and send that same update in every retry on that version. One that has lost it would say so, and the rule would treat its set as outdated. This has not been built, and it has three costs to weigh.

- An unmasked update may not be stored, so every restart loses it. A small study would then need the root whenever a site restarts between an opened sum and its retry.
- Updates are masked in place, so each site needs memory for a second copy.
- A round would count an update that was trained in an earlier round. The requirements forbid that, and both checkers take it for a late update.

A masked fingerprint of each update would tell the nodes whether any had changed, and not whose. But a trainer that shuffles its records or has a time box never sends the same update twice, so this comes to the attempt above. The agent never sees the records, and cannot tell a new shuffle from a new record.
So each cure that we know breaks the promise of progress, the one that no unmasked update is stored, or the one that no update enters another round.

## A fingerprint from each site

Each site could send a keyed hash of its update with its work note. The gate would keep a retry closed if only one or two sites' hashes had changed, and take three or more to hide each other. That stores no update, and lets trainers that all shuffle go on.
[`bench/other_gates.py`](../../bench/other_gates.py) models it with five sites that train a logistic regression twice, 50 times for each case. A trainer "on a GPU" repeats its update to a millionth. The numbers are cosines of the two sums' difference with what has changed.

| Trainers | Nothing changes | A record is replaced | One is cut short | One is idle twice | Two are idle by turns |
|---|---|---|---|---|---|
| All repeat every bit | Opened | Closed | Closed | Opened | Closed |
| One is on a GPU | **Closed for good** | Closed | Closed | **Closed for good** | **Opened, 1.0000** |
| All are on GPUs | Opened | **Opened, 1.0000** | **Opened, 1.0000** | **The idle site is named** | **Opened, 1.0000** |
| All shuffle | Opened | Opened, 0.49 | Opened, 0.82 | **The idle site is named** | **Opened, 0.97** |

So it works only in the first row. It stops an honest study in the second, and adds a leak in the last two, where the one hash that stays the same is that of an update of zeros. We did not take it.

Meanwhile, [differential privacy](../../docs/privacy.md) bounds the leak.

**The test.** `an_aborted_sum_is_not_opened_again_once_a_record_has_been_replaced` in [the ledger's `open_bugs.rs`](../../crates/core/ledger/tests/ledger/open_bugs.rs).
