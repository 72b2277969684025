# A slow disk got a punctual site left out

**How it showed.** An independent review found it (H5). A site's disk took 12 s to store its masked upload, and the round was saved without it after 12 s of a box of 60 s.

**The cause.** The agent sent no poll while it waited for that write. After 4 s it could count as offline, and no round waits for an offline site. Any other slow step between two polls had the same effect.

**The fix.** Whenever the next poll is a second late, whatever the reason, [a background task](../../crates/io/client/src/failover/poll.rs) sends a probe each second.
It stops when the site's round has ended, so a disk that hangs for good does not make every later round wait.

**The test.** `a_site_stays_online_while_its_disk_is_slow_to_store_the_upload` and `a_site_whose_disk_hangs_falls_silent_once_its_round_has_ended` in [`delays.rs`](../../crates/apps/site/tests/agent/delays.rs).

**The cost.** One round waits for a site whose disk hangs, as it does for a hung trainer.

**An independent review** reran the case, and the round was saved with the site after 13 s. The first test fails without the probes, and the second if they never stop.
