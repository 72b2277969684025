# Full links and crowds of handshakes cause needless elections

**This bug is open.**

**How it shows.** An independent review recorded it (K19). Sixty sites on links of 5 and 2 Mbit/s with long queues caused 80 and 94 elections, although versions were still saved. With [10,000 sites on one machine](thousands-of-sites.md), peers waited 82 s behind the sites' handshakes.

**The cause.** Heartbeats share their link and their port with the sites. The throttle on downloads never acts below 32 MB/s, and does not see lost packets.

**The planned fix.** Give the peers a port of their own, and lower the throttle's floor.

**The test.** There is none yet. Whether an election happens depends on queues in the kernel and on the machine's speed, and a test that is expected to fail must fail every time.
