# An honest site whose proof was slow could miss a round

**How it showed.** The sixth check of the promises found it, in a timetable with five replicas on an overloaded machine. A site was frozen for 3 s while it made its proof for a spot check, and then every node's disk was full for 7 s.
The first round after that suspended the site and went without it. Its answer was logged 0.2 s later, and the next round had it again. Nothing was lost or revealed, but an online site was not counted.

**The cause.** A site may take part in two more rounds while it owes a proof for a spot check, and in none after garbage or a change of size. The leader then waited only until the answers had stopped for 5 s.
Rounds of a few seconds used all that up before a delayed proof was ready. Release 0.2.0 has the same rule. [The tighter proof](hidden-boost.md) takes longer, which made this likelier.

**The fix.** The round that would be the first to go without an online site now [waits for its proof](../../crates/core/ledger/src/scheduler/start.rs) for one time box, counted from the end of the round before. With a short box it waits 30 s, but at most ten boxes. `status` says that proofs are owed.
So a site has at least as long to prove as it has to train. A leader that has only just started also waits, since it cannot yet tell who is offline.

Some limit must stay, because a site that is still proving looks like one that never will. A proof that takes longer than this wait is late, as an upload can be, and its site is suspended until it arrives.
We did not let the site take part for longer instead. A silent booster would then spoil more versions. No round runs during the wait, so it spoils as many as before.

**The tests** are in [the ledger's `slow_answers.rs`](../../crates/core/ledger/tests/ledger/slow_answers.rs). The first is the case above, with three lengths of the time box. The others show that a silent site is awaited only once and is not invited, that an offline one is not awaited, and that a new leader does not begin the wait again.

**An independent review** found that accomplices could double the wait, each in turn, by answering at the last moment. The silence had to last as long as the answers had been coming, and that could now be a whole time box. One answer now adds 30 s at most, which `accomplices_that_answer_at_the_last_moment_do_not_double_the_wait` shows.
On real processes, a killed site cost no wait, also with a killed leader. A site without its secrets held the study up once, and a new leader went on with that wait. `test_it_says_that_the_study_waits_for_a_proof` in [`test_status.py`](../../python/tests/test_status.py) checks what `status` says meanwhile.
A second review only read the new limit, and found no way for it to stall a study, since it can only shorten the wait.

**The cost.** Sites that answer promptly cost nothing, and neither do sites that count as offline. A site that freezes or is cut off without a word counts as online until its poll has ended. With a box of ten minutes that held a round up for 39 s, where the limit was 5 s. A site that stays online and cannot or will not answer, such as a saboteur or one that has lost its state folder, holds the study up for that wait once for each inquest that asks it. That used to be 5 s.
