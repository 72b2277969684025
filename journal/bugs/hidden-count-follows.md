# With exact metrics, a hidden count can sometimes be worked out

**This bug is open.**

**How it shows.** A round has the sums `missed = 3` and `found = 57`, and hides the first. A reader who knows from an earlier round that there are 60 cases subtracts.
More rarely, a figure is hidden because its total equals a hidden cell by chance. A reader who knows that total, and our rules, then knows the cell. That gave 1 of 18,449 small cells in [a sweep](../small-counts.md).

**The cause.** A charter does not say how its metrics are related, or what readers know. The coordinator looks for relations among one round's numbers and the sites' weights. A histogram is safe against its totals whoever knows them, but separate sums are not.

**What would fix it.** Hiding every count beside a small one would, but leaves a census empty. A charter could declare which metrics count the same records, and the rules would then need no matching.

Nothing less can work. `missed = 3` and `found = 57` reach the node as the same words whether they are parts of a known 60, or count unrelated things. It must show the 57 in the second case, and hide it in the first. Remembering earlier rounds' totals would cover only what this log has shown, and not a hospital's annual report.
A histogram is that declaration for the parts of one total, so report such counts as one.

**The tests.** They are the first two in [`disclosure/open_bugs.rs`](../../crates/core/model/tests/disclosure/open_bugs.rs).
