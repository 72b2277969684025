# Pre-votes that cross

## The problem

With round trips of 800 ms, a leader's death once stalled a study for 30 s, where the documents promised about 12. An independent review then measured 54 such deaths.
In 19 of them at least one term passed without a winner, and each such term doubles the next wait.

A follower that misses its leader first asks for *pre-votes*: whether the others would vote for it. That changes nobody's term. The two survivors of three often asked within one round trip of each other,
since their timers spread over only three. Each granted the other's request, both stood, and each voted for itself. A node that granted a pre-vote already delayed its next request,
but not the one that was on its way. On a fast network the real round trip is a hundredth of the declared one, so requests hardly ever cross, and our tests did not see it.

## The options

Only the last was built.

| Option | Why not, or why |
|---|---|
| Spread the timers more widely | To make one election in twenty split, the spread would be twenty round trips. Every election would be slower, on every network |
| Give each node a fixed place in the queue | Every election would wait for the turns of the dead nodes and of those with a short log |
| Refuse a pre-vote while asking for one | Both would be refused, and both would wait and try again |
| **Grant it, and let the one of lower rank withdraw its own request** | It costs no time, and no message. The rank is the better log, and then the lower id, so both compute the same |

A node withdraws at most once a term. Otherwise a peer of higher rank that can send but not hear would prevent every election.
Timers affect only progress here: who may win is still decided by Raft's own votes.

The tests are `pre_votes_that_cross_elect_a_leader_in_one_term`, which holds both requests and delivers them together, and
`a_follower_that_can_ask_for_pre_votes_but_not_hear_the_answers_does_not_prevent_an_election`.

## The result

`scenarios/slow_deaths.toml` is the review's scenario, with six deaths of the leader. We ran it with seeds 41 to 49, side by side on an 8-core VM. A term without a winner shows as a gap in the terms of the record's `elected` facts.

| | Deaths | With a term that had no winner | Stall |
|---|---|---|---|
| Before, as the review measured it | 54 | 19 | 11.5 to 31.0 s |
| After | 54 | 0 | 11.4 to 15.8 s |

The stall runs until the round's next step, so it is a few round trips longer than the election.
