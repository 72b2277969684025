# Cancelling a trainer that does not cooperate

A round closes without its stragglers, so a slow site is cancelled in most rounds. The plain loop
(`for task in connect(): task.submit(train(task.weights))`) never looks at a flag, and a trainer may also hang for good.
The figures below are from a busy 32-core machine (load about 17).

| Option | Finding |
|---|---|
| Kill and restart at every cancellation | From start to the first `ready`, for one site of 100 on the real records (10,123 hours; `train_*.py --data DIR --sites 100`, three runs): NumPy 0.82 to 0.86 s, PyTorch 4.3 to 5.0 s. A real hospital's records and a GPU add to that, and it falls on the sites that are already slow. |
| Raise an exception in the script, by a signal | Not built. An exception in a `for` body leaves the loop, so the script ends anyway. Native code does not see it. |
| Fork at `connect()`, and kill only the fork | A process that had multiplied two 2000 x 2000 PyTorch matrices on 4 threads was forked. The child hung on the same operation until a 15 s alarm ended it. Unusable as a default. |
| Let it finish, and ignore the result | Free, but a site 20 times slower than the median stays busy for many rounds, and a hung one for ever. |

**Chosen:** tell the script (`task.cancelled`), drop a late submit, and kill only if it is still busy after as long as its
last start took (2 s at least). This is the ski-rental rule: without knowing when the script will finish, it loses at most
twice the time of the better choice. It needs no setting, and adapts to a site whose records take minutes to load.
The restart begins then, and not when the next task comes, so it can overlap a round that does not invite the site.

A script that hangs *between* tasks has nothing to cancel. A fixed time limit there, the first draft, would kill a script
that does a long evaluation after it submits. It is now replaced only when it has missed a whole round.

## Dying with the agent

`PR_SET_PDEATHSIG` follows the parent *thread*, needs `unsafe`, and misses grandchildren such as data loaders. A Python
thread that watches the socket cannot run while native code holds the interpreter's lock. So a one-line `sh` leads the
trainer's process group, blocks on a pipe from the agent, and kills the group when that closes. The kernel closes it
however the agent ends, and dropping it is also how the agent kills a trainer: one mechanism, used in every restart.

## The socket

It is the child's standard input. That needs no descriptor juggling, passes through shell wrappers, and leaves standard
output to the script's own prints. The package takes it over and puts `/dev/null` in its place.

The script computes the difference, so the agent can free the model while the script trains, and reads the update straight
into the buffer that is then encoded and masked.

A wrong shape or a NaN does not raise in the script. Raising would end the plain loop, and one diverged round would cost a
restart as well.
