# An independent check of the promises, on real processes

The release build of commit 6d028b0 was checked against the alliance's brief and the project's documents. The driver and the checker were written from the documents, apart from
the system and from `testing/checker`. Eight seeds were each run once, and none broke a promise that was checked.

## What was run and recorded

Each run lasts about 135 seconds. Odd seeds have three replicas and even seeds five. There are 24 sites, of which a round invites 18, and the quorum is 12. The model has three tensors
and 125,007 parameters. Sample counts differ from site to site, and some exceed the cap. Half the seeds clip outliers, as is the default, and half clip nothing. Rounds follow each other without a pause.

Each trainer recorded the hash of the model that it was given, its update and its sample count. One reader for each node, and one that asked any node, ran `status`, `model get` and
`audit export` throughout. The readers of single nodes forgot the newest version before each call, so that the command line could not hide a node that went back. The sites' receipts and logs were kept.
At the end every version and the whole audit log were fetched from every node.

The eight records hold 1,127 versions, 20,109 trainings, 16,718 acceptances, 11,205 statuses, 12,005 model downloads and 2,633 exports.

## Faults

There were 252 faults of nodes. Each struck just after the leader wrote an `accepted`, `sealed`, `confirmed`, `opened` or `saved` line. Every seed had each of these at least twice:

- The largest minority, with the leader or without it, was killed and restarted, frozen and woken, restarted on an old copy of its disks, or restarted on empty disks.
- All nodes were killed at once. They restarted on their own disks, or with old or empty disks at a minority that included the leader.
- A majority, with the leader or without it, was frozen for about four seconds.

Sites were also killed or frozen 156 times, and in each run one site was revoked in mid-round.

## Results

| Promise | Result |
|---|---|
| Each tensor of a step is within 1e-3 of the weighted mean of the counted updates | Held for all 1,127 versions. The worst error was 7.3e-5. |
| A version has a quorum of distinct sites, and they are exactly those accepted and not voided | Held. |
| A round ends once, before the next begins | Held. The only aborts were by the `study stop` that ends each run. |
| Versions have no gaps, and each names its parent | Held. |
| A version that was reported is never lost or changed, and every node gives the same bytes | Held. Every trainer was also given exactly the saved model. |
| No node, reader or trainer goes back to an older version | Held, also across old and empty disks. The 99 downloads that failed had met a node that was down or catching up. |
| No update is accepted late, for another round, uninvited or after revocation | Held. |
| An upload has one verdict | Held. No site had two standing acceptances in a round, or was refused an upload whose acceptance stood. |
| Verdicts are in the log | Held for 16,717 receipts, and for 1,494 refusals that sites logged. |
| An accepted update outlasts a minority of nodes, and its site does not train again | Held. All 30 `voided` lines followed the death of all nodes. |
| The log is identical on all nodes, only grows, and is signed | Held. Each export was a prefix of the last. Every checkpoint was verified from the root key by separate code, and `audit verify` passed against all receipts. |
| Without a majority nothing is decided | Held in 39 freezes. From the first second on, neither the other nodes' logs nor the sites' receipts grew. |
| The study goes on with no operator | Held. Two more versions came while each minority was down, and after each fault healed. The longest wait was 6.0 s, against a limit of 30 s that was set beforehand. |
| No honest site is convicted | Held. No node or agent ended by itself either, apart from the revoked site's. |

A receipt is not final if all nodes die before the seal. Twenty times a site was accepted, had its batch voided, and was then refused as `late`, because the round had been sealed with the rest.
The log shows each step, none of those updates was counted, and the documents allow it.

Three rules were added after the runs, and applied to the eight kept records: that a standing acceptance is not refused, that only a revoked site is refused as revoked, and that no fault of a minority voids a batch.

## Repeated after the last fixes

Two new seeds ran on commit `eab3426`, one with three replicas and one with five. They saved 303 versions through 70 faults of nodes, and broke no promise. The worst error was 7.2e-5.
The driver is not part of this repository.

## The check can fail

One record was doctored in seven ways, and the checker failed each under the expected rule. The ways were a swapped update (error 0.14), other bytes for a version, a node that went back,
a missing version, a repeated acceptance, a changed audit line, and a log that differed on one node.

## Promises that were not checked

- All of privacy: masks, shares, the retry rule, and that no unmasked update is stored. Nothing on the wire was recorded.
- Hostile sites and coordinators, convictions, forged or expired credentials, roles and floods.
- Real power loss. A killed process keeps its unsynced writes, so a missing fsync would not show. Nor were network partitions, or full or damaged disks, tried.
- Clipping, optimizers other than the plain mean, evaluation, `--validate`, amendments and approvals.
- Changes of nodes, upgrades, backups, the archive, key rotation, and the cases in which a study waits for an operator.
- That a refusal as `late` or `wrong_round` is true, and that the same bytes get the same receipt from every node.
- The full size of 300 sites and 20 million parameters, and every figure for speed.
