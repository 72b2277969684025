# One site's false metrics could end a study

**How it showed.** An independent review recorded it (K26). One site reported a loss of 0 on a million records. The pooled loss then met the study's target, and the study ended with a model that was not trained.

**The cause.** Metrics travel under the masks, so nobody can check one site's. Reaching a target finished the study at once, and its agents exited.

**The fix.** A target pauses the study, and the agents stay. `status` names the version, and tells the operator to check it and then to stop or resume the study. If a site keeps lying, an amendment removes the target.
`wardround dev` stops the study itself, since all its sites are the user's own.

**The false figure is still shown,** like [poison of an ordinary size](ordinary-poison.md). We considered three ways to prevent it, and built none.

- Capping a site's records at its weight stops this lie, but not a false value. One record with a loss of minus a million does the same, and a patched agent can subtract from any word.
- Counting the sites that meet the target by themselves fails in the same way, since one site can add any number to a count.
- A site that misses the target could veto it with random words, which nobody can cancel. But a good model misses a pooled target at many hospitals, so honest studies would never reach theirs.

**The tests** are `test_one_sites_false_loss_does_not_end_the_study` in [`test_figures.py`](../../python/tests/test_figures.py), and those of `cargo test --workspace --test ledger targets`.

**The cost.** On a real cluster, a study that reaches its target waits for an operator. It needs format 7.

**The attack on the fix.** An independent review ran the test with real processes, and read how the pause meets `study resume`, amendments and the study's last version. It found no way for a false figure to end a study.
