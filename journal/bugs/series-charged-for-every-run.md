# `--uploads-made` charged one run's count to every run of a series

**Who found it.** An independent test of the clients (G11).

**How it showed.** After a lost budget, a hospital entered run 1's count as the manual says. Run 2, which had never run, was charged the same for good, and then got only noise from that hospital.

**The cause.** `approve` passed its one count to each run.

**The fix.** For a series the option takes a count for each run, and any other number of counts is refused.

**The tests.** `test_the_uploads_made_in_one_run_are_charged_to_no_other`, in `make pytest/consent`.

**The cost.** A count that was entered too high stays, since a budget never goes backwards.
