# A `--validate` command that hung on its first run held the round for two hours

**How it showed.** An independent attack on [the fix for broken commands](broken-validation-rejects.md) found it by reading. The leader's command hung the first time that this process ran it for a study.
The leader kept the lead although the other replicas could validate, and `status` did not say that the command was the cause. Nothing was saved unchecked.

**The cause.** A run is late once it has taken ten times as long as the longest before it, and a first run had nothing to be compared with. So only the limit of an hour ended it. The node then tested its command on the newest saved version, which took another hour.

**The fix.** After six minutes of a first run, the node says that its command hangs, and hands the lead to a replica that can validate. If there is none, the run goes on.
We had thought that no such limit would do, since an honest command may take most of an hour. But a run that is broken off counts as the longest so far, so that node's next run has ten times six minutes, which is the whole hour.

We had planned to have each replica time its command on the newest saved version beforehand. That would run the operator's command on nodes that do not lead, and would learn nothing from a script that lets version 0 through at once.

**The tests.** `a_first_run_that_never_ends_is_noticed_before_its_hour_is_over` and `a_command_that_needs_most_of_its_hour_is_broken_off_only_once` in [`runner.rs`](../../crates/apps/coordinator/src/lead/validate/runner.rs), on a simulated clock.

**The cost.** A command that needs more than six minutes loses that time once on each replica, for each study and after each restart.

**An independent review** found that the two hours came back whenever such a node led again before its command was mended, since its next run had the whole hour. A command that hung in a later run got there too, with ten times as long in each turn.
Now a node tells its peers for how many studies its last run hung, and gives the lead to a replica that can validate as much and has had fewer such runs. If every replica's command has hung, they take turns as before, so a command that is merely slow still finishes.
`a_node_whose_command_has_hung_gives_the_lead_back_whenever_it_gets_it`, in `cargo test --workspace --test alliance validation::`, fails without that. It costs one more change of leader each time that such a node is elected, until it restarts or a run of its own ends.

A second review read that mend, and found no fault. Two nodes cannot pass the lead back and forth by it, since it goes only to one with strictly fewer troubles.
