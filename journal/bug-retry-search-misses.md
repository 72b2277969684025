# Among more than twelve very unequal sites, the search can miss a safe retry

**This bug is open,** though it is rarer than it was (K54).

**How it shows.** The study waits and asks for a waiver, although some set of its online sites is allowed.

**The cause.** The search cannot try every subset. It leaves out sites of neighbouring weights, and then tries other picks up to a limit.

**What was done.** It used to try every pick only up to nine sites, and now does up to twelve. We drew 3,000 repeated steps among 13 to 39 sites of 1 to 20,000 samples, each with one site gone and often with a changed weight or idle sites.
The search found no set for 1,088. Random sampling found one for 6 of those.

**The tests.** In [`retry.rs`](../crates/core/secagg/tests/retry.rs), `the_search_finds_an_allowed_set_among_twelve_sites_whose_weights_change_whenever_one_exists` passes. The last test there has one of the six cases.
