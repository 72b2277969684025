# Fifteen independent checks of the promises, on real processes

There have been fifteen such checks. [The fifteenth](#the-fifteenth-check) has the latest verdict for each promise. This page begins with the first. [The second](#the-second-check) added several studies, differential privacy, separate machines and real power loss, and found one broken promise. [The third](#the-third-check) was made on the first release, and can be repeated.

The release build of commit 6d028b0 was checked against the project's requirements and documents. The driver and the checker were written from the documents, apart from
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

## Promises that the first check left out

- All of privacy: masks, shares, the retry rule, and that no unmasked update is stored. Nothing on the wire was recorded.
- Hostile sites and coordinators, convictions, forged or expired credentials, roles and floods.
- Real power loss. A killed process keeps its unsynced writes, so a missing fsync would not show. Nor were network partitions, or full or damaged disks, tried.
- Clipping, optimizers other than the plain mean, evaluation, `--validate`, amendments and approvals.
- Changes of nodes, upgrades, backups, the archive, key rotation, and the cases in which a study waits for an operator.
- That a refusal as `late` or `wrong_round` is true, and that the same bytes get the same receipt from every node.
- The full size of 300 sites and 20 million parameters, and every figure for speed.

## The second check

The second check was made by someone who had written none of the system, again with a new driver and checker. Every promise about saved models, readers, the audit log and privacy budgets held in every run.
**One promise was broken: that an online site which delivers within the time box is counted.** Two causes are [mended](#the-broken-promise), and [two more](#the-third-and-fourth-causes) after the last pass had shown that it still did not always hold when nodes fail.

The check began with a list of what the documents promise. `docs/promises.md` had nothing on closing rounds, sick nodes, standby copies, frozen tensors or differential privacy, and one row on several studies.
It also still said that a site keeps no model on disk, although frozen and local tensors are now kept there. All of that has been added or corrected.

### What was run

Sixteen hospitals ran a real agent and a Python trainer for each of four studies at once, with no pause between rounds:

| Study | Parameters | Time box | What is special |
|---|---|---|---|
| `quick` | 90,300 | 8 s | No clipping. Later runs also report a metric that names the counted sites. |
| `large` | 1,101,000 | 15 s | The default clipping |
| `closed` | 10,100 | 3 s | It names ten sites and one reader, and one site is often late. |
| `private` | 20,100 | 3 s | Differential privacy for 70 uploads. Two hospitals set a lower limit. Epsilon is 10,000, so that the checker can find each update in a noised sum. |
| `long`, added after the first pass | 10,100 | 400 s | One site takes 9 s, and the others 0.3 s. |

Readers and an auditor asked every node throughout, as in the first check. So did a reader that `closed` does not name. At the end every version and the audit log were fetched from every replica.

Faults came at random moments from a timetable that a seed fixes. In a *hurried* timetable, each fault follows 2 to 4.5 s after the last has ended, so it often strikes nodes that are still recovering.

- **Everywhere:** the largest minority, with or without the leader, was killed, frozen, or restarted on old or empty disks. All nodes were killed, also with a minority's disks old or empty. A majority was frozen.
  Replicas were replaced, both dead ones and running ones, while the leader or all nodes were killed. A disk was swapped only if all replicas had been ready, since more than a minority could otherwise have been lost.
- **On separate machines,** which were three 2-core VMs and an 8-core VM for the clients: a node's incoming or outgoing connections were blocked, or both, and a clock was wrong by a day, also through a restart.
  There were partitions, a slow disk, and power losses that dropped unsynced writes: of one node, of all nodes, and of all the hospitals.
- **At the hospitals:** an agent was killed or frozen every few seconds, and one hospital was revoked.

### The first pass

This was commit `4f166d2`. Each seed ran once. Runs on one machine went two at a time on 8 cores, which overloaded it.

| Seed | Replicas | Machines | Faults of nodes | Of agents | Versions | Receipts | Healthy sites left out |
|---|---|---|---|---|---|---|---|
| 1 | 3 | one | 15 | 69 | 415 | 5,607 | 0 of 5,282 |
| 2 | 5 | one | 15 | 70 | 400 | 5,382 | **2** of 5,058 |
| 1001, hurried | 3 | one | 45 | 81 | 395 | 5,434 | 0 of 5,007 |
| 1002, hurried | 5 | one | 44 | 84 | 363 | 4,945 | **6** of 4,583 |
| 101 | 3 | separate | 34 | 169 | 1,316 | 17,390 | **1** of 15,948 |

The last column counts a site once for each saved round in which it was neither killed, frozen, revoked nor deliberately late. In seed 1002 the driver fell behind and never started the last new node.
The checker reported that this node served nothing, which was the driver's fault. The change was still waiting for the node, as documented.

### The broken promise

Eight of the nine sites were left out while two of five replicas were frozen, or had just been. Most were in the studies whose box is 3 s, and were simply late after moving to another node.
But one round of `large` closed after 5.7 s of its 15 s, without a site that had finished training after 1.7 s.

Our first guess was that it takes two frozen nodes, since the site had to time out at both. The timers showed something worse. A site counted as online for 4 s after the last report from its node.
It notices a frozen node only when its poll goes unanswered, and a poll is held for a twentieth of the box, up to 20 s. So with a box of ten minutes, **one frozen node made its sites look offline for up to 17 s.**
A round closes as soon as no online site is at work, so it could close without its slowest hospitals. All our boxes had been too short to show this, which is why `long` was added.
`wardround/tests/alliance/frozen_node.rs` failed in this way before the mend.

| Option | Why, or why not |
|---|---|
| Count every site as online for longer | Every round in which a site drops out would wait 40 s more for it. |
| Hold polls for less time | That multiplies the polls of every idle site. |
| **Give more time only to the sites in a silent node's last report** | Chosen (`39160703`). They get two holds more, and a site that leaves a healthy node is offline as soon as before. |

A run on separate machines then found a second cause. Three rounds of `long` closed 0.4 to 1.8 s after a partition had healed. The node that was cut off had ended its polls, and its sites had not heard that.
Its first report afterwards did not name them, which ended their extra time. Since `c4b2e0c3`, a report that follows a silence does not do so.

| Timetable | Sites cut off within the box while at work | Healthy sites left out for any reason |
|---|---|---|
| One follower of three is frozen for 6 s, 20 times (seed 2003), before and after the first mend | 22, then **0** | 32 of 4,289, then 2 of 4,325 |
| Two followers of five are frozen for 6 s, 32 times (seeds 2001 and 2002, without `long`), likewise | 9, then **2** | 74 of 5,061, then 55 of 5,050 |
| Hurried faults on separate machines (seed 1003), before the second mend, and its first 28 faults after it | 3, then **0** | 4 of 9,623, then 2 of 5,646 |

In these runs, the sites that were still left out seem to have needed longer to find a working node than their box of a few seconds allowed, or than the 5 s for which such a box keeps them online.
Before the second mend, seed 1003 also held the hospitals' link to 30 Mbit/s for 70 s, through two power losses. Its 805 versions broke no other promise.

### The last pass

This was commit `ea7ea20c`, with both mends, all five studies and new seeds. Each seed ran once.

| Seed | Replicas | Machines | Faults of nodes | Of agents | Versions | Receipts | Healthy sites left out |
|---|---|---|---|---|---|---|---|
| 3 | 5 | one | 15 | 66 | 345 | 4,675 | **2** of 4,332 |
| 1004, hurried | 3 | one | 45 | 83 | 398 | 5,473 | 0 of 4,997 |
| 1005, hurried | 3 | separate | 34 | 119 | 837 | 10,964 | **13** of 9,477 |

Seven of those 15 were late in a box of 3 or 8 s that an outage had used up. **The other eight were in `long`, whose rounds closed well within their box. That was not mended then.**

- Five had been accepted and then voided by a power loss of all nodes, and the round closed before they sent their uploads again.
- Two are the same site, which missed two rounds that began within 10 s of one node's power loss.
- One was still training when the leader stopped taking connections.

We have not confirmed the cause. A power loss closes no connection, so a site with nothing to send waits out its hold of 20 s. A node that has restarted remembers no sites, and takes them to have reconnected after 2 s.
The next thing to try is to let that time cover a whole hold.

[The cause was later confirmed and mended](#the-third-and-fourth-causes). One other mend followed, `0821c1c4`. A short run on it, on one machine (seed 1006: 9 faults of nodes, 175 versions), broke no promise.

### The third and fourth causes

No seed had checked when a round may close, and every seed had a box of 1 s. The seeds now check that a round which is sealed within its box counts every healthy site, and two scripts have a box of 400 s. Each failed in 12 of 12 seeds before its mend.

- `silent-power-loss` confirmed the guess above. A node that had restarted took the sites to be back after 2 s, while one was waiting out its poll of 20 s.
- `lost-reply` is the likely cause of the case with a leader that took no connections. A node that steps aside answers its polls at once, and counted their sites as online for only 4 s more. A site that never got that answer waited for 20 s.

Both are the same mistake as the first two: the nodes reckoned from what they had done, and not from what the site could know. So we looked for a rule that holds whatever has failed.

| Option | Why, or why not |
|---|---|
| Never close within the box while any site of the cohort owes its update | It needs no notion of being online. But one site that drops out would make every such round last its whole box, which is 44 times too long in `long`. |
| Give every site the extra time after any election or restart of a node | It is simple, but in studies with dropouts each death of a leader would cost 5 s or more, in place of 1.5 s. |
| Have sites notice sooner, by TCP keepalives or shorter polls | That shrinks the gap and does not close it, and proxies answer keepalives themselves. |
| **A site is online until its poll's hold is over, even if the poll was answered. A leader whose node was not listening takes nobody for offline until sites have had time to move** | Chosen. A site whose agent dies hangs up, and is offline as soon as before. One whose link goes silent is offline up to one hold later than before. |

The first half made the special case of `c4b2e0c3` needless, since a node that was cut off now goes on naming the sites whose polls it has ended. The second half also covers the set-up, which is where the site that missed two rounds was probably lost.

### The verdicts

| Promise | First pass: 2,889 versions | Last pass: 1,580 versions |
|---|---|---|
| Each tensor of a step is within 1e-3 of the weighted mean of the counted updates | Held; the worst error was 6.1e-5 | The same |
| A version has a quorum, and counts exactly the sites accepted and not voided, once each | Held | Held, and a pooled metric named the same sites |
| Versions form one chain, and no node or reader goes back or sees one that is withdrawn | Held | Held |
| Every replica serves every version byte for byte, and trainers get those bytes | Held, with 12,252 downloads during faults | Held, with 6,350 |
| No update is accepted late, uninvited, from outside its study or after revocation | Held | Held |
| Each receipt, and each verdict that a site heard, is in the log | Held for 38,758 receipts | Held for 21,112 |
| The log is identical on all replicas, only grows, and is signed; no line is dated by a wrong clock | Held, with 1,933 exports | Held, with 1,037 |
| A reader that a study does not name gets none of its models | Held | Held, and a site's export withheld other studies' lines |
| No fault of a minority voids an acceptance, and no healthy site trains twice for a round | Held | Held |
| No site hears a verdict while a majority is frozen | Held | Held |
| No budget is exceeded, and each update in a sum was paid for, also through the hospitals' power loss | Held | Held |
| Each noised sum has every counted site's noise | Held; 0.986 to 1.014 of the expected deviation | Held; 0.984 to 1.014 |
| Faults abort no round, convict nobody and need no operator | Held; the longest gap between versions was 24 s, against a limit of 45 s | Held; 25 s |
| A healthy, punctual site is counted | **Broken** in 9 of 35,878 cases | **Broken** in 15 of 18,806, of which 8 were in the study that the first pass lacked |

### The check can fail

One record was doctored in five ways, and the checker failed each under the expected rule: a swapped model, an audit line changed on one node, a line changed on all, a node that went back, and a charge missing from a budget.

### The mends to changes of replicas

We also read `changes.rs`, `recovery/survey.rs` and `serve.rs` in `crates/io/replica`, and found no fault. The first pass completed 26 replacements among its faults. It never had two or four replicas, so it did not test the mend for those.

### Promises that the second check left out

- Masks, shares and the retry rule, since nothing on the wire was recorded. No round failed after its sum was open, so no retry arose.
- Hostile sites and coordinators, credentials, floods, and full or damaged disks.
- Aggregators, adding or revoking a node, upgrades, backups, the archive and key rotation.
- Optimizers other than the plain mean, frozen and local tensors, the patient as the unit of privacy, and the time of a private upload.
- Whether a standby copy was used, the full size, and every figure for speed.

## The third check

The third check was made before the first release, by someone who had written none of the system. Its driver and checker are in [`bench/promises`](../bench/promises), and [the list of promises](../bench/promises/README.md) says how to run them.

**No run broke a promise about saved models, readers, the audit log or privacy budgets, and no fault aborted a round.** The worst error of a step was 6.5e-5, against a limit of 1e-3.
Every run on the frozen release and its mends passed every rule. In those, 4 healthy sites in 37,880 cases missed a round, each because a failure of nodes had used up a time box of 3 s.

### What is new in it

The driver of the second check had not been kept in the repository. We read it, kept its studies and its method, and wrote it again. Its checker had taken the faults from the timetable, had only listed aborted rounds, and had ignored a node that crashed.
Now the faults come from the record, and any abort or unexplained exit fails the run. The new faults aim at what had changed since:

| What had changed | What the check does to it |
|---|---|
| The replicated log is our own append-only file, and rounds have fewer fsyncs | One node, a majority or all lose power. A log gets half of one more record, a torn first page, or a spoiled byte in a record that was synced. Disks fill up, on one node or on all |
| The leader has no tick, timers were merged, and there is one failover client | Every round is searched for a healthy site that it left out, with boxes of 3 to 400 s |
| A busy node absorbs large uploads | Thirty-three sites upload 120 MB each at the same moment, and nodes are killed meanwhile |
| Rolling upgrades | Nodes go forward, back and forward again. Each restart comes a second before another fault, and waits for no other node. Agents and commands change over halfway |
| Revocation and replacement | Nodes are replaced and revoked, also while all are killed. A revocation leaves two or four replicas for a few seconds |

On one machine, a power loss is Linux's `FS_IOC_SHUTDOWN` on a file system in a file, which drops all that was not synced. That machine was shared, and often had several times more work than cores.
The separate machines were three 2-core VMs for the replicas and an 8-core VM for the clients. There the power loss also left connections open and silent, and there were partitions, blocked ports and wrong clocks.

### The runs

Each seed ran once. A change of nodes counts as a fault, and so does each restart for an upgrade. The last column counts a site once for each saved round in which it was neither killed, frozen, revoked nor deliberately late.

| Commit | Seed | Replicas | Machines | What is special | Faults of nodes | Versions | Receipts | Healthy sites left out |
|---|---|---|---|---|---|---|---|---|
| `2c33af4f` | 1 | 3 | one | | 31 | 284 | 4,034 | 0 of 3,538 |
| `2c33af4f` | 2 | 3 | one | 120 MB uploads | 12 | 33 | 683 | 0 of 537 |
| `2c33af4f` | 3 | 5 | one | Upgrade | 46 | 235 | 3,297 | **1** of 2,895 |
| `2c33af4f` | 101 | 3 | separate | Power losses and partitions | 19 | 445 | 6,108 | 0 of 5,140 |
| `2c33af4f` | 102 | 3 | separate | Upgrade | 41 | 482 | 6,585 | 0 of 6,099 |
| `690d1b9a` | 5 | 3 | one | 42 power losses, about 2 s apart | 60 | 184 | 2,794 | 0 of 2,260 |
| `37b43d4d` | 103 | 3 | separate | 120 MB uploads | 12 | 28 | 517 | 0 of 327 |
| `77dced2e` | 6 | 5 | one | | 31 | 408 | 5,675 | **6** of 5,165 |
| **`7dc2ca0e`, release 0.2.0 as frozen** | 11 | 3 | one | | 31 | 377 | 5,332 | **1** of 4,781 |
| `7dc2ca0e` | 12 | 5 | one | Upgrade | 46 | 406 | 5,660 | 0 of 5,137 |
| `7dc2ca0e` | 111 | 3 | separate | Power losses and partitions | 20 | 459 | 6,274 | 0 of 5,331 |
| `52c8dcb9`, with a mend of the log's first page | 13 | 3 | one | 120 MB uploads | 12 | 33 | 759 | 0 of 572 |
| `52c8dcb9` | 14 | 3 | one | Power losses | 21 | 256 | 3,914 | 0 of 3,242 |
| `52c8dcb9` | 112 | 3 | separate | Upgrade | 43 | 501 | 6,769 | **3** of 6,340 |
| `ca712ec3`, with a mend for four replicas | 15 | 5 | one | Revocations and power losses | 23 | 181 | 2,616 | 0 of 2,210 |
| `ca712ec3` | 113 | 3 | separate | Revocations and power losses | 18 | 311 | 4,329 | 0 of 3,918 |
| `843b6452`, with three more mends | 16 | 3 | one | | 31 | 381 | 5,383 | 0 of 4,819 |
| `01ab4855`, with a mend for late offers | 17 | 3 | one | A short run | 8 | 125 | 1,785 | 0 of 1,530 |

Seed 103 ran a build with one more line of logging, to see that the workload does what it is meant to. The nodes absorbed 61 of its uploads. Seeds 15 and 113 also had one reworded message.

### What it found

- **Replicas whose logs were all damaged formed a new, empty cluster,** and wrote over the audit log. No promise covers that many lost disks, but it destroyed what was left. [It is mended.](bugs/first-bugs.md#replicas-whose-logs-were-all-damaged-formed-a-new-cluster)
- **The list of promises claimed too much.** In seed 3, two of five replicas were frozen when a round with a box of 3 s began. Its cohort was formed 0.8 s later, without a site that was still looking for a node.
  [The rules for joining](../spec/scheduling.md#joining) allow that, but the list said that a punctual site is counted when its node freezes. It now states this limit. Waiting longer would make every short round pay for each site that has dropped out.
  The six sites of seed 6 also met two frozen replicas, in boxes of 3 and 8 s.
- **Seed 5 failed the rule that no study goes 45 s without a version,** with gaps of up to 86 s. A new leader waits 3 s before it gives up a lost batch, and in those gaps the next fault of a majority nearly always came sooner.
  Every study went on at the first longer pause. The promise is only that a study goes on once the faults heal, so we changed neither the system nor the rule.
- **Seed 102 failed the rule that no fault of a minority voids an acceptance.** The driver had killed a machine that ran both an old node and its replacement, and those two held a batch. That is half of four nodes, so [the rule was corrected](changed-tests.md#two-rules-of-the-third-check-of-the-promises). The sites sent again, and were counted.
- The list of promises also lacked the revocation of nodes, the rotation of the cluster key, wrong addresses, torn writes, the salt of withheld lines, a trainer's detached processes, and a crafted model that slows a trainer.

The second check's fault is gone: no healthy site missed a round of the study with a box of 400 s, in any run.

### The third check can fail

`run.py doctor` spoils a record in 30 ways, and the expected rule notices each. We also ran builds with a planted bug:

| Bug | What the check reported |
|---|---|
| The log skips its fsync | After a power loss, exports and receipts contradicted the log, and readers had seen versions that were withdrawn |
| The model store skips its fsync | After a power loss the nodes never served again, so no version could be fetched |
| A node adds one upload twice | Every round was aborted, since its sum was garbage |

### Promises that the third check left out

- Masks, shares and the retry rule, since nothing on the wire was recorded, and hostile sites and coordinators.
- Aggregators, backups, the archive, key rotation, expired credentials, and growing from three replicas to five.
- Optimizers other than the plain mean, frozen and local tensors, and the patient as the unit of privacy.
- An upgrade between two real releases, since there is only one. The next release was a test build that pretends to have a new format.
- Hundreds of sites, slow links, and every figure for speed.
- A disk that is lost or damaged while another replica is still recovering. The driver skips that, since more than a minority could then be lost.

## The fourth check

The fourth check was made on the fixes for release 0.3.0, by someone who had written none of the system. It holds the runs to [a frozen list of 61 promises](../bench/promises/PROMISES.md), and takes no admitted limit as an excuse.
On release 0.2.0, 26 of them were broken, 26 held and 9 were not checked.

**On commit `fb6ff0db`, 17 were broken, 35 held, and 9 held as far as a record shows.** Outside a restore or a damaged archive, no run lost or changed a saved version, and no step was wrong.

### The runs of the fourth check

Every node was a process of its own, on one machine that had about five times more work than cores. Each seed ran once.

| Commit | Run | Seed | Faults of nodes | Versions | Receipts | Result |
|---|---|---|---|---|---|---|
| `fb6ff0db` | 43 episodes | 3201 | 204 kills, 85 freezes (some only for a snapshot), 5 cuts, 35 empty disks and 20 old ones | 1,561 | 10,186 | 30 episodes broke no rule |
| `fb6ff0db` | A timetable with three replicas and disk images | 3202 | 33, and 65 of agents | 352 | 4,897 | Every rule held |
| `fb6ff0db` | The same with five replicas | 3203 | 33, and 66 of agents | 333 | 4,677 | Every rule held |
| `9f0bf09c`, a debug build | 43 episodes | 3301 | 204 kills, 84 freezes, 5 cuts, 31 empty disks and 22 old ones | 1,536 | 10,003 | The same 30, and the same verdicts |
| `b34621ec`, a debug build | 13 episodes of changes of nodes and lost disks | 3401 | 111 kills, among others | 456 | 2,327 | Only `gone-of-five` broke a rule, as before |
| `b34621ec`, a debug build | A shorter timetable with five replicas and disk images | 3402 | 22, and 44 of agents | 297 | 4,190 | Every rule held |

After these runs, a review made `restore-and-an-old-disk` stricter. On `b34621ec`, with seed 3403, it then broke B15, R1 and D16 too, through the same bug as `gone-of-three`.

All 43 episodes ran once more on `0e775e0b`, which has every fix, with a debug build and seed 3501. The same 17 promises were broken. In the episode `retry`, [a later upload took a receipt's place](bugs/receipt-displaced.md) once in 586 cases.
On that commit, `wardround-dst --seeds 8000000..8002000` kept every promise in all 2,000 seeds.

While the episodes were being written, earlier commits ran with seeds 3101 to 3109. In one of their two timetables, a healthy site missed two rounds with a box of 3 s, as under D15. In the other, a node could not start for 40 s because another program had its port.
Those runs also found [a false alarm of forgotten audit lines](bugs/false-alarm-of-forgotten-lines.md), which is fixed and did not show again.

### The verdicts of the fourth check

*Held* means that no record broke the promise. It does not mean that the promise is true: the last column has open bugs that break it in ways that the check does not play.

| Promise | Verdict | Why, or how far | Open bugs that are not played |
|---|---|---|---|
| B1 | Held | | |
| B2 | Held | | |
| B3 | Held | | |
| B4 | Held | | [An empty folder beside an old disk](bugs/empty-folder-beside-old-disk.md); [copies of removed nodes](bugs/copies-of-removed-nodes.md) |
| B5 | Held | | |
| B6 | **Broken** | A restore of a backup [withdraws what came after it](bugs/every-copy-lost.md), and [gives out its numbers again](bugs/restore-reuses-numbers.md) | |
| B7 | **Broken** | As B6 | |
| B8 | **Broken** | Only by the root's waiver, which exposes the sites that it names. We recovered that update. No episode exposed a site without one | [Sums can be subtracted](bugs/sums-subtract.md); [two studies](bugs/two-studies.md); and the README's other issues of privacy |
| B9 | Held | | |
| B10 | Held | | |
| B11 | Held | Revocations were repeated after a restore, as the guide says | |
| B12 | **Broken** | [No line after a sender hangs up](bugs/refusal-after-hang-up.md): 5 of 5 uploads | |
| B13 | **Broken** | As B6 | |
| B14 | Held | | |
| B15 | **Broken** | [A restart with one replica gone](bugs/restart-with-one-gone.md) stops the study. A retry [waits for the root](bugs/retry-exemptions.md) where the only way on would expose a site | |
| B16 | Held in part | A planted record and the latest updates were on no node's disk, log or metrics. The wire was not read | [A hostile trainer](bugs/trainer-escapes.md) |
| R1 | **Broken** | [A restart with one replica gone](bugs/restart-with-one-gone.md) stops the study. Also as D15 | |
| R2 | Held | | |
| R3 | **Broken** | As B6 and R4. [A restart of all nodes voids a receipt](bugs/accepted-updates-lost.md). New: [a later upload takes a receipt's place in a retry](bugs/receipt-displaced.md) | |
| R4 | **Broken** | [One flipped bit in the archive](bugs/archive-has-one-copy.md) loses a version | |
| D1 | Held | The worst error was 7.7e-5 | [Inexact steps](bugs/inexact-steps.md); [unfair clipping](bugs/unfair-clipping.md) |
| D2 | Held | The checker starts FedAdam from rest, as the system does | [FedAdam's start](bugs/fedadam-start.md) |
| D3 | Held | | |
| D4 | Held | | |
| D5 | Held | | |
| D6 | Held | | [An aggregator's disk counts too](bugs/accepted-updates-lost.md) |
| D7 | Held | | As D6 |
| D8 | Held | Apart from a restore, which is under B7 | |
| D9 | Held | Likewise | |
| D10 | Held | Reasons that rest on a request's bytes were checked only where an episode sent them | [False refusals](bugs/false-refusals.md) |
| D11 | Held | | |
| D12 | Held | | [A restore in a study with noise](bugs/restore-understates-epsilon.md) |
| D13 | Held | In the timetables | |
| D14 | Held | | |
| D15 | **Broken** | [Frozen nodes cost punctual sites their round](bugs/punctual-site-left-out.md): 23 of 2,123 cases with five replicas, and none with three | |
| D16 | **Broken** | As B15 | |
| D17 | **Broken** | A round was held for 19 boxes [under a new leader](bugs/deadlines-restart.md), and for over 14 [by a hung trainer that its quorum needed](bugs/hung-trainer.md). An outage of five boxes aborted nothing | |
| D18 | Held | In the timetables. An agent that restarts before it has masked now [loses that round](bugs/restored-masks.md) | [Slow starts](bugs/slow-trainer-start.md); [an unread log](bugs/agent-blocks-on-its-log.md) |
| D19 | Held in part | Slow links between nodes. No slow disk or slow upload | [Slow links](bugs/slow-links.md) |
| D20 | Held | One replica was a day ahead, and then a day behind | |
| D21 | Held | | As B4 |
| D22 | Held in part | Rolling restarts. No upgrade was undone | |
| D23 | Held | | |
| D24 | **Broken** | [A site that saw a withdrawn version goes on](bugs/restore-unnoticed.md) | |
| D25 | Held | | |
| D26 | **Broken** | As R4 | |
| D27 | Held | | [Rotation after a restore](bugs/restore-rotation-fails.md) |
| D28 | **Broken** | [A cut-off node serves a revoked reader](bugs/revoked-reader.md) | |
| D29 | Held | | |
| D30 | Held | | |
| D31 | Held | | |
| D32 | **Broken** | On purpose. The deadline is gone, since it [broke B8](bugs/retry-exemptions.md). Every wait was needed, and `status` named its sites | |
| D33 | Held in part | Only the logged thresholds, and one confirmation for each round. No coordinator lied | |
| D34 | Held | In the timetables, with the hospital as the unit | [Epsilon after a restore](bugs/restore-understates-epsilon.md); [long native calls](bugs/long-native-calls.md) |
| D35 | Held in part | No honest site was convicted. No site was hostile | [A hidden boost](bugs/hidden-boost.md); [poison in noise](bugs/poison-in-noise.md) |
| D36 | Held | In the timetables | [Other studies' names](bugs/study-names.md) |
| D37 | **Broken** | As D24 | |
| D38 | Held in part | As B16, and frozen and local tensors | [A lone metric](bugs/lone-metric.md); [counts from a census](bugs/census-counts.md) |
| D39 | Held in part | Approval, reading the kit and the state folder, and erasing the upload. No hospital had a policy | [A hostile trainer](bugs/trainer-escapes.md) |
| D40 | Held in part | Huge and unsigned orders, spare and revoked kits, and 30 s of noise | [A stranger's flood](bugs/stranger-flood.md); [silent sockets](bugs/silent-sockets.md) |
| D41 | Held in part | Folders, kits and a backup of 0.2.0, in mid-round. Its messages are turned away on purpose | |

### What the fourth check added

Twenty new episodes play the requests and faults behind the reviews' findings, and the promises that had not been checked. These twelve of them break a promise on release 0.2.0:
`wrong-folder`, `backup-of-an-empty-cluster`, `missing-logs`, `revoked-after-acceptance`, `broken-validation`, `missing-validation`, `restored-site`, `failing-site`, `late-answer`, `hostile-operator`, `hostile-spare-kit` and `retry-with-a-waiver`.
All but the last now pass. [Some earlier episodes took a new form](changed-tests.md#the-episodes-of-the-promise-check).

The timetable's checker no longer excuses a healthy site that was left out, whatever failed nearby, and it checks the first round too. It holds each refusal's reason against the log, also for the revoked site.
It knows the exact time of each outage, and requires that nothing which began within it was confirmed within it.

Spoiling the records showed that the rules can fail: each of the episodes' 61 rules noticed its spoiled record, and so did the timetable's rules in all 34 cases.
The check still has no hostile agent, lying coordinator, aggregator, real trainer or second machine.

## The fifth check

The fifth check repeats the fourth on the last fixes for release 0.3.0, against the same frozen list. Again it was made by someone who had written none of the system.

**On commit `64f3fcc7`, 11 of the 61 promises were broken, 42 held, and 8 held as far as a record shows.** The fourth check had found 17 broken, and release 0.2.0 broke 26.
No step was wrong, and no run lost or changed a saved version unless every disk was destroyed. The broken promises have these causes:

- [Every copy of the newest versions is lost](bugs/every-copy-lost.md), and a backup is restored: B6, B7, B13 and R3.
- [A replica loses power while another is gone](bugs/power-loss-with-one-gone.md), and the study waits for an operator: B15, R1 and D16.
- [A small study waits for the root's waiver](bugs/retry-waits-for-root.md), which then gives up a site's update: B8, B15, D16 and D32.
- [An honest site with many records sits out a round](bugs/heavy-site-sits-out.md) after rounds whose weights were lopsided: R1 and D15. This check found it.
- Release 0.3.0 does not talk to 0.2.0: D41. That was already so in the fourth check, which counted the promise as held in part.

### The runs of the fifth check

Every node was a process of its own, from a release build, on one machine that often had several times more work than cores. Each seed ran once. The timetables had disk images.

| Commit | Run | Seed | Faults of nodes | Versions | Receipts | Result |
|---|---|---|---|---|---|---|
| `ef790b3e` | 60 episodes | 5004 | 294 kills, 91 freezes (some only for a snapshot), 4 cuts, 59 empty disks and 38 old ones | 1,797 | 11,471 | 50 episodes broke no rule |
| `ef790b3e` | A timetable with three replicas | 5004 | 34, and 68 of agents | 463 | 6,175 | Every rule held |
| `ef790b3e` | The same with five replicas | 5004 | 34, and 68 of agents | 466 | 6,222 | Every rule held |
| `a86bc87f` | 60 episodes | 5006 | 276 kills, 92 freezes, 4 cuts, 79 empty disks and 22 old ones | 1,832 | 11,675 | The same 50, less `upgrade`, which now has the rule for D41 |
| **`64f3fcc7`** | 60 episodes | 5007 | 246 kills, 120 freezes, 5 cuts, 63 empty disks and 26 old ones | 1,749 | 11,036 | The same 49 |
| `64f3fcc7` | A timetable with three replicas | 5008 | 33, and 61 of agents | 382 | 5,131 | Every rule held |
| `64f3fcc7` | The same with five replicas | 5009 | 33, and 67 of agents | 406 | 5,410 | Every rule held |

Seeds 5001 to 5003 ran single episodes on a debug build while two new ones were being written. The rule for D41 came after the runs on `ef790b3e`, so `upgrade` ran once more there, with seed 5005. None of these runs broke another promise.

An earlier pass, on `571845cb` with seeds 4001 to 4005, left no records. Besides the first three causes above, it met bugs that have since been fixed and did not show again:
a revoked auditor's export, [punctual sites that were left out](bugs/punctual-site-left-out.md), [a hung trainer](bugs/hung-trainer.md), [a slow start](bugs/slow-trainer-start.md), [a reboot without a trainer](bugs/reboot-waits-for-trainer.md), and an earlier state folder that a trainer could read.

### The verdicts of the fifth check

*Held* means that no record broke the promise. It does not mean that the promise is true. The last column has the open bugs that break it or limit it, and the check plays only those that are listed above.

| Promise | Verdict | Why, or how far | Open bugs |
|---|---|---|---|
| B1 | Held | | |
| B2 | Held | | |
| B3 | Held | | |
| B4 | Held | | [Copies of removed nodes](bugs/copies-of-removed-nodes.md); [a proof after `--trust-disk`](bugs/forced-start-leaves-a-proof.md) |
| B5 | Held | | |
| B6 | **Broken** | After the loss of every disk, a restore of a backup withdraws what came after it. No number named two models | [Every copy lost](bugs/every-copy-lost.md) |
| B7 | **Broken** | As B6 | [Copies of removed nodes](bugs/copies-of-removed-nodes.md); [every copy lost](bugs/every-copy-lost.md); [a proof after `--trust-disk`](bugs/forced-start-leaves-a-proof.md) |
| B8 | **Broken** | Only by the root's waiver, which exposes the site that it names. We recovered that update. No episode exposed a site without one | [One large update](bugs/large-update-shows.md); [a restored site](bugs/restored-site-forgets.md); [a retry shows a changed record](bugs/retry-shows-records.md); [the wait for a waiver](bugs/retry-waits-for-root.md); [sums can be subtracted](bugs/sums-subtract.md); [values that one site moved](bugs/values-show-in-sum.md) |
| B9 | Held | | |
| B10 | Held | | |
| B11 | Held | Revocations were repeated after a restore, as the guide says | |
| B12 | Held | Also for all five uploads whose sender hung up | |
| B13 | **Broken** | As B6 | [Every copy lost](bugs/every-copy-lost.md); [a lying replica](bugs/lying-replica.md) |
| B14 | Held | | |
| B15 | **Broken** | A study waits for an operator after a loss of power with one replica or its disk gone. A small study waits for the root where every way on would expose a site | [Colluders in a study with noise](bugs/colluders-stop-noised-study.md); [fixed bounds](bugs/fixed-bounds-wait.md); [a power loss with one replica gone](bugs/power-loss-with-one-gone.md); [the wait for a waiver](bugs/retry-waits-for-root.md); [a suspect without its state](bugs/suspect-without-state.md); [crashes beside a lost disk](bugs/crashes-beside-a-lost-disk.md) |
| B16 | Held in part | A planted record and the latest updates were on no node's disk, log or metrics. The wire was not read | [A retry shows a changed record](bugs/retry-shows-records.md); [sums can be subtracted](bugs/sums-subtract.md); [a telling withdrawal](bugs/telling-withdrawal.md) |
| R1 | **Broken** | The waits after a loss of power, as in B15. Also as D15 | [A heavy site sits out](bugs/heavy-site-sits-out.md); [a power loss with one replica gone](bugs/power-loss-with-one-gone.md); [crashes beside a lost disk](bugs/crashes-beside-a-lost-disk.md) |
| R2 | Held | | [Copies of removed nodes](bugs/copies-of-removed-nodes.md); [a proof after `--trust-disk`](bugs/forced-start-leaves-a-proof.md) |
| R3 | **Broken** | As B6 | [Copies of removed nodes](bugs/copies-of-removed-nodes.md); [every copy lost](bugs/every-copy-lost.md); [a proof after `--trust-disk`](bugs/forced-start-leaves-a-proof.md); [logs damaged in different records](bugs/logs-damaged-in-different-records.md) |
| R4 | Held | Through a rotted, hung or lost store of the archive. The loss of every disk is under R3 | [Every copy lost](bugs/every-copy-lost.md); [logs damaged in different records](bugs/logs-damaged-in-different-records.md) |
| D1 | Held | The worst error was 6.1e-5 | [A forged cut](bugs/forged-cut.md); [a hidden boost](bugs/hidden-boost.md); [tiny steps](bugs/tiny-steps.md) |
| D2 | Held | | [Ties that go unnoticed](bugs/ties-unnoticed.md) |
| D3 | Held | | |
| D4 | Held | | [A proof after `--trust-disk`](bugs/forced-start-leaves-a-proof.md) |
| D5 | Held | | |
| D6 | Held | Also when both aggregators and one replica lost their disks together | |
| D7 | Held | | |
| D8 | Held | Also across two restores of one backup | |
| D9 | Held | Apart from a restore, which is under B6 | |
| D10 | Held | Reasons that rest on a request's bytes were checked only where an episode sent them | |
| D11 | Held | | |
| D12 | Held | | |
| D13 | Held | In the timetables | [Logs damaged in different records](bugs/logs-damaged-in-different-records.md) |
| D14 | Held | | |
| D15 | **Broken** | Once in 20,052 cases, in the episode `heavy-sites`. No failure of a node cost a healthy site its round | [A heavy site sits out](bugs/heavy-site-sits-out.md) |
| D16 | **Broken** | As B15. The cluster also waits when two of three disks are lost, one empty and one old | [Fixed bounds](bugs/fixed-bounds-wait.md); [a power loss with one replica gone](bugs/power-loss-with-one-gone.md); [the wait for a waiver](bugs/retry-waits-for-root.md); [a suspect without its state](bugs/suspect-without-state.md); [crashes beside a lost disk](bugs/crashes-beside-a-lost-disk.md) |
| D17 | Held | With boxes of 3 s, also under a new leader, and when the quorum needed the hung trainer. The check allows 3 s for carrying out the decision | [More than ten boxes](bugs/more-than-ten-boxes.md) |
| D18 | Held | Also with a trainer that needed 65 s to start, or could not start after a reboot | [A hostile trainer](bugs/trainer-escapes.md) |
| D19 | Held in part | Slow links between nodes. No slow disk or slow upload | [Needless elections](bugs/needless-elections.md) |
| D20 | Held | One replica was a day ahead, and then a day behind | |
| D21 | Held | | [Copies of removed nodes](bugs/copies-of-removed-nodes.md) |
| D22 | Held in part | Rolling restarts, and an upgrade that was undone in mid-round. The upgrade from 0.2.0 cannot be a rolling one: see D41 | |
| D23 | Held | | |
| D24 | Held | | |
| D25 | Held | | |
| D26 | Held | | [A lost version blocks the archive](bugs/lost-version-blocks-archive.md) |
| D27 | Held | | [A thief after a rotation](bugs/thief-after-rotation.md) |
| D28 | Held | | [Status at a cut-off node](bugs/revoked-staff.md) |
| D29 | Held | | |
| D30 | Held | | |
| D31 | Held | | |
| D32 | **Broken** | On purpose. The deadline is gone, since it broke B8. Every wait was needed, and `status` named its sites | [The wait for a waiver](bugs/retry-waits-for-root.md) |
| D33 | Held in part | Only the logged thresholds, and one confirmation for each round. No coordinator lied | [A restored site](bugs/restored-site-forgets.md); [a telling withdrawal](bugs/telling-withdrawal.md) |
| D34 | Held | In the timetables, with the hospital as the unit | [Poison in noise](bugs/poison-in-noise.md); [a bound on the number of patients](bugs/refusal-shows-patient-count.md); [a restored site](bugs/restored-site-forgets.md) |
| D35 | Held in part | No honest site was convicted. No site was hostile | [Colluders in a study with noise](bugs/colluders-stop-noised-study.md); [fixed bounds](bugs/fixed-bounds-wait.md); [a forged cut](bugs/forged-cut.md); [a hidden boost](bugs/hidden-boost.md); [a lying replica](bugs/lying-replica.md); [ordinary poison](bugs/ordinary-poison.md); [poison in noise](bugs/poison-in-noise.md); [repeats on purpose](bugs/repeats-on-purpose.md) |
| D36 | Held | | |
| D37 | Held | | |
| D38 | Held in part | As B16, and frozen and local tensors | [A bound on the number of patients](bugs/refusal-shows-patient-count.md); [size classes](bugs/size-classes.md); [values that one site moved](bugs/values-show-in-sum.md) |
| D39 | Held in part | Approval, reading the kit and a present or earlier state folder, and erasing the upload. No hospital had a policy | [A hostile trainer](bugs/trainer-escapes.md) |
| D40 | Held in part | Huge and unsigned orders, spare and revoked kits, noise, strangers' requests and silent sockets | [A lying replica](bugs/lying-replica.md); [needless elections](bugs/needless-elections.md) |
| D41 | **Broken** | On purpose. Release 0.3.0 turns away the messages of 0.2.0, which is [a cost of the fixes](cost-of-the-fixes.md#compatibility). It read that release's folders and kits in mid-round | |

### What the fifth check added

There are 17 more episodes than in the fourth check. They play losses of power and clean reboots with a replica gone, an empty folder beside an old disk, lost aggregators, two restores of one backup, a failing archive, strangers, a revoked auditor, an upgrade that is undone,
sums that would show one site, going back after a site has left, trainers that start slowly or not at all, and a renamed state folder. [Some rules took a new form](changed-tests.md#for-the-fifth-check).

On the last records, each of the episodes' 67 rules noticed its spoiled records, 72 in all, and so did the timetable's rules in all 34 cases.
The check still has no hostile agent, lying coordinator, real trainer or second machine, and it does not read the wire. It does not play `cluster mend-logs`.

## The sixth check

The sixth check repeats the fifth on commit `9dd5e728`, against the same frozen list. It was made by someone who had written none of the system.

**Of the 61 promises, 11 are broken, 42 held, and 8 held as far as a record shows.** They are the same as in the fifth check, but D15 has a new cause.
On that commit no step was wrong, the worst error being 6.1e-5, and no run lost or changed a saved version unless every copy was destroyed.

| Verdict | Promises | Why, or how far |
|---|---|---|
| **Broken** | B6, B7, B13, R3 | [Every disk is lost](bugs/every-copy-lost.md), and restoring a backup withdraws what came after it |
| **Broken** | B15, R1, D16 | [A loss of power with one replica or its disk gone](bugs/power-loss-with-one-gone.md) waits for an operator. For D16, so do two lost disks of three, one empty and one old |
| **Broken** | B8, D32, and B15 and D16 again | [A small study waits for the root's waiver](bugs/retry-waits-for-root.md), which exposes the site that it names. No episode exposed a site without one |
| **Broken** | D15, and R1 again | [An honest site was suspended for one round](bugs/slow-proof-suspends.md). That happened once, on `aee1cf2d`, and the rule has not changed since. No healthy site was left out in the 20,501 cases on the final commit |
| **Broken** | D41 | Release 0.3.0 turns away the messages of 0.2.0, on purpose. It read that release's folders and kits |
| Held in part | B16, D19, D22, D33, D35, D38, D39, D40 | As far as in [the fifth check](#the-verdicts-of-the-fifth-check). For D35, the suspended site was not convicted |
| Held | B1 to B5, B9 to B12, B14, R2, R4, D1 to D14, D17, D18, D20, D21, D23 to D31, D34, D36, D37 | D34 only in the timetables, with the hospital as the unit |

*Held* means only that no record broke the promise. [The known issues](../README.md#known-issues) break more of them, in ways that the check does not play.

### The runs of the sixth check

Every node was a process of its own, from a release build, on one machine that had up to seven times more work than cores. Each seed ran once. The timetables had disk images.

| Commit | Run | Seed | Faults of nodes | Versions | Result |
|---|---|---|---|---|---|
| `597bb0ee` | 60 episodes | 6001 | 243 kills, 109 freezes, 6 cuts, 59 empty disks and 27 old ones | 1,797 | 49 broke no rule, as in the fifth check |
| `597bb0ee` | Timetables with three and five replicas | 6001 | 33 each | 418 and 402 | Every rule held |
| `aee1cf2d` | 63 episodes | 6009 | 310 kills, 114 freezes, 6 cuts, 64 empty disks and 21 old ones | 1,746 | 53 broke no rule. `heavy-sites` now held |
| `aee1cf2d` | A timetable with three replicas | 6009 | 33 | 453 | Every rule held |
| `aee1cf2d` | The same with five replicas | 6009 | 31 | 347 | The suspended site. Three studies also missed the limit for their first version, because the driver started them after 37 s |
| **`9dd5e728`** | 64 episodes | 6012 | 321 kills, 115 freezes, 5 cuts, 59 empty disks and 27 old ones | 1,794 | 54 broke no rule |
| `9dd5e728` | Timetables with three and five replicas | 6013 and 6015 | 34 and 33 | 457 and 345 | Every rule held |

On the last records, the episodes' 68 rules noticed all 74 spoiled records, and the timetable's rules all 34. The other seeds from 6002 to 6011 ran the attacks below, or some episodes on builds in between, and broke nothing that is not named here.

### What the sixth check added

There are four new episodes, and all of them hold on the final commit.

- `damaged-logs` and `damaged-logs-in-every-file` flip a bit or erase a page in a different record of each log, also beside a replica that lags. On `597bb0ee`, [two of the first one's four cases](bugs/logs-damaged-in-different-records.md) could not be mended.
- `old-log-file` puts one file of the log back in time on two replicas. On `aee1cf2d` it lost two versions, as another review had found just before.
- `archive-past-a-lost-version` destroys every copy of one version. On `597bb0ee`, [archiving stopped there](bugs/lost-version-blocks-archive.md). The nodes must serve nothing for that version, and every other one as before.

Some earlier fixes were also attacked with real processes, on `597bb0ee`:

| Fix | Result |
|---|---|
| [A restored cluster frees a model](bugs/restored-cluster-frees-a-model.md) | **Broken in three of seven ways,** each of which gave a site's exact update: a surviving disk that lagged, a root whose clock was ahead, and a second cluster. Sites now never free a model, and they refused in all seven |
| [`doctor` removes a patient](bugs/doctor-cannot-remove-a-patient.md) | It failed a sound trainer if `PATH` had no shell, or if a variable's name had a dot. Both pass since the shell was taken out |
| [A refused tie sends noise](bugs/refused-tie-sends-noise.md) | Held under three optimizers. The copies [still drift](bugs/ties-unnoticed.md) |
| [Deadlines under new leaders](bugs/deadlines-restart.md), and [a hung validation](bugs/first-validation-hangs.md) | Held with the leader killed every 0.5 to 4 s, and with a command that hung on two replicas or was slow on all. The waits for a lost batch and for shares were not attacked |
| [A snapshot blocks a vote](bugs/snapshot-blocks-vote.md) (R8) | Its test passed, and the study went on within 3 s after each of ten leaders died as a replica was catching up. We did not confirm that any died during an installation |
| [Frozen nodes cost sites their round](bugs/punctual-site-left-out.md) (P11) | Its two episodes held on all three commits |

The check still has no hostile agent, lying coordinator, real trainer or second machine, and it does not read the wire. Its updates are all of one ordinary size, so it does not test tiny steps or the clipping of outliers. Its torn writes tear only the first of the log's two files.

## The seventh check

The seventh check repeats the sixth on the final code, commit `cde4e625`, against the same frozen list. It was made by someone who had written none of the system.

**Of the 61 promises, 11 are broken, 42 held, and 8 held as far as a record shows.** They are the same as in the sixth check. The slow proof no longer breaks D15, but a heavy site does, and one stall is newly known.
No step was wrong, the worst error being 6.1e-5, and no run lost or changed a saved version unless every copy was destroyed.

| Verdict | Promises | Why, or how far |
|---|---|---|
| **Broken** | B6, B7, B13, R3 | [Every disk is lost](bugs/every-copy-lost.md), and restoring a backup withdraws what came after it |
| **Broken** | B15, R1, D16 | [A loss of power with one replica or its disk gone](bugs/power-loss-with-one-gone.md) waits for an operator. For D16, so do two lost disks of three, one empty and one old. [Some partial partitions among five replicas](bugs/three-late-replicas.md) stop a study until they heal |
| **Broken** | B8, D32, and B15 and D16 again | [A small study waits for the root's waiver](bugs/retry-waits-for-root.md), which exposes the site that it names. No episode exposed a site without one |
| **Broken** | D15, and R1 again | [A punctual site that outweighs all the others](bugs/heavy-site-sits-out.md) was left out of four versions. That is on purpose, since the sum would show its update. No other healthy site was left out in 20,384 cases |
| **Broken** | D41 | Release 0.3.0 turns away the messages of 0.2.0, [on purpose](cost-of-the-fixes.md#compatibility). It read that release's folders and kits |
| Held in part | B16, D19, D22, D33, D35, D38, D39, D40 | As far as in [the fifth check](#the-verdicts-of-the-fifth-check). For D35, no honest site was convicted or suspended |
| Held | B1 to B5, B9 to B12, B14, R2, R4, D1 to D14, D17, D18, D20, D21, D23 to D31, D34, D36, D37 | D34 only in the timetables, with the hospital as the unit |

*Held* means only that no record broke the promise. [The known issues](../README.md#known-issues) break more of them, in ways that the check does not play.

### The runs of the seventh check

Every node was a process of its own, from a release build unless the table says otherwise. The machine had up to eight times more work than cores. No run was repeated to make it pass. The timetables had disk images.

| Commit | Run | Seed | Faults of nodes | Versions | Result |
|---|---|---|---|---|---|
| `97c8a4f9` | The 64 episodes of the sixth check | 7001 | 314 kills, 98 freezes, 5 cuts, 68 empty disks and 37 old ones | 1,869 | 54 broke no rule, as before |
| `97c8a4f9` | Seven new episodes | 7003 and 7005 | 31 kills, 7 partial partitions and 1 empty disk | 131 | Four broke no rule. The others are the heavy site and the two one-way partitions |
| `97c8a4f9` | Random sets of cut links, each of which left a majority whole | 7004 | 30 sets, and 13 of links that carry only small packets | 399 | Three sets of cuts stalled the study, and the one among three replicas also stalled a study with sites to spare (seed 7006). [That is fixed](bugs/leader-nobody-can-call.md) |
| A debug build with that fix | The same, with the leader outside that majority | 7007 and 7107 | 18 sets among three replicas, and 26 among five | 448 | [One set among five](bugs/three-late-replicas.md) stalled the study |
| **`cde4e625`** | 72 episodes | 7011, and 7012 for the newest | 361 kills, 98 freezes, 6 cuts, 8 partial partitions, 55 empty disks and 34 old ones | 1,968 | 60 broke no rule |
| `cde4e625` | Timetables with three and five replicas | 7013 and 7015 | 34 each | 379 and 321 | Every rule held |

On the last records, the episodes' 68 rules noticed all 74 spoiled records, and the timetable's rules all 34. The random sets of cuts came from a script that was not kept, and the last three episodes below replay what they found.

### What the seventh check added

There are eight new episodes. The first five were also run on a build from before their fixes, with seed 7002. The last three also stall release 0.2.0.

| Episode | What it plays | Before the fix | On `cde4e625` |
|---|---|---|---|
| `slow-proof` | A punctual agent is starved of processor time for 22 s during a spot check, once while the leader dies | [Both such sites were suspended](bugs/slow-proof-suspends.md), and missed 32 rounds in all | Held |
| `heavy-among-light` | One heavy site is left beside a quorum of light ones, and the leader dies | [Four receipts were voided](bugs/heavy-site-sits-out.md) | None is voided, but the site is still left out |
| `lost-snapshots` | Two replicas lose their snapshots, and the third has an earlier or a later one | [Neither case was wholly mended](bugs/logs-damaged-in-different-records.md) | Held |
| `old-file-beside-a-damaged-one` | On two replicas one file of the log is old, and the other has lost a record or its first page | Three versions were lost | Held in all four cases |
| `partial-partitions` | Five ways to break some links among five replicas, with a quorum that needs every site | Two of them stalled: [late followers](bugs/late-nodes-excuse-each-other.md) and [a link for small packets](bugs/copies-over-a-bad-link.md) | Held |
| `one-way-partition-of-three`, `one-way-partition-of-five` | The leader can call a majority, but has whole links with too few | [Both stalled](bugs/leader-nobody-can-call.md) | Held |
| `leader-with-a-lone-follower` | Two followers of five are cut off from the leader, and a third from the other followers. These cuts go both ways | | [It stalls](bugs/three-late-replicas.md) |

Two rules became stricter: in a study with light sites, a `left_out` line no longer excuses a voided receipt. None was loosened.

The check still has no hostile agent, lying coordinator, real trainer or second machine, and it does not read the wire. Its updates are all of one ordinary size, so it does not test tiny steps, tied weights or the clipping of outliers.
It does not play a sector that cannot be read, or [mending across a forced start](bugs/mending-across-a-forced-start.md).

## The eighth check

The eighth check is the first of release 0.4.0, before its uploads are proven. Its final code is commit `3ffe6de7`. It adds [17 promises](../bench/promises/PROMISES.md#added-with-release-040) to the frozen 61.
Its maker had written none of the system, but then wrote the three fixes below, which a second review has since read and found safe.

**Of the 61 promises, 9 are broken, 44 held, and 8 held as far as a record shows. None that held in the seventh check is broken.** No step was wrong, the worst error being 6.1e-5, and no run lost or changed a saved version unless every copy was destroyed.

| Verdict | Promises | Why, or how far |
|---|---|---|
| **Broken** | B6, B7, B8, B13, B15, R1, R3, D16, D32 | For the same causes as in [the seventh check](#the-seventh-check), less the heavy site. Ten episodes show them |
| Newly held | D15 | The heavy site is now counted. No healthy site was left out in the episodes' 12,783 cases |
| Newly held | D41 | Only because it no longer covers old messages. Stored data opened whole, as before |
| Held in part | B16, D19, D22, D33, D35, D38, D39, D40 | As before. D22 no longer covers upgrades |
| Held | The other 42 | D1 now has two exceptions, which are N7 and N16 |
| Held in episodes | N1, N2, N6, N16, N17 | N1's budgets only in one run by hand, and N2 only for folders |
| Held by hand, with no fault of nodes | N3 to N5, N7 to N13 | N12 only for `WARDROUND_PROXY`, since `HTTPS_PROXY` does not apply on loopback |
| Played in part | N14, N15 | Neither a forced start before a mending nor an overtaken upload was played |

### What the eighth check found

| Fault | How it showed | The fix |
|---|---|---|
| **A restored study of unequal hospitals stalled.** This came with [the cap on weights](weight-cap.md) | Eight healthy sites went back some versions, and no round began in 180 s. The search for an allowed set took the first sites of each group, as if they were alike, but the rule now weighs them | It tries other picks too: all of them for up to nine sites, and otherwise 17 that leave out sites of neighbouring weights. So a larger study can still miss an allowed set |
| A repeated step lost rounds | With the stall mended, 3 of 22 rounds were aborted as `one_site_outweighs`. The leader closed once no larger set could come, although only a lopsided one was at hand | It also waits for a site that makes a balanced set possible. No round was then aborted. Release 0.3.0 aborted 19 of 38, and five of its six repeated sums had a lopsided difference |
| A census logged one patient | A flag that was coded 1 and 2 had a count of 400 and a mean of 1.0025. Coded 0 and 1, it was hidden | A feature of 1 and 2, or of -1 and 1, counts as a rate. Other codes, and such a flag reported as a mean, still show |
| The check itself had stopped reaching some guards | Its courier spoke protocol 7, which the nodes turn away, and any answer but 200 passed for a refused attack | It speaks protocol 8, and a rule notices that answer |

### The runs of the eighth check

Every node was a process of its own, from an optimized debug build. The machine had up to nine times more work than cores. An episode that failed was played again only after a fix, with the same seed. The timetables had disk images.

| Commit | Run | Seed | Faults of nodes | Versions | Result |
|---|---|---|---|---|---|
| `e3e24627` | The 70 earlier episodes | 8001 | 316 kills, 100 freezes, 5 cuts, 8 partial partitions, 62 empty disks and 26 old ones | 2,034 | 59 broke no rule. The other 11 are those of the seventh check |
| `e3e24627` | Four migrations, and `one-damaged-file-left` | 8002 and 8003 | 63 kills, 27 freezes, 8 empty disks and 4 old ones | 326 | Every rule held |
| `e3e24627`, `4844b105` | Timetables with three and five replicas | 8004 and 8005 | 34 each | 409 and 296 | Every rule held |
| The cap on weights, as in `42e236c1` | 78 episodes | 8007 and 8008 | 401 kills, 128 freezes, 4 cuts, 8 partial partitions, 69 empty disks and 45 old ones | 2,239 | 67 broke no rule. One showed the stall |
| **`3ffe6de7`** | 79 episodes | 8009 | 416 kills, 144 freezes, 5 cuts, 8 partial partitions, 76 empty disks and 37 old ones | 2,235 | 69 broke no rule |
| `3ffe6de7` | A timetable with three replicas | 8010 | 34 | 530 | Every rule held |
| `f0c9f646`, which adds [a longer wait for keys](overloaded-suite.md) | The five episodes of unequal hospitals, played by that fix's author | 8011 | 26 kills, 13 freezes, 5 empty disks and 1 old one | 120 | Every rule held |

On the last records, the episodes' 71 rules noticed all 78 spoiled records, once a new one had been corrected to lower the cap in the retry and not before it. On the first timetable's record, its rules noticed all 34.

### What the eighth check added

- **Five migrations.** A cluster of release 0.3.0 trains amid faults, and then crashes in mid-round. The cases are a replica that missed versions, a revocation and a new key; five replicas whose leader's disk is gone; an opened sum whose site is slow to upgrade; an old backup; and an old charter that needs a permit for its cap. `wardround migrate` is killed again and again until it finishes.
- **Three episodes with unequal hospitals,** which meet a power cut, lost sums and `study restore`.
- **`one-damaged-file-left`,** in which every log loses one file, and two pages of the other.

The findings of the reviews of 0.3.0 were also tried again, by their own reproductions and with variants. These scripts were not kept.

| Findings | Variants | Result |
|---|---|---|
| False ties, shards, and studies too large to save | Five kinds of mapping, eight layouts of shards, and sizes on both sides of the limit | Right, except that a shard passes if neither its name nor its index's has the usual form |
| Ranks and launchers | Under `torchrun`, ranks that are late, die, differ or do not loop. Forks, threads, noisy pipes, an empty environment, and the old Python package | Every model that was checked was within 1e-7, and no script trained alone |
| Renewals | Other options, an edited `cluster.toml`, and a site that 0.3.0 admitted | Right. Admitting a request file of 0.3.0 again drops the region, and the command says "in no region" |
| Misnamed policies, and unreadable proxies | 21 names and contents, and six addresses | Right, except for a policy in a subfolder, or in UTF-16 under an unrelated name. `approve` then finds no rules |
| Unequal hospitals | A giant that starts late, two giants, few invitations, and balancing sites that fail | Every site that trained was counted, and the others were named |
| Small counts, and one site's sum | The real census, tables, complements and coded flags | The census's least shown cell was 5. The coded flags are above |
| Negative variances, and what `study restore` says | FedAdam | Right |

The check still has no patched agent, lying coordinator, model of many chunks, real trainer or second machine, and it does not read the wire. It did not migrate from 0.2.0, and ran no fresh seeds of the deterministic simulation or fresh worlds of the simulator.

## The ninth check

The ninth check is the first with proven uploads, the new encoding, the store of chunks and milestones. Its final code is commit `24765190`. It adds [11 promises](../bench/promises/PROMISES.md#added-with-proven-uploads), N18 to N28.
Its maker had written none of the system, but then wrote the two fixes below. This check has had no second reader for those, or for its changed tests.

**Of the 61 frozen promises, 11 are broken, 42 held, and 8 held as far as a record shows.** Nine are those of the eighth check. The other two, D7 and D15, break by rules that release 0.3.0 has too.
No step was wrong, no honest site was convicted or suspended, and no run lost or changed a saved version unless every copy was destroyed.

| Verdict | Promises | Why, or how far |
|---|---|---|
| **Broken** | B6, B7, B8, B13, B15, R1, R3, D16, D32 | For the same causes as in [the eighth check](#the-eighth-check). Ten episodes show them, as then |
| **Broken** | D15 | [An honest neighbour of two silent cheats is benched](bugs/honest-neighbour-benched.md). Only `false-words` and `slow-proof` show it |
| **Broken** | D7 | [The cut links that stall five replicas](bugs/three-late-replicas.md) also abort rounds, if they strike before the deals. Release 0.3.0 aborted three rounds under the same cuts |
| Held in part | B16, D19, D22, D33, D35, D38, D39, D40 | As before. D35's second half has now been played, for false proofs and false words |
| Held | The other 42 | D34 only in the timetables |
| Held in episodes | N1, N2, N6, N16 to N18, N21, N23 to N26 | N2 and N26 only after the fixes below. N2 only for a node of this release |
| Held in part | N19, N20, N22 | No episode boosts an update, answers an inquest falsely or makes a plan misfit |
| Not played again | N3 to N5, N7 to N15 | The eighth check tried most of these by hand |
| Not played | N27, N28 | No episode flips a bit in a node's memory, or measures transfers and memory |

### What the ninth check found

| Fault | How it showed | What was done |
|---|---|---|
| **A renewal left most hospitals out, and said nothing.** | In `sites-in-bulk`, `alliance renew` renewed 6 of 26 sites. It works from `roster list --json`, which had only the members of the latest study. The others' memberships would have ended | The list has every site. `test_many_hospitals.py` has the test, which failed first |
| A node changed a folder that it refused | In one `migration`, the old folder's hashes differed after the new node had refused it. Opening a folder deleted its unfinished files before the format was read. We reproduced that by hand, on release 0.3.0 too, but the record does not name the file | A node now reads the format first. `test_migration.py` has the test, which failed first. Release 0.3.0 still tidies a new folder |
| An honest site sat out seven rounds | Two cheats stayed silent, and their common neighbour got two strikes | It is [an open bug](bugs/honest-neighbour-benched.md). Both episodes still fail for it |
| Rounds were aborted as `too_few_deals` | In `leader-with-a-lone-follower`, the round under way happened to finish, so the stall met the next one's deals | We first suspected the new code. A script that cut the same links between two rounds showed the same on release 0.3.0 |

Four first failures were faults of the new episodes, and each was played again with the same seed once it was mended. The damage missed the frozen base, since a node stores the tensors in another order than the first file has them.
A copy of a disk filled the holes of its models. The switch delivered a killed agent's honest offer before the forged one. And a rescue did not wait for a node to have its newest file, which the runbook warns of. One new rule also misread the field `offence`, and `sites-in-bulk` expected a stale roster to renew the other sites, although the guide asks for a fresh one.

### What the ninth check added

| Episode | What it plays |
|---|---|
| `chunks-at-the-upload-peak`, `chunks-during-the-save` | A model of 37 chunks, 30 of them frozen, under FedAdam. A leader, a follower or all replicas die at that moment, with a lost disk or a power cut. Twice, each replica's base is first damaged in another chunk |
| `chunks-in-a-backup` | Such damage, and then the archive, a backup and its restore |
| `false-proofs`, `false-words` | A patched agent, which is a real one whose upload is changed and signed again with its own kit. Nodes die as it is convicted, or as the inquest opens |
| `reboot-before-the-trailer` | A site is killed once its words have left, before its proof is on its disk and then just after |
| `migration-to-chunks-and-proofs` | A study of release 0.3.0 with a frozen base loses power, is migrated amid kills, and then meets a false proof and damage |
| `old-logs-and-milestones` | Two unmounted volumes beside a lagging replica, and three old copies |
| `sites-in-bulk` | Twenty admissions at once, and renewals from a stale and a fresh roster, while leaders die |

### Changed tests

| Old | New | Why |
|---|---|---|
| `slow-proof` starved a site during a spot check, and waited for the inquest to close. | It starves the site in the same way during an inquest into false words, and waits for that site's answer. | There are no spot checks. An inquest into a silent cheat stays open. |
| `rounds.nobody_convicted` allowed no conviction or suspension. | It allows them only for a site that the record shows to have signed something false by then. | No earlier episode has a cheat, so the rule is the same for all of them. |
| `kept.no_abort` | It also allows the reason `garbage`, in just the round that has recorded false words. | The same. |
| A courier sent the words alone, and named protocols 7 and 8. | It sends the words and the agent's trailer, and names protocol 8. | A body now has both. It still holds back only the last byte. |
| `archive-past-a-lost-version` kept a sound copy with `cp`. | It uses `model rescue`. | The runbook says so. |
| Old disks were plain copies. | They keep their holes. | The guide asks for that. |

### The runs of the ninth check

Every node was a process of its own, from an optimized debug build. The machine had up to ten times more work than cores, and no failure was due to that. No episode that broke a rule was played again with its seed, unless the product or the episode had been mended.

| Commit | Run | Seed | Faults of nodes | Versions | Result |
|---|---|---|---|---|---|
| `af0acfe2` | The 74 episodes that needed no change | 9001 | 369 kills, 162 freezes, 3 cuts, 8 partial partitions, 90 empty disks and 22 old ones | 2,078 | 64 broke no rule. The worst error of a step was 5.6e-5 |
| `af0acfe2`, and the fix for `sites-in-bulk` | The nine new episodes, and five ported ones | 9002 | 78 kills, 23 freezes, 2 cuts, 14 empty disks and 7 old ones | 257 | 12 broke no rule. The worst error was 8.1e-4, in narrow words, where a step may use all of its precision |
| With that fix | A timetable with three replicas, on disk images | 9003 | 34, with 7 power cuts and 4 full disks | 354 | Every rule held |
| `822175bd` | Those 14 episodes, and 12 old ones | 9004 | 199 kills, 71 freezes, 2 cuts, 54 empty disks and 17 old ones | 756 | 24 broke no rule. Two were started again, since another program had one of their ports before the study began |
| `822175bd` | A timetable with five replicas | 9005 | 36 | 407 | Every rule held |
| `fd189377`, in which [an intact replica votes at once](returning-replica.md) | 40 episodes, chiefly of disks, saves and migrations | 9006 | 325 kills, 121 freezes, 1 cut, 77 empty disks and 33 old ones | 1,079 | 34 broke no rule. Five broke theirs as before, and `migration` broke N2. It held with the same seed after the fix |
| **`24765190`** | 16 main episodes | 9007 | 145 kills, 47 freezes, 2 cuts, 17 empty disks and 21 old ones | 531 | 15 broke no rule, and `false-words` broke D15 as before |

So only 16 of the 88 episodes, and no timetable, ran on the final code. On the records of seeds 9001 and 9004, the episodes' 80 rules noticed all 90 spoiled records. On the first timetable's record, its rules noticed all 34.

The check still has no lying coordinator, real trainer or second machine. It ran no world of the simulator, and its largest model has 2.4 million values.

## The tenth check

The tenth check is the first with quick rounds, uploads in chunks, versions made in ranges, deletion and named sums. It adds [seven promises](../bench/promises/PROMISES.md#added-with-quick-rounds-ranges-and-named-sums), N29 to N35. Its maker wrote none of the system and none of the fixes.

**Of the 61 frozen promises, 10 are broken, 43 held, and 8 held as far as a record shows.** All ten were broken in the ninth check, for the same causes. No step or named sum was wrong, and no run lost or changed a saved version unless every copy was destroyed.

| Verdict | Promises | Why, or how far |
|---|---|---|
| **Broken** | B6, B7, B8, B13, B15, R1, R3, D15, D16, D32 | As in [the ninth check](#the-ninth-check). Eleven episodes show them |
| Newly held | D7 | No cut links among five replicas stalled or aborted a round |
| Held after a fix | B9, D17 | Only with a spare site. If `quorum` equals `invite`, the documents now let a missing site hold a round for a day, where release 0.3.0 gave up after six boxes or 90 s. No episode has such a study |
| Held in part | B16, D19, D22, D33, D35, D38, D39, D40 | As before |
| Held | The other 40 | D34 only in the timetable |
| Held in episodes | N1, N2, N6, N16 to N18, N21, N23 to N26, N29, N30, N32 to N35 | N34 makes a study wait for one missing site, which is one more way to break B15 |
| Held in part | N19, N20, N22, N31 | Uploads resumed in every run, but N31's rule failed once, as described below |
| Not played | N3 to N5, N7 to N15, N27, N28 | As before |

### What the tenth check found

Release 0.3.0 passes both episodes.

| Fault | How it showed | What was done |
|---|---|---|
| **A quick study did not give up on a hung trainer after ten boxes** (D17) | In `hung-trainer`, a round that needed the site was still open after 15 boxes. The wait required some node to list each batch, and none lists a batch that is in the log. With a larger model the abort came after exactly ten | The wait now ignores such batches |
| **A round that had lost half of its sites was not aborted** (B9) | `too-many-drop` waited 150 s in vain, since `max_wait_s` was a day by default | That is now the default only if `quorum` equals `invite`. The episode is unchanged |

### What the tenth check added

| Episode | What it plays |
|---|---|
| `quick-rounds-of-three`, `quick-rounds-of-five`, `quick-named-sums` | The leader, a follower or all replicas die, lose power or lose a minority's disks. They are struck as a site gets its receipt or a new version, as a file appears, or at random. Their disk images drop all that was not synced |
| `ranges-of-three`, `ranges-of-five`, `ranges-with-named-sums`, `ranges-of-many-sites` | The same under FedAdam, with five sites and 2.2 million values, or twenty and 1.5 million. Every version is then read from each replica's own folder |
| `rolling-restart-in-an-upload` | The node that is receiving one upload of 11.9 MB is restarted three times |
| `deleting` | Two rules delete versions with a shared base amid lost disks. One deleted version has the same file as a kept one |
| `named-sums-without-a-site` | A spare site is away through lost disks and an aborted round |
| `uploads-without-an-offer` | Uploads in one request are damaged, repeated, early, late, falsely proven or from a revoked site |
| `too-many-drop-with-a-short-wait` | The old episode under a signed `max_wait_s` |

When all replicas lose power and a minority their disks, these episodes use `--trust-disk` at once. `power-and-a-lost-disk` still counts the need for that as a broken promise.

### Faults of the tenth check itself

The maker of the eleventh check has since read the first five changes, and found that none loosens a rule. Each episode was played again once it was mended, with the same seed except in the first row.

| What failed | Why | The change |
|---|---|---|
| Three episodes with a courier | The request that the switch held back was now a whole upload, and was accepted first | The switch always drops it |
| Disk images stayed dead after a power cut | Each trainer's mount namespace kept the old file system | A copy of the image is mounted |
| `ranges-of-many-sites` | The checker ignored the signed cap on weights, which seven sites exceeded | Weights stay within it |
| `uploads-without-an-offer` | A repeated upload gets `Wait`, which asks for an offer | The courier then offers it, and must get the same receipt |
| The same, with seed 10011 | One of two sites submitted 20 ms before it was to be held | Both are held between rounds |
| `rolling-restart-in-an-upload`, with seed 10010 | It counted 3.32 MB as sent again, and allowed 3.15 MB. Starting over would cost 15 MB. In a traced run, 2.6 of 3.1 MB were the switch's buffers, which it emptied into the node after the signal | A replacement that left those bytes out and halved the allowance counted 0.43 MB. It could miss a loss as large as what a node keeps of those late bytes, so a second reader refused it as less strict. The rule stands as it was, and can fail |

### The runs of the tenth check

Every node was a process of its own, from an optimized debug build, on a machine with up to 17 times more work than cores.

| Commit | Run | Seeds | Faults of nodes | Versions | Result |
|---|---|---|---|---|---|
| `fd0ac121` | 51 episodes | 10001, 10002 | 299 kills, 99 freezes, 66 empty disks and 25 old ones | 2,241 | 42 broke no rule. Two showed the new faults, four known ones, and three the check's own |
| `753a45e1` | 47 runs | 10002 to 10005 | 343 kills, 63 freezes, 75 empty disks and 15 old ones | 1,808 | 43 broke no rule. Two showed known faults, and two the check's own |
| `84ba0dbe`, with both fixes | 34 runs of 31 episodes | 10010 to 10012 | 303 kills, of which 106 dropped unsynced writes, 33 freezes, 99 empty disks and 3 old ones | 915 | 25 broke no rule. Seven showed known faults, and two the check's own |
| `84ba0dbe` | A timetable with three replicas, on disk images | 10013 | 33, with 9 power cuts and 3 full disks | 449 | Every rule held. The worst error of a step was 8.1e-4 |
| **`32fa46c3`** | Five episodes | 10020 | 32 kills and 7 empty disks | 82 | None broke a rule |

Seven spoiled records were each noticed by the rule that they were meant for. The eighth, for N31, was made from the record that already broke that rule, so it showed nothing.

The check has no lying coordinator, real trainer or second machine, and its largest model has four million values, so no node's memory was short. It played neither `study delete` nor the exact copies of `docs/sums.md`.

## The eleventh check

The eleventh check is that of release 0.4.0. It adds [eight promises](../bench/promises/PROMISES.md#added-with-aggregators-uploads-choosing-a-model-blurring-and-the-hidden-side), N36 to N43. Its maker wrote none of the system and none of the fixes.

**On commit `228019e6`, the runs show 10 of the 61 frozen promises broken. Another 43 held, and 8 held as far as a record shows.** The ten are those of the tenth check, and eleven episodes show them. No step was wrong, and no honest site was convicted.
Five more runs failed, [for reasons that lie in the check](#the-runs-of-the-eleventh-check), and this count leaves those out. It also leaves out [the known issues](../README.md#known-issues) that no episode plays. Those break at least D17, D28, D38 and D40 at full strength.

| Verdict | Promises | Why, or how far |
|---|---|---|
| **Broken** | B6, B7, B13, R3 | A restore from a backup withdraws what followed it |
| **Broken** | B8, D32 | A retry waits for a waiver, which exposes a site |
| **Broken** | B15, R1, D16 | That wait, and replicas that wait for an operator |
| **Broken** | D15 | [An honest neighbour of silent cheats is benched](bugs/honest-neighbour-benched.md) |
| Held in part | B16, D19, D22, D33, D35, D38, D39, D40 | As before |
| Held | The other 43 | D34 now in an episode too |
| Held in episodes | N1, N2, N6, N16 to N18, N21, N23 to N26, N29 to N36, N38 to N42 | N31 under its new rule, and N36 only after [a fix](bugs/frozen-after-its-return.md) |
| Held in part | N19, N20, N22, N37, N43 | No episode has a lying aggregator, or sees a round's side |
| Not played | N3 to N5, N7 to N15, N27, N28 | As before |

### What the eleventh check found

| Fault | How it showed |
|---|---|
| **One frozen node had punctual sites left out** (D15, R1) | In `aggregators-in-uploads`, a site had trained after 0.8 s of a box of 90 s, and the round was sealed without it at 9.6 s. It had chosen its first node again while its poll was still open at another. When that first node froze, the leader took the site for offline. We first suspected the aggregators, but `frozen-after-its-return` loses two sites of ten among plain replicas, and does so on release 0.3.0 too. [It is fixed](bugs/frozen-after-its-return.md) |
| No test forbade an aggregator to take a noised upload | It showed in the second reading of [that change's tests](aggregators-take-uploads.md#changed-tests). The product was right |

### The rewritten promises

We compared `docs/promises.md` with its text at `8c0911a3`.

| What had become weaker | What was done |
|---|---|
| Seven clauses were gone: readers see versions in order, no flipped bit is saved, no node repeats an operator's order, no figure has fewer than three sites, a backup restores, and a change of nodes outlasts its leader and loses no accepted update. | They are back. |
| Any lost batch could abort a round, where only a sealed one could. Any upload could start over, where only one with no file or copy could. | Both conditions are back. |
| "Only a minority ever steps aside" was gone, since it no longer held. | [The behaviour is back](sickness-rules.md), and so is the sentence. |
| An aggregator's kit could "change no sum", and now no *saved* sum. | **This is weaker than release 0.3.0.** It can spoil one round of each study, as the threat model says. |
| Nothing says that an agent logs each change of settings, or that only a site's staff learn which tensor exceeded `max_abs_update`. | They are still missing from that page. |
| The page no longer says how many of the frozen promises are broken, or which promise each open bug breaks. | Only this journal has that count. |

### What the eleventh check added

| Episode | What it plays |
|---|---|
| `aggregators-in-uploads` | Twenty sites send about 5 MB each. Aggregators that hold uploads are killed, stopped or frozen, or lose their disks together with the leader |
| `cheats-behind-aggregators` | Patched agents give an aggregator a false proof, and false words |
| `best-version`, `best-at-one-hospital` | Patience runs out twice, with an amendment between. Every round loses power or its leader's disk, a scoring round is aborted, and old versions are deleted. Two sites' own figures are shown |
| `blurring` | Two sites of five send only signs. Opened sums are aborted, and those sites reboot before the retry |
| `silent-holder` | One holder of a noised round's three is cut off at the seal or the opening, while nodes fail. It returns, reboots, or has its round aborted |
| `frozen-after-its-return` | The fault above |

### Changed tests of the eleventh check

| Old | New | Why |
|---|---|---|
| N31 counted all that the switch wrote to a node, and allowed 1 MiB for each restart. | It counts until that node hangs up, and allows 384 KiB. | The old rule failed again, with 3.38 MB against 3.15 MB. A trace of another run showed the cause. The switch held up to 3.3 MB, and emptied 2.62 MB of a total of 3.14 MB into nodes that were stopping. Such a node answers, closes its side, and discards the rest for a second. What that left of the allowance was less than three unfinished chunks, which the promise allows. The tenth check's replacement left out all bytes after the signal, some of which a node might keep. This one leaves out only those that follow the node's own close. |
| `kept.no_abort` excused only `garbage` in a round with recorded false words. | With over 100,000 values, it also excuses a wrap there. | False narrow words look like a wrap, as `docs/proofs.md` says. The first run of `cheats-behind-aggregators` failed for that. The cheat must still be named, and no older episode has such a round. |
| Every step had to be within 1e-3, every mark had to name all counted sites, and no agent could exit. | Blurred and noised steps have rules of their own, shown sites are not in the pooled mark, and an agent may exit with 0 once its study has ended by its patience. | Only the new episodes have such studies. |

**A second reader** found these as strict for every older episode. N31 no longer sees bytes that are written after a node's close, but still counts every byte that is sent again to a live node, under a tighter allowance.

### The runs of the eleventh check

Every node was a process of its own, from a release build, on a machine with up to ten times more work than cores. The new episodes were first tried on a debug build.

| Commit | Run | Seed | Faults of nodes | Versions | Result |
|---|---|---|---|---|---|
| `d5632047` | The 100 older episodes | 20001 | 644 kills, 171 freezes, 144 empty disks and 31 old ones | 4,594 | 86 broke no rule. Eleven showed the known faults, and three are below |
| `91f84075` | A timetable with three replicas | 20010 | 33 | 357 | Every rule held |
| `91f84075`, `40451e26` | Nine episodes, and four | 20011, 20020 | | | None broke a rule |
| **`228019e6`** | All 107 episodes | 20100 | 739 kills, 145 freezes, 165 empty disks and 27 old ones | 4,305 | 92 broke no rule. Eleven showed the known faults, and four are below. The worst error of a step was 8.1e-4 |
| **`228019e6`** | A timetable with three replicas, twice | 20101 | 33 each | 105, and 407 | The first is below. In the second every rule held |
| **`228019e6`** | A timetable with five replicas | 20102 | 33 | 418 | Every rule held. An earlier start was broken off unjudged, to free the cores |

All timetables had disk images. These runs failed for other reasons than the known faults.

| Commit | What failed | Why | Since then |
|---|---|---|---|
| `d5632047` | `rolling-restart-in-an-upload` (N31) | The old rule, as above | The new one counted 0.71 MB with that seed and 0.20 MB on the final code, and allows 1.18 MB |
| `d5632047` | `hung-trainer` (D17), with 14.3 boxes | The busy machine took 4.5 s to a quorum in a box of 3 s. A round may wait ten times that, as in release 0.3.0, which the frozen promise does not allow | It held on the final code |
| `d5632047` | `heavy-sites` (D15), for one site in one round | The cohort formed only after the box of 3 s had ended, and one upload was still missing 2 s later | The same |
| `228019e6` | `migration`, `migration-with-a-lost-leader` and `quick-rounds-of-five` | Each had a node that found its port taken. We had chosen ports among those of the test suites, which ran at the same time. The last lost that node for good, and did not come back from a later power cut of all. It ended with no audit log, so its record cannot be judged | Each was played once more with its seed on other ports, and held |
| `228019e6` | The first timetable, with up to 72 s between versions | It got one core, and needs eight. Its studies started up to 57 s late, and one version met four faults of the majority. Every other rule held | It was played once more on more cores |
| `228019e6` | `large-site-leaves-a-retry` (D6) | **The rule is wrong.** A retry rightly left out two sites and voided their batch, just as in the run that passed. But the rule asks whether the set of sites *with receipts* is forbidden, and these two were refused before they had theirs | If the rule also counts the sites that the log had accepted, the same record breaks no rule. It does so since release 0.5.0 |

Twelve spoiled records were each noticed by their new rule, and the timetable's rules noticed all 34 of theirs. The episodes' older spoiled records, and the new one for N31, were not played.

The check still has no lying coordinator, real trainer or second machine, and its largest model has four million values.

## The twelfth check

This is the check of release 0.6.0. It adds [ten promises](../bench/promises/PROMISES.md#added-with-release-060), N116 to N125, and ends D31, D32, N16 and N17 with the retry rule and the moving cap. Its maker wrote none of the system and none of the fixes, and worked from the manual.

**On commit `b36dfeb4`, the runs show four promises broken, all by [one known issue](bugs/every-copy-lost.md).** No step was wrong, and every sum of a study with teams was over whole teams. The worst error of a step was 8.1e-4.
**This check is much narrower than the eleventh.** It played the 15 new episodes and two short timetables on that commit, and only 21 of the older episodes, on an earlier one. So its count of broken promises cannot be compared with the eleventh's.

| Verdict | Promises | Why, or how far |
|---|---|---|
| **Broken** | B6, B7, B13, R3 | A restore from a backup withdraws what followed it. They held apart from that. |
| **Broken** on `99fe9464`, and not played again | D15 | [An honest neighbour of silent cheats is benched](bugs/honest-neighbour-benched.md). It held in every run on the final commit. |
| Held | B1 to B5, B9 to B12, B14, R2, R4, D1 to D12, D14, D23 to D25, D34, D37 | B10 to B12 only with real agents' uploads. Those of the courier held on `99fe9464`. |
| Held | N116 to N125, N38, N46, N47, N50, N58, N86, N115 | N121 only in a second run, as told below. N125 also with a revision that changes a setting. |
| Held in part | B8 | Only with teams, an honest coordinator and one study's own sums. No episode plays [the newcomer beside exposed sites](bugs/newcomer-beside-exposed-sites.md), or another known leak. |
| Held in part | B15, R1, D16 | [The replicas' wait for an operator](bugs/power-loss-with-one-gone.md) and [a missing site of a single team](bugs/required-site-missing.md) still break them, and were not counted. |
| Held in part | B16, D13, D18, D21, D28, D30, D33, D35, D36, D38, D39, N2, N41 | Only as far as these runs touch them. No disk filled on purpose. |
| Held on `99fe9464` only | N18 to N20, N26, N32, N42, N43 | One episode each |
| Not checked | D17, D19, D20, D22, D26, D27, D29, D40, D41, and every other from N1 to N40 | No migration from 0.3.0 ran, and those episodes' new revisions are untried. The final commit had no disk images, five replicas or aggregators. |

The project's fuller list of promises was not gone through line by line. The check has no revision of weights, no study that continues another, no `max_trainers`, and no site that turns hostile in mid-study. Its outlier's updates are 30 times as large as the others' and independent of them, so their sign does not matter.

### What the twelfth check found

| Fault | How it showed | Since then |
|---|---|---|
| **An upgraded study rejected its revision if the file also changed a setting** | Signing then named no site, and the nodes told the operator to leave out an `--expose` that had not been given. The study waited. | "revisions: name every site in an old study's first revision" fixed it, and the same steps pass on the final commit. |
| **A restore cut latecomers into other teams** | On `f13074e8`, the sums before and after the restore isolated two sites. The manual admitted it, and [the solver](solving.md) had found it first. | It does not show on `99fe9464` or on the final commit. |
| A `revised` line left out `teams`, where the manual said null | The checker tripped over it. | Not looked at again |

### The runs of the twelfth check

All ran on four to eight cores of a machine that had up to thirty times more work than cores, with an optimized debug build. Each timetable had three replicas and 19 faults of nodes.

| Commit | Run | Versions | Result |
|---|---|---|---|
| `f13074e8` | A timetable with teams, seed 1 | 74 | **Other work filled the machine's disk.** The studies paused for 83 s, and a node that had restarted empty did not serve one version. It was not repeated with that seed. |
| `f13074e8` | The new episodes, while they were written | | The two faults above, and faults of the check |
| `99fe9464` | Timetables with teams and with `changing_sites`, seeds 2 and 3 | 242 and 224 | Every rule held. All 36 spoiled records were noticed. |
| `99fe9464` | 21 older episodes | | 18 broke no rule, `false-words` showed the benched neighbour, and two are below. |
| **`b36dfeb4`** | Timetables with teams and with `changing_sites`, seeds 4 and 5 | 273 and 206 | Every rule held. |
| **`b36dfeb4`** | The 15 new episodes | 634 | Twelve broke no rule, two showed the known issue, and one is below. |

Fifteen spoiled records for the new rules were each noticed, as were five for rules that [teams changed](changed-tests.md#the-independent-check-under-teams). Those changes have had no second reader.

### Faults of the twelfth check itself

The thirteenth check mended the first three.

- **`deleting-after-a-loss` could not be judged in its first run on the final commit.** The checker lacked its own copies of three versions that the rule had rightly deleted. Two were saved after it had gathered the copies. The third probably lost its file to a process id that was used twice. It was played once more, with the study paused before the gathering, and broke no rule.
- **`backup-and-restore` fails two further rules.** The restore revokes the site again with a `still_revoked` line, but the driver looks for `revoked`, and so verifies against that site's lost receipts. Every other site's receipts verify.
- **`key-rotation` fails its control.** A retired kit on an empty folder no longer founds a cluster, so it convinces nobody. The member that knew the new key did refuse it for that key.
- Three new rules were first stricter than the manual, and were changed after they had failed. A float16 value may be off by a step and a half, and the runs showed 1.2. A site whose team was left out may keep newer local tensors. A `left_out` refusal needs no `left_out` line if a mate is missing.
- The search for updates matched eight float16 values by chance, and now takes 64.

## The thirteenth check

This check adds [eight promises](../bench/promises/PROMISES.md#added-with-release-060), N126 to N133, and 17 episodes. They cover sending an update again, getting back into a round, signed code, failures by hospital, and teams after a restore. Its maker wrote none of the system and none of the fixes, and worked from the manual.
Each call of a trainer now draws an update of its own, and records the draw. So a step, or a lost sum that `--validate` was shown, shows a retraining whatever the log's tags say.

**On commit `3edb5ada`, the runs show seven promises broken, by three causes.** No step was wrong, no saved version was lost other than by a restore, and no sum left its teams or held a retraining. The worst error of a step was 8.1e-4.
That commit had two timetables and 40 of the 135 episodes. Another 22 episodes ran only on earlier commits, and 73 not at all.

| Verdict | Promises | Why, or how far |
|---|---|---|
| **Broken** | B6, B7, B13, R3 | [A restore from a backup withdraws what followed it](bugs/every-copy-lost.md). They held apart from that. |
| **Broken** | D15, R1 | In `false-words` an honest site is no longer invited. That looks like [the benched neighbour](bugs/honest-neighbour-benched.md), as in the last check, but its standing was not recorded. |
| **Broken** | N133 | An agent with `--study` exits over changed code. Once all nodes have restarted, `status` no longer shows why. The manual now admits that. Otherwise each cause was shown and cleared. |
| Held | N126 to N132 | In 46 further attempts of the episodes, also beside an inquest, going back, a revision, noise, restores and lost disks. The timetables had 20 more. |
| Held | B1 to B5, B9 to B12, B14, R2, R4, D1 to D12, D14, D21, D23 to D27, D34, D37 | D1 and D2 only for these updates. [Momentum that cancels](bugs/cancelled-momentum.md) breaks them, and was not played. |
| Held | N18 to N20, N29 to N32, N36 to N38, N42, N46, N47, N50, N58, N86, N115 to N118, N120 to N125 | N116 and N117 also with a revision of weights, and N116 and N36 with aggregators that take teams. |
| Held in part | B8 | Only with teams, an honest coordinator and one study's own sums. No known leak was played. |
| Held in part | B15, D16 | No episode played a known wait for an operator. The first two timetables below failed them on a crowded machine. |
| Held in part | B16, D13, D18, D22, D28, D30, D33, D35, D36, D38, D39, N2, N39 to N41 | Only as far as these runs touch them. |
| Held on `3ec9c87b` or `14f68759` only | D17, N21, N33, N34, N43, N119 | One or two episodes each |
| Not checked | D19, D20, D29, D40, D41, N1, N3 to N15, N22 to N28, N35 | No hostile request, wrong clock, partition, damaged chunk or migration from 0.3.0 was played. |

Nothing checks how much of the uploads a node holds in memory: no model had over four million values. Thin links had one episode, at 20 Mbit/s. The project's fuller list of promises was not gone through line by line.

### What the thirteenth check found

| Fault on `3ec9c87b` | Since then |
|---|---|
| **A file that was added to the unpacked code went unnoticed.** A reader of the code found it, and `added-code` then saved 94 versions with it under the signed digest. | No task ran with it on `14f68759` or on the final commit. |
| **A changed unpacked file was never shown in `status`,** in both runs that looked. | It was shown on the final commit. It was also shown on `14f68759`, before the fix, so it was a race, and these runs do not prove the fix. |
| An `invited` line leaves out `training`, where the manual says that a field without a value is null. | Not looked at again |

### The runs of the thirteenth check

All had an optimized debug build, on a machine with up to fifty times more work than cores. Each timetable had 22 faults drawn, and 42 to 52 faults of agents.

| Commit | Run | Versions | Result |
|---|---|---|---|
| `3ec9c87b` | A timetable with teams and disk images, seed 1301, on four shared cores | 59 | **It failed `progress.goes_on`,** with up to 74 s to a first version. Its studies were started 30 to 47 s late. Every other rule held. |
| `3ec9c87b` | A timetable with five replicas and `changing_sites`, seed 1302, on the same cores | 56 | **It failed `progress.goes_on`,** with gaps of up to 110 s. Changes of nodes fell behind the timetable, and nodes took 8 s or more to be ready after a restart. Every other rule held. |
| `3ec9c87b`, `14f68759` | 68 runs of episodes, while the new ones were written | 3,161 | The faults above, the known ones, the three runs below, and [faults of the check](changed-tests.md#the-thirteenth-independent-check). Two more runs were broken off unjudged, to free the cores. |
| **`3edb5ada`** | The same two timetables, on twelve shared cores | 219 and 267 | Every rule held. The longest gaps were 30 and 24 s. |
| **`3edb5ada`** | The 17 new episodes and 23 older ones | 1,401 | 34 broke no rule. Six showed the three causes above. |

**Three episodes on `3ec9c87b` failed `versions.served_by_all`, and the cause is not known.** They were `code-lost-in-a-restore`, `quick-rounds-of-five` and `frozen-of-five`. In all, 24 of their last downloads got no answer in time. Other replicas served each of those versions, and no node logged a fault.
The failures fell within about three minutes, in which downloads from all three clusters crawled. That points to the machine, but does not prove it. Each was played once more with its seed on the final commit, and that rule held.

The timetable's 37 spoiled records were each noticed, and so were 38 of the episodes' 154, which include one or more for each new rule. The others were not played. One more was missed, because another excuse covered its round, and was replaced.
Two further faults of the check raised false alarms while it was written. The trainer's own source had the patient's record, so the search found it in the signed code on the nodes. And the search held up the switch, which cost a site two rounds.

## The fourteenth check

This check adds [nine promises](../bench/promises/PROMISES.md#added-with-turned-pieces-queues-and-mandates), N134 to N142, and eight episodes. They cover turned pieces, ring rows, queued uploads, replicas' own optimizer steps, the shelf and a mandate. Its maker wrote none of the system and none of the fixes. It took the rules from the manual, and read the code to size the episodes and to explain failures.

**On commits `59c1f9ba` and `913d03eb`, the runs show no new loss, wrong answer or leak.** Three known issues showed, and one timetable failed on time. The worst error of a step was 8.1e-4.
Of the 143 episodes, 80 were judged: 59 on the later commit, and 21 only on the earlier. Between the two, only the intake's waking and two limits of mandates changed.
**Later fixes were not checked,** among them "scheduler: do not await a gone site whose offer alone was parked". No episode showed the stall that it mends, which a run with 300 sites had found.

| Verdict | Promises | Why, or how far |
|---|---|---|
| **Broken** | B6, B7, B13, R3 | [A restore from a backup withdraws what followed it](bugs/every-copy-lost.md), in `backup-and-restore` and `restore-twice`. They held apart from that. |
| **Broken** | D15, R1 | In `false-words` an honest site is no longer invited after two silent cheats, as with [the benched neighbour](bugs/honest-neighbour-benched.md). |
| **Broken** | D16 | In `two-disks-lost` the replicas [wait for an operator](bugs/empty-folder-beside-old-disk.md), with one empty disk and one old one. |
| **Failed once** | B15 | The timetable with five replicas, as told below |
| Held | N134 to N140 | N137 and N138 on `59c1f9ba` only, in one run each. The largest model had 6.2 million values, and 21 sites. |
| Held | B1 to B5, B9 to B12, B14, R2, R4, D1 to D14, D17 to D21, D23 to D27, D29, D34, D37 | D1 and D2 only for these updates, which are Gaussian. [Unresolved steps](bugs/unresolved-steps.md) and [momentum that cancels](bugs/cancelled-momentum.md) break them, and were not played. |
| Held | N18 to N26, N29 to N33, N35 to N43, N46, N47, N50, N86, N115 to N117, N122, N124 to N129 | N20 in its new, weaker form: [a spoiler of narrow words is not named](bugs/spoiler-unnamed.md). Many had only one episode. |
| Held in part | B8 | Only with teams, an honest coordinator and one study's own sums. No known leak was played, and nothing checks what the exact samples reveal within a team. |
| Held in part | N142 | Only the total of rounds, the revocation and two requests for another study. Expiry, privacy and approval under `--all` were not played. |
| Held in part | B16, D22, D28, D30, D33, D35, D36, D38 to D40, N2, N34, N58, N131 | Only as far as these runs touch them |
| Not checked | D41, N1, N3 to N15, N27, N28, N118 to N121, N123, N130, N132, N133, N141 | No migration from 0.3.0, episode of signed code or heavy workload ran. Nothing measures pacing or memory. |

### The runs of the fourteenth check

All had a release build, on four to eight cores of a machine with up to 26 times more work than cores. The episodes had seed 1401. Both timetables had disk images.

| Commit | Run | Versions | Result |
|---|---|---|---|
| `59c1f9ba` | A timetable with teams, seed 1401 | 111 | Every rule held. The longest gap was 36 s. All 37 spoiled records were noticed. |
| `913d03eb` | A timetable with five replicas and `changing_sites`, seed 1402 | 72 | **It failed `progress.goes_on`,** with 49 to 70 s to four studies' first versions. Every other rule held. It was not repeated. |
| Both | 83 whole runs of episodes, and `one-dropout` as a test | 2,726 in the 83 | Four showed the known issues, and `optimizers` a fault of the check. The others broke no rule. They had 651 kills, 136 losses of power on disk images, 105 freezes, 141 empty disks and 34 old ones. |

In the failed timetable, the driver gave its first command 28 s late, and the studies began only after 41 to 47 s. Each then had its first version within 28 s, and no later gap reached the limit. That points to the crowded machine, but does not prove it.
Two more runs on `913d03eb` were broken off unjudged when the time was up: `queued-teams` and `too-many-drop-with-a-short-wait`. Five runs on an earlier build served only to try the new episodes.
Of the episodes' spoiled records, only the four new ones were played. Each was noticed.

### Faults of the fourteenth check itself

[The changed rules](changed-tests.md#the-fourteenth-independent-check) have since had two second readers.

- **`cheats-behind-aggregators` cannot finish as it stands.** Its aggregator answers 503, as it should for uploads under 4 MiB, and turned pieces have shortened them. With 2,200,000 values in place of 1,600,000 it broke no rule, and that is the run counted above. The change is on the branch `checker-aggregators`.
- `optimizers` failed a rule that ended a training at any amendment. The manual ends it only if the trainers' inputs change. Under the mended rule, the same record breaks nothing.
- The old rules would have excused a new training after any attempt with samples. They no longer do.
- `one-agent-for-all` waited for a round of a stopped study, and the first runs of `own-optimizer-states` and `mandate` tripped over the driver. Each was mended and played again.
- The timetable could not sign its noised study, since signing now asks for `running_variances`. Its study file has that line now.

## The fifteenth check

This is the check of release 0.6.0, on a release build of commit `ec287600`. Only help texts changed in the programs after it. Its maker wrote none of the system and none of the fixes.
It adds nine episodes. Seven have models of 1.6 million values, beside dropouts, lost sums, going back, a cheat, noise, float16, a revision of signed code with a restore, and one agent for all studies. Two have a mandate under such agents.
One command now spreads the whole check over given cores, and tells explained failures from others.

**The runs show no new loss, wrong answer or leak.** All 152 episodes were judged, with seed 1501. Of those, 133 broke no rule, and 13 only by a known issue or limit. They saved 6,100 versions through 1,038 kills, 205 losses of power on disk images and 269 empty disks. The worst error of a step was 8.1e-4.
**Six episodes and both full timetables failed at first,** on a machine with 20 to 40 times more work than cores and a saturated disk. Each held when it was [played again](#the-runs-that-failed-without-a-known-issue) with less load.

| Verdict | Promises | Why, or how far |
|---|---|---|
| **Broken** | B6, B7, B13, R3 | In seven episodes, [a restore withdraws what followed its backup](bugs/every-copy-lost.md). The threat model now leaves that fault out. They held apart from that. |
| **Broken** | B15, D16, R1 | Replicas [wait for an operator after a loss of power with one gone](bugs/power-loss-with-one-gone.md), in two episodes and in the timetable with five. They also wait [with one empty disk and one old one](bugs/empty-folder-beside-old-disk.md). |
| **Broken** | D15, R1 | [An honest neighbour of two silent cheats is benched](bugs/honest-neighbour-benched.md), in `false-words` and `slow-proof`. In `broken-validation` an honest site sits out after a rejected model, as the manual says. |
| **Failed once** | B1, B4, B7, B15, D4, D8, D15, D16, N2, R1, R3, R4 | In the crowded runs below |
| Held in part | B8, B16, D22, D33, D35, D38 to D41, N142 | Only as far as a record shows. No known leak was played, no coordinator lied, and no cheat spoiled a wide attempt of a large model. |
| Not checked | N3 to N15, N27, N28, N141 | They need a check by hand or a simulator. The heavy workload did not run. |
| Held | All others that have not ended | N1 and N22 through the migrations and the large models. N133 now holds after a restart of all nodes. No episode voided a batch, so D6 held only in its other rules. |

### The runs that failed without a known issue

The crowded machine is the likely cause of each, but that is not proven.

| Run | What failed | Afterwards |
|---|---|---|
| The timetable with three replicas | Eight gaps between versions were 45 to 71 s. Three were first versions, whose studies the driver began after 23 to 36 s. In the others all nodes were struck three times in a row, and the driver took up to 13 s over one loss of power. One healthy site missed a round during a change of nodes. Every other rule held, for 121 versions. | A shorter one, with 22 faults in place of 34, broke no rule. It had 274 versions, and gaps of up to 19 s. |
| The timetable with five replicas | One disk was emptied, and all lost power 6 s later, before it had caught up. That is the known wait. The driver has no operator for it, so **nothing else in that record could be judged.** | A shorter one, with other faults, broke no rule. It had 254 versions, and gaps of up to 20 s. |
| `upgrade` | Release 0.5.0 started on a folder on which the new one had run for one second, probably too short to upgrade it. Two of 195 last downloads got no answer in 5 s. | It held once more with its seed. |
| `ranges-of-three` | Two of 75 last downloads got no answer. Other replicas served those versions, as in `upgrade`. | Not repeated. It held on `db0ca29e`. |
| `ranges-with-named-sums` and `quick-rounds-of-three` | After all nodes had died, the second version took 56 and 49 s, against 45. | Not repeated |
| `finished-studies` | A restored cluster was ready after 31 s, against 30. | It held once more with its seed. |
| `mandate-expires` | The setup took 66 of the mandate's 75 s, so her study saved no version, and the checker could not tell its first model's hash. | It held once more with its seed. |

From the eighteenth minute on, the runs kept their folders in memory, to spare the disk. Disk images still dropped what was not synced.
**That change was badly made.** It freed the ports of episodes that were still running. A second run of the timetables took some, and so spoiled itself, `quick-rounds-of-five` and `ranges-of-five`. Those two broke no rule when they were played again.

**We played the five runs that had no second result once more,** with the same program and seed, and with their folders in memory. This time the soak and some seeds ran beside them, and no suite of tests. Someone other than the checker's maker started them.
Both full timetables, `ranges-of-three`, `ranges-with-named-sums` and `quick-rounds-of-three` broke no rule. The timetables saved 346 and 315 versions through 34 faults of nodes each, with gaps of up to 27 s. That supports crowding as the cause, and does not undo the first results.

### Before the freeze

On two earlier builds of the same day, over 110 episodes were judged, with no new loss, wrong answer or leak. They found these things:

- Four of the five migrations from 0.3.0 and four other episodes failed by [faults of the driver](changed-tests.md#the-fifteenth-independent-check), as did signed code once its records were read-only.
- A large study repeated an attempt when a team dropped out after the measuring. That no longer shows since plans are fitted to their cohort.
- The manual did not say that a revision takes the place of an amendment, and was wrong on when benching begins.
- Adding `buffers = []` to the file of a study of 0.3.0 can make signing say that a revision cannot change the model. The unchanged file works.

Only three of the episodes' 157 spoiled records were played, and each was noticed. The timetable's were not.
An episode takes about 100 s of a processor, so the whole check needs about five hours of one. We guessed that 16 cores would do it in 22 minutes, but the disk was the limit: 71 runs ended in the first 16 minutes, and about 70 in the next eight, in memory.
