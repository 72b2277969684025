# Two studies from one model gave a hospital's exact update

**How it showed.** Independent reviews found it (K2, V9). A pilot and a main study started from the same model, and one hospital was in only one of them. Any other hospital subtracted the two first steps, and got that update with a cosine of 1.000000. Nobody cheated. The runs of a series could do the same, and so could a finished study that was extended after another had started from its last version.

**The cause.** The retry rule sees only one study. `study start` only warned, and only if a file in the same cluster had the same hash.

**The fix.** [Two studies may not train on one model](../../docs/studies.md#two-studies-from-one-model), unless both have noise or the later charter has `accepted_risks = ["same_model"]`.

- The ledger refuses a start, a reopening and a restore by the hashes of the files. That also decides between two requests that race.
- The node that takes the request compares the values. It writes them into a copy of each other study's newest file, and looks that copy's hash up among the study's versions. So it reads one file for each study, and needs no archived one.
- `study sign` compares the values of a series' first models.
- Each agent records in its kit a hash of the values of every model for which it has made an update, and withdraws if another charter brings the same again. That covers other clusters and other number formats. The sites that are in both studies are the ones that refuse, so no update is in both sums and none cancels.

A new field would have voided the signatures on all charters of release 0.2.0. So the accepted risks are stored in [bits of `answer_deadline_s` that no study file could set](../../crates/core/protocol/src/risks.rs).

Models that are only nearly equal [remain](sums-subtract.md). An agent whose kit is read-only, or has lost the record, leaves the check to the cluster and the other sites. It warns in the first case.

**The tests.** [`test_same_model.py`](../../python/tests/test_same_model.py) on real processes, and [the ledger's `same_model.rs`](../../crates/core/ledger/tests/ledger/same_model.rs).

**The cost.** A study that is signed again to change a limit needs new weights or the accepted risk. Each agent hashes the model's values in every round, and syncs one line of about 310 bytes to its kit for each version.

**An independent review** tried variants on real processes. The same values in float64 passed the cluster, and the sites withdrew, as intended. A model with one value changed, or with one unused tensor added, passed both and gave a site's update at a cosine of 1.000000.
Its trainer ignored the model, but any trainer's steps from such models are nearly equal. It also found that the fix [blocks a study that follows one which was stopped in mid-round](stop-blocks-next-study.md), which is partly open.
