# After a reboot, an agent did nothing until its trainer had started

**How it showed.** An independent review found it (H6). Two of five sites rebooted after their uploads were accepted, and their trainers could not start for a while, as when a database is still down. The round was lost, although both agents ran and had all their secrets.

**The cause.** The agent waited for the trainer before its first poll, so it sent no kept upload, share or proof meanwhile.

**The fix.** [The agent](../../crates/apps/site/src/agent/driver.rs) waits for the trainer in a task of its own, and polls at once if it is in a round or may owe a proof.
Until the trainer is ready it joins no new round. It polls as resting, so that it is not invited, and it puts off an invitation that comes all the same.
If it dropped that invitation, a trainer that is ready a moment later would lose the round.

**The test.** `after_a_reboot_the_kept_upload_is_sent_although_the_trainer_cannot_start` and two more in [`delays.rs`](../../crates/apps/site/tests/agent/delays.rs).

**An independent review** reran the case, and no round was lost. All three tests fail if the agent waits for its trainer, and one fails if it does not put the invitation off.

**The cost.** None was measured. An agent whose trainer is not ready now polls if it owes something.
