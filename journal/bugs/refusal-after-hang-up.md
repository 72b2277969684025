# An upload whose sender hung up got no audit line

**How it showed.** An independent review found it (P8, C8, K29). Of 15 uploads and offers that were turned down after their sender's link had dropped, 14 left no line. Every refusal is promised one.

**The cause.** Only the request's handler records a refusal, and a hang-up dropped the handler. It could be waiting for the upload's batch, or for the leader to confirm that this node's ledger is current, which comes before every refusal that rests on the ledger.

**The fix.** While a verdict is due, a handler that is dropped [moves to a task of its own](../../crates/apps/coordinator/src/api/hang_up.rs), and goes on until it has given that verdict. Then it is dropped after all, so a long poll or a download still ends with its connection.

| Where a handler waits | After a hang-up |
|---|---|
| Any request, while the ledger is asked about its caller, its round or its study | It goes on |
| An upload, from its first byte to its verdict | It goes on if all its bytes have arrived, even while the node is cut off or has stepped aside |
| A short message, while it is read | It goes on. The server also starts each handler as soon as the request's head has arrived, since it would never start one whose connection had ended by then |
| An answer to an inquest, while it is checked | It goes on. The finding used to be thrown away, so a guilty site could turn its conviction into a silence |
| A site's other messages, the recording of a refusal, and writes of models and shares | They already ran in tasks of their own |
| An offer that waits for room, a long poll, a download | It ends. Nothing has been refused |

A node that dies writes no line, and nor does one that already has no majority when a request comes. That is trouble, and the site asks another node.
Our first fix passed its test, but only two of the five cases in the episode `uploads-and-hang-ups` of [the check of the promises](../promise-check.md). It gave up on a node that was cut off, and missed a request that came together with its hang-up.

**The tests.** `test_a_refused_upload_has_an_audit_line_although_its_sender_has_hung_up` in [`test_verdicts.py`](../../python/tests/test_verdicts.py), and `a_handler_outlives_its_caller_until_the_verdict_and_no_longer` beside the code.

**The cost.** A site that hangs up and offers its upload again can be refused twice, and both refusals are counted. An upload that it left at a node which was cut off for whole rounds is refused when that node is back, even if another node accepted the same bytes.

**An independent review** read the handlers for waits that a hang-up still ends before a verdict, and found none. On real nodes it sent 14 bad requests of a revoked and of an enrolled site, each together with its hang-up, and ended the connection in three ways. All 42 were counted in the audit log.
