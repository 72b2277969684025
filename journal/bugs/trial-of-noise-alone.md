# With noise, `dev` and `simulate` succeeded although every trainer always failed

**Who found it.** An independent test of the clients (G6).

**How it showed.** `simulate(quiet=True)` returned five versions of noise alone, and said nothing.

**The cause.** A trial gave up only after aborted rounds. With differential privacy, a failed trainer's site sends zeros, so no round aborts.

**The fix.** A trial fails if all counted sites sent zeros in each of its first four versions, or in all of them. Its JSON lists the `failed_sites`, if there are any.
Our first version counted the failures between two saved versions, and missed the case: the next round's failures arrive before the trial reads the line of the last version. They are now counted by round.

**The tests.** `test_dev_fails_if_no_trainer_ever_gave_more_than_the_noise`, in `make pytest/trials`.

**The cost.** None.
