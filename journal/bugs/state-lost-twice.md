# With noise, a needed site that loses its state in two spoiled rounds needs an operator

**This bug is fixed** for studies without differential privacy. With it, the wait is a limit [outside the promises](../../docs/threat-model.md#faults-outside-the-promises).

**How it showed.** An independent review listed it from reading (K69). It is what remained of [an earlier fix](suspect-without-state.md). Three honest sites are all required. A node's flipped bit spoils two rounds, and one site loses its state folder in each. It was then a suspect, and the study waited for `roster reinstate`.

**The cause.** That site sends just what a silent saboteur sends. Its debts lapse after some versions, but no version is saved without it.

**The fix.** A site is a suspect for five minutes after the last spoiled sum, and twice as long for each further debt. After that it is only suspended, so it is invited if the study cannot go on without it. `audit verify` has the same rule from format 9 on. For a suspect of release 0.4.0, the time runs from the upgrade.

**The cost.** A silent saboteur that the quorum needs spoils four rounds in the first 16 minutes, and by calculation about 15 in six weeks, where it used to spoil two. The study could not have gone on in that time. Each of those rounds opens another sum on the same model, as far as the retry rule allows.

**What is left.** With noise, each spoiled round spends every site's budget, which no wait gives back. The nodes see the same of the honest site as of the saboteur, so any rule that invites the one lets the other spend that budget. Such a study still waits for an operator.

**The tests.** `a_study_goes_on_with_a_needed_site_that_lost_its_state_in_two_spoiled_rounds` and the next test in [`inquest/silence.rs`](../../testing/dst/tests/inquest/silence.rs) show the fix. `with_noise_a_needed_site_that_lost_its_state_twice_costs_no_budget_until_it_is_reinstated` shows what holds with noise.
