# An upload whose sender hung up gets no audit line

**This bug is open.**

**How it shows.** An independent review found it (P8, C8, K29). Of 15 uploads and offers that were turned down after their sender's link had dropped, 14 left no line. Every refusal is promised one.

**The cause.** Only the request's handler records a refusal, and a hang-up cancels the handler. The code that closes a staged upload without accepting it records nothing.

**The planned fix.** Judge each request in a task that outlives it, and record a refusal whenever a whole upload is closed without being accepted.

**The test.** `test_a_refused_upload_has_an_audit_line_although_its_sender_has_hung_up` in [`test_open_nodes.py`](../python/tests/test_open_nodes.py). It shows the cancelled handler, with a revoked site. The staged upload has no test of its own. It passes with a trial of the fix.
