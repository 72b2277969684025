# A trainer that started more slowly than before never started again

**How it showed.** An independent review found it (H7). A trainer that had once loaded quickly needed 65 s after a crash, as with a cold cache. It was ended every time, until the agent was restarted.

**The cause.** A start could take ten times as long as the last successful one, or a minute. That limit never grew.

**The fix.** [The limit](../../crates/io/trainer/src/supervisor.rs) doubles after each start that runs out of time, up to the hour that the first start gets.

**The test.** `a_trainer_that_starts_more_slowly_than_before_is_given_the_time_in_the_end` in [`child.rs`](../../crates/io/trainer/tests/child.rs).

**The cost.** A trainer that hangs at every start is tried less and less often, and in the end once an hour.

**An independent review** reran the case. One start was ended after 60 s, the next succeeded, and the study went on. The test fails without the doubling.
