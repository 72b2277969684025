# A hostile trainer could reach some of what its confinement is to hide

**This bug is open.** Every case below is fixed, but [one remains](#what-is-still-open) on kernels before Linux 6.12.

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

**The tests.** [`test_hostile_trainers.py`](../../python/tests/test_hostile_trainers.py), `test_under_landlock_a_trainer_cannot_starve_the_process_that_ends_it` in [`test_escapes.py`](../../python/tests/test_escapes.py),
and the last test of `make services-test`. Older kernels are imitated, by a library that reports version 2 of Landlock. No real one was tried, and no GPU.

## An independent review of the fix

It attacked real processes, and broke the fix in these ways. Each has a test in `test_hostile_trainers.py`, which failed before its fix.

| What happened | The cause | The fix |
|---|---|---|
| The hospital renamed an earlier study's state folder while another agent ran. That agent's trainer crashed on purpose, and then read the folder. In a namespace it could instead never start again, also if the folder had only been deleted | A trainer was started again with the paths of its first start | `wardround confine` looks the folders up at each start. If one that the policy names has gone, the trainer does not start, and the log says why |
| A trainer made a folder under the old name of a renamed one. The renaming then went unnoticed, or a later agent took that folder for one that was hidden already | The kit knew a folder only by its path | The kit also records the folder's inode and time of birth |
| With Landlock alone, a trainer raised the `oom_score_adj` of its agent and of the process that cleans up after it, so that the kernel would kill those first | Those files in `/proc` belonged to its user | Both processes mark themselves as not dumpable, which gives the files to root. Starting a shell clears that mark, so `wardround` itself now does the cleaning up |
| With Landlock alone, a trainer took a lease on a file of the kit, which holds up whoever opens it next | Landlock does not check an `open` for neither reading nor writing | The filter refuses leases |
| A trainer was killed while it saved a checkpoint after its task | The restart for a later study began as soon as the update was submitted | The agent waits up to a minute for it to ask for its next task |
| An agent that returned to its own folder waited for another study's trainer | It waited for the list's last line | It waits for its own line |
| An agent that could not start still listed its folder, and had the other trainers restarted | The list came first | The command and the confinement are checked first |
| With the state folder directly below `/`, `/proc/pressure` was taken for a renamed one, and hidden | It holds a file named `memory` | `/proc` is left out |

One short gap remains when a folder is renamed in the moment between a trainer's look-up and its confinement.
The mark protects neither an agent that runs as root, which the guide forbids, nor a process that is just starting while another study's trainer runs. The service hides such processes from the trainer, and ends all of its own together.

**The cost.** With Landlock alone, each trainer has a further `wardround` process in place of a shell, and only root can attach a debugger to the agent. An agent tries its confinement once more when it starts.

A further review looked for ordinary uses that those mends had broken, and found none. With namespaces, a study went on with a kit behind a link, a list of state folders in the form of release 0.2.0, a state folder that was put back from a copy, and trainers behind `env` and a shell script.

## What is still open

Before Linux 6.12, with Landlock alone, a trainer can send signals to its user's other processes, and so end or freeze its agent. If the agent ends, the trainer ends too.

A seccomp filter protects the one process that cleans up after it. That cannot protect the agent, since a signal can also be sent to the id of any of its threads, and the filter cannot tell those from the trainer's own workers.
Refusing all signals would break data loaders and `multiprocessing`.

**What failed.** We built a prototype in which the filter hands each `kill` to a supervising process, by `SECCOMP_RET_USER_NOTIF`. That process allows the call only if its target is in the trainer's process group. It did refuse a signal to the parent.
But a call that waits for its supervisor can be interrupted, even with `SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV`, and no program expects that of `kill`. A Python script with a handler for `SIGCHLD`, as PyTorch's data loader installs, killed eight workers in a row. On a busy machine it got `InterruptedError` in 151 of 300 runs, and in none without the supervisor.
That would crash honest trainers, to stop a hostile one from doing what it can also do by not training. We dropped it.

**The test.** `test_under_the_landlock_of_linux_5_19_a_trainer_cannot_signal_its_agent` is expected to fail.
