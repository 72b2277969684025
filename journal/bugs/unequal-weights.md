# Unequal weights kept a hospital out for good, and nothing said so

This page describes a first remedy, which only said so early. [Lowering the cap](../weight-cap.md) has replaced it, and keeps its weights in the polls for the waits that remain.

**How it showed.** A review ran hospitals of 18,000, 4,000, 800, 600 and 400 records with a quorum of four. Each version cost four aborted rounds and then did without the largest. `dev` exited 0, having used 24% of the records.
Hospitals of 5,000, 3,000 and 500 trained and uploaded in round after round, and saved nothing. [The rule against a sum that shows one site](one-site-sum.md) was right each time, but it was applied only after all had trained.

**What cannot be had.** We wanted both studies to stop before anyone trains, and no false weight to stop a study. But a hostile site that claims 18,000 beside the other four sends exactly what the honest one does. So only a party that trusts the sizes can stop the first study.

| Who | Knows the sizes from | Does |
|---|---|---|
| `dev` | The user's own trainers | Exits 1 before it starts the study, if any site could never be counted |
| `study sign --samples` | The root's holder | Signs nothing, in the same case |
| The leader | The sites' polls | Starts no round while no quorum of the online sites is balanced. Otherwise it goes on, and `status` names the sites and the cap from the start |

A balanced quorum of honest sites stays balanced whatever another site announces. So a false weight can cause the wait only if the others need that site, which could then stop the study by withdrawing too.
The announced weights only guide the waiting. The check before a sum is opened still uses the signed weights of the dealings.

**Where the leader gets the weights.** We compared two ways by reading the code, and built the second.

- *From the dealings.* That needs no new message. But trainers start at the invitation, so all have begun before the weights are known. And the ledger would have to remember them, so that a single false or outdated weight would hold the study until a further round had asked again.
- *From the polls.* Nothing is stored, and the wait ends as soon as its cause does. We had guessed that this takes one field. But a kit holds only the charter's digest, and a site must not send its uncapped count, least of all with differential privacy. So an agent first asks for the charter. Between rounds it counts as online one round trip later than before.

**Which cap is named.** For the five hospitals, any cap below 16,200 passes the rule. At 16,199 the largest would still be 90% of what the second largest cannot subtract, and any dropout would abort the round. So we name the third heaviest weight, here 800.
If a round invites only some of the sites, a very light one can be kept out as well, as 10 is beside three of 5,000 in rounds of three. The cap is then the highest weight that works.

**The tests.** A unit test compared the rule with trying every set, in 46,656 cases. [The ledger's tests](../../crates/core/ledger/tests/ledger/heavy_sites.rs) have one site claim each weight in turn.
[`test_unequal_weights.py`](../../python/tests/test_unequal_weights.py) runs both studies on real processes, and kills the leader during the wait.

**The cost.** A study that may train, but whose trainers never move the model, used to be saved with any weights. It now waits like any other, unless it has `train = false`.
