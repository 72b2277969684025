# A hostile trainer could reach some of what its confinement is to hide

**Every case that the reviews found is fixed. One more, which came up during the fix, [is open](#what-is-still-open).**

**How it showed.** Independent reviews found these cases.

| Finding | What a trainer could do | The cause | The fix |
|---|---|---|---|
| O1 | Read and rewrite an earlier study's state folder, once that had been renamed as the guide advises | The agent hid only the paths that it remembered | If a listed folder is missing or has been listed twice, the agent also hides the state folders beside it |
| K23 | Read the state folder of a study that starts later | The folders are chosen when the trainer starts | The later agent keeps nothing there until each running trainer of the kit has been started again, between two tasks. A lock on the kit's list shows who has yet to do that. The agent also refuses a state folder that holds a link, which a trainer may have left |
| O3 | Read the cluster key, if a node runs on the same machine | Both services run as the user `wardround` | The site's unit has an empty `/var/lib`. `InaccessiblePaths` would have missed a node that is installed while the site runs |
| K23 | With Landlock alone: end its agent by lowering its limits, and starve the process that cleans up after it | Landlock has no rule for these | A seccomp filter lets a thread change only its own limits and scheduling |
| K23 | With Landlock alone: change the permissions of hidden files | The same | `chmod` and `chown` do nothing, and extended attributes cannot be set |
| K23 | Before Linux 6.2: cut the budget's file short | The same | The filter refuses `truncate`, and the mode of `open` that Landlock does not check |
| K23 | Before Linux 6.12: kill the process that cleans up after it, and outlive its agent | The same | The filter refuses each way to signal that process, and a living agent kills the trainer's group itself |
| K23 | Get round `network = false`, by asking a local service through a Unix socket | Only the other kinds of socket were forbidden | Version 9 of Landlock leaves it only its own sockets. On older kernels it can connect to none. `local_services = true` allows them all again |
| K23 | Read the site's key, on a kernel that cannot confine it | By default the agent only warned | `confinement = "required"` is the default |

The reviews proposed to run the trainer as another user. The agent has no privilege with which to do that, and it should have none.

**The tests.** [`test_hostile_trainers.py`](../python/tests/test_hostile_trainers.py), `test_under_landlock_a_trainer_cannot_starve_the_process_that_ends_it` in [`test_escapes.py`](../python/tests/test_escapes.py),
and the last test of `make services-test`. Older kernels are imitated, by a library that reports version 2 of Landlock. No real one was tried, and no GPU.

## What is still open

With Landlock alone, a trainer can write to `oom_score_adj` in `/proc`, for its agent and for the process that cleans up after it. If it then fills the memory, the kernel kills those first.
Outside a service or a container, it could so outlive its agent. Before Linux 6.12 it can also end its agent with a signal, which ends the trainer too.

We considered two fixes, and built neither. Landlock could deny all writing in `/proc`, but threads are named by writing there, and we have no GPU on which to see whether its libraries need that.
A process that is not dumpable has its files in `/proc` owned by root, but the process that cleans up is a shell, and starting a program clears that mark. The planned fix is to replace that shell with `wardround` itself, and to mark it and the agent.

**The test.** `test_under_landlock_a_trainer_cannot_have_its_agent_killed_first_when_memory_runs_out` is expected to fail.
