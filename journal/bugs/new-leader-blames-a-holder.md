# A new leader refused an honest holder's shares as malformed

**How it showed.** Seed 218 of the deterministic simulation broke `Honesty` while release 0.3.0 was being made: the audit log had a `malformed` refusal for an honest site. No release had this bug.

**The cause.** The leader checks the shares that come through an aggregator again, since [it does not trust aggregators](kits-without-a-vote.md). A leader that had just restarted had not yet applied the round's cohort, so it had nothing to check them against.
It logged them as unchecked, and the ledger takes unchecked shares for malformed ones.

**The fix.** A node that does not know the round's cohort yet answers with an error, and the site sends its shares again.

**The test.** `the_first_seeds_keep_every_promise_and_reach_the_rare_paths` failed without the fix, and its seed 218 passed with it. Later changes have given that seed another run. `a_leader_that_knows_no_cohort_yet_logs_no_holders_message`, in `cargo test --workspace --test alliance thief::`, now has an aggregator pass a holder's message to a leader that knows no cohort.
By reading, [a later fix](false-refusals.md) turns that message down even earlier, so the test guards the outcome, and would pass with either check alone.

**The cost.** The holder sends its shares once more.
