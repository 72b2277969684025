# A round waits for a trainer's turn

**Problem.** With `max_trainers`, a study's trainer waits for another's, and then gets its whole time box. The leader did not know of the wait. In a study of four sites with a quorum of three and a box of 3 s, the version was saved without the site that had waited for 6 s. A hospital with one GPU could thus miss every version of one study.

Only the chosen design was built.

| Option | Verdict |
|---|---|
| Count the wait against the box | The site would send a few batches with its full weight. |
| Stop the other study's trainer | That study would miss its round instead. |
| Stay away from rounds while the GPU is busy | The site misses them all the same, and [two hospitals can choose differently](one-agent.md#taking-turns). |
| Wait for any site that says it is queued | One liar could make every round of any study ten times as long. |
| **Believe the wait as far as the site's other studies explain it** | Chosen |

A site reports `queued` in its polls. The leader moves that site's deadline by the wait, up to twice the boxes of its other running studies. The limit of ten boxes stays, and a site that keeps missing versions gets the wait only after 1, 2, 4 and so on misses.

**What it costs.** A study is as slow as the queue at its busiest hospital, unless its `inclusion` is 0. A site that is in several studies can feign that queue. A site in one study gains nothing.

**What is left.** A wait of more than nine boxes still misses a round that has its quorum. A new leader does not know of a wait that has ended. A new study's trainer needs a turn to declare its samples, and the first round may start without it.

**The tests** are `test_a_round_with_its_quorum_waits_for_a_trainer_whose_turn_has_not_come`, which failed before the change, and the ledger's `a_site_that_waits_for_its_turn…`.
