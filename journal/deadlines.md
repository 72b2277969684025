# Deadlines live in the leader's memory

**Problem.** A deadline must not run out during an election, and applying the log may use no clock.

**Options.** The research notes suggest logging each deadline, and logging an extension after an election. That needs clocks that agree between nodes, and a rule for how long the
extension is. Instead the log holds only decisions (form the cohort, seal, abort), and a pure `Conductor` in the leader makes them from its own monotonic clock. A new leader
starts every wait afresh. The cost is that leaders which change faster than a wait could put an abort off for ever; nothing is saved in such a cluster anyway.

**The frozen leader.** A leader that wakes after ten seconds sees every wait expired, and any node forwards proposals, so its abort would reach the real leader's log. Two guards:
the conductor's clock advances at most half a second between looks, and each decision carries its term, which the ledger fences.

**How long to wait for keys and deals.** A fixed time is wrong in both directions: a small round is over in a tenth of a second, while on a busy machine 300 deals take
seconds, and `flat_out.toml` fails if a single site is left out. The first rule closed a stage when everyone online had answered, or arrivals had been quiet for as long as
they had been coming; and it waited three seconds after any node was lost. Both guesses cost more than they saved:

- Taking over counted as losing a node, so `smoke.toml`'s versions 1 and 4 took 3.3 to 3.5 s against 0.7 s, with deals to spare.
- In `time_boxed.toml` one silent site in a hundred doubled both stages. The cohort formed at 3.1 s of a 3 s box, so no rural upload could arrive: 12% of rural invitations were counted.

Now the committee forms once 95% have answered, since missing it costs a site nothing. The long waits apply only when the round has under a fifth of its sites to spare, or when more
are missing than it can spare, as when a node has frozen.

**How long to wait for sites that are online and send nothing.** It was thirty times the declared training time, and at least 300 s, to be safe on thin links. Random scenarios showed what that costs a small
study whose quorum needs an upload that the network holds back: five minutes in a round of half a second. The floor is now 20 s, plus the model's way down and up at 1 Mbit/s (at most 300 s).
In case the study understates its training time, the wait is at least twice what the last round took, and doubles with each attempt that fails for want of uploads.
