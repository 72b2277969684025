# A void permission to delete came back when the study stopped again

**Who found it.** We did, with seeded histories of an operator's acts. No release had it.

**How it showed.** The root allowed a finished study's old versions to be deleted, and a running backup held them back. The study was amended to go on, which voids that permission. It then stopped at the same version, and the old versions were deleted after all.

**The cause.** The ledger asked only whether the study was finished at that version now.

**The fix.** It forgets which versions were due as soon as the study goes on. The root can sign a new permission.

**The test.** Seed 3 of `no_order_of_an_operators_acts_breaks_a_promise` in [`histories`](../../crates/core/ledger/tests/ledger/histories/mod.rs).
