# Full links and crowds of handshakes cause needless elections

**This bug is open.**

**How it shows.** An independent review recorded it (K19). Sixty sites on links of 5 and 2 Mbit/s with long queues caused 80 and 94 elections, although versions were still saved. With [10,000 sites on one machine](thousands-of-sites.md), peers waited 82 s behind the sites' handshakes.

**The cause.** Heartbeats share their link and their port with the sites. The throttle on downloads never acts below 32 MB/s, and does not see lost packets. Uploads are not throttled at all.

**What has changed.** A peer [no longer waits for a place behind a crowd at another address](bug-silent-sockets.md). It still does if it shares that crowd's address, as on one machine, or if the crowd has thousands.

**What was tried.** We lowered the floor to 50 kB/s, and ran the real throttle in virtual time. The test below then passes. But the throttle goes by how late the peers' answers are, and a busy machine makes those late too.
With an idle link and every answer 0.4 s late, 300 downloads of 80 MB took 998 s in place of 706 s. With pieces of 16 kB as well, which suit a thin link, even 30 downloads took 926 s in place of 4 s, and slow downloads held up a fast one.
A busy machine is far more common than a node on a link of 5 Mbit/s, and the elections did not stop the rounds. So the floor stays.

**The planned fix.** Tell a full link from a busy machine, by the kernel's own round-trip times and losses on the peers' sockets, and drop the floor for a full link alone. Give the peers a port of their own.

**The test.** `sixty_downloads_leave_a_link_of_five_megabits_prompt_enough_for_heartbeats` in [`throttle.rs`](../crates/apps/coordinator/src/throttle.rs). It runs the real throttle against a model of the link in virtual time, so it fails every time. It covers neither uploads nor handshakes.
