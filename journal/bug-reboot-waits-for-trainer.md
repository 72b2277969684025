# After a reboot, an agent does nothing until its trainer has started

**This bug is open.**

**How it shows.** An independent review found it (H6). Two of five sites rebooted after their uploads were accepted, and their trainers could not start for a while, as when a database is still down. The round was lost, although both agents ran and had all their secrets.

**The cause.** The agent waits for the trainer before its first poll, so it sends no kept upload, share or proof meanwhile.

**The planned fix.** Wait for the trainer only before joining a new round.

**The test.** `after_a_reboot_the_kept_upload_is_sent_although_the_trainer_cannot_start` in [the agent's `open_bugs.rs`](../crates/apps/site/tests/agent/open_bugs.rs). It passes with a trial of the fix.
