# Only holders see the whole cohort

**Problem.** The design has every site check every dealer's statement. A member is about 460 bytes and two signatures, so at 3,000 sites the coordinator
would send 3,000 × 3,000 × 460 B = 4.1 GB a round, and the sites would check nine million dealings. That is a hundred times the cost at 300 sites, and the
target for ten times the sites is fifteen times the cost. These figures are arithmetic; the quadratic form was never built.

**Options.**

| | Bytes out at 3,000 sites | Verdict |
|---|---|---|
| Everyone gets the cohort | 4.1 GB | Quadratic |
| Neighbours only, with no root | 80 MB | Unsafe: nothing ties a site's neighbours to the ring whose window rule the holders check |
| A Merkle root in the context; neighbours with proofs; the whole cohort to the 128 holders | 145 MB + 177 MB | Chosen |

**Why it is enough.** The attack to stop is the one with several committees, in which a victim's committee opens its self seed while its neighbours' committees open
their mask keys. A self seed is released only on `t` confirmations of a seal whose uploads all sign one context, and so one root. Some honest holder has checked
that every member under that root names this committee. An honest neighbour deals its mask key once, so no other committee has it.

**What followed.** A site needs to be heard in the keys stage only to be a holder. Its mask key travels in its dealing, so a site that misses the committee can
still join the cohort, and the wait for keys can be very short.
