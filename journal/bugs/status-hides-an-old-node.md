# `status` did not say that a node still ran the old release

**Who found it.** An independent test of the operator's tools (S8).

**How it showed.** During an upgrade, one node was started with the old program. The cluster waited, and `status` said to start that node, which was running, and then offered `--trust-disk`.

**The cause.** `status` took every failed request for silence.

**The fix.** It names the nodes that turn it away for its protocol, and offers no forced start while there is one.

**The test.** `the_status_of_a_cluster_that_waits_names_a_node_of_another_release` in the `alliance` suite.

**The cost.** None.
