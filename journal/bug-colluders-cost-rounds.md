# Colluders cost one round each

**This bug is open.**

**How it shows.** An independent review listed it from reading (K62). Four colluders pass one error along their shared edges, so that each inquest convicts only the last of them. They cost four rounds, and with differential privacy the budget of those.

**The cause.** Two neighbours that sign the same false edge cannot be told from two that sign the true one.

**What a fix would take.** Each site would have to prove its masks with its upload, which costs many times today's proof. That was not built.

**The test.** `four_colluders_that_pass_an_error_along_cost_two_rounds_at_most` in [`inquest/open_bugs.rs`](../testing/dst/tests/inquest/open_bugs.rs).
