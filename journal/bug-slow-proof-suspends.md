# An honest site whose proof is slow can miss a round

**This bug is open.**

**How it shows.** The sixth check of the promises found it, in a timetable with five replicas on an overloaded machine. A site was frozen for 3 s while it made its proof for a spot check, and then every node's disk was full for 7 s.
The first round after that suspended the site and went without it. Its answer was logged 0.2 s later, and the next round had it again. Nothing was lost or revealed, but an online site was not counted.

**The cause.** A site may take part in two more rounds while it owes a proof, and the leader then waits only a short while for it. Rounds of a few seconds use that up before a delayed proof is ready.
Release 0.2.0 has the same rule. [The tighter proof](bug-hidden-boost.md) takes longer, which makes this likelier. With rounds of ten minutes, a site has twenty minutes.

**What was considered.** No fix was tried. A site that is still proving looks like one that never will, so some limit must stay. It could be a time as well as a number of rounds, but a silent booster would then spoil more versions of a fast study.

**The test.** `an_online_site_that_is_still_making_its_proof_is_invited` in [the ledger's `open_bugs.rs`](../crates/core/ledger/tests/ledger/open_bugs.rs).
