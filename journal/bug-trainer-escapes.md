# A hostile trainer can reach some of what its confinement is to hide

**This bug is open.**

**How it shows.** Independent reviews found these cases.

| Finding | What a trainer can do | The cause | The planned fix |
|---|---|---|---|
| O1 | Read and rewrite an earlier study's state folder, once that has been renamed as the guide advises | The agent hides only the paths that it remembers | Also hide the state folders beside those |
| K23 | Read the state folder of a study that starts later | The folders are chosen when the trainer starts | Run the trainer as another user. Until then, list the folders' parent under `hide` |
| O3 | Read the cluster key, if a node runs on the same machine | Both services run as the user `wardround` | Add `InaccessiblePaths` to the site's unit |
| K23 | With Landlock alone, as in our service: end its agent by lowering its limits, starve the process that cleans up after it, and change the permissions of hidden files | It runs as the agent's user, and Landlock has no rule for these | Run it as another user, in a control group of its own |
| K23 | Get round `network = false`, by asking a local service through a Unix socket | Only the other kinds of socket are forbidden | Let it connect to no socket outside its confinement |
| K23 | Read the site's key, on a kernel that cannot confine it | By default the agent only warns | Make `confinement = "required"` the default |

On older kernels a trainer can also cut the budget's file short, and outlive its agent. No test shows those two, since they need such a kernel.

**The aim.** A trainer reaches none of its agent's secrets, in any study.

**The tests.** All the tests in [`test_open_trainers.py`](../python/tests/test_open_trainers.py), and `test_under_landlock_a_trainer_cannot_starve_the_process_that_ends_it` in [`test_escapes.py`](../python/tests/test_escapes.py).
