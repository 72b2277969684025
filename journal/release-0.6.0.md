# Making release 0.6.0

What we ran before the release, and what we saw. The machine was shared, with a load of 100 to 200 on 32 cores, so no time here is a measurement.

## Finding the breaks by trial

**The problem.** The changelog listed the breaks that their authors knew of. Reading cannot find the others.

We ran 35 files of the Python tests of 0.5.0, unchanged but for a timeout of 60 s, against this release's program and package. They follow that release's README and guides as printed, and use its study files, policies and trainers.
Of the 394 tests that ended, 327 passed, one failed as it did then, and 66 failed. We cut both runs off near their ends, because some tests wait for a site that is now part of a team.

| Why a test failed | In the changelog? |
|---|---|
| A waiver of the retry rule, or the lowered cap | Yes |
| Ranks without `sharded`, or a new rule of the adapters for Flower and FLARE | Yes |
| Signing asks for `buffers` or `running_variances` | Yes, but far down. The sepsis example of 0.5.0 meets it, so it is now the second row. |
| A small study waits for its whole team | Yes |
| An empty policy, a hidden `best.value`, or `model get --like` | Yes |
| `least_weight_cap` is refused | Yes, but it gained users nothing |
| Wording, the six sites of `init`, or a test that reads the old source | It is no break |

We sorted the failures by their messages, and did not take each step of the changelog to see the test pass again. We did for the sepsis example, which runs its 40 rounds as printed once it has `buffers = []`.

We also compared every command's options, the keys of the study file, the metrics, the alerts, the routes and the keys of JSON. That found one route and five keys of the retry rule that had gone without a line.
The README's trainer of 0.5.0 runs with the old package under the new agent, and its LoRA example runs with the new one.

**One break was mended.** The reference of 0.5.0 lists `answer_deadline_s`, `spot_check_rate` and `least_weight_cap`, and we had begun to refuse them. The first two did nothing. The third said that the cap may not fall below it, which a cap that never falls still obeys. All three are accepted again.
The question about `buffers` stays, since a server optimizer spoils a buffer in silence.

## The upgrade

[`play_upgrade.py`](../python/tests/play_upgrade.py) runs 13 studies on three nodes of the real 0.5.0, with six hospitals, a revoked one, an archive and a backup. Six studies are in mid-round when the nodes stop, and four are paused. One is finished, and two are signed but not started.

| Check | Result |
|---|---|
| Versions and audit lines from before | All 50 versions have their bytes, and the log begins with its 503 old lines. The old backup restores every version. |
| FedAdam, FedAvgM and plain means, with 8 and with 1.6M values | Each step was worked out from its parent and the counted sites. The relative error is at most 3e-7 and 8e-4. |
| Local tensors | Each site's has moved once for each version that counted it. |
| Two studies with sites to spare | They wait. One goes on with teams and one with `changing_sites`, after the revision as printed. |
| Noise, with 8 and with 1.6M values | The budget is as it was, and epsilon goes on rising. The noised steps themselves are not checked. |
| A series of three runs | The agents finish the second, and take the third. |
| A regression, a forest and SCAFFOLD | The regression converges, the forest has its trees, and SCAFFOLD matches a plain computation. |

The old node, agent and verifier refuse the new data with the messages that the guide lists.

We played it three times, the last with a test build of the final code. The product needed no change. The guide did: it began with a `study pause` that names no study, which fails on a cluster with several.

Our one wrong guess was in the script. A study with noise always waits out its time box, so its first run stood still for five minutes.

## Replacing nodes in turn

[`replace_in_turn.py`](../python/tests/replace_in_turn.py) replaces each of three nodes by another build, and then goes back. A study of 100 values and one of 1.6M run without a pause, and each saves two versions in every mixed cluster. The agents keep the first build.

| The two builds | Leaders among the six replacements | Rounds lost | Versions, all of them right |
|---|--:|--:|--:|
| Release builds from before and after the version was set, which differed in little else | 4 | 0 | 280 and 17 |
| Test builds that differed in three commits to the coordinator, the ledger and the agent | 3 | 0 | 99 and 15 |

The three nodes had the same audit log each time. An earlier run of the second pair ended before its checks, because the script called a helper that had just been removed.

So a release that keeps the protocol and the format needs no stop. [The known issue](bugs/no-rolling-upgrade.md) is about releases that raise either.

## Installing

| What | Result |
|---|---|
| `make demo` from a fresh clone | 40 versions, and an AUROC of 0.936 |
| `make wheel` | One file of 35 MB, for glibc 2.28 |
| The README's study, installed from that wheel outside the checkout | 20 versions, and an AUROC of 0.9998 |
| The same, installed from a local git URL | 20 versions, and an AUROC of 0.9997 |
| `make arm-test`, under QEMU | All 38 tests pass. They had not run since ring rows entered the protocol. We ran them again ten minutes before the freeze. |

These ran on commits of the last two hours before the freeze, and not on the last one. The builds shared their compiled dependencies.

## The frozen crates

We hoped to cut `legacy-0-5` by thousands of lines. But it had been [cut to what the compiler can reach](format-10.md#what-is-frozen) when it was made, and the compiler does not report public items that nobody calls.
So we listed the functions that are in the two crates' unoptimized libraries and not in the linked program, and deleted those that no test uses. That was 456 of 35,000 lines: the texts for people, a layout that no stored type holds, and the check of a receipt.

The rest is linked because applying an old entry or judging an old line can reach it. Cutting more would mean refusing some log that a release could have written.

## Switches and repeated code

Only two switches that are off by default said why, and named their entry here. Thirteen more do now. Options that only choose an output or an act, such as `--json` or `--now`, and a hospital's own demands, have no such note.

A search for runs of six like lines that this release added found 18 pairs outside the frozen crates, apart from boilerplate. We merged two: the answers to a failed upload of code and of a first model, and a loop in two tests.
The others are signatures and lists of fields, test code and benchmarks, or conversions between types that only look alike because one is frozen.

## The samples

They were written from the final code, and the `.tsv` files came out as they were. The stored alliance now also has a lead's study under a mandate, with signed code, two teams and a revision. It was killed in its third round, when only one team had been accepted. Its four tests pass.

To write them again before the release is published, move the folder back first:

```sh
git mv testing/samples/stored/0.6.0 testing/samples/stored/unreleased
make samples
git add testing/samples/stored && git mv testing/samples/stored/unreleased testing/samples/stored/0.6.0
```
