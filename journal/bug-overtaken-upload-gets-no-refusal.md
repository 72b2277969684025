# A revoked site's overtaken upload is told to try again, and is not refused

**This bug is open.**

**How it shows.** The last sweep of the deterministic simulation found it, in one of 30,000 seeds. A site was revoked while the bytes of its upload were arriving, and a later request of its own had taken that upload over.
The earlier request got HTTP 503 in place of the refusal `revoked`. The site's next requests were refused and logged, and its update was not counted. Nothing was lost or revealed.

**The cause.** `fill` in [`upload.rs`](../crates/apps/coordinator/src/api/upload.rs) answers an overtaken request with "offer it again", and does not first ask the ledger whether the site is owed a refusal by now.

**The planned fix.** Judge the upload again before that answer, as `receive` does when a batch asks for an upload again. We have not tried it, because no time was left to repeat the check of the promises after it.

**The test.** `seed_9728115_refuses_an_overtaken_upload_of_a_site_that_was_revoked_meanwhile` in [the `seeds` suite](../testing/dst/tests/seeds/main.rs) is expected to fail. A change to the nodes may move that seed off this path.
