# Sizing the ring

**The problem.** Every site and replica must derive the same reach from the cohort's size, Q and `c`, inside a log entry if need be, so
with no floats or randomness. Too narrow, and rounds wait past their quorum for the window rule; each needless neighbour costs every site an 80 MB mask.

**Options.** Simulating with a fixed seed needs many thousands of shuffles to see a 0.1% event, on every site in every round; we did not build it. A table
cannot cover three free parameters. A union bound over pairs of windows is exact integer arithmetic, but overstates the risk, because a pair that
fails usually still fails when shifted. We divide it by 4, a constant that came from a rough argument and was then checked. It takes 0.4 ms for 3,000 sites.

Failures of the rule in 100,000 shuffles with only Q counted, where the aim is at most 100. The last column is what the design's simulation of 3,000 shuffles chose.

| sites | Q | c | neighbours | failures | with 2 fewer | with 4 fewer | design |
|---|---|---|---|---|---|---|---|
| 24 | 16 | 1 | 10 | 0 | 2,287 | 44,961 | |
| 100 | 67 | 5 | 24 | 14 | 179 | 1,691 | |
| 300 | 200 | 15 | 48 | 22 | 116 | 536 | 48 |
| 300 | 250 | 15 | 34 | 15 | 175 | 2,140 | 32 |
| 300 | 270 | 15 | 28 | 61 | 1,393 | 19,561 | 28 |
| 300 | 200 | 30 | 74 | 11 | 76 | 398 | 72 |
| 1,000 | 667 | 15 | 54 | 9 | 49 | 240 | 52 |
| 3,000 | 2,000 | 15 | 56 | 41 | 151 | 665 | 56 |
| 3,000 | 2,000 | 30 | 88 | 4 | 27 | 98 | 84 |

It meets the aim in every row, is the least that does in six, and is at most 5% wider in the others. `cargo test -p wardround-secagg --test ring`
repeats a smaller version, and checks the rule against true vertex cuts for every set on every ring of up to 13 places.

## What it buys

From `cargo run --release -p wardround-secagg --example costs`, on one core of a busy machine, with rings sized for two thirds counted and the default `c`.
The ring's masks and the time to rebuild their seeds are measured. The complete graph's masks are arithmetic, and stripping is masks times the measured 4.94 ms.

| sites | absent | masks | rebuild s | strip s | complete graph: masks | strip s |
|---|---|---|---|---|---|---|
| 300 | 0 | 300 | 0.006 | 1.5 | 300 | 1.5 |
| 300 | 30 | 1,570 | 0.062 | 7.8 | 8,370 | 41.4 |
| 300 | 100 | 3,386 | 0.144 | 16.7 | 20,200 | 99.8 |
| 3,000 | 0 | 3,000 | 0.048 | 14.8 | 3,000 | 14.8 |
| 3,000 | 300 | 26,554 | 1.069 | 131.2 | 812,700 | 4,016.4 |
| 3,000 | 1,000 | 60,822 | 2.568 | 300.6 | 2,002,000 | 9,893.9 |
