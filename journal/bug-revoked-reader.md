# A node that is cut off serves a revoked reader

**This bug is open.**

**How it shows.** Independent reviews found it (P13, K30). A reader was revoked while one node could not reach the others. That node still gave it models 15 s later. It has only versions from before it was cut off.

**The cause.** A node judges a reader by its own copy of the log, however old that is.

**The planned fix.** Serve models only while in touch with a leader. That costs reads during an outage, so the runbook must then say how to take a model from a lone survivor.

**The test.** `test_a_node_that_is_cut_off_gives_a_revoked_reader_no_model` in [`test_open_access.py`](../python/tests/test_open_access.py).
