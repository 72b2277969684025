# A revoked site's overtaken upload was told to try again, and was not refused

**How it shows.** The last sweep of the deterministic simulation found it, in one of 30,000 seeds. A site was revoked while the bytes of its upload were arriving, and a later request of its own had taken that upload over.
The earlier request got HTTP 503 in place of the refusal `revoked`. The site's next requests were refused and logged, and its update was not counted. Nothing was lost or revealed.

**The cause.** `fill` in [`upload.rs`](../../crates/apps/coordinator/src/api/upload.rs) answered an overtaken request with "offer it again", and did not first ask the ledger whether the site was owed a refusal by then.

**The fix.** The ledger judges the upload again before that answer, as it does when a batch asks for an upload again. A request that begins at the wrong offset had the same gap, and now takes the same path.
So such a request also hears that its round has closed, or gets its receipt if the other request has been accepted.

**The tests.** `seed_9728115_refuses_an_overtaken_upload_of_a_site_that_was_revoked_meanwhile` in [the `seeds` suite](../../testing/dst/tests/seeds/main.rs) failed before the fix, and passes with it.
Any change to the nodes may move that seed off this path. So `an_overtaken_upload_is_refused_if_its_site_has_been_revoked_meanwhile` in [`duplicates.rs`](../../crates/apps/wardround/tests/floods/duplicates.rs) takes the steps one by one against a real node. It failed before the fix too.
