# An upgrade stops every node, and cannot be undone

**This bug is open.**

**Who found it.** The independent list of release 0.4.0's promises, which compared them with those of 0.3.0 (K88).

**How it shows.** Release 0.3.0 promised that a rolling upgrade loses no round and can be undone, and that agents work with nodes of up to a year before or after. Since 0.4.0, a node turns away every program of another release.
So all nodes stop together, each hospital is offline until it has upgraded, and only a backup leads back. No stored data is lost.

**The cause.** Release 0.4.0 rebuilt the round, and [removed the code that ran two formats side by side](one-format.md). The manual then dropped the promise.

**Why it is not fixed.** We have not tried. The [one logged step of format](format-9.md) would let replicas of two releases agree on the old rules until all are upgraded. But the messages between nodes and to sites have changed too, and each would need both forms.

**The test.** `test_a_node_answers_a_program_of_the_release_before`, in `make pytest/open_upgrades`, is expected to fail.
