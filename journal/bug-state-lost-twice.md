# A needed site that loses its state in two spoiled rounds needs an operator

**This bug is open.**

**How it shows.** An independent review listed it from reading (K69). It is what remains of [an earlier fix](bug-suspect-without-state.md). Three honest sites are all required. A node's flipped bit spoils two rounds, and one site loses its state folder in each. It is then a suspect, and the study waits for `roster reinstate`.

**The cause.** That site sends just what a silent saboteur sends.

**What we tried.** We let a suspicion end five minutes after the last spoiled sum, and twice as late for each further debt. The ledger then invited the site again, and a study of three sites went on. But `audit verify` rejected its log, since it has its own rule that a site with two debts is never invited. The change was not finished, and is not in the code.

**What is left to do.** The verifier needs the same rule from format 9 on, and the test must move its rig's wall clock. By calculation, a silent saboteur would then spoil about 15 rounds in six weeks. A study with differential privacy must still wait, because each such round spends every site's budget.

**The test.** `a_study_goes_on_with_a_needed_site_that_lost_its_state_in_two_spoiled_rounds` in [`inquest/open_bugs.rs`](../testing/dst/tests/inquest/open_bugs.rs).
