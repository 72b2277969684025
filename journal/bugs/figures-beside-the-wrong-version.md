# Scores stood beside the wrong version, and two commands said what was untrue

**How it showed.** A study's AUROC peaked at version 13, and the dashboard's audit log showed that figure beside version 14. The lines of `dev` and `wardround metrics` did the same. A shown site's own figures stood in that line too, without its name.

**The cause.** A round scores the version that it starts from. Its `saved` line says so in `provenance`, which these views left out.

**The fix.** The figures follow a heading that names their version, and a site's own follow its name. The test is `test_scores_stand_beside_the_version_that_they_describe`, in a real browser.

**Two untrue statements** were found with it. `approve` said that every member can read the pooled figures, although a reader gets only the latest. `roster list` advised a time box for a trainer that always failed. It now gives that advice only for a site that took part in saved rounds without withdrawing. `test_a_trainer_that_always_fails_is_not_advised_to_train_faster` has both.
