# A waiver in one census showed another site's sums beside a second census

**Who found it.** An independent test of the fixes (QJ5).

**How it showed.** One census counts eight sites, and another five of them. Two sites leave the first, and the root waives them. Its next totals, less the other's, are those of the sixth site, which no waiver names.

**The cause.** [Studies of the same sums were compared](sums-of-two-studies.md) when one started, and not when a waiver changed its sites. The check at the start also missed a waiver that came first, since it looked only at the other study's first totals.

**The fix.** The ledger takes a waived site's part for known, and refuses the waiver unless it also names each site that the other studies' totals then give. The refusal lists those sites.
A new study is compared with every set of a study that keeps its sites, and allows for its waivers that have not ended.

A test of this fix (QN1) got past it with a waiver that left only two sites unnamed. Those counted as shown by the study's own totals already, although the waived sites need not all leave. They must now be named too, if another study's sites overlap and may differ.

**The test** is the last in [`test_censuses.py`](../../python/tests/test_censuses.py), which has all three orders.

**The cost.** `status` names only the missing sites, so the root may have to sign twice.
