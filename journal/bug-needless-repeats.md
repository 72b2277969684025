# A large model's round is repeated where release 0.3.0 saved it

**This bug is open.** No step is wrong, and models of up to 100,000 values do not have it.

**How it shows.** [Porting the old encoding's tests](changed-tests.md#a-second-review) found four studies that lose more rounds than those tests allowed. The first and the last now have shorter tensors.

| Study | Repeats that the old test allowed | Now |
|---|---|---|
| One site of twelve becomes an outlier, in every version or in every fifth | 0 | One `wrapped` in 30 versions, in each case |
| Updates rise or fall tenfold in every round, and cohorts are drawn at random from sites with two giants | 0 | 3 `too_coarse` in 40 versions |
| A site with 99% of the cohort's weight does not upload | 0 | One `size_jumped` |
| One site swings between attempts, while the others' updates shrink in some tensors | 1 | 2 |

A repeat costs everyone's training. Those for `wrapped` and `too_coarse` follow an opened sum, so a study with few sites to spare [may then wait](bug-retry-waits-for-root.md) if one drops out.

**The cause.** A plan has a headroom of 11 each way. A tenfold fall leaves next to none for a change in the counted weight, and an outlier is clipped only to 45 times the rest.
Release 0.3.0 cut an outlier's values to fit, had words of 32 bits, and answered any misfit with a second word. Sites now never cut a value, and each kind of misfit has its own remedy. The second study's 121,000 values also counted as a small model then.

**The planned fix.** None was tried. Each doubling of either headroom costs one bit of every value, and no headroom holds an outlier that moves a tensor which the others hardly move.

**The tests.** The four expected failures in [`encoder/misfits.rs`](../crates/core/encoding/tests/encoder/misfits.rs). Each also fails outright on an inaccurate step, or on more repeats than the table has.
