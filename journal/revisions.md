# Revisions in place of waivers and permits

A study with fixed teams and weights needs a way to change them. We made that one act for every change: a new charter, which names the study by its first one. [The manual](../docs/revisions.md) has the steps.

- **The nodes mend the teams, and not the root.** The root is offline, and knows neither the teams nor the weights. It names the sites that it allows to be exposed. Each replica works out the new teams from the sites' signed consents, and rejects a revision that would expose any other site.
- **Approval is in the log.** An agent signs a consent once its hospital has approved, so `audit verify` can check that no exposed site that stays was passed over. The agent also checks its own kit, and so trusts no node for that.
- **Only the exposed are awaited.** One slow hospital then holds up its own team, and not the whole change. It trains under no terms that it has not approved.
- **A revision may pass over others.** A restored cluster is given only the latest. The restore's waiver names that revision, and agents refuse an earlier one.

We rejected a new study from the last version, which loses the optimizer's state and the local tensors, and resets what the guards know.

## Limits

- A leaver is exposed without its consent in the log, since one that has gone cannot give it.
- After a restore from a backup that lacks several revisions, the teams are mended in one step, and may differ from the lost ones. A revision cannot restate them.
- A site checks that the root signed the revision and that its hospital approved it. It does not check how the nodes mended the teams.
