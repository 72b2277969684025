# A lying coordinator can save a model that is not the mean

**This bug is open.**

**How it shows.** An independent review listed it from reading (K16). The test's leader adds the true sum to a model of its own choice. It saves weights of -0.498 where the mean gives 0.003. The sites train on them, and the audit log verifies.

**The cause.** Only the nodes see the sum. The ledger takes the new version's hash from the leader, and the log has nothing that ties it to the sites' commitments.

**What a fix would take.** The sum of each round and its blinding would have to be published, so that a site or an auditor could check it against the commitments and repeat the optimizer's step. That is a new protocol, and was not built.

**The test.** `a_version_that_is_not_the_mean_is_noticed_by_a_site_or_by_the_auditor` in [`inquest/open_bugs.rs`](../testing/dst/tests/inquest/open_bugs.rs).
