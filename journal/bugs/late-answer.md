# A late update from a thread or a child process was counted in the next round

**How it showed** (A2). In an independent review, one site's trainer submitted from a forked child, from a thread, or with a task from an earlier `next(connect())`. The site missed round 1, and its update
for round 1 was counted in round 2, in 9 of 9 runs.

**The cause.** The agent takes all that follows the trainer's `ready` for the answer to the next task. Only the loop's own copy of a task knew that the loop had gone on, and it checked that before it
computed the update, not when it wrote it. Nothing kept two writers from mixing their bytes either.

**The fix** is [`_turns.py`](../../python/wardround/_turns.py). All of a trainer's threads and processes share one small record: the number of the current task, and whether it has been answered.
Each writes to the socket only under that record's lock, and `ready` raises the number under the same lock. So an answer either goes out whole before the next `ready`, or is dropped with a warning.
`task.cancelled` is now also true for a task that the loop has left behind, so that a worker stops.

The review's trial patch named the round in each answer instead. That leaves the mixing of bytes, and with the lock it adds nothing, so the trainer's protocol is unchanged.

The same record closes two related holes:

- A child that is killed half way through its update leaves the record marked. The next writer then closes the socket, where its bytes would have been read as the rest of that update. The agent restarts the script.
- A second `ready` before the first was answered would have shifted every later answer by one task. It now raises an error.

**The tests** are in `python/tests/test_late_answers.py`. They cover threads, forked and spawned children, and pools.

**The cost** is a few system calls for each message. The fix is in the Python package, so a site must upgrade that too. A trainer in another language that shares the socket between threads must
[keep the same rule](../../docs/trainer.md#other-languages).

**The independent attack** ran the review's three cases again, and 25 rounds in which a thread and a forked child raced the loop with updates of 800 kB. Each step was within 3e-5 of its own round's.
A script that itself hands old weights to a new task, such as through a closure over the loop's variable, cannot be told from one that trained.
