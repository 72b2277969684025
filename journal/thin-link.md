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

**The result misses the target** of 1.2 times the round without that replica. We used the stress test's script, with real TCP, nine sites, 5M parameters and a debug build on a busy machine. The replica stepped aside after about 20 s, in the first round, and `status` named it.

| Build | Rounds 2 to 6 with the thin replica, in s | With it off |
|---|---|---|
| Release 0.3.0, as the stress test measured it | Median 32 | Median 16 |
| This change | 13.3, 12.6, 12.6, 8.3, 12.7 | 7.5, 8.0, 8.0 |
| With the intake in chunks and the step in ranges too | 12.6, 11.5, 9.7, 7.1, 6.9 | 6.7, 8.3, 6.7 |

In each slow round one or two uploads, of changing sites, were accepted up to 5 s after the others. That is one upload's time on the thin link, so a copy or an upload probably still goes there. We have not found which.
