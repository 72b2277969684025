# The monitoring port names the studies, and an export shows other studies' pace

**Who found it.** Our own list of known bugs (K50). It is still open.

**How it shows.** `wardround node --monitor` asks for no credentials, and labels its metrics with the studies' names. A site's export of the audit log has a hash in place of each line of another study, and so shows how many those are and when they came.

**The cause.** Alerts must say which study is in trouble. And a site can check the log's Merkle root only if it has something for every line.

**Why it is not fixed.** We built nothing. The port is closed unless the operator opens it, and credentials or opaque labels would break every existing Prometheus setup and its alerts. Joining the withheld lines into subtrees would hide their times, but the positions of a site's own lines would still give their number. Hiding that needs a log for each study, or padding.

**The test.** `test_the_monitoring_port_names_no_study_to_a_caller_without_credentials`, in `make pytest/monitoring`, is expected to fail. The exports' half has no test.
