# A forger can hide that a sum clipped honest sites

**This bug is fixed.** Each site now [proves that it casts one size report](../proven-uploads.md), and the sum of the reports must open their commitments before any update is opened. The rest of this page describes release 0.3.0.

**How it shows.** An independent review found it while attacking [the fix for unfair clipping](unfair-clipping.md). Two honest sites outgrow the bound, which should have the round repeated with a wider one. A patched agent cancels their size reports.
The sum is saved with both clipped, and the log says that nobody was. The same works for a packed tensor's bound while the bounds are fixed.

**The cause.** The clipped sites' marks cannot be cancelled, so the coordinator notices that the reports do not explain them. But any site can send a false mark without being named.
So the sum is saved, and an inquest follows. If that convicts the forger, the version is [marked as spoiled](spoiled-version-built-on.md), and the study waits.
A mark does not say how many sites were clipped. So if the forger leaves one of them in the reports, no inquest need follow at all.

**What was tried.** For a packed tensor whose bounds are not fixed, the mark now has the round repeated with no bounds on the tensors. That cannot recur, and costs only what a true overflow does.
It does not carry over to the bound on the whole update. Widening that on a mark would let one site lift it for its own poison, and refusing the sum would let one site stop the study.

Three fixes were then built in the encoding, and run against its tests and against forgers that adapt. None was kept. The ledger's part was not built: the first two took every inquest to clear the reports, as it does after a false mark.

| What was built | What it showed |
|---|---|
| A sum with an unexplained mark stays closed, and has its inquest at once. A later one on that version is opened | It stops the first attack. But the sum was still saved if the forger hid only one of the two sites, or had first sent a false mark in an attempt without them. And a site that nobody can name cost every version a round, which `false_marks_cost_at_most_one_repeat_of_a_version` forbids |
| The same, with marks that can be counted: each clipped site marks one secret word of the 96 | It also stops the hiding of one site, but not the false mark beforehand, and it costs the same rounds. The mark's secret falls from 1,536 bits to about 22, and it is what keeps two sums from revealing an update |
| An inquest follows every sum that has a mark | The sum is still saved. A broken trainer then costs an inquest in every round, which `trainers_at_the_signed_limit_are_clipped_from_the_second_round_and_cost_none` forbids |

The earlier plan was to keep the very same sum closed until an inquest has checked its reports. That was not built, since these runs show that it is not enough. An inquest proves only the total of each pair of classes.
With two sites just above a bound that lies within such a pair, the forger moved both reports down by one class. The sum was saved, and the rows that the forger would have to prove were those of an honest site.

**What was left.** A complete fix within that design would put bounds only between pairs of classes, and have every counted site prove its reports before any sum with a mark is opened.
A forger that keeps silent looks like a site that dropped out after its upload. So a study with one honest outlier would lose every round in which any counted site drops out, and tolerating dropouts is what the protocol is for.

**The test.** `no_sum_is_opened_in_which_a_forger_has_hidden_that_honest_sites_were_clipped` in [the ledger's `proven.rs`](../../crates/core/ledger/tests/ledger/proven.rs) hides one report, and then both.
