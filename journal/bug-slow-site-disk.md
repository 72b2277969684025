# A slow disk gets a punctual site left out

**This bug is open.**

**How it shows.** An independent review found it (H5). A site's disk took 12 s to store its masked upload, and the round was saved without it after 12 s of a box of 60 s.

**The cause.** The agent sends no poll while it waits for that write. After 4 s it can count as offline, and no round waits for an offline site.

**The planned fix.** Keep sending probes during such a wait.

**The test.** `a_site_stays_online_while_its_disk_is_slow_to_store_the_upload` in [the agent's `open_bugs.rs`](../crates/apps/site/tests/agent/open_bugs.rs). It passes with a trial of the fix.
