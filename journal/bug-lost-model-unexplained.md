# A study whose newest version has no sound copy waits, and `status` does not say why

**This bug is open.**

**How it shows.** An independent review found it while attacking [the archive's part in fetching files](bug-lost-version-blocks-archive.md). The newest version was damaged on every node, and the archive had no sound copy.
The study rightly waited, and no site was given the damaged model. But after 70 s, `status` still showed only a round with no updates, beside three healthy nodes.

**The cause.** `status` is not told that a node can get the newest version from nowhere. Each node logs that its own file is damaged, and each agent's log says "no other node has it".

**What to do.** Take the file's name from a node's log. Put that file from a backup into one node's folder `models`, and restart that node. If the archive should have it, a sound copy in either store is enough.

**What we have tried.** No fix yet.

**The test.** `test_status_names_the_file_of_a_newest_version_that_is_damaged_on_every_node` in [`test_open_disks.py`](../python/tests/test_open_disks.py).
