# An honest neighbour of two silent sites is benched

**This bug is open.** It breaks the promise that an online site which delivers in time is counted. No version is wrong or lost.

**How it shows.** In the episode `slow-proof` of [the ninth check](../promise-check.md#the-ninth-check), two of ten sites each spoiled a round and then stayed silent. Every other site answered both inquests.
One of those had been a neighbour of both cheats. It was not invited to the next seven rounds, until the first inquest closed. That can take 16 versions. Release 0.3.0 had the same rule, but no check had played it.

**The cause.** A site's answer rests on its edges, and only the other end can confirm an edge. A cheat can put its error into its edge with a neighbour that stays away.
Its answer then holds, and looks exactly like that of an honest neighbour. So both get a strike, and two strikes bench a site while the study has sites to spare.

| Option | Why not |
|---|---|
| Bench nobody | Where a few sites leave for good after each round, one cheat could spoil every round and never be named. We built it, and the cheat spoiled all eight rounds that we played. With strikes it spoils two, and three honest sites of twenty sit out with it. |
| Forget a strike once the silent site is suspended | That is always so, and comes to the same. |
| Invite the struck sites by halves, as after a rejected model | It would halve the harm, and cost more rounds if one of them is the cheat. We have not built it. |
| No strike for a silent neighbour that is online | It would pass the episode, whose cheats keep polling. But they need only go offline, and a site that lost its state is online too. |
| Bench only after more than `c` different sites have stayed silent, when they cannot all be cheats | Silent cheats could then bench nobody. But one that hides behind absent neighbours would spoil `c + 1` rounds in place of two, which is 16 among 300 sites. |
| The struck site discloses its seed with the silent one | That settles the edge. But all neighbours would do so, and the silent site's self seed is open, so its update would be revealed. |
| It shows that seed only to another site, which confirms the edge | A lying coordinator could call any site silent, and colluders would learn more of its edges than the ring's degree allows for. |
| Both ends sign every row's edge with their uploads | That would end the bug. It takes a commitment to the whole model for each neighbour, which is some 30 times a site's present work among 300 sites. |
| Both ends sign one random combination of the rows with their uploads | It costs only one row's commitment for each neighbour. But the factors would be known before the words are fixed, so a cheat could choose errors that cancel in it. |

**Why no policy can end it.** Take two runs in which the same two sites are silent. In one, a common neighbour hides its errors in its edges with them. In the other, it is honest and they spoiled the sums. Edges hide their masks, so the nodes see the same in both.
Inviting that neighbour lets a spoiler go on in the first run, against D35, and benching it breaks D15 in the second. We keep the study going, and bench only sites that it can spare. Only more evidence can help, and the last four rows are the ways that we know to get it. We weighed them on paper.

**The test.** `an_honest_site_that_has_answered_every_inquest_is_not_benched` in [the inquest's suite](../../testing/dst/tests/inquest/cheats.rs) is expected to fail.
