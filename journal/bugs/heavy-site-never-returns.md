# After one missed round, the largest hospital was never counted again

**Who found it.** An independent test of the fixes (QD3). [Taking back a needless fall of the cap](cap-changed-in-vain.md) had caused it.

**How it showed.** Four of twelve sites were invited to each round, and one had fifty times the others' samples. It missed one round. It was then invited 38 times and counted in none, and each version took three rounds.

**The cause.** Once a fall had been taken back, no cohort ever lowered the cap again. The heavy site's delivery lowered it, but the retry invited other sites, so that fall was taken back too.

**The fix.** Taking back a fall that a delivery has caused ends the doubt, so the site's next cohort lowers the cap in time.

**The test** is `a_heavy_site_that_has_failed_once_is_counted_again_although_retries_invite_others`.

**The cost.** After a miss, such a site also loses its next turn.
