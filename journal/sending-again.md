# A training belongs to a version, and an upload to an attempt

## The problem

Any aborted round threw every site's training away. A site that restarts [may not use its masks](bugs/restored-masks.md), so in a study that needs all its sites, one reboot cost everybody their work. So did each repeat for the clipping bound or the encoding, and each spoiled sum. Fixed teams made the first case common, since a study of up to five sites is one team.

We had [turned the cure down](missing-sites.md#every-site-is-required), because "one update then goes under two seals". That was the wrong fear. A trainer with a fixed seed already sent the same update in a retry. What leaks is two sums that differ by one site, and keeping the updates makes that rarer.

## The design

A site keeps its update in memory until the version is saved. A further attempt is an ordinary round whose invitation names the same training. [The protocol](../spec/protocol.md#sending-an-update-again) has the rules.

| Question | What we chose | What lost, and why |
|---|---|---|
| What does a dealing name? | The training and a random tag | The training alone says nothing, since the invitation is in the context anyway. The round in which the trainer was called fails for a site that has lost its state and is shown that round again. |
| What does the invitation say after a seal? | The counted sites with their tags | With one bit, a late site that no seal has counted could not join. With names alone, a liar lets a restarted site train under a false invitation, and then shows it the true one. |
| A counted site has lost its update | Its team is absent. If the attempt then fails, all train again. | Training it alone would show the difference of its two trainings. |
| What is `task.round`? | The training's number, at every site | See the first wrong guess below. |
| A hung trainer | It is cancelled after a wait in vain or `study abort-round` | "A trainer goes on" without exception would wait for it for ever. |
| A late trainer | It is cancelled when the version is saved | Cancelling it at the seal throws its work away just before a repeat. |
| The integers | They are worked out on each read | Keeping them beside the floats takes 8 bytes a parameter, and the bound is 6. |
| Differential privacy | The same rules. Each attempt is charged, and sends noise alone once the budget is spent. | It needs no rule for after a seal, but an exception would be more code. |

## What it gains

Three or five sites trained a network of 22,000 parameters for 200 s on real processes, with synthetic records and a time box of 4 s. In each round, each site rebooted or froze with a chance of a tenth. Each row is one run on a busy machine.

| Program | Sites | Reboots | Versions | Finished trainings of healthy sites that were done again | Of sites that had rebooted |
|---|--:|--:|--:|--:|--:|
| Release 0.5.0 | 3 | 13 | 79 | 19 | 0 |
| Now | 3 | 15 | 81 | 0 | 4 |
| Now | 5 | 21 | 67 | 0 | 2 |

No run needed a person. The study is hardly faster, because the restarted site must still train, and here all sites take about as long. The time is gained where the sites are unlike: in `scenarios/restart.toml` four reboots cost 0.0 s in the median and 1.0 s at worst, and one training.

One of three sites also rebooted at five points of an upload of 4M parameters. At 2% of it, before its proof was on disk, the version took four trainings. At 10%, 30%, 60% and 95% it took three.

## What it costs

With 40M parameters and one repeated round, an agent's peak was 321 MiB, against 310 in release 0.5.0 and a bound of 420. We did not measure it with differential privacy, where the update's 4 bytes a value now outlast its rounding.

A version took that agent 17.0 s of processor time, against 13.7 s. That is one run of each, on a busy machine and not with a release build, and other changes lie between the two programs. Most of it is probably that the update is rounded on each read. [An earlier profile](site-memory.md) put the gain of rounding once at a few percent in a release build.

After a seal, a needed site that has restarted costs one more attempt, in which it only withdraws. A lying coordinator gains a little: its two sums now have exactly the same updates, where a random trainer used to blur their difference.

## Wrong guesses

- **We first told a trainer the round in which it was called.** That number is not bound into a later attempt's masks, so a liar could have idled every trainer whose rate follows it, but one. SCAFFOLD also needs one number at all sites.
- **We then took the same number to be harmless.** But a script that fails in one round now failed for ever. So all sites train again after a needed site's second, fourth, eighth and further such failures. With the fourth as the first, `wardround dev` had given up before.
- **We took the round's number to count failed trainings,** as SCAFFOLD did. Tasks now have `earlier_trainings`.
- **We put the order to cancel a hung trainer into the next invitation.** A paused study has none, so its trainer held the hospital's turn. It is now in every answer to a poll.
- **We let a site drop an update whose tag the invitation contradicts.** A liar could so make one site train twice. A site now gives up no update for an invitation's sake.

An independent attack found the last three.
