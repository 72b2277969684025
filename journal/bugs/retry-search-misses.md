# Among more than twelve very unequal sites, the search can miss a safe retry

**This bug went with [the gate](../removing-the-gate.md).** There is no such search. The rest of this entry describes release 0.5.0.

**How it shows.** The study waits and asks for a waiver, although some set of its online sites is allowed.

**The cause.** The search cannot try every subset. It leaves out sites of neighbouring weights, and then tries other picks up to a limit.

**What was done.** It used to try every pick only up to nine sites, and now does up to twelve. We drew 3,000 repeated steps among 13 to 39 sites of 1 to 20,000 samples, each with one site gone and often with a changed weight or idle sites.
The search found no set for 1,088. Random sampling found one for 6 of those.

**The second mend.** The largest sets used up all the picks, so a set that had to lack five heavy sites was never tried. Each number of sites now gets a share of its own, which at most doubles the picks.
In 3,000 new steps of that kind, the waits fell from 882 to 878. Ten thousand random picks for each wait had found a set for 2 of the 882, and find none for the 878. A search that finds nothing takes 13 ms, as before.

**Why no search can be both quick and complete.** After a sum with an idle site, the sites that are left out must hide the heaviest in the difference, and those that are kept must hide it in the sum. Let the heaviest weigh just under 4.5 times what the others can hide with.
A set is then allowed only if it splits their weights into two equal halves. That is the partition problem, which is NP-complete. It takes weights that are chosen for the purpose.

**The tests.** In `retry.rs` (`crates/core/secagg/tests/retry.rs` at `0ce5907`), `the_search_finds_a_set_that_lacks_five_of_the_heaviest_among_many_very_unequal_sites` has one of the six cases, and now passes. The ignored test after it counts the misses. The last test has such a partition, and is expected to fail.
