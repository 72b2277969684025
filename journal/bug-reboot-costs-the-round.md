# A needed site that reboots before its upload costs everyone's round

**This bug is open.**

**How it shows.** An independent review listed it from reading (K60). One of three sites reboots after it has dealt, with its state folder whole. It withdraws, the round is aborted, and all three train again.

**The cause.** A site [may not mask with secrets from its disk](bug-restored-masks.md), since it cannot tell a reboot from a restored copy.

**What a fix would take.** The site would deal a fresh self seed to the same committee. That changes the seal, the holders' checks and the evidence, and was not built. [The design of the waits](missing-sites.md#every-site-is-required) has this option and two others.

**The test.** `a_needed_site_that_reboots_before_its_upload_does_not_cost_the_others_their_round` in [`inquest/open_bugs.rs`](../testing/dst/tests/inquest/open_bugs.rs).
