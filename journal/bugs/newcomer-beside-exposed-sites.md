# A newcomer can be put beside sites that an earlier sum has shown

A revision names the sites whose teams a restore has lost, or whose team an earlier study left behind. The ledger then takes them for strangers, although their old sums are known and they hide nobody.
A newcomer that is cut into a team with them can be solved for, and no `revised` line lists it as exposed. After a restore that takes a second revision, which adds the newcomer before the teams have formed.

[The solver](../solving.md) found it in three of 10,000 histories: seeds 2279, 8747 and 8894. In each the root's signature did name the newcomer, as `study sign` does by default, but the ledger does not demand that.

**It is fixed,** by [one rule for lost teams](../lost-teams.md). The tests are in the ledger's `lost_teams.rs`, and their names begin with `a_newcomer`.
