# With several ranks and named sums, the scoring round never succeeded

**Who found it.** An independent test of the clients (ZB2).

**How it showed.** Rank 0 added the whole site's sum, and every rank submitted. All training rounds were right. The site then withdrew from every scoring round, so the study never ended.

**The cause.** In a scoring round, `submit` adds zeros to every sum, so that a script may skip them. The other ranks' zeros were then compared with rank 0's sum.

**The fix.** A scoring round drops the sums, so it takes those of rank 0 and compares nothing.

**The test** is `test_a_scoring_round_has_its_sums_whichever_ranks_add_to_them`. The fix costs nothing.
