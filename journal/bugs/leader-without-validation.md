# A leader that lacked `--validate` saved unchecked versions

**How it showed.** An independent review started one of three nodes without the option, as our steps for replacing a node did. As the leader it saved 47 versions that its peers would have rejected, and nothing warned (finding C12).

**The cause.** Only each node's own command line said that models are validated.

**The fix.** A replica that has the option logs `RequireValidation`, and the ledger remembers it for good, also through a backup. A leader without the option then neither saves nor rejects. It hands the lead to a replica that
[can validate](broken-validation-rejects.md), and `status` names it. If there is none, the round waits.

The requirement does not end when the last node with the option is gone, since three replacements or one restore would then end it unnoticed. An operator who wants no more checks gives the nodes `--validate true`.

**The test.** `nodes_that_were_started_without_the_command_save_nothing` restarts all three nodes without the option, sees the round wait, and then gives it back to a follower.

**The cost.** It needs format 7, with one more kind of entry and one more field in the ledger. If only one replica has the option, studies wait while that one is down.

**The independent attack.** It restored a backup onto three nodes without the option. The requirement survived, and `status` named all three.
