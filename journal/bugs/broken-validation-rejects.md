# A broken `--validate` command counted as a rejection, and stopped the study

**How it showed.** Independent reviews broke the command on the leader alone, with exit code 1 or a kill (findings H2 and K7). That node kept the lead, and opened and rejected eleven sums in two minutes.
With one replica down, a leader whose command was missing never handed over. A restart by systemd, which sends SIGTERM to the command too, ended a good round in 4 of 15 tries (C9).
And our own unit set `MemoryDenyWriteExecute`, under which PyTorch fails, so every model was rejected (O2).

**The cause.** Every exit code but 0, 126 and 127 was taken for a verdict on the model, although Python exits 1 for a missing module too. And the only way to lose the lead was to be sick, which a node that the majority needs cannot be.

**The fix.** A failure is a verdict only if the same command then passes the newest saved version. If it does not, or if it was ended from outside, the node cannot validate that study. It decides nothing, tells its peers, and hands the lead to
a replica that can validate more studies. The next leader opens the same sum from the same shares. If no replica is better, the leader stays, so that operators and other studies are served, and `status` says that the round waits.
Each node tests a broken command every few seconds, and judges a new model only after that test has passed. A run that hung for its full hour no longer lengthens the allowance of the next.
The unit has lost `MemoryDenyWriteExecute`, and has `KillMode=mixed`.

We also thought of having a second node confirm each rejection. That would not notice a command that is broken everywhere, as under our unit. And a model that one node rejects and another passes would need a rule of its own.

**The tests.** `cargo test --workspace --test alliance validation::` has a command that fails, is killed, is terminated once or hangs on the leader, and one that is broken everywhere.
`python/tests/test_units.py` checks the unit.

**The cost.** A rejection takes two runs of the command. The command must pass every saved version, so one whose threshold the first model misses must let version 0 through, or a rejection in the first round waits for the operator.
A command that fails once by chance, with an ordinary exit code, and then works still rejects that model. The nodes' reports and `status` have one more field. The unit has lost some hardening.

**The independent attack.** A command rejected version 3 while the leader was killed or stopped 14 times, and one node lacked the option. That version was never saved, and every abort was a rejection.
A command that the new model alone kills with SIGKILL saves nothing either. But [its round waited for ever](model-kills-validation.md).
A command that hangs on a node's very first run [held the round for two hours](first-validation-hangs.md). Both have since been mended. And the nodes must have the same command, since the next leader judges afresh a model on which the last one could give no verdict.
