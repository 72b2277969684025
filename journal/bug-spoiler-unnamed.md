# A spoiler can go unnamed, or return

**This bug is open.**

**How it shows.** An independent review listed it from reading (K82). A cheat moves its error into the edge that it shares with an absent neighbour. Only that honest neighbour is suspended. A cheat that keeps silent is suspended, returns after 16 versions, and spoils another round.

**The cause.** Only both ends of an edge together can show which one lied. Silence looks like a lost state folder, so [its debt lapses](blame.md#silence).

**What a fix would take.** Sites could sign their edges with every upload, at about thirty times the work. That was not built.

**The tests.** `a_spoiler_that_hides_behind_an_absent_neighbour_is_convicted_or_suspended` and `a_spoiler_that_keeps_silent_does_not_return_to_spoil_another_round` in [`inquest/open_bugs.rs`](../testing/dst/tests/inquest/open_bugs.rs). The review also lists a cheat that hides behind an honest wrap in another row. That round is lost anyway, and the case has no test here.
