# A site's absence can choose the best version

**It is fixed** in release 0.6.0, in which [the sites vote](../votes-for-the-best.md). The rest of this page describes the earlier releases, and its argument holds only for rules that go by pooled figures. `test_a_round_that_lacks_the_hardest_sites_does_not_choose_the_best_version` shows it.

**Who found it.** The manual said that the sites of two figures can differ, and the list of known bugs has it as K20.

**How it shows.** Five hospitals report a pooled loss, and the model does far worse at one of them. That one drops out of a round. The round's loss is the lowest that the study will ever see, so its version stays the best, and the patience runs out while the model still improves.

**The cause.** Every figure was compared with every other, whichever sites it came from. The sites' own figures are hidden, so a missing one cannot be filled in.

## The first rule

A figure was passed over if its sites were only a part of those of the last figure that was compared. It then counted neither for the best version nor for the patience. A first form did so three times in a row, and then compared the figures as they were. An independent test (ZB14) broke it with a site that missed only the first round, and with four that each missed one.

The second form waited for up to twelve figures. When a site joined, or had been missing for longer than three, it linked the two series as a price index does when its basket changes: the jump counted as no gain.
It needed two more corrections (QE1 and QE2, and then QH1), and ended with six pieces of state. The next independent tests and a second reading broke it in six more ways:

- After going back, the scale of a steep first round gave a worse version a large gain.
- If the sites changed while the study went back, their jump was never taken out (ZC2).
- One spike just before a site returned held the best version back for good (ZC3), and so did one before a site joined (ZC15).
- If the first two rounds lacked different sites, the untrained model stayed the best.
- [Undoing a way back forgot the best version](undone-return-forgets-the-best.md), and [so did the upgrade](upgrade-forgets-the-best.md).

The histories' checker had found none of these, since it was a second copy of the rule.

We simulated each rule on 600 studies of 40 rounds, with five unequal sites unless stated. The loss falls from 0.7 and then slowly rises, and the sites' own levels have a standard deviation of 0.3.
The table has the mean by which the chosen version's loss over all sites exceeds the true best, in thousandths.

| The sites | Release 0.4.0 | Pass over three | Link every change | Link only joining or leaving | The same, but believe a loss that rises as sites leave |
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

## The fix

The rule, in `panel.rs`, then keeps only the list of figures and of ways back, and works out each score from the figures of the version's ancestors. It measures progress between figures of the same sites, and a set's first figure is only its baseline. [The manual](../../docs/choosing-a-model.md#keep-the-best-version) has the details.
A loss that rises as sites leave is no longer always believed. It is put down to those sites if the remaining ones' losses add up to no more than all sites' did before, which is the most that a leaving can explain. The same limit holds for a loss that falls as sites join.

An independent test of this form found that it took a lasting setback for a spike (QK1), threw away a gain that a joining site could not explain (QK2), and applied a mean's limit to an AUROC and a percentage (QK3).
So only one figure before a leaving can now count as a spike, and such a gain wins. An area's limit goes by pairs of records, which is not strict if the sites' shares of cases differ.

The next test (QL1) made a worse model win in that way. An intensive care unit that joined lifted the AUROC from 0.73 to 0.86, and a loss fell when a hard site left as two others came.
A gain now wins only if it is proven. The figure must be a mean, its sites must include all of the best version's, and its errors must add up to less than the best version's did.
At first only a digest of those sites was kept, and the rule tried 1,024 subsets of the new ones. So the sites' names decided the result (QM5). Each figure now keeps its set.
The limit on an unproven gain also looked like a tie, which a unit that returned then won for an overfitted model (QM4). It now wins only if the last measured figure was the best.

When that unit left instead (QL4), the fall of the AUROC was put down to the model, and the patience ended a study that improved in every round. A measured figure that beats all earlier ones of its own sites now uses up no patience, so a spoiled model also trains on for as long as it recovers.
Single dips still added up to the end of the patience (QM4), so such a figure now renews it, if the one before it had the same sites.
The best version stays the wrong one until the figure passes the old one, which `a_small_unit_that_leaves_with_most_of_the_cases_does_not_hold_the_best_version_back` shows as an expected failure. Putting every fall of an area down to the leaver would let a spoiled model win, and was not built. The table below was measured before these changes.
Any link is a guess, so its harm is limited too. The version that 0.4.0 would have chosen is never deleted, and a figure that beats all earlier ones uses up no patience.

Release 0.5.0's `bench/best_version.py` draws 400 studies of 40 rounds with a patience of 5 for each row. The numbers mean the same as above.

| The sites | Release 0.4.0 | The first rule | Baselines that believe every rise | Baselines (chosen) | A regression |
|---|---|---|---|---|---|
| One is away for 4 to 14 rounds | 7.5 | 3.2 | 4.3 | 0.4 | 1.3 |
| One joins late | 6.1 | 0.3 | 0.3 | 0.3 | 1.2 |
| One leaves for good | 6.0 | 4.7 | 5.3 | 0.4 | 1.3 |
| One leaves because the model is spoiled | 1.1 | 1.6 | 1.1 | 9.8 | 390 |
| The same, and each drops out of 10% of rounds | 29 | 13 | 11 | 33 | 133 |
| Each drops out of 10% of rounds | 38 | 3.4 | 0.7 | 0.7 | 2.5 |
| Each drops out of 25% | 48 | 14 | 3.1 | 3.2 | 5.1 |
| Twelve sites, and 10% | 29 | 6.0 | 3.3 | 3.2 | 1.4 |
| Twelve sites, and 25% | 46 | 35 | 19 | 19 | 4.7 |
| Three are invited at random | 53 | 53 | 14 | 12 | 7.3 |
| 300 of 400 are invited | 4.5 | 4.5 | 4.3 | 4.3 | 2.5 |

In studies of 15 rounds that never stop improving, the chosen rule also beat or matched both earlier ones, except with a spoiled model. It first lost with three sites at random (27 against 21), since a sample that recurred by chance made baselines of the next six. Samples of one size can therefore always win as they are, which gave 19.

**What failed.** The regression fits a level for each site and a smooth curve of training. It is the best rule for samples, but it takes a spoiled model for a change of sites, and then delivers a model that is far worse. It would also need every replica and auditor to solve the same equations bit for bit.

**Why the rest cannot be fixed.** Two studies can have the very same figures, and differ only in the loss that an absent site would have had, so that their best versions differ. Any rule on the figures is wrong in one of them.
Only a new figure tells them apart, which is that of the old best version on today's sites. If the sites differ in one or two, its two figures [give those sites' own](figures-of-one-model.md), which another promise forbids. If they differ in more, every site would have to fetch and score a second model in each round, which no existing trainer does. Blurred counts also move a small AUROC.

**The tests** are `a_round_that_lacks_a_site_neither_chooses_the_best_version_nor_uses_up_the_patience` in [`choosing.rs`](../../crates/core/ledger/tests/ledger/choosing.rs), and those that follow it, up to the two expected failures.
The histories' checker now also demands something that does not depend on the rule: the best version's own sites have not scored another ranked version better.

**The cost.** The first version that a new set of sites scores usually cannot be the best, even if it truly is. A study with dropouts or samples trains for more rounds before its patience runs out. A model that is spoiled only a little, in the round in which a site leaves, can become the best.
