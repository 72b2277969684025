# A site's absence can choose the best version

**This bug is open** if the site on which the model does best leaves for good, and if a study's sites differ in nearly every round.

**Who found it.** The manual said that the sites of two figures can differ, and the list of known bugs has it as K20.

**How it shows.** Five hospitals report a pooled loss, and the model does far worse at one of them. That one drops out of a round. The round's loss is the lowest that the study will ever see, so its version stays the best, and the patience runs out while the model still improves.

**The cause.** Every figure was compared with every other, whichever sites it came from. The sites' own figures are hidden, so a missing one cannot be filled in.

**The fix.** A figure is passed over if its sites are only a part of those of the last figure that was compared. It then counts neither for the best version nor for the patience. A first form did so three times in a row, and then compared the figures as they were. An independent test (ZB14) broke it with a site that missed only the first round, and with four that each missed one.

[The rule](../crates/core/protocol/src/charter/panel.rs) now waits for up to twelve figures if the missing sites take turns. When a site joins, or has been missing for longer than three, it links the two series as a price index does when its basket changes: the jump counts as no gain, and is taken out of all later figures.
That is off by the true gain of those few rounds, which is small near the best version. Figures of the best version's own sites are always compared directly.

A test of that fix found two ways in which a version won although the same sites had scored it worse. Going back kept the jump of sites that had been revoked (QE1), and a site's leaving and its return each won a tie (QE2).
So the rule remembers its last eight sets of sites, takes the nearest of them after going back, and places a jump at the first figure that lacked the site.
A third test (QH1) showed that a set from a steep first round then got that round's gain a second time. So only the best version's own set may recur with a better score than the last. By reading, the first figure after going back can still get such a gain. The table below is from before these changes.

We simulated each rule on 600 studies of 40 rounds, with five unequal sites unless stated. The loss falls from 0.7 and then slowly rises, and the sites' own levels have a standard deviation of 0.3.
The table has the mean by which the chosen version's loss over all sites exceeds the true best, in thousandths.

| The sites | Release 0.4.0 | Pass over three | Link every change | Link only joining or leaving | The same, but believe a loss that rises as sites leave (chosen) |
|---|---|---|---|---|---|
| One is away for 4 to 14 rounds | 4.8 | 5.4 | 1.0 | 1.0 | 0.9 |
| One joins late | 5.2 | 5.2 | 0.3 | 0.3 | 0.3 |
| One leaves for good | 4.8 | 5.3 | 0.7 | 0.7 | 2.7 |
| One leaves because the model is spoiled | 0 | 0 | 475 | 475 | 0 |
| Each drops out of 10% of rounds | 14.4 | 5.7 | 2.7 | 1.9 | 1.9 |
| The same with twelve sites | 12.5 | 12.9 | 7.7 | 7.0 | 6.6 |
| Twelve sites, and 25% | 15.4 | 16.3 | 29.2 | 17.3 | 17.0 |
| Three are invited at random | 8.0 | 8.0 | 20.2 | 8.0 | 8.0 |
| 300 of 400 are invited (100 studies) | 4.6 | 4.6 | 4.6 | 4.6 | 4.6 |

**What is left.** No rule on these figures is always right. Two studies can have the very same figures, and differ only in the loss that an absent site would have had, so that their best versions differ.
Scoring the old best version again on today's sites would tell them apart. But its two figures would then differ by one site, and [give that site's own](bug-figures-of-one-model.md). Blurred counts also move a small AUROC.

**The tests** are `a_round_that_lacks_a_site_neither_chooses_the_best_version_nor_uses_up_the_patience` in the `ledger` suite, and the four that follow it. The last is the expected failure.

**The cost.** A version whose round lacked a site cannot be the best, even if it truly is. A study with dropouts may train for more rounds before its patience runs out. If a model gets much worse in the very round in which a site joins, that is taken for the site's doing.
