# In a retry, a later upload can take the place of one that has a receipt

**This bug is open.**

**How it shows.** [The fourth check of the promises](promise-check.md#the-fourth-check) found it in the episode `retry-and-go-back`, with no fault. Eight uploads were accepted, and the retry rule allowed only sets of seven.
The leader left one site out, which voided the other site of its batch. That site was meant to send its upload again, but a ninth site uploaded first, and the round was sealed 160 ms after the void.
The voided site had a receipt and 9 s of its time box left. It was refused as `late`, and no `left_out` line names it. The version was right, counted as many sites as the rule allowed, and the audit log has the void.

**The cause.** `leave_out_extra_sites` chooses the set to keep, but shuts out only the sites that were accepted. A site that is still at work can then fill a place that was meant for a voided one.

**The planned fix.** Leave out the sites that still owe an upload too, unless they are in the chosen set. No fix has been tried yet.

**The test.** `a_site_that_a_retry_keeps_is_not_displaced_while_it_sends_again`, in [the ledger's `failing_sites.rs`](../crates/core/ledger/tests/ledger/failing_sites.rs).
