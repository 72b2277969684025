# A study could start outside its signed time box

**Who found it.** An independent test of the operator's tools (O16).

**How it showed.** Hospitals approved "expected_training_s from 15 to 30". The operator started the study with 6,000, the sites trained, and the audit log verified.

**The cause.** The range was checked only for amendments and for the runs of a series.

**The fix.** From format 9 on, the command, every replica and `audit verify` check it at a study's start. A study that release 0.4.0 started outside its range goes on, and its log still verifies.

**The tests.** `a_study_starts_only_within_the_signed_range_of_its_time_box_unless_release_0_4_logged_it` in the ledger's tests, and `no_study_starts_outside_the_signed_range_of_its_time_box` in the verifier's.

**The cost.** None.
