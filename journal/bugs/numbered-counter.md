# A Flower client with batch normalization withdrew from every round

**How it showed.** An independent test of the clients (G15) saved a usual Flower client's model, whose tensors have numbers for names. Every site withdrew from every round. The advice in their logs was right, but took a new charter.

**The cause.** An integer tensor stays fixed unless the charter names it. Batch normalization's counter is an exception, but is known only by its name.

**The fix.** Signing already recognizes a numbered layer by its counter. It now refuses a study in which that counter could not move, and prints the line to add.
A note in the header could have released the counter by itself. But that changes the hash of the first model, which the charters of 0.4.0 have signed.

**The test** is `a_numbered_counter_of_batches_needs_a_limit_before_the_study_is_signed` in [`first_model.rs`](../../crates/core/protocol/tests/first_model.rs).

**The cost.** A study that never trains those layers must freeze their counters, or give them a limit.
