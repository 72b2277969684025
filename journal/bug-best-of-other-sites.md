# A site's absence can choose the best version

**This bug is partly open.**

**Who found it.** The manual said that the sites of two figures can differ, and the list of known bugs has it as K20.

**How it shows.** Five hospitals report a pooled loss, and the model does far worse at one of them. That one drops out of a round. The round's loss is the lowest that the study will ever see, so its version stays the best, and the patience runs out while the model still improves.

**The cause.** Every figure was compared with every other, whichever sites it came from. The sites' own figures are hidden, so a missing one cannot be filled in.

**The fix so far.** A figure is passed over if its sites are only a part of those of the last figure that was compared. It then counts neither for the best version nor for the patience. After three such figures in a row, the study takes the missing sites to have left, and compares again.

**What is left.** An absence of four rounds or more still chooses the best version, and so can a sample of sites, if the study invites only some. Blurred counts also move a small AUROC.

| Option that we did not build | Why not |
|---|---|
| Pass over figures for as long as a site in good standing is missing | A hospital that goes offline for good would freeze the best at an early version, which is worse than the bug. |
| Compare only equal sets | With 300 of 400 sites, no set ever comes twice. |
| Begin afresh whenever a site joins or returns | A late newcomer would make an overfitted version the best. |
| Estimate each set's offset from the jump when the set changes | The jump also holds that round's real gain, and sets that come once give nothing. |

A complete cure must score the candidates again on one set of sites, in rounds of their own.

**The tests.** `a_round_that_lacks_a_site_neither_chooses_the_best_version_nor_uses_up_the_patience` in the `ledger` suite, and `a_long_absence_of_one_site_does_not_choose_the_best_version`, which is expected to fail.

**The cost.** A version whose round lacked a site cannot be the best, even if it truly is. A study with dropouts may train for more rounds before its patience runs out.
