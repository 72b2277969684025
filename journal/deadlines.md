# Deadlines live in the leader's memory

**Problem.** A deadline must not run out during an election, and applying the log may use no clock.

**Options.** The research notes suggest logging each deadline, and logging an extension after an election. That needs clocks that agree between nodes, and a rule for how long the
extension is. Instead the log holds only decisions (form the cohort, seal, abort), and a pure `Conductor` in the leader makes them from its own monotonic clock. A new leader
starts every wait afresh. The cost is that leaders which change faster than a wait could put an abort off for ever; nothing is saved in such a cluster anyway.

**The frozen leader.** A leader that wakes after ten seconds sees every wait expired, and any node forwards proposals, so its abort would reach the real leader's log. Two guards:
the conductor's clock advances at most half a second between looks, and each decision carries its term, which the ledger fences.

**How long to wait for keys and deals.** A fixed time is wrong in both directions: a small round is over in a tenth of a second, while on a busy machine 300 deals take
seconds, and `flat_out.toml` fails if a single site is left out. So a stage closes when everyone who is online has answered, or when arrivals have been quiet for as long as
they had been coming. It waits three seconds if a node was just lost or more sites are missing than it has to spare, since those sites are probably moving to another node.
