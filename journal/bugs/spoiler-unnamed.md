# A spoiler can go unnamed, or return

**This bug is open.**

**How it shows.** An independent review listed it from reading (K82). A cheat moves its error into the edge that it shares with an absent neighbour. Only that honest neighbour is suspended. A cheat that keeps silent is suspended, returns after 16 versions, and spoils another round.

**The cause.** Only both ends of an edge together can show which one lied. Silence looks like a lost state folder, so [its debt lapses](../blame.md#silence).

**What we tried.** We let no debt lapse, and played 120 versions with twelve sites. One is a silent cheat, and an honest one loses its state in the first spoiled round.

| Debts | Rounds that the cheat spoils | Versions after which the honest site is suspended |
|---|--:|--:|
| Lapse, as now | 4 | 15 |
| Never lapse | 1 | 120 |

We undid it. Both sites send nothing to the inquest, so any rule treats them alike, and the promise that no silent site is shut out for good lets both return.

**Why the hider cannot be named.** Take a second run in which the cheat is honest, and the absent neighbour has added the same error. The edge's commitment hides its mask, so the nodes see the same in both. A rule that suspends the cheat in the first run suspends an honest site that has answered in the second, and with it every neighbour of every absent site.
Only more evidence would help. Sites could sign their edges with every upload, at about thirty times the work. That was not built.

**Narrow words.** A cheat that spoils only narrow words is not named either, since [their failed check has no inquest](../ring-rows-in-the-protocol.md). Release 0.5.0 named it. Each time it costs one upload and no training, and the words then stay wide for up to 16 versions. Nothing wrong is saved.

**The tests.** `a_spoiler_of_narrow_words_alone_is_convicted_or_suspended`, `a_spoiler_that_hides_behind_an_absent_neighbour_is_convicted_or_suspended` and `a_spoiler_that_keeps_silent_does_not_return_to_spoil_another_round` in [`inquest/open_bugs.rs`](../../testing/dst/tests/inquest/open_bugs.rs).
