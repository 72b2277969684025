# With a wrong clock, a leader that is cut off can give a quick study's model to a site that was just revoked

**This bug is open.** A second reader found it in the code, and no test or run has shown it.

**How it would show.** A site is invited to a quick round, and is then revoked by a new leader. The old one is cut off and has not yet noticed. It answers that site's poll with the invitation and its model, which is the version that the site had been invited to train.

**The cause.** `model_for` in [`site.rs`](../../crates/apps/coordinator/src/api/site.rs) asks a majority first, unless the invitation is newer than the poll, since its commit has then done that. It compares their times by the clock.
An older invitation looks newer if this leader's clock has stepped back, or if the last leader's was ahead. Clocks may differ by about 4 s before they are corrected.

**The planned fix.** Compare places in the log. Skip the question only if the invitation lies beyond the last entry that this leader had appended when the poll came. We found this after the release's checks, and did not change the checked code.
