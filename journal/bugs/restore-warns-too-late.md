# `study restore` accepted a way back that later needed a waiver of every site's protection

**Who found it.** An independent test of the fixes (QD2). It came with the fixes for [other training](other-training-shows-the-clipped.md) and for [a step of zeros](step-of-zeros.md).

**How it showed.** One site was clipped in step 4, and the study went back to version 1 with `--same-sites`. It repeated two steps, and then waited for a waiver that names all sites. The same happened if a rate that follows `task.step` was zero in only one of the two passes.

**The cause.** The command asked the gate only about the first step that it undoes, and cannot know whether the sites will move.

**The fix.** It asks about every undone step that the study has rounds left to repeat. A step of zeros no longer needs a waiver, unless the study blurs.

**The test.** `the_root_learns_before_going_back_that_a_later_step_will_need_a_waiver_with_names` in `other_training.rs` (`crates/core/ledger/tests/ledger/other_training.rs` at `0ce5907`).

**The cost.** The waiver is signed for the whole way back, so it also covers the earlier steps that would not need it. The check stops after 1,000 different steps among twelve sites, or 30 among 400. It cannot foresee what the sites will do in the second pass.
