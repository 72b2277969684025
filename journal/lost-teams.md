# Teams that a study has lost sight of

A site without a team is taken for a stranger, whose update is in no sum. That is false after a restore from an older backup, and when a site of an earlier study comes back without its team.
The first rule for this had a flag, which one revision cleared, and an exception for a study of all its sites. Each leaked: the flag [beside a later newcomer](bugs/newcomer-beside-exposed-sites.md), and the exception [once a weight changed](bugs/restore-forgets-weights.md).

## The rule

> Once a study may have lost a team, a team forms only while revisions have exposed every site that has none.

The study keeps the set of sites that revisions have exposed since the loss, and never returns to normal. A site that is added or enrolled later is not in that set, so it holds back all that have no team until a revision exposes it too.
A study that continues this one takes the set, and a further restore empties it.

| Option | Why it lost |
|---|---|
| Keep the exposed sites among the former sites, and have the revision cut the first teams. | It needs a second way to form first teams, from the weights in the approvals, and the verifier would have to follow. A hospital that approves before its trainer has declared its samples would need another revision. |
| Count only a revision that was signed after the restore. | It trusts the root's clock. A lost revision that adds one hospital could then not simply be given again. It also leaves the leak, since the newcomer can come in a later revision. |
| Let a site refuse another weight than it remembers. | A state folder can be lost too, and `status` would have nobody to name. |

These were judged by reading, and only the rule above was built.

## What it costs

A study of all its sites now needs a revision after a restore from before its first round. In a restored study, latecomers no longer form teams by themselves, since the cluster cannot tell a new enrolment from a repeated one.

## A third leak

Writing the rule down showed one that 10,000 histories had not reached. A revision that brought back two sites of a team which an earlier study had left behind cut them into a team with a newcomer, and exposed only the old team. Its test failed before the change.
By reading, a continuing study that took no team also forgot the earlier one's former sites, and that its cluster had been restored. Both now count as a loss.

Sums of a study with teams of one, or of an earlier release, are no loss in this sense. Their hospitals accepted that their updates can be known, but a later mate of theirs did not. [The manual](../docs/teams.md#what-teams-do-not-hide) says so.
