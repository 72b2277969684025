# An upgrade stops every node, and cannot be undone

**This bug is open** for a release that raises the protocol or the format, as 0.6.0 does. Builds with the same protocol and format can [replace each other in turn](../../docs/upgrading.md), and go back. The rest of this entry is about the step from 0.4.0 to 0.5.0.

**Who found it.** The independent list of release 0.4.0's promises, which compared them with those of 0.3.0 (K88).

**How it shows.** Release 0.3.0 promised that a rolling upgrade loses no round and can be undone, and that agents work with nodes of up to a year before or after. Since 0.4.0, a node turns away every program of another release.
So all nodes stop together, each hospital is offline until it has upgraded, and only a backup leads back. No stored data is lost.

**The cause.** Release 0.4.0 rebuilt the round, and [removed the code that ran two formats side by side](../one-format.md). The manual then dropped the promise.

**Why this release cannot fix it.** The promise has three parts, and each collides with a promise about saved data or privacy. Those come first, so the programs of this release are upgraded together. We built no mixed cluster.

- **Going back.** Release 0.4.0 is fixed, and can read only its own entries, ledger and audit lines. The fixes of this release need [new ones](../format-9.md), such as the record of what each opened sum held. Once one is committed, 0.4.0 could open the folder only if it were taken out, and the audit log would then not be append-only. So a way back could last only while the cluster keeps the old rules.
- **Replicas of both releases.** They must write identical audit lines, so the new ones would have to keep all the old rules until the last was upgraded. Those rules can [open two sums that isolate a site](../one-gate.md), and [delete a version that the root wanted](rule-deletes-wanted-versions.md). A node of this release would have to commit both whenever an old one leads.
- **Old agents.** Several leaks are closed only at the site, such as [an agent that trains on after its hospital has withdrawn](approvals-by-name.md). A node cannot see that in a masked upload. It would count such updates, or else refuse every old agent, as it does now.

So a mixed cluster is possible only as one that keeps 0.4.0's losses and leaks for as long as it is mixed. That argument is about this one step. A later release whose predecessor has sound rules could upgrade one node at a time, by the same logged step of format.

**The test.** `test_a_node_answers_a_program_of_the_release_before`, in `make pytest/open_upgrades`, is expected to fail.
