# The monitoring port names the studies, and an export shows other studies' pace

**Who found it.** Our own list of known bugs (K50). It is still open.

**How it shows.** `wardround node --monitor` asks for no credentials, and labels its metrics with the studies' names. A site's export of the audit log has a hash in place of each line of another study, and so shows how many those are and when they came.

**The cause.** Alerts must say which study is in trouble. And a site can check the log's Merkle root only if it has something for every line.

**Why no fix is left.** We built nothing, because each half collides with another promise.

- A Prometheus server that follows release 0.4.0's manual is a caller without credentials, and its queries select by a study's name. The port cannot tell it from any other caller. So whatever hides the names also stops those alerts, and a query that matches nothing fails in silence. The port is closed unless the operator opens it.
- A site checks its lines by their positions in the one log, and its receipts sign those positions. The gap between two positions is the number of lines between them, whatever the export holds. Only a log for each study would hide it, or padding to the pace of the busiest possible study, which would fill the disks. Neither could hide what stored receipts already say.

**The test.** `test_the_monitoring_port_names_no_study_to_a_caller_without_credentials`, in `make pytest/monitoring`, is expected to fail. The exports' half has no test.
