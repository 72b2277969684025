# An idle site could have every round aborted

**This bug is fixed.**

**How it showed.** [An attack on the proven uploads](attacking-the-proven-uploads.md) found it. A hostile site proved an update of zeros, under a weight with which the cohort was just balanced, such as 80 beside six sites of 2.
Ten rounds of ten were aborted as `one_site_outweighs` or `too_few_moved`, and nobody was named.

**The cause.** The nodes learn that one site kept still, but not which. If it was a light one, the sum would be little more than the heavy site's update. A lower cap on weights mends that at the cost of one round.
But the cap may not fall once a sum has been opened on this model, or below the charter's `least_weight_cap`.

**What we had missed.** We looked for ways to find the idle site. But counting the movers never guarded against a hostile site, which can send a step of 1e-20, overstate its size, or hand its update to the coordinator.
It guards only against *honest* sites that did not move. Those will leave if they are asked to, and whoever stays can be taken for a mover.

| Option | Result |
|---|---|
| Groups of sites sit out by turns | After an opened sum, every such retry would expose a site. Under a least cap it would be needed for every version. |
| Choose the cap from the start, so that the cohort stays balanced with `colluders` sites idle | It would flatten the weights of studies that have no idle site, and does nothing under a least cap. |
| Every proof shows whether its site moved | It names every honest idle site in every round, and needs a new proof. A hostile site would only overstate. |
| Idle sites always withdraw | It names them too, leaves punctual sites out of the mean, and allows no round in which nobody moves, which a warm-up and named sums need. |
| **Idle sites withdraw once such sites have kept a sum closed, unless the cap fell** | Chosen. It is one flag in the plan, which is bound into the masks. |

**The result.** Both attacks now cost one round. Under a least cap, the site can cost another after each 16 versions. A site that withdraws instead is named in the log, and can do only what any site that drops out can.
Any abort but a repeat for the encoding clears the flag, so a round in which nobody moves is saved at the second attempt.

**What it costs.** In those rounds an honest idle site is named as `no_change`, and is not counted. A lying coordinator can set the flag in any round and so learn whether a site's update is zero.
That is one bit of the kind that [a withdrawal already gives it](bug-telling-withdrawal.md). A study with noise has no plan, and is not affected.

**What cannot be fixed.** If no honest site moves, one hostile site that does keeps the sum closed. The nodes see just what they would if that site were honest, and then the sum would be its update, and a version without it would drop the only training there was.
The retry now shows who it is, since all the others withdraw.

**The tests** are in the ledger's [`heavy_sites.rs`](../crates/core/ledger/tests/ledger/heavy_sites.rs), whose idle site ignores the flag, and in [`inquest/idle_sites.rs`](../testing/dst/tests/inquest/idle_sites.rs), whose sites are honest.
