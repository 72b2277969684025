# A replica with a thin link steps aside

**The problem.** In the stress test of release 0.3.0, one replica of three had 20 Mbit/s and the others 1,000. Rounds took twice as long as with that replica off, and `status` showed a healthy cluster. Reports and echoes are small, so they were all on time.

**The options.**

| Design | Verdict |
|---|---|
| Each kind of transfer ranks its peers by its own recent speed | Not built. It needs a rule for copies, one for unmasking and one for sites, and the sites would stay at the thin replica. |
| Judge a link by the real transfers on it | Not built. Their pace also depends on disks and on each other, and a replica that has stepped aside has none by which to come back. |
| Time a short download, and feed the result to the one rule for sick nodes | Chosen. Sites, copies, work, the lead and `status` all follow from stepping aside. |

**The design** is in `sickness/thin_link.rs`. Replicas test their links only while a round brings each at least 8 MiB. A test ends after 16 MiB or 1.5 s, or as soon as it has shown 400 Mbit/s, and only its second half counts, since TCP starts slowly.
A link counts as the best of three tests, because other traffic can only make a test worse. All links of 400 Mbit/s or more count as equal, since one connection between regions shows little more, and a busy machine would otherwise find thin links on its own loopback.
With the margin of four, **a link of over 100 Mbit/s is never found thin,** and such a replica can still slow a round. The size of a round is judged by the model's file, so a large frozen base overstates it.

**At first the result missed the target** of 1.2 times the round without that replica. We used the stress test's script, with real TCP, nine sites, 5M parameters and a debug build on a busy machine. The replica stepped aside after about 20 s, in the first round, and `status` named it.

| Build | Rounds 2 to 6 with the thin replica, in s | With it off |
|---|---|---|
| Release 0.3.0, as the stress test measured it | Median 32 | Median 16 |
| This change | 13.3, 12.6, 12.6, 8.3, 12.7 | 7.5, 8.0, 8.0 |
| With the intake in chunks and the step in ranges too | 12.6, 11.5, 9.7, 7.1, 6.9 | 6.7, 8.3, 6.7 |

In each slow round one or two uploads, of changing sites, were accepted up to 5 s after the others. That is one upload's time on the thin link, so we guessed that a copy or an upload still went there.

## The late uploads had nothing to do with that replica

That guess was wrong. With more rounds, the same delay showed while the replica was off. The late sites were 60 ms from their nodes, and `ss` showed their uploads held to a receive window of about 290 kB, which is 35 Mbit/s.

A node sets a low-water mark of 256 KiB on the socket of a long body, so that it is woken less often. Linux enlarges the buffer just enough for the mark. It would enlarge it further by how much is read in a round trip, but its estimate of that stayed at 52 kB for as long as the mark was set. A connection whose buffer had grown before was not affected, which is why the late sites changed. Copies between nodes are read in the same way.

A small program received 14.4 MB over 60 ms and 100 Mbit/s, eight times for each row, on Linux 7.3 with BBR.

| The mark | Seconds |
|---|---|
| None | 1.4 |
| 256 KiB, as before | 3.4 to 6.3 |
| 64 KiB | 16.8 to 17.3 |
| 1 MiB for a moment, which enlarges the buffer, and then 256 KiB | 1.3 to 1.4 |

We chose the last, in [`low_water.rs`](../crates/io/net/src/low_water.rs). It keeps the few wake-ups, and the buffer can still grow, which setting its size would prevent. The kernel may now hold 1 MiB of an upload that a node is slow to read.
Before that we had blamed the limit on the window that Linux sets with the mark. Lifting it changed nothing: 6 of 16 rounds were still slow.

| Ten rounds of the stress test's script, in one run of a test build | Median, s | Range |
|---|---|---|
| With the thin replica, after it has stepped aside | 7.2 | 6.8 to 7.6 |
| With it off | 7.2 | 6.9 to 7.8 |

**That meets the target from the second round on.** The first round, in which the link is found thin, still took 23 s. Without the replica it took about 16 s before this fix.
