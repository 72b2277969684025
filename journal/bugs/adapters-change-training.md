# The adapters changed how a script trains

**How it showed.** FLARE's wrapper for Hugging Face trained on the same 16 of 48 records in every round. With `--launch-once`, its later rounds began at a rate of 0. Lightning's rates were 0.1, 0.1, 0.1 in place of 0.1, 0.05, 0.025. A script for Keras could not run.

**The cause.** The adapters left out facts that the frameworks give, and a new process for each round resets more than the optimizer.

## What the frameworks give

We ran one probe under FLARE 2.9's simulator and one under Flower 1.47's SuperLink with two SuperNodes, and read both sources. Flower's simulation needs Ray, so we only read that.

| Fact | The framework | Release 0.5.0 |
|---|---|---|
| FLARE's `total_rounds` | The job's | `None` |
| Its site's name | `site-1`, `site-2`, also in `meta` | `site-1` everywhere, and not in `meta` |
| Its working folder | One for each site | One for all under `dev` |
| `TASK_EXCHANGE` | Formats and task names, and the launch mode on which its own safeguard depends | One key |
| Keras's format | A list for each layer | Flat names |
| Flower's `node_id`, `run_id` and message ids | Random numbers, with a node for each site | 0 |
| `partition-id`, `num-partitions` | Set by the simulation | Missing unless typed |
| `num-server-rounds` | The number of rounds that run | The value in `pyproject.toml`, whatever the study had |
| An evaluation's round | That which made the model | One more |
| `context.state` | Lasts | Emptied, with a warning |
| A site's weight | The count that it returns | `--samples`, with a warning |

All are now passed on, or refused. The total is the signed `max_rounds` and not the operator's `rounds`, so that nobody can bend the sites' schedules without a signature. FLARE's `meta` also has the last round's site weights and count, which we do not pass on.

## The launch mode

| Option | Verdict |
|---|---|
| Launch once by default, as FLARE does | Exact, but a crafted model then [steers the next update](../other-frameworks.md), from a norm of 3 to 675. |
| Launch once, and clear PyTorch's optimizers | It protects only the state that we know of. |
| Demand a mode from every script | It has no guess, but stops every command of 0.5.0, most of which are right. |
| Move schedules forward in each new process | It must guess the steps of a round, and whether a schedule was meant to restart. |
| **A new process, new seeds, and a refusal if the loop carries anything else** | Chosen. |

The seeds change when the loop begins, so a split that was drawn before it stays the same. A script without a loop keeps its seeds, as it does under FLARE. The refusal looks for schedules, iterators, and variables that the loop reads before it sets them. A harmless counter costs one option. It misses a position that another library keeps, and TensorFlow's own generators get no new seeds. Keras itself was not run.

Passing on `total_rounds` was not enough for `--launch-once`. On real nodes a round was repeated, so the script trained four times for a schedule of three. The adapter now answers a repeat with the script's last result. It does so only three times, since that result may be why the round fails.

With `--launch-once` or `--state keep`, [a restart still lost the state](restart-resets-a-clients-state.md), and the fix for that also changed the rule for repeats.

**The tests** are in [`test_framework_facts.py`](../../python/tests/test_framework_facts.py).
