# Taking out each of the leader's heuristics

## The problem

The leader's policy grew by one rule for each failing seed or scenario. An independent review found a site's standing worked out in six files, and waits that were tuned to each other by hand.
Nobody knew which rules still did anything. [The page on policy](../spec/scheduling.md) describes the result of tidying up. This file records the experiment on the rules.

## The method

One temporary build had a switch for each of 43 rules. It was not committed. The rule that closes a round with a quorum was left alone, since [it has its own comparison](closing-rule.md).

**Seeds.** We ran 1,695 seeds of the deterministic simulation, as it was just before it began to run the real node. At each look, the leader also decided with each rule switched off, and so noted which rules changed anything in that seed.
Those seeds then ran again without the rule, up to 400 for each rule. The tables give the mean difference for each such seed, with its standard error. For scale, a seed saves 2.5 versions, loses 1.7 rounds, counts 10.2 updates and takes 53 virtual seconds.

**No seed failed without any one rule, and every seed saved the same number of versions.** So the seeds' verdict alone says nothing about policy. A changed decision also reshuffles the faults that follow, which is why the errors are large.
We took a difference of two standard errors as real. With so many comparisons, one or two of those will be chance.

**Tests.** The ledger's tests of waits, giving up and batches ran without each rule. Its tests of retries, sealing and held-back sums, and some of the inquest's tests, ran without the rules that concern them.
A test that only repeats a rule's numbers is no evidence for the rule. The tables name tests that show what goes wrong.

**Scenarios.** These ran in real time on a heavily loaded machine, where the same scenario took from 14 to 55 s. So their lost rounds and counted sites mean something, and their times mean little.

| Name here | Sites invited, and quorum | Training | Trouble |
|---|---|---|---|
| Loose | 50 and 30, for 15 versions | 0.3 s | 4% drop out at each of three moments |
| Tight | 40 and 36, for 12 versions | None | 10% drop out after dealing |
| Crowd | 160 and 144, for 5 versions | None | The same |
| Return | 20 and 17, for 10 versions | 6 s | The same, with no other site to invite, and rounds long enough for them to count as offline |
| Understated | 6 and 4, for 3 versions | 26 s, declared as 0.1 s | None |

## Removed

| Rule | Seeds | Lost rounds | Seconds | Updates counted | Other evidence |
|---|---|---|---|---|---|
| Wait for an offline site if it answered in the round before | 241 | +0.03 ± 0.07 | -1.5 ± 0.9 | -0.05 ± 0.06 | Loose, Tight, Crowd and Return lost no round. Return was built for this rule, and counted 17.7 sites without it and 17.6 with it. |
| Wait longer for proofs if the next round needs their sites | 4 | +0.50 ± 0.29 | -17 ± 5 | 0 | The rule was for slow machines. Side by side on a very slow one, `inquests.toml` lost 3 rounds either way, and counted 52.8 sites without it and 52.9 with it. |
| Put off leaving sites out of a retry while later uploads might mend its set | 0 | | | | No test needed it. |

The first had a replicated field, `last_answered`, which is gone too.

With all three rules gone, 300 seeds passed on the real node, and so did the inquest's tests. `smoke.toml` and `cold_restarts.toml` lost no round. We did not run the full-size scenarios.

## Kept, because something got worse

| Rule | Seeds | Lost rounds | Seconds | Updates counted | Other evidence |
|---|---|---|---|---|---|
| Let sites gather before the first round | 1,219 | +0.08 ± 0.04 | 0.0 ± 0.5 | 0.00 ± 0.03 | The weakest case here. One run with 12 agents that started a second apart showed no gain. |
| Wait for proofs before the next round | 92 | +0.27 ± 0.09 | -1.3 ± 1.1 | -0.40 ± 0.09 | |
| Fill the places that a round does not need | 373 | +0.09 ± 0.06 | -0.9 ± 0.7 | -0.23 ± 0.05 | A retry among twelve sites is lost in a test. |
| Wait for deals for a quarter of the recent rounds' length | 125 | +0.06 ± 0.10 | -1.3 ± 1.4 | -0.26 ± 0.10 | Loose, Tight and Crowd lost no round. |
| Abort at once when too few holders are left | 287 | -0.87 ± 0.10 | +18.6 ± 1.4 | -0.06 ± 0.06 | |
| Wait longer for a batch that a living keeper does not list | 3 | 0 | +14.6 ± 1.9 | 0 | |
| Take back suspended sites after two aborts for want of sites | 3 | +0.67 ± 0.67 | +8.6 ± 3.6 | -0.67 ± 0.33 | |
| Double the wait for trainers after each failure | 0 | | | | Understated saved no version in 200 s. With the rule it saved 3 in 104 s. |
| Wait for trainers twice as long as the last round took | 0 | | | | Understated lost 3 rounds, against 1. |
| Rest a site with two strikes | 0 | | | | The test of a site that hides behind absent neighbours fails. |
| Take back suspended sites once the study has stood still | 0 | | | | Two tests of excuses fail. |
| Rest half of the implicated sites | 0 | | | | Five tests of held-back sums fail. |
| Invite last the sites that let earlier attempts down | 92 | +0.10 ± 0.14 | +1.5 ± 1.7 | -0.01 ± 0.03 | In three tests, a retry invites the site that spoiled the last attempt. |
| The same, for a site that has done so once | 88 | +0.05 ± 0.16 | -0.4 ± 1.7 | -0.01 ± 0.03 | Two of those tests. |
| Abort at once when the retry rule allows no set | 10 | -0.30 ± 0.40 | +3.0 ± 4.2 | +0.50 ± 0.31 | In two tests a hopeless round goes on. |
| Abort at once when the window rule cannot be met | 0 | | | | In a test a hopeless round goes on. |
| Abort when too few uploaders are online | 0 | | | | In three tests the round waits for them as for slow trainers. |
| Do not count time in which the leader was frozen | 400 | +0.01 ± 0.02 | -0.2 ± 0.3 | -0.01 ± 0.02 | In a test a leader wakes and aborts a sound round. |
| Stop the deadlines in an outage | 400 | +0.01 ± 0.01 | +0.1 ± 0.1 | 0.00 ± 0.01 | In five tests a round is given up although no new one could start. |
| Before the seal, an outage needs half of all sites | 354 | -0.01 ± 0.01 | 0.0 | +0.01 | A test waits longer, as [a scenario once did](giving-up.md). |
| Wait for a silent node that has stored a sealed batch | 0 | | | | In a test the sealed round is given up too soon. |
| End the wait for keys after 0.3 s of silence | 395 | -0.07 ± 0.06 | +0.2 ± 0.7 | +0.06 ± 0.06 | In a test a node's freeze is paid for twice, which was [a real bug](bugs/first-bugs.md). |

## Kept, although this experiment could not judge them

[The second experiment](#the-second-experiment) has since judged these. They did not meet the standard above. In each case the experiment did not reach what the rule is for, or reached it too seldom.

| Rule | Seeds | Lost rounds | Seconds | Updates counted | What would tell |
|---|---|---|---|---|---|
| Back off after aborts in a row | 400 | +0.13 ± 0.08 | -4.6 ± 1.0 | +0.03 ± 0.04 | The seeds are faster without it. It is there to bound the audit log when every round fails at once, and a seed's faults end after eight rounds. |
| Invite by turns | 139 | -0.19 ± 0.12 | -1.4 ± 1.1 | +0.05 ± 0.03 | It is there for fairness over hundreds of rounds. |
| In a retry, prefer sites that no opened sum holds | 3 | +1.7 ± 1.8 | +3 ± 35 | 0 | More seeds with spare sites. Turns may do the same. |
| Rank that preference above one letdown | 1 | +5 | +66 | 0 | The same. |
| Close a retry before later uploads spoil its set | 12 | +0.17 ± 0.11 | +1.8 ± 2.1 | 0.0 ± 0.2 | More seeds. |
| Take back half of the margin before all of it | 0 | | | | It limits how many sites escape their proofs, which we did not measure. |
| Use resting and suspended sites if the retry rule needs them | 0 | | | | No seed or test reached it. It now has a test, in which the study has no other way to go on. |
| After a held-back sum, choose the least implicated set | 0 | | | | Its tests did not finish in the time that we gave them. It once [saved 4 of 12 lost rounds](held-back.md). |
| Wait three times as long once the sum is opened | 0 | | | | A few holders that are away for 15 to 45 s at that moment. |
| Add the model's transfer time to the wait for trainers | 0 | | | | A large model on thin links. |

The remaining eight decided when the committee and the cohort close. That whole decision [has since been redesigned](open-cohort.md), so that the cohort stays open while this costs nothing.

| Rule | Seeds | Lost rounds | Seconds | Updates counted | Scenarios |
|---|---|---|---|---|---|
| Form the committee once 95% have sent keys | 0 | | | | Loose, run side by side: 83 s against 55 s, and 47 s against 42 s. |
| Form it early once every seat is taken | 0 | | | | Crowd was no worse. It needs many more than 128 sites. |
| Wait for unheard sites only until the round has a certain age | 88 | +0.14 ± 0.12 | +2.7 ± 1.8 | +0.33 ± 0.16 | Loose, run side by side: 102 s against 55 s, and 50 s against 42 s. |
| Wait longer for deals with under a fifth to spare | 226 | +0.09 ± 0.09 | +0.1 ± 0.9 | -0.10 ± 0.06 | Tight lost no round. |
| Four times as long, for sites that have sent keys | 169 | +0.15 ± 0.11 | +1.0 ± 1.1 | -0.09 ± 0.07 | |
| Give sites time to leave a frozen node | 400 | +0.05 ± 0.07 | +1.0 ± 0.9 | -0.06 ± 0.05 | |
| Stretch a silence to as long as answers had been coming | 400 | +0.07 ± 0.06 | +1.1 ± 0.8 | -0.06 ± 0.06 | Tight lost no round. Other waits use this rule too. |
| Wait for deals for as long as the downloads must take | 0 | | | | It needs a large model. |

## What we guessed wrong

We expected the seeds to condemn many rules. But the seeds have at most 8 sites and 3 versions, and 17 of the 43 rules changed nothing in any of them. Eight of those turned out to have a test or a scenario that needs them.
Each rule was taken out alone, so two rules that cover for each other would both look idle.

## The second experiment

Thirteen rules were still undecided, and later work had added more. This time each rule got a small scenario that was built for it, since the seeds had reached so few.
One temporary build of "timers: name eleven timers in one place, and wait on events in the upkeep tasks" had a switch for each of 31 rules, and ran on four 8-core VMs.

We ran seeds 0 to 1999 and noted which rules changed a decision in each. Up to 250 of those seeds then ran again without the rule. The tables give the mean difference and its standard error.
For scale, a seed loses 1.4 rounds, takes 57 virtual seconds and counts 13.4 updates. No seed failed without any rule.

A scenario ran once with the rule and once without, unless the table gives more figures. Up to eight small ones shared a VM, so differences of a tenth in time mean little. A *box* is the declared training time.

### Removed

| Rule | Evidence |
|---|---|
| In a retry, prefer sites that no opened sum holds | In 13 seeds: -0.15 ± 0.19 lost rounds, -2.3 ± 3.7 s. Turns already put the sites that sat out first, and the retry rule still decides what is allowed. |
| Rank that preference above one miss | In 8 seeds: 0.00 ± 0.19 lost rounds, +1.3 ± 1.8 s. |
| Take back half of the margin of suspended sites before all of it | It decided something in one seed, which then ran just as before. Whoever can cause two aborts to escape a proof can cause three. |
| A node that falls sick again soon stays away twice as long | We gave a follower from 3% to 14% of a core for 120 s, in six pairs of runs, so that it should be late only under load. It stepped aside 10 times with the rule and 11 without. The rates were 93% to 138% with it and 91% to 133% without. Four pairs of other faults did not differ either. |

### Kept, because something got worse

| Rule | Scenario or seeds | With it | Without it |
|---|---|---|---|
| Back off after aborts in a row | Six sites with a quorum of five, two of whose trainers always fail, for 60 s | 9 aborts, 23 MB written | 1,040 aborts, 1,700 MB |
| Invite by turns | 10 of 40 sites, for 40 versions | Each site counted 10 times | From 4 to 16 times |
| Close a retry before later uploads spoil its set | 15 seeds. This is the weakest case, but the first experiment pointed the same way | | +0.33 ± 0.21 lost rounds |
| After a rejected sum, choose the least implicated set | The ledger's test with 12 sites and a quorum of 9. Its bound was too loose to notice, and is now 8 | At most 8 sums rejected | Up to 12 |
| Use benched and suspended sites if the retry rule needs them | No seed reached it | | In its test the study cannot go on |
| Wait three times as long once the sum is opened | 9 of 12 holders are away for 25 s at that moment | No abort, 27 s | 12 trainings lost, 17 s. With real training the abort is far dearer |
| Add the transfer time to the wait for uploads | 4.8 MB over 1 Mbit/s, with a box of 1 s | 43 s | An abort, 75 s |
| Wait 1% of the box for keys although the committee is full | 140 near sites and 60 far ones. 60% of the near ones go offline at the seal for 40 s | 6 s | 46 s |
| Give unheard sites as long again as the quorum took | 14 sites at 200 ms and 6 at 330 ms, with a box of 0.2 s | 97% of the far sites counted, 51 s | 74%, 48 s |
| Give them 3 s if more are missing than the round can spare | 12 sites with a quorum of 10. Two are 1.5 s late, and 5% drop out later | No abort, 28 s | 3 aborts, 76 s |
| Wait 5 s for the deal of a site that has sent keys | 200 sites on 8 cores with no training, twice | All records counted | 93% and 97%. In 250 seeds, -0.82 ± 0.15 updates |
| Stop waiting for a missing site once a tenth have trained | One of 20 sites is gone. They train for 45 s of a 400 s box, three times | 147 s | 450 s |
| A site says at once that it has trained, while the cohort is open | The same, and with 8 s of a 120 s box | 147 s, 37 s | 159 s, 45 s |
| The abort timeout does not run while most sites train | A needed site is away for 50 s of a 60 s box, and others could be invited | 60 s | An abort, 95 s |
| Always wait for a site with 30% of the records | 208 seeds | | -0.39 ± 0.06 updates |
| Count queued uploads together | 229 seeds. `crowded_links.toml` showed nothing | | -0.27 ± 0.07 updates |
| The leader rests after a costly look | `fanout.toml`, twice | 107 and 110 s; 178 and 186 s of CPU | 115 and 127 s; 196 and 220 s |
| A busy node holds polls longer and sends heartbeats | The same | The same | 123 and 126 s; 214 and 220 s |
| Proposals gather while an entry is being committed | `small_rounds.toml`, twice on an idle VM. On a shared VM and in `fanout.toml` it gained nothing | 9.3 and 10.3 s | 12.1 and 12.5 s |
| A node rests between batches | 100 uploads of 80 MB to six nodes on 500 Mbit/s. Three nodes showed nothing, and [twelve once showed more](scale-out.md) | 122 s; 177 s of CPU | 125 s; 188 s |
| It rests longer while sites train | 60 uploads of 80 MB over a box of 240 s, twice. Smaller models showed nothing | 50 and 47 s of CPU | 54 and 51 s |
| Scratch files are given in waves | 120 fast uploads of 80 MB, and all nodes 15 times slower for 4 s of each round, twice. Without that fault nothing showed | 7.6 and 8.1 GB written; 69 s of CPU | 11.5 and 11.9 GB; 81 s |
| A sick node takes its peers' word for the majority's lag | `bench/sick_nodes.py 5:follower:partition_from_followers` | A gap of 2.3 s | No version in 60 s |
| Its link to the leader counts by itself | `bench/sick_processes.py 3:follower:no_calls_to_leader`, which is new | 4.1 s, and the usual rate | 16.7 s, and 16% of it |
| Its lateness is forgiven half as fast as it is earned | A follower that is 30 times slower, and one that runs a tenth of the time | 95% and 77% of the rate | 78% and 64% |

### Kept, although this experiment showed no harm without them

| Rule | Evidence | Why it stays |
|---|---|---|
| A leader that takes over after the box waits one more grace | In 250 seeds, -0.01 ± 0.01 updates. Ten deaths of the leader in a rush left nobody out | It is part of [the promise to punctual sites](../spec/scheduling.md#closing). In these small studies the last update is worth a longer wait anyway, but one of 300 is not. We did not build that case. |
| Let sites gather before the first round | In 250 seeds, +0.09 ± 0.06 lost rounds | The first experiment found +0.08 ± 0.04, so the two together are a real, small effect. |

### What we guessed wrong

We expected to remove many rules, and removed four. Most looked idle in the seeds and in the general scenarios, and then a scenario of ten lines showed a factor of two or more.

The wait of 3 s for missing sites was nearly removed. It was written for frozen nodes, and seven scenarios with those lost no round without it, probably because a frozen node delays the round for about as long as its sites need to move.
It turned out to matter for another reason, which its comment now gives. So a rule can be right although its stated reason is wrong.
