# A waiver in one census can show another site's sums beside a second census

**This bug is open.** No fix has been tried yet.

**Who found it.** An independent test of the fixes (QJ5).

**How it shows.** One census counts eight sites, and another five of them. Two sites leave the first, and the root waives them. Its next totals, less the other's, are those of the sixth site, which no waiver names.

**The cause.** [Studies of the same sums are compared](bug-sums-of-two-studies.md) when one starts, and not when a waiver changes its sites.

**What a fix would take.** The ledger would compare each set that a waiver allows with the other studies' sets, and refuse the waiver unless it names every site that would show.

**The test** is the last in [`test_censuses.py`](../python/tests/test_censuses.py).
