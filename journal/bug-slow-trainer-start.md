# A trainer that starts more slowly than before never starts again

**This bug is open.**

**How it shows.** An independent review found it (H7). A trainer that had once loaded quickly needed 65 s after a crash, as with a cold cache. It was ended every time, until the agent was restarted.

**The cause.** A start may take ten times as long as the last successful one, or a minute. That limit never grows.

**The planned fix.** Double the limit after each start that ran out of time.

**The test.** `a_trainer_that_starts_more_slowly_than_before_is_given_the_time_in_the_end` in [`child.rs`](../crates/io/trainer/tests/child.rs). It passes with a trial of the fix.
