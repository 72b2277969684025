# Colluders cost one round each

**This bug is open.**

**How it shows.** An independent review listed it from reading (K62). Four colluders pass one error along their shared edges, so that each inquest convicts only the last of them. They cost four rounds, and with differential privacy the budget of those.

**The cause.** Two neighbours that sign the same false edge cannot be told from two that sign the true one.

**Why no inquest can do better.** We played one to four colluders among twenty sites. They cost 1, 2, 3 and 4 rounds, and all were convicted. They need no shared edge for that. Let each follow the protocol until the one before it is convicted, and then spoil a round.
Until its turn, each sends exactly what an honest site sends, so no rule can shut it out. Its false words are uniform under its masks, as true ones are, so the nodes learn of them only from the opened sum. That sum cannot be opened again without the cheat, since holders release a site's self seed or its mask key and never both. So `c` colluders can always cost `c` rounds.

**What a fix would take.** Each site would have to prove its masks with its upload, which costs many times today's proof. That is another protocol, and was not built.

**The test.** `four_colluders_that_pass_an_error_along_cost_two_rounds_at_most` in [`inquest/open_bugs.rs`](../../testing/dst/tests/inquest/open_bugs.rs).
