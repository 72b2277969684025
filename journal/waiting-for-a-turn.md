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

**What it costs.** A study is as slow as the queue at its busiest hospital, unless its `inclusion` is 0. A site that is in several studies can feign that queue. A site in one study gains nothing, unless another is open to it and waits for sites.

A second reading found that the limit on repeated misses does not bind a liar. One that delivers at the last moment misses nothing, so it holds every round, whatever its weight. With boxes of 600 s, that is 1,812 s beside one other study and 6,000 s beside five, against 612 s. A box of up to two ninths of the other's is stretched tenfold. The manual now says so. This is by reading and the ledger's test, and no liar was played.

**What is left.** A wait of more than nine boxes still misses a round that has its quorum. A new leader does not know of a wait that has ended. A new study's trainer needs a turn to declare its samples, and the first round may start without it.

**The tests** are `test_a_round_with_its_quorum_waits_for_a_trainer_whose_turn_has_not_come`, which failed before the change, and the ledger's `a_site_that_waits_for_its_turn…`.
