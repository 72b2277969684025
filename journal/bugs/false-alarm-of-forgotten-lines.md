# A node that caught up by a snapshot raised a false alarm of forgotten audit lines

**How it showed.** [The check of the promises](../promise-check.md) found it in about one episode in five, with only a minority's faults. A node logged "the cluster has forgotten audit lines", for which the runbook says to pause every study. Nothing was lost.
Files named `set-aside-*.jsonl` also piled up on nodes that had only been frozen. No release had this bug: it came with [the second defence against a wrong data folder](wrong-folder.md).

**The cause.** A node that installs a snapshot fetches audit lines from a peer, a page at a time. It stored the whole page, even where that went on past the snapshot. It then cut those lines off again, and kept them as if it had once recorded them itself.

**The fix.** It stores only the lines that the snapshot names.

**The test.** `a_node_that_catches_up_by_a_snapshot_sets_no_audit_lines_aside`, in `make rust/alliance`. **The cost** is none.

An independent review read the fix, and found no fault in it. A fetch always lacks at least one line, so the shortened page is never empty.
