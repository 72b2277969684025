# A restart resets the schedule of a FLARE script that is launched once, and a Flower client's kept state

**This bug is fixed:** Flower's state is kept, and FLARE's script is refused. It needed `--launch-once` or `--state keep`.

**How it showed.** A script halved its rate in each round. Its site restarted before the third, and the rates were 4, 2 and 4, with only a warning. Going back had the opposite fault, since the state stayed ahead of the model. So had a fifth attempt at one round.

**The cause.** That state was in the memory of the script's process, and the trainer could not tell a restart from a site's first invitation, nor a copy of an old version from a new one.

## What the trainer is told

Each task now has the last version that counted the site, and the study's returns. The ledger had the first for every site already. The site's own receipts would have needed no change to the ledger, but they are lost with its state folder, and a site that comes back with an empty disk would then have started afresh.

## Flower

`--state keep` writes the state before each update is sent, under the number of the version that it would make. A task takes the newest file that its version descends from, as for local tensors. A missing or damaged file makes the site withdraw until it is put back or given up. No process needs to last, so this now works under `site --all` too.

The agent could have kept the files in its protected folder. That needs a new message of any size, relayed through ranks and launchers' pipes, where it would show the site's own weights. So the adapter keeps them, and repeats the five lines of `descends_from`. The cost is a second folder to back up.

## FLARE

| Option | Verdict |
|---|---|
| Save the script's variables | An iterator or a library's position cannot be saved, and nothing shows what was missed. |
| Move the schedules of Lightning and Hugging Face to the round's number | The rates would be right, but Adam's moments would not, so it is still another result. It also rests on FLARE's private fields. |
| Store every model, and play the rounds again after a restart | Exact for a seeded script. It costs a model of disk for each round, and all the training again, and the agent ends a start that takes over an hour. A long study would lose the site for good. |
| Refuse a restart only if the loop is seen to carry something | The check does not see a network's own layers, a list that grows, or control variates, and launching once is chosen for just such things. |
| Demand a declaration before the first round | It stops every `--launch-once` of 0.5.0, although most are never restarted. |
| **Refuse at the break, unless the script is declared `--restartable`** | Chosen. The site's log announces it at the start. |

Only the last was built. The refusal comes after a restart of a site that has been counted, after going back over training that the script has done, and when a round is repeated with other settings. A repeat with the same settings gets the last answer, however often it comes. So does going back by one version.

**The cost.** After a reboot such a site stays out until somebody adds the option. A script that keeps an optimizer then goes on with a new one, by its user's choice: there is still no way to get the uninterrupted result for it. With differential privacy a site is counted even while its trainer is down, so there a trainer that starts late is refused too.

**The tests** are in [`test_client_state.py`](../../python/tests/test_client_state.py).
