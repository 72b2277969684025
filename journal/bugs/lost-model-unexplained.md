# A study whose newest version had no sound copy waited, and `status` did not say why

**How it showed.** An independent review found it while attacking [the archive's part in fetching files](lost-version-blocks-archive.md). The newest version was damaged on every node, and the archive had no sound copy.
The study rightly waited, and no site was given the damaged model. But after 70 s, `status` still showed only a round with no updates, beside three healthy nodes.
In a second case, two replicas started empty beside a survivor whose log named a version that it had never fetched. All three said for good that they were starting, and logged nothing.

**The cause.** A failed fetch was only tried again. Nothing kept its result.

**The fix.** After each try, a node notes which of the newest models and optimizer states it still lacks, and logs each once. It lists them in `Recovery`, which a node answers even while it is starting.
`status` names a file if every node that answers lists it. One node's word would not do, since it may only be cut off. While there is a leader, `status` asks the other nodes only if the first lacks something, so a frozen node does not slow it.

**What is left.** A node whose log is too old to name the version does not list it, and `status` then says nothing until that node has caught up. There is no metric for this wait, and the dashboard does not show it.

**The tests.** [`test_lost_newest_version.py`](../../python/tests/test_lost_newest_version.py) has both cases and a lost optimizer state. Each then follows the advice, and the wait must end.
