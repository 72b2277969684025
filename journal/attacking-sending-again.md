# Attacking the rules for sending an update again

A second reader tried to break [the promise](../spec/protocol.md#sending-an-update-again) before the change landed. That reader had the documents and the code, and not the author's reasoning.
Honest retries revealed nothing and saved no wrong model. One stall, one misplaced step and two lies were found.

## What was found

| Fault | How it showed | Outcome |
|---|---|---|
| A paused study's hung trainer was never cancelled. | Only the next invitation said that it was overdue. With `max_trainers = 1`, another study had not started after 40 s, and did start under a build without the change. | Fixed. The poll's answer now says it. |
| SCAFFOLD took the last version's attempts for failures of this one. | After a version with two aborted attempts, the next was a step of exactly zero. The steps' norms were 0.18, 0.17, 0 and 0.15. | Fixed. The task now counts earlier trainings. |
| A liar could make one site train twice under one number, with no restart. | One invitation with a false tag made the site drop an update that it had sent. Holders that had not seen the first seal then opened a sum that differed by that retraining alone. | Fixed. No invitation makes a site give up its update. |
| A liar can open the same updates under two bounds. | Of 40 sites with a quorum of 24, it told 15 holders of the first sum, and took the second committee from the other 25. Nobody refused. By the code, the limit of four seals fails in the same way. | Open, and now in the threat model. |

A liar could already [get an update from two rounds](bugs/sums-subtract.md). What is new is that a trainer's randomness no longer blurs the difference.

The tag in an `accepted` line is not signed by its site. So `audit verify` catches a faulty coordinator, and not one that writes a false tag. No test reached those checks of the verifier, and three now do.

## What held

Sixteen runs of 100 to 150 s had real nodes and 3, 4, 5 or 12 unequal sites, in one team, in several, or with `changing_sites`. Each call of a trainer gave a random update and recorded it.
At random moments a script killed or paused a site, killed the leader, aborted a round, lost an opened sum, had one rejected, amended a setting, went back, or made one site's update thirty times as long.
In seven runs the trainers also crashed, sent a NaN, skipped a task or overran. Some studies had local tensors, named sums or votes, and one had differential privacy.

`--validate` kept a copy of each sum that it was given. Least squares over all the recorded calls then said which training of each site a sum held, and with what weight. That was done for the fifteen runs without noise.

- All 648 saved steps were the weighted mean of one training of each counted site, under the right number. The long update's own coefficient was not checked, since it is clipped.
- In none of 257 pairs of sums on one version had some sites trained again while others had not. Candidates that fitted no calls were passed over.
- Local tensors always went on from the counted training, and named sums were exact.
- A trainer was called twice only after a restart, its own failure or an operator's abort.
- No study stalled, no site accused the coordinator, and every log verified.
- The raw bytes of the last version's updates were in no state folder and on no node's disk.

Directed tests showed that a revision and a restore in mid-training have all sites train again, that a blurred or float16 sum is the same bit for bit in a second attempt, and that differential privacy draws new noise and charges again.
`test_lost_sums.py` keeps the four most useful cases.

## Wrong guesses

- The zero step of SCAFFOLD was first reported as a new loss. Before the change two aborts also gave one, by design, but in the aborted version itself.
- The first four runs gave `abort-round` no round, so they lost no sum in that way. They also told trainers apart by process id, which is the same for all confined trainers.
- A second task with the same `round` might have confused the trainer's socket, and voiding a batch after a seal might have shortened the list of tags. The first never showed, and the second cannot happen.

## What was not tried

- A spoiled sum with real processes, bfloat16, large models, slow links, aggregators, and Flower's or FLARE's trainers.
- Kills at an exact stage, other than in training and after the opening. The rest were left to chance.
- New lies in the agent's rig or the deterministic simulation. False numbers, other inputs and a fifth seal rest on the author's tests, and other teams, weights and replays on a reading of the code.
