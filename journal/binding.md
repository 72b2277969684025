# Binding all that a site is told

**The problem.** Secure aggregation hides an update only if the other sites in the sum did real work. An independent review broke that twice, each time reading one
hospital's exact update in a single round (relative error 4.9e-5, at 300 sites), and found a smaller leak in the inquest. No site noticed any of them.

| Attack | What was missing |
|---|---|
| Tell all sites but one that they have 1 ms to train. Their updates are zero, so the sum is the last site's. | The context, from which the masks are derived, listed fields of the invitation by hand. It left out the training time, the trainer's settings and the version's number. |
| Sign a hospital's new deal with its revoked old key. Honest holders then open its parcels, or release its self seed. | A deal was bound to its dealer's name, and not to its key. |
| Name a shifted residue in an inquest, and ask for the answer a round later. Answer or silence gives one bit of the update. | The residue was checked only when the answer was made, and by then the upload's bytes were gone. |

## The invitation

| Option | Verdict |
|---|---|
| Add the three fields to the context | It mends this attack, and the next new field is forgotten in the same way. |
| Have sites sign the invitation's digest in their keys and dealings | Sites would notice a step earlier. But the masks would rest on every party checking every signature, and two more statements would change. |
| Put the digest of the whole invitation in the context | Chosen. It replaces the model's hash, so the context is no longer than before. |

The agent builds the trainer's task from a `TrainJob`, which holds the checked invitation and nothing else. A site also remembers the invitation's digest, so it takes no second one after a reboot.

## Keys and names

The dealing and its binding now hold the dealer's identity key, and a site recognises its own seat and place by name and key. Looking for other uses of a bare name found two more holes, each shown by a test that failed first:

- **A key changed in mid-round.** A site keeps its state folder when it is given a new key. If the coordinator held a round open meanwhile, the site dealt the same secrets again under the new key, and its
  dealing under the old key served for the same attack. Binding the key does not stop that. A site now gives up the round and its inquests when its key changes.
- **Framing.** `audit verify` accepted a conviction that was signed with any key which the root had ever certified for the name. It now accepts a retired key only for a round in which that key was in use, while that round is being judged.

The roster still convicts a name, so that a new key is no way back in.

## The inquest

| Option | Verdict |
|---|---|
| Keep silent if the bytes were dropped without a reboot | The false residue stays pledged, so any later reboot still gives the bit. A test shows that this worked even after the site had caught the lie. |
| Check the residue before pledging it | Chosen. The check moves from the background job into the state machine's step, so a summoned site answers its next invitation that much later. That delay was not measured at full size. |

## The test that finds fields by itself

`testing/dst/tests/binding` records what the real ledger tells six honest sites in a short study, with an inquest and a dispute. It walks the JSON form of each message, changes one value, and replays that site's whole story.
The stand-in trainer submits zero if its job differs in any way from the true one. When it was written it told 1,647 lies in 301 fields, in 8 s: 1,548 were refused, 17 gave noise, and 82 changed nothing. Those 82 are in 20 fields, which the test lists with reasons.

We broke the system four ways, to see the test fail:

| Change | The test's answer |
|---|---|
| The invitation's digest covers only the model's hash, as before, and the context's digest leaves out the calibration | A leak in `base.number`, `expected_training_ms`, `trainer_settings` and three fields of the calibration |
| A new field of the news reaches the trainer's job | A leak in that field |
| A new field of the news that nothing reads | It must be checked, bound or listed |
| A new kind of notice that no site heard | The recorded study must be extended |

**A wrong first form.** At first only 6 lies gave noise. Every site of a small study is also a holder, so it saw the true context beside the false one and refused, which would have hidden a field missing from the context's digest.
The test now also tells each such lie without the holder's notices.

The test does not see signed fields being changed by their own signer, lies that need two fields changed together, or the agent's timing. `crates/core/site-machine/tests/hostile` has attacks of the first two kinds.

## What else the agent takes from the coordinator

| Input | Can it change an upload? |
|---|---|
| The timing of `Closed`, or of a round's end | No. It cancels the training, and partial work is never masked. It lets the coordinator leave a site out, which it can do anyway. |
| Advice to keep up, compact steps, and the model's bytes | No. The trainer gets only a file with the invitation's hash. `a_model_that_was_fetched_on_false_advice_is_not_trained_on` tries it. |
| Upload offsets, receipts, refusals, the list of nodes, renewed certificates | No. The bytes are fixed and signed before the first is offered. |
| Slow downloads and slow receipts | **Yes.** They shorten one site's time box, and time cannot be bound. The charter's least training time limits it. |
| Invitations to rounds that never finish | **Yes, if the trainer keeps state between rounds.** Training starts at the invitation, before anything is bound, so one site can be shown a crafted model that spoils its optimizer's moments for later rounds. We found this by reading, and did not try it. The agent cannot see that state. |
