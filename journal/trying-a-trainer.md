# Trying a trainer in one command, in a notebook and under a debugger

## The problem

A review that followed the guides as a new user found that trying one's own trainer took two terminals and a shell loop. `dev` gave no site its number, and refused its own
folder on a second run. `python train.py` alone raised an error, and `breakpoint()` ended in `BdbQuit`, because the agent's socket is the trainer's standard input.
Flower and FLARE each do this in one command.

## Real processes, and not a simulation in Python

Plain averaging in one Python process would be the fastest trial. We did not build it, because it would hide what a data scientist needs to learn before the hospitals do:
a step beyond `max_abs_update`, clipping, a round that aborts. Real nodes and agents are fast enough. With the study from `wardround init`,
`wardround dev --sites 20 -- python train.py {site}` took 2.7 s from start to exit for 20 versions, with a debug build on a crowded 32-core machine.
`wardround.simulate` runs that same command, so there is one mechanism.

Each site is a `wardround site` process, as at a hospital. The agent's log and the trainer's output share one pipe, so a traceback always arrives before the agent's line about it.
`dev` reads the log as JSON, and knows the two lines that matter by their fields. The audit log would not do, since a trainer that fails at its start never appears in it.

## The study starts when every trainer has loaded

We guessed that trainers which load at different speeds would spoil the first versions. We tried ten sites, a quorum of 3 and 20 versions:

| Trainers are ready | Sites started by hand, after the study | `dev` waits for them, and then starts the study |
|---|---|---|
| One second apart | Every version had all ten | The first version had all ten |
| Four at once, and six after 10 s | **Every version had four.** The study ended before the others had loaded | The first version had all ten |

The guess was wrong for the first row, because the leader already waits while sites keep arriving less than 2 s apart. The second row is the usual case when sites load data sets of
different sizes, so `dev` waits. In both runs with `dev`, two or three later versions had only four to six sites, because the leader closed those rounds once it had its quorum. With [the closing rule](../spec/scheduling.md) that came next, all 40 versions of two runs had all ten.

## When to give up

Stopping at the first failure would make it impossible to try how a study bears a broken site. Never stopping is what a real study does, and leaves a typo spinning for ever.
So `dev` prints each different failure once, and gives up if fewer trainers than the quorum start, or after four aborted rounds in a row while trainers fail. A typo ends it in about 2 s.
A count of failures for each site was rejected, because one site that keeps crashing at its start would reach any count while the others train for ten minutes.

## Running it again

Deleting the folder would be dangerous: `--dir .` is easy to type, and a real alliance's root key cannot be replaced. So `dev` removes only the names that it gives out itself, and only if
`root` holds a mark that `dev` left. A lock on the folder keeps a second `dev` from removing a cluster that is running. The last version stays until a new one replaces it.

## A function from a notebook

A notebook's function cannot be imported by another process. Forking the kernel needs no library, but is unsafe once PyTorch has started threads or CUDA, and the agent could not start a crashed
trainer again. `cloudpickle` is what Ray, Dask and joblib use. It is an optional extra, so the package still needs only NumPy. The test drives a real kernel through `jupyter_client`, and interrupts it.

## Alone, under a debugger

Passing the terminal through the agent would help `pdb` but not an editor's debugger, and the agent would kill a trainer that stood at a breakpoint. So a script without an agent gets its tasks from
a few lines of Python that read `study.toml`. They do not check `max_abs_update`, since that would be a second copy of the rules on patterns. They print the largest step instead.
