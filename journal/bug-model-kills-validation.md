# A model that kills the `--validate` command holds its round for ever

**This bug is open.**

**How it shows.** An independent attack on [the fix for broken commands](bug-broken-validation-rejects.md) found it. The command passes every saved version, but is killed whenever it is given the new model, as by a kernel that lacks memory.
Nothing is saved unchecked, and `status` names the nodes that cannot validate. But the round never ends, and the lead moves every few seconds, which disturbs the other studies too.

**The cause.** A kill says nothing about the model, so the leader hands over. It then tests its command on the newest saved version, finds that it works, and offers to lead again. No node remembers which model the command died on.

**What to do.** Give the command more memory. Or have a wrapper script exit with 1 when its child is killed, which then counts as a rejection.

**The planned fix.** A node should remember the round in which its command was killed, and treat a second kill there as an ordinary failure. That has not been built. A rejection costs a second sum, so the rule must first be tried against a machine that is short of memory only now and then.

**The test.** `a_model_that_kills_the_command_again_and_again_is_rejected`, in `cargo test --workspace --test alliance validation::`.
