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
