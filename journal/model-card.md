# A model card from the verified log

This entry was written afterwards, from the commit "model: add `model card`, a version's provenance from the verified log", its code and its tests. No other design was built or timed.

## The problem

A review of release 0.5.0 found that nobody could show a regulator where a model came from. The audit log had the sites, the weights and the hashes, but a person had to piece them together by hand. [Signed code](signed-code.md) then put the code's digest into the log too.

## The decisions

| Question | Choice | Why |
|---|---|---|
| Who makes the card? | The member's own command, from an export that it has just verified | The log already has the facts, so the coordinator need not be trusted for a summary. If the log fails, nothing is written. |
| Which versions does it describe? | Only the version's true ancestors | After going back, the versions in between are no part of the model. |
| Which privacy does it report? | All that was spent, also on undone versions | Those sums were opened all the same. |
| Which figures? | The evaluation from the round that started from this version | Sites score the model that they receive. So the newest version has none. |
| Is it signed? | No | `--audit FILE` makes it again from the signed export. |

The log is read twice, first to verify it and then to build the card. So the command works on a private copy, which cannot change in between and also allows a pipe.
Users' text, such as a study's purpose, appears only in indented code blocks, where it can be neither markup nor a terminal's command.

## What it leaves out

The review also asked for a salted commitment to each hospital's data. That was not built, so a card cannot show which records a hospital used. Each card lists this and its other limits.

A card for a [lead's](mandates.md) study names her and the mandate. `python/tests/test_model_card.py` covers new code, going back, teams, an outsider's kit, privacy, and the logs of earlier releases.
