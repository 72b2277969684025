# Under `torchrun` an update was counted in a later version, and under other launchers a script trained alone

**How it showed.** An independent review found both (R2, R3). Two ranks inherited the agent's socket and took each other's tasks. In four of five runs, a saved version held an update that was trained for the one before.
And a script whose launcher dropped `WARDROUND_TRAINER` took itself to be under a debugger, trained three rounds alone and exited with 0, over and over.

**The cause.** The package's record of turns was shared by one process and its children, and siblings each had their own. The agent counted whatever came next. And one variable was the only sign of an agent.

## Naming the task

Each message has its task's `round`, and the agent reads past an answer that names another. A counter of tasks was the first plan, but the round needs no new field in the task and does not start again when the agent does.

`ready` names the last task too. Without that, a process that asked twice, as when a wrapper replaces one that died while it waited, would stay one task behind for ever, and all its updates would be refused. Now it loses one round.

## One process asks

| Option | Finding |
|---|---|
| Refuse if `RANK` is above 0 | It knows only some launchers, and would refuse sites that a batch job starts with a rank each. |
| The agent compares the senders' process ids | It cannot answer one of two processes that read the same socket, and workers may submit. |
| Bind an abstract socket as a lock | Forks inherit it, so the orphaned data workers of a crashed script would lock out its successor. |
| A POSIX lock on the socket itself | Chosen. It needs no file, forks do not inherit it, and it ends with its process. |

Only the last was built. The lock is taken at each request and not in `connect`, because scripts in which every rank calls `connect` and only one loops worked before. Such a rank also wrote its exceptions to the socket, possibly into the middle of rank 0's update, and now stays silent.

## Knowing that there is an agent

- The agent's end of the socket has an abstract name. So a script under `env -i` simply joins the study.
- If the socket is lost too, the script finds the watchdog's process name on its group leader or on process 1, and stops with an error. Reading its ancestors' environments would miss a launcher that replaces itself.
- A job that another daemon starts without the variable, as under `srun --export=NONE`, has neither sign, and still runs alone and prints that. The agent then says that nothing of it reached the study, and why. Asking for a terminal would have broken editors' debuggers.

[Serving every rank, and a link through pipes](../ranks-and-pipes.md) came afterwards. The lock now refuses only a second process that is no rank.

**The tests.** [`test_launchers.py`](../../python/tests/test_launchers.py), which runs the real `torchrun`, and `all_that_names_another_task_is_refused_and_the_trainer_goes_on` in [`child.rs`](../../crates/io/trainer/tests/child.rs).
