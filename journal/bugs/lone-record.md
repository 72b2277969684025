# A small site's only record was logged exactly

**How it showed.** An independent test of the clients (Z4) took a census of a column that was 21 in all 1,200 records of three sites. A fourth site had one measured record, of 63.5. The mean and the variance gave that patient's value.

**The cause.** [Each site counts as unusual](coded-flags.md) the records that differ from its own majority. A lone record is its own majority.

**The fix.** A site with under 20 records, all of one value, sets one more flag. If there is such a site, and no site has an unusual record, the mean is hidden. So are a feature's mean and variance, unless the variance is zero. A metric with just one value from each site is still shown, since that describes sites and not patients.

Counting a small site's records as unusual would have been simpler. But a few small sites with the usual value would then have lifted one odd patient elsewhere over the least cell.
The flag has only four bits to add up in, so exactly 16 such sites, or a multiple, go unnoticed.

**The test** is `the_only_records_of_a_small_site_are_hidden_among_equal_ones` in [`disclosure`](../../crates/core/model/tests/disclosure/main.rs).

**The cost.** The mean of an array that is the same in every record is hidden if some site has under 20 records.
