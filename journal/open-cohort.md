# Keeping the cohort open

## The problem

Only a round's *cohort* can upload: the sites that have dealt shares of their secrets. The cohort was fixed 5 to 30 s after the invitation, by eight rules that [nobody had been able to judge](heuristics.md).
So a hospital whose link was down for the first minute of a ten-minute round lost the whole round. On a crowded machine the same rules once closed the cohort on a site that was merely slow, and
`test_a_failing_trainer_withdraws_with_a_clear_error_and_costs_nothing_else` lost a round that had no site to spare.

## The options

| Option | What it gives | Why it was or was not chosen |
|---|---|---|
| Longer fixed waits | One changed number | Every round with one absent site would pay the whole wait, even when all the others are ready to upload. |
| Exchange keys and shares during the round before | No set-up at the start of a round | It does not help a site whose link is down at that earlier time. It needs two open rounds in the ledger and at every site, and the invited set is not known before the last round's outcome is. |
| Let a site join after the cohort has been formed | Nobody is ever too late | The ring of masks would change after some sites had been given their context. That is a new privacy argument, for a small gain. |
| **Keep the cohort open while that costs nothing** | A site can join during the first half of the time box | Chosen. Sites train during the set-up, so an open cohort delays nobody until they want to upload. |

## The rules

[The page on closing](../spec/scheduling.md#joining) has the three rules, which [measurements then refined](closing-rule.md#the-set-up-was-the-hard-part-again). They replace five of the eight old ones, which depended on the round's spare sites and on the length of earlier rounds.
The leader knows when an open cohort starts to cost something, because each agent says in its poll that it has finished training. An agent that finishes during the set-up polls again at once to say so.

## What we guessed wrong

We first expected half of the time box to be enough as the only wait. But a time box can be shorter than a set-up, as it is in studies with no training time at all. So an online site still gets a few round trips,
and the time to leave a frozen node.
