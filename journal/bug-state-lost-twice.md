# A needed site that loses its state in two spoiled rounds needs an operator

**This bug is open.**

**How it shows.** An independent review listed it from reading (K69). It is what remains of [an earlier fix](bug-suspect-without-state.md). Three honest sites are all required. A node's flipped bit spoils two rounds, and one site loses its state folder in each. It is then a suspect, and the study waits for `roster reinstate`.

**The cause.** That site sends just what a silent saboteur sends.

**What a fix would take.** Inviting a suspect again after a growing pause would end the wait. But a saboteur could then spoil rounds without end, and with differential privacy spend every site's budget. That was not done.

**The test.** `a_study_goes_on_with_a_needed_site_that_lost_its_state_in_two_spoiled_rounds` in [`inquest/open_bugs.rs`](../testing/dst/tests/inquest/open_bugs.rs).
