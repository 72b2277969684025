# Deciding the retry rule

**The problem.** No combination of the sums opened on one model may isolate one or two sites. Comparing sets in pairs is not enough: `{0..20}` less
`{0..9}` and `{10..19}` is site 20, though each pair differs by ten or more.

**Options.** Testing the rank without each pair of sites is 4.5 million eliminations at 3,000 sites; it serves as the tests' oracle on small cases. Floats
may differ between replicas, and fixed-width integers overflow with enough sets. We reduce the sets to echelon form once, in big integers: a combination that
touches at most two sites is then one row or a pair of rows. It takes 36 ms for 3,000 sites and 12 opened sets
(`cargo run --release -p wardround-secagg --example costs`, busy machine), and nothing in the usual case, where no set was opened.

**A change to the design.** Read literally, the rule refuses every set for good once the opened sets themselves isolate a site. That can happen when
exempt sites are taken out of the sets, or when a convicted site is reinstated. So it refuses only what the candidate *newly* exposes. Where the opened sets
expose nothing, the two readings agree.

## Keeping to the rule without losing rounds

**The problem.** The first design steered retries with heuristics: a special invitation on every other attempt, an early seal, and a stop after eight aborted rounds. An independent review showed that the stop never
lifted, even with every site back online. It also showed that `allow-retry` erased the record of opened sums, and that the deterministic simulation hid both by sending `allow-retry` itself.

**What we do now.** One function lists the allowed subsets of a list of sites. The leader uses it to decide whether to start a round, when to form the cohort, whom to leave out, and when to give up
(`ledger/src/conductor/retry.rs`). Whether the study waits is worked out from the record and from who is online, so there is no state that could get stuck.
The search is small, because sites that are in the same opened sets are interchangeable. It tries at most 512 sets, and then the opened sets themselves. A test compares it with trying every subset.

**Leaving sites out.** A seal must count every accepted upload, because uploads are added into batches as they arrive. We weighed three ways to still get an allowed set:

| Option | For and against |
|---|---|
| Invite exactly one allowed set | Simple, but any dropout loses the round. |
| Keep the last few uploads out of the batches | It needs a second kind of custody on every node, and the sites to leave out may have arrived first. |
| **Void the batches that hold the extra sites** | Voiding exists already. Their other sites upload the same bytes again, and nobody trains again. |

This is the chance that a retry is lost when each site drops out with probability 5%. It is exact arithmetic over who drops out, with the opened set drawn the same way, and not a measurement.
`a_retry_among_twelve_is_lost_only_if_no_allowed_set_has_uploaded` checks that the leader does as well as the middle column assumes.

| Sites, quorum | Invite the opened set alone | Leave out, at least 3 sites (chosen) | Leave out, at least 4 sites |
|---|---|---|---|
| 12, 10 | 44% | 27% | 41% |
| of those, if 12 were opened | 46% | 46% | 46% |
| if 11 were opened | 43% | 3.6% | 43% |
| if 10 were opened | 40% | 5.0% | 5.0% |
| 12, 9 | 44% | 0.9% | 26% |
| 12, 8 | 44% | under 0.1% | 0.8% |
| 20, 16 | 62% | 0.3% | 1.5% |

With real processes we ran `small_consortium.toml` with a small model, 18 versions, `--set inclusion=100`, and updates that changed 500-fold every two versions, so that each run opened and aborted eight sums. In two runs with a quorum of 10,
the rule cost 6 rounds for those 16 sums, all after a sum of all 12. In two runs with a quorum of 9 it cost none. Four retries were saved by leaving sites out.

We wanted a retry among 12 sites with a quorum of 10 to be lost rarely, and missed that. If all 12 were in the opened sum, the only allowed set is all 12, and no steering changes that.
A study with three sites to spare does not have this problem. The other remedy is to abort fewer rounds after their sum is open.

**Three sites, not `c + 3`.** The review pointed out that colluders can be among the three sites. Asking for `c + 3` is the last column above, at `c = 1`: a study of 12 with a quorum of 9 would lose 26% of its retries instead of 0.9%.
At larger `c` the test is a search for a sparse vector in a subspace, which has no cheap exact method. And the gain is small: the sum of an aborted round is seen only by the nodes, and nodes that conspire with sites
can ignore the rule. So it stays at three, and the [threat model](../docs/threat-model.md#what-several-sums-reveal) says so. Large studies get more anyway, since a retry first invites the sites that no opened sum holds.

## Who can get past the rule

**The record is in the ledger, by generation.** `study restore` used to take the opened sets from the operator, who could send none. The ledger now keeps each opened set as one bit for each site: 51 bytes with 400 sites, so about 0.2 MB
for 3,000 versions. Filing the sets by the model's hash would have left a hole. An operator could restore a version, let the same sites make nearly the same next model under another hash, and then revoke one of them.
The price of filing by generation is that a small study is bound by the rule until it has got back to where it was before the restore.

**A waiver needs the root, and names its sites.** An operator can revoke a site and restore a version. If the same operator could waive the rule, the two saved versions would give that site's update. For the same reason a revoked
site keeps its protection. A cluster that is restored from a backup cannot know what was opened since, so it needs a waiver too.

**The record keeps its generations, although a restore now needs the root.** We asked whether it could hold just the aborted sums of the newest model. The generations never stopped an operator ([the charter](charter.md) has the figures).
But they stop accidents: without them, one site that drops out of a repeated step would be exposed to every reader. So they stay.

## One deadline for every blocked retry

Release 0.3.0 removed this deadline, because [it exposed sites](bugs/retry-exemptions.md).

**The problem.** The charter's deadline first covered only sites that ignored an inquest into sabotage. An independent review stalled a study for good in two other ways: a site was in an opened and aborted sum, and then left, or
stayed online and declined every retry. In the second case `status` named nobody. The deterministic simulation had shown the same stall in 1.3% of its runs, and we had excused it.

| Option | Verdict |
|---|---|
| A deadline for each kind of blocker | The next kind would be missed, as these two were. |
| Forget the aborted sums at the deadline | The simplest. But any site that then dropped out would be exposed, and the log would name nobody. |
| **At the deadline, exempt the sites that `status` has been naming for a waiver** | Chosen. It replaces the inquest's deadline, so the retry rule no longer looks at when inquests opened. |

It applies only while every sum on the model was aborted, since only nodes have seen those. The default of a day is a judgement: an honest site that is offline cannot be told from a guilty one.
The leader looks at who is missing when the deadline has passed, and not at how long each has been missing, because the log does not know who is online. The threat model says what that costs.

In 4,000 deterministic runs (`wardround-dst --seeds 300..4300`, while it still ran a model of the node), 19 used the deadline, and all finished without a waiver.

**Clocks.** The deadline runs on the nodes' wall clocks, so that a new leader does not restart it. The review made a site overdue by backdating one audit line. We first meant to have `audit verify` reject lines that are an hour out of order,
but the simulation moves clocks by up to three days, so true logs have such lines. Instead the ledger and the verifier both count from the later of two adjacent lines' times, and a retry may not be dated before its exemption.
A deadline that begins in the future is started again, or a clock that was ahead would hold the study for as long.
