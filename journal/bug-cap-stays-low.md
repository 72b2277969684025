# Some caps on weights never rise again

**This bug is open** in the cases under "What is left". It remained from [weights that were flattened for good](bug-idle-sites-flatten-weights.md).

**How it showed.** One site of 80 samples and six of 2 are just balanced. One round without some light sites lowered the cap to 2, and it stayed there when they returned. In a study with named sums no cap rose.

**The cause.** [The cap rises](raising-the-cap.md) only if the same sites' sums under the two caps show nobody. But here keeping the cap is what makes such a pair, since all seven were counted under the high cap before.

**The fix.** The cap returns to that of an earlier version at the first sum that allows it again. That sum has other moving sites than the last anyway. This also holds with named sums.

**The tests** are `one_passing_absence_does_not_lower_the_cap_of_a_lone_heavy_site_for_good` and those after it in [`heavy_sites.rs`](../crates/core/ledger/tests/ledger/heavy_sites.rs).

**The cost.** One round for each return, since only sites that have delivered bring the cap back.

**What is left.** Each swing gives readers [two versions to compare](bug-sums-subtract.md). So a study of `n` versions gets only about `log2(n) + 1` returns, and after that the cap stays low. It also stays if it has been low since the first version, or since before the upgrade.
Once the same sites have been saved under the low cap, no rise can be safe. The two versions would differ by the heavy site's update alone.

An independent test of this fix met both limits with a heavy site that was then revoked, and each has an expected failure.

- At its fifth absence the cap did not return (QE4). Two versions of the same seven sites then gave another site's update, at a cosine of 0.9992. The cap could always return, if the heavy site were invited less often in exchange.
- It failed in the first round, and was never counted (QE5). A fall before the first version could be taken back too.

Neither idea has been tried.
