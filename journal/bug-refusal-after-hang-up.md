# An upload whose sender hung up got no audit line

**How it showed.** An independent review found it (P8, C8, K29). Of 15 uploads and offers that were turned down after their sender's link had dropped, 14 left no line. Every refusal is promised one.

**The cause.** Only the request's handler records a refusal, and a hang-up dropped the handler. It could be waiting for the upload's batch, or for the leader to confirm that this node's ledger is current, which comes before every refusal that rests on the ledger.

**The fix.** While a verdict is due, a handler that is dropped [moves to a task of its own](../crates/apps/coordinator/src/api/hang_up.rs), and goes on until it has given that verdict. Then it is dropped after all, so a long poll or a download still ends with its connection.

| Where a handler waits | After a hang-up |
|---|---|
| Any request, while the ledger is asked about its caller, its round or its study | It goes on |
| An upload, from its first byte to its verdict | It goes on if all its bytes have arrived |
| An answer to an inquest, while it is checked | It goes on. The finding used to be thrown away, so a guilty site could turn its conviction into a silence |
| A site's other messages, the recording of a refusal, and writes of models and shares | They already ran in tasks of their own |
| An offer that waits for room, a long poll, a download | It ends. Nothing has been refused |

A node that dies, steps aside or loses its majority gives no verdict, and so writes no line. That is trouble, and the site asks another node.

**The tests.** `test_a_refused_upload_has_an_audit_line_although_its_sender_has_hung_up` in [`test_verdicts.py`](../python/tests/test_verdicts.py), and `a_handler_outlives_its_caller_until_the_verdict_and_no_longer` beside the code.

**The cost.** A site that hangs up and offers its upload again can be refused twice, and both refusals are counted.
