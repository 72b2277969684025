# Two agents of one hospital worked for one study, which then saved nothing

**Who found it.** An independent test of the clients (G1).

**How it showed.** Two runs of a series went side by side, with an agent each, as the manual says. When run 1 ended, the series' agent moved on to run 2. Each hospital then had two copies of its site there, and every round aborted.

**The cause.** Only a state folder was locked, and nothing tied a study to one agent.

**The fix.** An agent holds a lock for its charter on the kit's folder. A second one refuses to start, and the agent of a series passes over such a run. We first thought of locking the approval's file, but approving again replaces that file. A lock on a byte of the folder needs no file, so it works in a read-only kit too. Copies of a kit, and file systems without such locks, are not covered.

**The tests.** `test_the_agent_for_a_series_leaves_a_run_to_the_agent_that_it_has`, in `make pytest/deployment`.

**The cost.** Two agents that start in the same instant may both refuse, and a service then tries again.
