# Sweeps, searches and the runbook, after the fixes to release 0.4.0

All of this ran in test builds, on five cores of a machine with a load of 50 to 600. The target was 30,000 seeds, 300 worlds and the soak test on the final code.
**We played 1,800 seeds and 120 worlds on earlier commits, and the soak test has no verdict.**

## Seeds and worlds

| Code | Seeds of `wardround-dst` | Ran | Failed |
|---|---|---|---|
| `c1c7f6c1` | 2000100000 to 2000100399, and 100 from each of 400000, 400300, 1400100 and 1000400200 | 800 | none |
| `1e0adfc7`, with our changes to the tests | 2000101000 to 2000101199, and 100 from each of 1401000 and 1000401100 | 400 | 2000101150 |
| `1b1adc53`, with the first mend below | 2000102000 to 2000102299, and 100 from each of 402100, 1402200 and 1000402000 | 600 | 2000102065 |

- **2000101150 was the simulation's mistake.** A study that had clipped a site went back, and asked for the waiver that names every site, as the runbook says. The simulated root did not sign. It now does, if the log shows a clipped version, and the same run then finishes.
- **2000102065 was mended later.** A step of three sites fixed a bound. After going back, every other set exceeded it, and each round was repeated as `bounds_fixed`. That is [the wait for grown updates](bugs/grown-updates-wait.md), which so also follows going back. `status` now asks for the waiver that ends it, and the seed passes.

| Code | `wardround sim --any` | Passed | Did not pass |
|---|---|---|---|
| `c1c7f6c1` | 190000 to 190036, 190200 to 190229, and 190400 to 190425 | 92 | 190200 |
| `1b1adc53` | 191000 to 191026 | 26 | 191020 |

Both failed only because one event was never played. Of [the older worlds that fail](long-runs.md), 182164 and 182289 still skip an event, and 182048 still [stalls on few values](bugs/few-values-stall.md). We did not replay the four that move most clocks.

## The soak test

We broke the run of `12d35da8` off after 26 minutes, because the machine's disk was running low. It had saved 6,939 of 10,020 versions, through 74 deaths of the leader. **Its checker did not run.**
The three nodes' audit logs agreed. They had 11 aborts, of which one was the spoiled sum and none was `site_shut_out`. So [the five lost trainings](soak.md) of an earlier run are still unexplained.
The measure is stricter now: a conviction excuses only a round that had sealed that site.

## `make searches`

Each line ran once at `c1c7f6c1`. The liveness searches, the three model checks, the crowds, the long test of noise, the four seeds of `random_moves` and the audit's scale test passed. **The first line, with 3,000 histories of each kind, failed.** We traced the first seed of each promise.

| Histories | Promise | Seed | Cause |
|---|---|---|---|
| 5 upgraded, 2 operated | The study goes on | 517, 1831 | [A stall in the product](bugs/waived-sites-too-idle.md), which is fixed |
| 2 operated | Named sums keep their sites | 740 | [A leak](bugs/kept-sites-of-another-sum.md), which is fixed |
| 2 operated, and 1 | The best version is right, and is kept | 983, 1271 | The checker counted a shown site among those of a pooled figure. Both seeds pass since it leaves those out |

A later run of that line found [a verifier that rejected two honest logs](bugs/scored-set-fails-the-audit.md), which is fixed. The line still failed. The attacker reported 12 of the 3,000 histories in which going back halves the learning rate, and seed 1271 had the wrong best version again. The rule was right in that seed, and the checker still counted the shown site. It now leaves that site out, and the seed has a test of its own.
Ten of the twelve were the attacker's mistake. It measured each update by its own largest size, and so overrated a site that first took part after the rate had fallen. It now allows for the rate. We traced one of the other two, which was [a leak](bugs/waiver-uncovers-two-others.md) that is now fixed.

## The runbook

`make pytest/runbook` takes its commands from the manual's pages, and follows their steps on real processes. A further test fails if a section with steps or commands is not played.
It found that [a paused study hid its waiver](bugs/paused-study-hides-its-waiver.md), and that the table of aborts lacked the reason `operator`. "VersionSpoiled" is not played, and "SitesShutOut" only by the episode `reinstating`, since both need a site that cheats.

## The check of the promises

Its courier still spoke protocol 8, so no episode with a hand-made request could run on the new code. It now reads the number from the source. An independent report had also listed these gaps.

| The gap | Now |
|---|---|
| Features were seldom combined, and the expected step had no clipping, schedule or Nesterov momentum. | `features-together` has them, with a best version, a keep rule, backups and going back. A repeated step must clip as the first did. |
| Nothing asked for `current`, or ran `report` or `metrics`. | Every episode does. |
| Any exit in a declared window was excused, and any abort of a retry with a struck site. | The exit needs status 1 and its expected message. The retry must have no allowed set of healthy sites. |
| An error skipped a whole group of rules, and a command that could not start passed for a broken promise. | Each group is smaller, and such a record counts for no promise. |
| B9, D21, D27 and D29 had no rule of their own. | Each has one. |
| A test could take the port of a node that was down. | The ports are claimed as the tests claim theirs. |

Each new rule noticed its spoiled record. We played 50 of the 109 episodes with the seed 57002, most of them at `c1c7f6c1`, and 44 broke no rule in their last run.
The others showed known issues: `backup-and-restore` and `restore-twice` [withdraw versions](bugs/every-copy-lost.md), `retry-deadline` and `archive-and-go-back` [wait for the root](bugs/retry-waits-for-root.md), `two-disks-lost` waits for an operator, and `false-words` [benched an honest neighbour](bugs/honest-neighbour-benched.md).

Seven episodes first failed by our own mistakes. The rules expected neither the repeat of round 1 in `features-together` nor the return of the site in `reinstating`. Two episodes expected the wrong message at an exit. `wrong-folder` founded a second cluster with used kits, and we started two episodes twice in one folder.

## Tests that had failed now and then

`large-site-leaves-a-retry`, `hung-trainer`, `heavy-sites` and `quick-rounds-of-five` each passed once, as did `cold_restarts` and the test of an upload that waits whole. The tests of a stolen node's invitation and of large packets passed eight times each, on overloaded cores. That explains none of their earlier failures.

An aggregator that passes on a false proof now has a test, and the test of the hidden side compares what a site hears after the confirmations. No test shows that a dead round's jobs end, and we did not run `make safeguards` or `make planted-bugs`.
