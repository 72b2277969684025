# A sum of release 0.4.0 let two later sums differ by one site that began to move

**Who found it.** [The seeded histories of an operator's acts](../operators-in-the-tests.md), before the release.

**How it showed.** A sum was opened and lost under format 8. After the upgrade, a second one with an idle site was lost too. That site then moved, and the replicas opened a third sum over the same sites. It differed from the second by that site's update, and `audit verify` rejected the log.

**The cause.** Format 8 did not record how many sites were idle. The gate (`crates/core/ledger/src/disclosure/opened_sums/gate.rs` at `0ce5907`) took such a sum to have as many as the next one, and did so afresh each time. So every later sum passed as a repeat of it.

**The fix.** The old sum takes the count of the first sum of updates that follows it, and keeps that.

**The test** is in `idle_across_the_upgrade.rs` (`crates/core/ledger/tests/ledger/idle_across_the_upgrade.rs` at `0ce5907`).

**The cost.** Such a study now waits, as one does that began in format 9.
