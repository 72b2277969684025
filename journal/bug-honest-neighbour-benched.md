# An honest neighbour of two silent sites is benched

**This bug is open.** It breaks the promise that an online site which delivers in time is counted. No version is wrong or lost.

**How it shows.** In the episode `slow-proof` of [the ninth check](promise-check.md#the-ninth-check), two of ten sites each spoiled a round and then stayed silent. Every other site answered both inquests.
One of those had been a neighbour of both cheats. It was not invited to the next seven rounds, until the first inquest closed. That can take 16 versions. Release 0.3.0 had the same rule, but no check had played it.

**The cause.** A site's answer rests on its edges, and only the other end can confirm an edge. A cheat can put its error into its edge with a neighbour that stays away.
Its answer then holds, and looks exactly like that of an honest neighbour. So both get a strike, and two strikes bench a site while the study has sites to spare.

| Option | Why not |
|---|---|
| Bench nobody | Where a few sites leave for good after each round, one cheat could spoil every round and never be named. |
| Forget a strike once the silent site is suspended | That is always so, and comes to the same. |
| Invite the struck sites by halves, as after a rejected model | It would halve the harm, and cost more rounds if one of them is the cheat. We have not built it. |

**The test.** `an_honest_site_that_has_answered_every_inquest_is_not_benched` in [the inquest's suite](../testing/dst/tests/inquest/cheats.rs) is expected to fail.
