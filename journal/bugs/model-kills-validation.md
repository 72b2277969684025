# A model that killed the `--validate` command held its round for ever

**How it showed.** An independent attack on [the fix for broken commands](broken-validation-rejects.md) found it. The command passed every saved version, but was killed whenever it was given the new model, as by a kernel that lacks memory.
Nothing was saved unchecked. But the round never ended, and the lead moved every few seconds, which disturbed the other studies too.

**The cause.** A kill said nothing about the model, so the leader handed over. It then tested its command on the newest saved version, found that it worked, and offered to lead again. No node remembered which model the command had died on.

**The fix.** Each node remembers the last round in which its command was killed, and treats a second kill in that round as an ordinary failure.
So a rejection takes four runs on one node: a kill on the new model, a pass on the saved one, another kill and another pass. A command that cannot be started still rejects nothing, however often that happens.

**The tests.** `a_model_that_kills_the_command_again_and_again_is_rejected` and `a_command_that_is_killed_now_and_then_rejects_nothing`, in `cargo test --workspace --test alliance validation::`.

**The cost.** A sound model is rejected if chance brings about those four runs, which costs a second sum.

**An independent review** saw the first test fail without the memory of the first kill, and found no way to keep the round open.
