# `study restore` accepts a way back that later needs a waiver of every site's protection

**This bug is open.** An independent test of the fixes found it (QD2). It came with the fixes for [other training](bug-other-training-shows-the-clipped.md) and for [a step of zeros](bug-step-of-zeros.md), whose leaks were worse.

**How it shows.** One site was clipped in step 4, and the study goes back to version 1 with `--same-sites`. It repeats two steps, and then waits for a waiver that names all sites. The same happens if a rate that follows `task.step` was zero in only one of the two passes. The waiver that `status` names ends the wait.

**The cause.** The command asks the gate only about the first step that it undoes, and cannot know whether the sites will move.

**A fix left to try.** It could ask about every undone step, and say which will need which waiver.

**The test** is `the_root_learns_before_going_back_that_a_later_step_will_need_a_waiver_with_names` in [`other_training.rs`](../crates/core/ledger/tests/ledger/other_training.rs).
