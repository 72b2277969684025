# A study that ended at its target could deliver a model that missed it

**How it showed.** An independent review found it (A11). A study with a target loss of 0.1 delivered a version whose loss was 0.25.

**The cause.** A round's figures measure the version that the round started from. The study ended once it had saved the next one, which nobody had measured.

**The fix.** The new audit line `target_reached` names the version that was measured. `status` and the dashboard name it too, also after the study is stopped, and `dev` and `wardround.simulate` deliver it.
The next version is still saved, since its sum has been opened. An AUROC or AUPRC must meet its target even if it is off by all of [its stated error](pooled-figures.md).

**The tests** are `test_a_study_that_ends_at_its_target_delivers_a_model_that_meets_it` in [`test_figures.py`](../../python/tests/test_figures.py), and those of `cargo test --workspace --test ledger targets`.

**The cost.** It needs format 7. `wardround model get` without `--version` still gives the newest version, and warns that it is not the one that reached the target.

**The attack on the fix.** An independent review found that `model get` gave the unmeasured version without a word. It now warns, which `test_one_sites_false_loss_does_not_end_the_study` checks. The review only read how a target meets amendments and restores. A test failed when the newest version was named in place of the measured one.
