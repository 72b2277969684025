# A newcomer can be put beside sites that an earlier sum has shown

A revision names the sites whose teams a restore has lost, or whose team an earlier study left behind. The ledger then takes them for strangers, although their old sums are known and they hide nobody.
A newcomer that is cut into a team with them can be solved for, and no `revised` line lists it as exposed. After a restore that takes a second revision, which adds the newcomer before the teams have formed.

[The solver](solving.md) found it in three of 10,000 histories: seeds 2279, 8747 and 8894. In each the root's signature did name the newcomer, as `study sign` does by default, but the ledger does not demand that. The seeds are not left out, so that search of `make searches` fails until this is fixed.

The likely fix is to keep such sites among the `former_sites`, and to have the revision itself cut the teams. A revision that was signed before the restore, and is only given again, should not end the wait for lost teams either.

The test is `a_newcomer_gets_no_team_with_sites_whose_teams_a_restore_has_lost`, in the ledger's `open_bugs.rs`.
