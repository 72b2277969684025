# An idle site had every retry aborted, and `status` named no way on

**Who found it.** We did, with seeded histories of an operator's acts.

**How it showed.** A sum was opened and lost, and then one of its sites stopped moving. Each retry was aborted as `too_few_moved` or `one_site_outweighs`. The leader chose the same sites again, and `status` showed no wait.

**The cause.** The rule learned of idle sites only from sums that reached [the gate](../one-gate.md). These stay closed one step earlier.

**The fix.** Such an abort shows how many sites were idle at least. The leader now expects that many, and looks for a set that could be opened without them. If there is none, `status` names the waiver. It costs nothing.

**The test.** `status_names_the_waiver_if_an_idle_site_keeps_every_retry_from_reaching_the_gate` in `gate.rs` (`crates/core/ledger/tests/ledger/gate.rs` at `0ce5907`).
