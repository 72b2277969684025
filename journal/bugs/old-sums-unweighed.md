# Going back across an upgrade showed one site's update

**Who found it.** Independent tests of the upgrade (M4) and of the operator's tools (J2).

**How it showed.** Release 0.3.0 had cut one tensor of an outlier, and the same sites repeated that step under `--same-sites`. The difference was the part that had been cut.
With no waiver at all, a step that lacked one large and two small sites gave the large one's update, at a cosine of 0.9999.

**The cause.** Older releases forgot a sum's weights when its step was saved, and the rule took unknown weights for safe. The mark for a cut tensor was one that `--same-sites` cleared.

**The fix.** [The gate](../one-gate.md) assumes the worst of every sum that an older release saved: any of its sites may have had another term. A new sum may share a site with it only if a waiver names all its sites, or if enough new sites join to hide the largest weight that the charter allows.
Nothing hides a tensor that may have been cut. A sum that was opened and not saved still has its weights on record, so an ordinary upgrade makes no study wait. Format 6 recorded no weights at all, so the migration takes them from the round under way. The stored alliance in that format stalled until it did.

**What we did not take.** The audit log has the old weights, but the ledger cannot read it while it applies an entry. The counts of idle sites are nowhere.

**The tests.** The last two in `gate.rs` (`crates/core/ledger/tests/ledger/gate.rs` at `0ce5907`). They use a ledger of format 8, and none has a tensor that 0.3.0 really cut. The reports' scripts do, and now stop because the study may not go on.

**The cost.** Going back to a version from before the upgrade needs the waiver that names the sites, even if nothing has changed.
