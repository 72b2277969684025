# A rate in percent, or a flag with other codes, put one patient into the log

**How it showed.** An independent test of privacy had five sites report survival as a mean of 0 and 100 (V1). One of 2,021 patients had died. The log showed 0.9707 deaths, and only one site's weight could be the denominator of that number.
With exact counts, seven patients at one site showed exactly as the 1s of a 1/2 flag, the 1s of a ±1 flag, or the 0s in percent (V4). Any other coding had no protection at all (K29).

**The cause.** The node guessed the codes from the pooled mean and variance. It knew four codings, and the sites flagged only values other than 0 and 1. Blurring spoiled the guess, since a mean in percent kept its value while its records moved.

**The fix** needs no codes. Each site counts its *unusual* records, which are those whose value is not the one that most of its records have. The mean is hidden if these are fewer than the least cell, or are all at one or two sites.

- The package sends the agent a column's `modes`: its values if it has at most two, or else the value of the majority.
- A column of any two values is blurred as two counts.
- The total of other whole numbers stays whole under the blur, so it has no denominator that names a site.
- The two new counts travel in the upper bits of a mean's flags. So an upload has the same words as in 0.4.0, and a round that is open during the upgrade goes on. A site of 0.4.0 counts as having many unusual records.

A mean that is reported as one number has no values to count. The agent then takes the fewest records that could be behind it, if they are whole numbers next to the usual one, or are 0 and 100. Other codings in such a number are not found.
That cannot be mended, because a mean of 98 over 50 records may be one 0 among the 100s, or 50 records of 98.

We first hid a column that has no unusual record at all, as a rate without hits is hidden. That would also hide a constant such as the number of epochs, so we did not keep it.

**The tests** are `a_few_records_or_those_of_two_sites_are_hidden_however_they_are_coded` and the two that follow it in [`disclosure`](../../crates/core/model/tests/disclosure/main.rs), and `test_a_flag_shows_neither_one_patient_nor_one_site_however_it_is_coded` in [`test_figures.py`](../../python/tests/test_figures.py).

**The cost.** A mean that is reported as one number is hidden if it is whole at all sites but one or two, even by chance. Under the blur, a mean of whole numbers moves by up to half a unit over the site's records.
The node that unmasks learns the pooled number of unusual records, of which each site counts up to 1,023.
