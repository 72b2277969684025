# Full links and crowds of handshakes cause needless elections

**This bug is open.**

**How it shows.** An independent review recorded it (K19). Sixty sites on links of 5 and 2 Mbit/s with long queues caused 80 and 94 elections, although versions were still saved. With [10,000 sites on one machine](thousands-of-sites.md), peers waited 82 s behind the sites' handshakes.

**The cause.** Heartbeats share their link and their port with the sites. The throttle on downloads never acts below 32 MB/s, and does not see lost packets. Uploads are not throttled at all.

**What has changed.** A peer [no longer waits for a place behind a crowd at another address](bug-silent-sockets.md). It still does if it shares that crowd's address, as on one machine, or if the crowd has thousands.

**Why the floor is still there.** The throttle goes by how late the peers' answers are, and a busy machine makes those late too. The floor keeps rounds going then. Without it, downloads would all but stop on a busy machine whose link is idle.

**The planned fix.** Tell a full link from a busy machine, by the kernel's own round-trip times and losses on the peers' sockets, and drop the floor for a full link alone. Give the peers a port of their own.

**The test.** `sixty_downloads_leave_a_link_of_five_megabits_prompt_enough_for_heartbeats` in [`throttle.rs`](../crates/apps/coordinator/src/throttle.rs). It runs the real throttle against a model of the link in virtual time, so it fails every time. It covers neither uploads nor handshakes.
