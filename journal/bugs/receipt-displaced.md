# In a retry, a later upload could take the place of one that had a receipt

**How it showed.** [The fourth check of the promises](../promise-check.md#the-fourth-check) found it in the episode `retry-and-go-back`, with no fault. Eight uploads were accepted, and the retry rule allowed only sets of seven.
The leader left one site out, which voided the other site of its batch. That site was meant to send its upload again, but a ninth site uploaded first, and the round was sealed 160 ms after the void.
The voided site had a receipt and 9 s of its time box left. It was refused as `late`, and no `left_out` line named it.

**The cause.** The leader closed a round as soon as waiting could not make its set any larger. It did not ask whether a site that it had itself voided was still to send again.

**The fix.** A round neither closes nor leaves further sites out while a site whose receipt was voided is online and has yet to send again. If there are then too many, the sites that were voided are kept first.
That also covers a batch that is voided because one of its sites was revoked. The wait is the usual one for uploads that have begun, counted from the last arrival.

We first meant to leave out the sites that are still at work. But one of them is the only replacement if a voided site never comes back, and a site that is left out is not held to account for failing to deliver.

**The tests.** `a_site_that_a_retry_keeps_is_not_displaced_while_it_sends_again` and `a_site_that_never_sends_its_voided_upload_again_does_not_hold_the_retry`, in [the ledger's `failing_sites.rs`](../../crates/core/ledger/tests/ledger/failing_sites.rs).

**The cost.** A voided site that stays online and sends nothing delays its round by that wait. A retry may void a batch once more, to leave the later upload out.

**An independent review** only read this fix, and found no fault.
