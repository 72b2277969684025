# One failing site made a small study retry for ever, and `status` named nobody

**How it showed** (H1, K4). A study of seven sites had one sum rejected, and then one site's trainer kept failing. Nothing was saved in 150 s, though the other six were healthy and made a safe set.
A random search over the real scheduler stalled in 45 of 3,000 histories. A site that sent keys and never dealt, or a holder that kept its last shares back, stalled a study without being named.

**The cause.** The leader took the first set that the retry rule allowed, even if that needed a site which kept failing. It counted such sites as spares, and so benched healthy ones.
And the ledger gave no *miss*, its mark for a site that has let a round down, for a missing deal, for missing shares or for a gap in the ring.

**The fix.** Every round that fails for want of sites now gives some site a miss (`rounds/attempts.rs`). After four aborted rounds, every other round chooses only among the sites with fewer than two misses, or with the fewest that still hold an allowed set.
Such a round is saved, or gives a miss to a site that it relied on, so a safe set of healthy sites is found if there is one. The rounds in between invite as before, because a site that fails now and then is a useful spare.
If no such set exists, `status` names the sites: in `retry_wait` if the retry rule needs them, and in `aborts.failing` in any case.

**The tests.** In `--test ledger`, `liveness` plays random histories with six kinds of fault. It tries every set of the healthy sites, and requires a version whenever one is safe. Otherwise the study must say what it waits for, and the waiver that it asks for must help.
It plays 60 histories, and 3,000 with `-- --ignored`. `failing_sites` has the case that showed the bug, and a test for each kind of site that was not named.

**The cost.** A study can lose four rounds on a version before it does without a failing site, and misses are forgotten at each version. The new misses need format 7. `status --json` has the new field `aborts.failing`, for operators and auditors.

**The independent attack** added restores, revocations at each stage of a round, and garbage to the random search. The first two held. [A search for garbage that met a failing site](search-needs-failing-site.md) did not, and is mended.
