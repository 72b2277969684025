# Where the time of a short round goes

## The problem

After [the second closing rule](closing-rule.md#the-targets), four scenarios missed their targets for time: `brief_dropouts`, `time_boxed`, `long_tail` and `larkspur`. We suspected the scheduler's waits.
So we made a timeline of each round from the simulator's `record.jsonl` (`wardround sim FILE --keep DIR`), which has the time of every request.

All runs below were on one 8-core VM. That cannot carry 400 sites, so the three large scenarios ran as smaller copies, with their two largest sites scaled down too. None was measured again at full size.

## `time_boxed`: thin links thought that they were faster

A rural site needs 1.65 s for its upload, in a time box of 3 s. Yet it trained until 1.6 s, and its upload was accepted at 3.7 s. Everyone else waited for it.

The fault was in [the speed test](time-box.md#knowing-ones-own-link). The node started its clock at the body's first piece. But that piece is only part of the first TLS record, which is decrypted whole, so the rest of that record seemed to cross the link in no time.
A small model's test is two records long, and made the link look about half again as fast. The error is 8 KiB in the test's length, so it is 7% at a million parameters and nothing at full size. The node now leaves the whole first record out.

| Seconds, and the training kept | Before | After |
|---|---|---|
| 75 invited, 20 rounds, seeds 15, 16 and 17. Each pair ran side by side | 87.1, 93.6, 88.5; 0.81, 0.82, 0.84 | 84.5, 90.8, 83.9; 0.77, 0.79, 0.82 |
| 30 invited, a box of 20 s, 120,000 parameters and uplinks of 1 Mbit/s. One pair | 141.5; 0.88 | 126.5; 0.84 |
| `crowded_links`. One pair | 172.9; 0.819 | 172.7; 0.819 |
| `blinking_links`. One pair | 163.9; 0.939 | 163.7; 0.937 |

**The training kept falls by 0.02 to 0.04**, because thin links no longer train into the time that their upload needs. We kept the mend all the same. Before, those sites made the round longer than its box while all others sat idle.
An operator who wants that training can lengthen the box, and then every site gets it.

### A silent site was paid for twice

Some invited site has always just dropped out. After a quorum had dealt, the leader waited for it as long again as the deals had taken. With 180 sites on a busy machine that was 0.6 s, and all rural uploads started late.
But a site needs only to send its keys to be awaited further, so it now gets as long as the keys took. These runs had 180 sites invited and 10 rounds, with seeds 15, 16 and 17, and took turns alone on the VM:

| | Seconds | Training kept | Records counted | Rural share |
|---|---|---|---|---|
| Before | 51.6, 48.6, 53.1 | 0.82, 0.80, 0.80 | 0.990, 0.988, 0.988 | 0.87, 0.86, 0.85 |
| With the mended speed test | 46.2, 47.8, 51.1 | 0.79, 0.78, 0.76 | 0.988, 0.982, 0.956 | 0.87, 0.83, 0.69 |
| **With both changes** | 47.3, 49.0, 47.4 | 0.78, 0.78, 0.78 | 0.988, 0.986, 0.980 | 0.84, 0.85, 0.84 |
| `7d6f251`, the first seed | 39.1 | | | 0.70 |

The last two builds also had a few unrelated commits more than the first. An earlier run without those took 51.5 s with the mended test alone, against 50.2 s before, and had a rural share of 0.79.
The second change is within the noise for time. We kept it because both runs with a low rural share were without it, and had late cohorts. That is weak evidence.

We also tried dropping the least wait of half a second for keys. In one run of 12 rounds it saved 1.5 s of 55.9, but the rural share fell from 0.80 to 0.72, so it stays.

**The target of 0.9 is still missed.** With 180 invited we make 0.83 of the versions an hour of `7d6f251`, where we made 0.76. With 75 invited that commit took 76.4 and 76.3 s for the first two seeds, which gives 0.90 and 0.84.
What remains is a chain that is longer than the box. The cohort forms after 1.2 to 1.4 s, when the last site whose connection was reset has dealt. A rural upload of two words a parameter then takes 2.2 s, and half a second more if its connection is reset.

## `brief_dropouts`: no rule is wrong

It took 170 s, or 1.71 times its ideal, and 1.5 would be 149 s. This account is rounded from the timelines of two runs:

| | Seconds |
|---|---|
| The ideal | 99 |
| Four rounds wait for a site to return from its outage, because it is needed for the quorum or has 30% of the records | 16 |
| Two power cuts of 2 s, each with an election | 7 |
| In each of 40 rounds, 0.3 s from the end of training to acceptance that the ideal does not count: masking and saving the upload, its offer, its second words and its batch | 12 |
| In each round, 0.55 s from the close to the next invitation: storing the batches, three exchanges with the holders, unmasking and saving | 22 |
| Waiting for more records than the quorum's | 14 |

So the target is out of reach even when rounds close at their quorum. We found one waste in the last row. The wait for a trainer is about 0.3 s, and so is the way from its end to acceptance. A site that is still training when the wait begins thus hardly ever makes it.
Two rules use that. In L, the wait counts from the last trainer's end while nobody is uploading. M also starts the wait again when a trainer ends. On paper (`python bench/closing_rules.py`), with the length beside closing at the quorum, and the records counted:

| Rule | `long_tail` | `larkspur` | `big_hospitals` | `brief_dropouts` |
|---|---|---|---|---|
| **K, the rule in use** | 1.027, 0.499 | 1.017, 0.580 | 1.529, 0.971 | 1.204, 0.917 |
| L | 1.027, 0.499 | 1.017, 0.580 | 1.520, 0.969 | 1.169, 0.914 |
| M | 1.055, 0.510 | 1.030, 0.586 | 1.520, 0.969 | 1.170, 0.915 |

Both were built (M is *scheduler: try counting the wait for trainers from the last one that finished*). With seeds 41 and 42, and six runs side by side:

| Seconds, and records counted | K | L | M |
|---|---|---|---|
| Seed 41 | 174.2, 0.918 | 168.7, 0.912 | 167.6, 0.918 |
| Seed 42 | 182.3, 0.892 | 179.1, 0.898 | 179.6, 0.901 |

We kept K. The gain is 2 to 4%, and would leave the scenario at about 1.65. L counts slightly fewer records. M makes a long tail's rounds 3% longer, and lets a hostile site hold a round for two waits. Each needs one more thing for the leader to remember.

[The longer time for which a site counts as online](../spec/scheduling.md) after a failure of nodes cost nothing that we could see: 1.71 lies within the earlier 1.67 to 1.71.

## `long_tail` and `larkspur`

Their trainers cannot stop early, so the speed test does not matter to them, and their set-up ends long before their quorum. We did not time them before and after. By the table above, all waiting after the quorum is 3% of a round in the first and 2% in the second.
In a quarter of `larkspur`, which took 1.25 times its ideal in one run, a round spent 0.9 s on its download and 0.55 s from the seal to the save. The rest of their misses is in moving bytes.

## The leader's death at real speed

We changed nothing, and ran nothing at real speed. By arithmetic, a node's death undoes up to a twentieth of the box, or 30 s, of each upload there: shorter uploads have no standby copy, and a whole one may wait 20 s for its batch. The grace after the box is only 12 s.
That explains both the longer round and the lost site. Copying shorter uploads too would crowd out the copies of the slowest ones, on links that are full just then. A grace of 30 s after an election would count that site, but a site that drops out in its upload would then take the round past 630 s.

## What we guessed wrong

We expected the closing rule to be at fault. The one clear fault was in a measurement, and it showed only when we listed each rural site's times beside the box.
