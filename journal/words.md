# One word for one thing

## The problem

An independent review of commit `7d6f251` found that four of our words had two or three meanings, and that a newcomer could not look up twenty others.
*Vote* meant both a Raft vote and a site's report of its update's size. *Life* was a counter in the replicated log and a random number in the ledger. *Generation* had three meanings, and so had *held back*.

## What we renamed

The names changed in the code, the API, the logs, the audit lines and the documents at once. No release has been deployed, so nothing reads the old ones.
The journal's older entries keep their words, because each tells how things stood when it was written.

| Before | Now |
|---|---|
| votes, ballot | size histograms, histogram row |
| vote, for one site's entry in a size histogram | size report, or report. The labels `vote seed` and `vote mask` stay, since keys are derived from them |
| life | incarnation in the replicated log; boot id in the ledger |
| generation | key epoch for the cluster key; epoch for connections; era for the retry rule's record |
| held back | rejected by validation |
| conductor, scene, sight | scheduler, scheduler context, liveness |
| steward | reconfiguration |
| lineup | cluster configuration |
| keeper | storing node |
| custody | batch replication; the leader's part is `LostBatches` |
| seat, place | holder index, ring index |
| parcel | encrypted shares |
| pledge | write-ahead record |
| recipe | hyperparameters |
| guard, vigil | strict mode |
| turnout, attendance | participation |
| patience | abort timeout, or timeout |
| resting, struck, implicated | benched for strikes, benched for validation |
| news, notice | site events, site event |
| docket, summons, testimony | pending proofs, proof request, proof |
| letdown, moot, strip, fold | miss, no-op, unmask, accumulate |

We kept *inquest*, which is in audit lines, and explain it as a blame protocol. We kept *holder*, *dealer*, *committee* and *cohort*, which are the field's words, and *kit* and *charter*, which the interface fixes.

## What we did not follow

The review proposed deleting `study restore`, which would have taken the retry rule's *generation* with it. The design keeps that command, so this meaning needed a word of its own, and is now *era*.

## What went wrong

We renamed with a script that worked on whole words and their plurals, and the compiler checked the code. It could not check prose. *Place* and *guard* are also ordinary words, so the script produced
sentences such as "strict mode against", and once renamed the uses of a variable and not its definition. Those had to be found by reading.

## Comments

The review also found that many comments gave a reason without saying what the thing is. We listed the 507 comments on items that began with a word such as *for*, *by* or *so*, read them all, and rewrote 326.
That search misses a riddle that begins with a noun. A holder index and a ring index later got [types of their own](index-types.md).

## A second pass

Reading the tree again after it had grown by a third, we listed every type name that is defined twice. Most are harmless, such as each command's `Args`. These gave one of our own words a second meaning:

| Before | Now | The word keeps |
|---|---|---|
| `Gate`, in the agent | `PolicyFilter` | the recovery gate |
| `Bench`, in the agent | `Training` | benchmarks, and benched sites |
| `Turn`, in the agent | `Effort` | a phase's turn in the site's state machine |
| `Witness`, three times | `ReceiptChecker` in the agent, `Prover` in the site's state machine, `Respondent` in an inquest | a scenario's key, and the term in range proofs |
| `Silence`, in the site's state machine | `NoProof` | a node that does not answer |
| `Standing` and `Round`, in the recovery gate | `Progress` and `Probing` | a site's standing, and a round of a study |

## A second pass

We later searched the whole tree for each word of the review's table. *Strip*, *summon*, *fold* and *held back* had survived in some comments, local names and documents, and are now gone in those meanings.
Three of the review's ten worst comments were still there, and the same search as above found nine more. These words stay on purpose:

- *Implicated* sites are those that were in every rejected sum. Only half of them are benched at a time, so *benched* cannot replace the word.
- *Resting* now has one meaning, which the glossary gives: a site outside the hours in which its hospital trains.
- *News* and *life* remain as ordinary English, and name nothing in the protocol.
- The labels `parcel key`, `seat` and `place` stay, like `vote seed`, since keys and orders are derived from them.

## The counts afterwards

`scripts/count.py 875819e 64d1c12 7a57b40` gives these. The middle commit is just after the renames. The script finds policy fields by today's names, so it undercounts them in earlier commits, and the first column has the figures that it gave at the time.

| | `875819e` | `64d1c12` | `7a57b40` |
|---|--:|--:|--:|
| Lines of product code | 33,750 | 42,702 | 55,068 |
| Named time constants, literal durations, and timers derived from the round trip | 120, 23, 0 | 63, 21, 32 | 74, 25, 37 |
| Policy fields in the ledger, and in the leader's memory | 18, 16 | 15, 17 | 16, 13 |

The last column includes several studies at once, differential privacy, metrics, the hospital's controls and the rule for sick nodes. So the product has grown by a third again, where we had hoped that it would shrink.
