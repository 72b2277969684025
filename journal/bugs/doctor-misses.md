# `doctor` ran the trainer unconfined, and passed what the agent refuses

**Who found it.** Independent tests of the commands (T1, T17) and of the clients (C12), and a trial of other systems' bug reports.

**How it showed.** With one typo in `cluster.toml`, or before the admission had come, `doctor` started the trainer with the kit's key and the network in its reach. It passed another study's state folder and a policy that forbids the study. For a renewal that the operator had not added, it named no step. And a refused start on another study's folder made `report` give that folder's receipts to the wrong study.

**The cause.** `doctor` began with the bare command, and wrapped it only if a site's kit loaded. It chose the study by a rule of its own. The agent listed a folder in the kit before it checked whose it was.

**The fix.** `doctor` starts a trainer only from a plan for its confinement. It shares [the choice of the study](../../crates/apps/site/src/studies/assignment.rs) and the check of the folder's owner with the agent, which now checks before it lists. It reads a started study's charter from the audit log, and asks the policy. The kit has only a digest, so a study that has not started cannot be checked against a policy that was tightened after the approval.

**The tests.** The last three tests of `make pytest/doctor`.

**The cost.** A trainer cannot be tried with `doctor` before the admission has come. `doctor` reads the audit log as far as the study's start.
