# An elastic net on sparse records counted as having few values

**Who found it.** An independent test of the fixes (QD1). [The search for signs under a weight decay](update-on-its-own-grid.md) had caused it.

**How it showed.** The sites withdrew from every round. With `blur`, each step was 40 to 60% off the mean.

**The cause.** For a code that a site's patients lack, what is left beside the decay is the L1 penalty, which has one size and both signs.

**The fix.** We first passed over signs that follow from the public weights' own. One site of five still withdrew in a study that began from zeros, and so did some trainers in half precision (QD5). So we took the search out again, since it spoiled honest results.

**The test** is `an_elastic_net_on_sparse_records_is_not_few_valued`.

**The cost.** [Signs under a strong decay](blur-leaves-traces.md) pass unnoticed, as in 0.4.0.
