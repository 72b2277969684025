# Small counts can still follow from figures that are shown

**This bug is open** (K37, and the rest of K29).

**How it shows.** With exact counts, two rounds whose totals differ by one show one new case. A mean that is reported as one number shows a few patients if its codes are neither neighbouring whole numbers nor 0 and 100.
A site can also pad a small count so that it is shown, one known count undoes the blur of similar ones, and the node that unmasks sees every pooled count.

**Why it is not fixed.** [The rule on unusual records](coded-flags.md) needs no codes, but works only within one metric of one round, and only if the trainer has the values.
A rule across rounds would hide every count that moves a little, as the hits of a model in training always do. And no rule binds a site that pads, since the padded count is a possible true one.
Nor can any rule hide the three patients behind a mean of 3.06 with the codes 3 and 9. The trainer passes only that number, which is also the mean of a measurement that differs in every patient and must be shown.
Only fresh noise on every count hides a difference, and that would need a privacy budget for metrics.

**The tests** are the last two in [`disclosure/open_bugs.rs`](../../crates/core/model/tests/disclosure/open_bugs.rs).
