# An absent shown site made a worse version the best

**How it showed.** An independent test of the clients (Z2) had a shown site miss one round. That round had the lowest loss, of the same five sites as all others, and yet another version was the best. No release had this.

**The cause.** [The rule that passes over a round which has lost sites](best-of-other-sites.md) compared all counted sites. A shown site is counted, but is in no pooled figure.

**The fix.** The rule leaves the shown sites out, in the ledger and in `audit verify`.

**The test** is `test_a_round_that_lacks_only_a_shown_site_can_have_the_best_version` in [`test_choosing.py`](../../python/tests/test_choosing.py). The fix costs nothing.
