# The retry of an aborted sum can show how a site's records have changed

**This bug is open.**

**How it shows.** It is what is left of [V1](bug-repeated-step-shows-records.md). A sum is opened and then aborted, and its retry counts the same sites. If one of them has admitted a patient meanwhile, the two sums differ by that patient's record.
The nodes see both sums, and so does an operator's `--validate` command. Hospitals and readers see only the saved one. A study may now wait for days between the two, since no deadline ends a wait.

**The cause.** The retry rule lets a set be opened again until its step has been saved, because it takes the updates to be the same.

**What was considered.** Refusing every repeated set would make each study with fewer than three spare sites wait for the root at its first aborted sum, though its records have hardly ever changed by then.
Comparing the sites' weights would miss a record that was replaced, and any change at a site whose weight is capped.

**The planned fix.** A site keeps its update until the step is saved, and sends that same update in every retry on that version. One that has lost it says so, and the rule then treats its set as outdated.
Until then, [differential privacy](../docs/privacy.md) bounds the leak.

**The test.** `an_aborted_sum_is_not_opened_again_once_one_of_its_sites_has_another_record` in [the ledger's `open_bugs.rs`](../crates/core/ledger/tests/ledger/open_bugs.rs).
