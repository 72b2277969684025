# An honest heavy site can be left out of one version

**This bug is open.** It came with [the fix for a sum that was one site's update](bug-one-site-sum.md), which mended a worse one.

**How it shows.** The fifth check of the promises found it, in the episode `heavy-sites`. Three sites have three records each, and four have about a thousand. While two of the large ones are away, the rounds are rightly aborted as `one_site_outweighs`.
When they return, the next round may not invite the heaviest site, although it is punctual and the sum with it would be safe. That one version is the right mean of the other sites, and nothing is revealed.

**The cause.** Any site can claim the greatest weight, so each such abort gives the heaviest site a miss. From the fourth abort on, every other round does without it. The leader learns the weights only after it has invited the sites, so it cannot know that those which have returned would balance it.

**What was considered.** Without the miss, one site with a false weight would stop the study for good. Inviting it again whenever another site has come online would let an accomplice that comes and goes do the same.

**The planned fix.** The ledger remembers each site's last weight, and the leader does without a heavy site only if the online ones would not balance it. That has not been built.

**The test.** `a_heavy_site_is_invited_once_the_sites_that_balance_it_have_returned` in [the ledger's `open_bugs.rs`](../crates/core/ledger/tests/ledger/open_bugs.rs).
