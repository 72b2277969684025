# A step of zeros made the retry rule forget the sums on a model

**Who found it.** An independent test of the core (Y4).

**How it showed.** After going back, all trainers only evaluated for one step, and then one site dropped out. Two versions were steps from the same bytes, by seven and by six sites, so every reader had the seventh's update.

**The cause.** Sums are filed by the number of steps before them. A step of zeros on only one of two paths files the same model under two numbers, and every later model too. So carrying the record over by one step would not have been enough.

**The fix.** A step of zeros that only one pass makes is not counted. If an earlier sum on the model has moved, the study stays in that era. If the saved step of an era was zero, later passes go straight to the next. The `opened` line marks a sum of zeros, so `audit verify` counts alike.

**The first fix** opened a sum of zeros only if the earlier ones on its model were zero too, and the other way round. A rate that warms up from zero by `task.step` then [needed a waiver for all sites](restore-warns-too-late.md) after going back. It also stopped SCAFFOLD, until studies that keep their sites were exempt.

**The test.** `steps_of_zeros_on_either_pass_need_no_waiver_with_names_and_leave_every_site_protected` in `gate.rs` (`crates/core/ledger/tests/ledger/gate.rs` at `0ce5907`), on 3, 5 and 12 unequal sites.

**The cost.** Sites key their blur and their rounding by their own count, which has every step. So a study with `blur` keeps the first fix and its wait. In other studies, the repeated steps after such a step draw their rounding anew, as any later version does.
