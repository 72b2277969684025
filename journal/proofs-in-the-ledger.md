# Proofs in the ledger

## The problem

The ledger took any signed upload and any proposed version, and looked for cheats afterwards. That took strict rounds, spot checks, a search and marks on spoiled versions, and [still saved wrong steps](bugs/hidden-boost.md).
With [proven uploads](proven-uploads.md) all four can go, but only if no code path can skip a check.

## What the log holds

| Question | Chosen | What else we considered |
|---|---|---|
| Who verifies an upload? | One replica. The others take its `ProvenUpload`, which only the check of a trailer makes. | Verifying in `apply` would put 0.1 s and 571 kB into the log for each upload of 20M values. Replicas already trust each other's checks of signatures. |
| Who verifies a false proof? | Every replica, in `apply`. Evidence that does not hold changes nothing. | One node's word would let its flipped bit convict a site. Evidence that no audit line can hold is refused, and convicts nobody. |
| What does a save take? | `NewVersion` comes only from `Unmasking::finish`, which takes a `CheckedSum` of exactly the sealed sites. | Checking again in `apply` needs the whole sum on every replica. |
| How does the first pass keep a sum closed? | With a plain abort. | The old decision also opened an inquest, since reports could be forged. |
| Which plan judges a sum? | The one in the round's context. | The study's own can differ, because a waiver frees the bound only for the rounds that follow it. |

Both witnesses can be deserialized, as everything in the log can. They guard against a mistake in our code, and not against a lying replica.

The server's step is now `Stepper` in the crate `model`. `Study` lost four fields, and its versions are a type with private fields. We did not split off the round or the sites' standing.

## The migration

| What the old ledger had | What it becomes | Why |
|---|---|---|
| A calibration | A fresh forecast with the same bound and median, fixed if it was | The size classes and the norm are the same in both releases, so each site is clipped alike. |
| An opened sum that clipped a site while some tensor had a bound | An outdated sum, which the same sites may not repeat without a waiver | No site cuts a single tensor now, so the difference of the two sums would be the part that was cut. |
| A suspect that owed an answer | It is excused, with an audit line | Nobody can answer the old question. We first kept such sites out until an operator acted, which left one stored study with a single site of eight. A true saboteur can now get no wrong step saved. |
| Strikes, strict mode and a search | Nothing | They only chose whom to invite. |
| A spoiled version | The same mark, and the same wait for an operator | This is the one piece of the old mechanism that stays. Nothing makes a new mark. |

## Open bugs that we tried again

[The hidden boost](bugs/hidden-boost.md), [the forged cut](bugs/forged-cut.md) and [the wait for a fixed bound](bugs/fixed-bounds-wait.md) are fixed. [Repeats on purpose](bugs/repeats-on-purpose.md) and [size classes](bugs/size-classes.md) stay open, and their pages have the attempts.
Nothing was left of [the heavy site that sat out](bugs/heavy-site-sits-out.md).

**One false mark kept uploads long for good.** In a model that was mostly one frozen tensor of zeros, it raised the bits for each value from 32 to 187. A tensor that has been idle for eight versions now loses its history, if that asks for over 1.25 times the bits of one that never moved.
A cheaper history stays, or a tensor that moves in every 20th version would have each of those rounds repeated. Dropping only the history of false marks would not do, since a real step of 1e-40 costs as much.
The price is that the site can do it again. A mark that was renewed every 9 to 19 versions cost 8 to 11 repeats in 200 versions, where it cost one. That is within what the specification allows any hostile site.

## Changed tests

| Old test | Its replacement | Why |
|---|---|---|
| `ledger`: `a_later_study_has_its_spot_checks_too` | `an_order_for_a_spot_check_is_told_that_none_is_needed`, and `proven.rs` | There are no spot checks. |
| `slow_proofs.rs`, `standing.rs`, and one test each in `waits.rs` and `retries.rs`, whose sites owed a spot check | The same tests, with sites that owe an inquest into a spoiled sum. The file is `slow_answers.rs`. | In `a_silent_site_holds_up_one_round_and_takes_part_in_no_further_one` the second wait is now 300 ms and was 0. The inquest's round is an abort too, and that is the usual pause after two. |
| `liveness.rs`: the endings "saved with a spot check" and "saved with a change of size" | "A node spoils the sum" and "saved". The seeds and draws are the same. | No inquest follows a saved round. A study that lacks its quorum may now name suspects as the reason in the histories without a spoiler too, since a node's fault can make a mute site one. |
| `liveness/mixed.rs`: a spoiler that passes every inquest, and is revoked once the search names it | A spoiler that keeps silent, and that nobody revokes | No spoiler can pass an inquest. |
| `a_search_that_needs_a_failing_site_names_the_suspects` | `a_study_that_a_silent_spoiler_and_failing_sites_hold_up_names_the_spoiler` | It names one site where it named three. |
| `refusals.rs` and `studies.rs`: a batch with a forged upload is refused as `bad_signature` | `admit` still refuses it, and `a_trailer_that_its_site_did_not_sign_for_this_upload_is_refused_and_is_no_evidence` shows that it cannot join a batch | A batch holds only verified uploads. |
| `histograms.rs`: a repeat opens an inquest | `reports.rs`: it suspends nobody | Reports are proven. |
| `aborts.rs`: the first step that is too small is 1e-14, and the sum that is garbage is one site's upload | It is 1e-17, and a sum with one flipped bit | The finest first digit is finer now. |
| `safeguards.rs`: a batch has one projection for each upload, and the largest inquest's claims fit the log | The first part is gone. The second has the limits of 10,000 sites. | There are no projections. |
| `secagg`: the two expected failures of `forged-cut`; `dst`: the two of `hidden-boost` | `no_sum_is_opened_in_which_a_forger_has_hidden_that_honest_sites_were_clipped` and `a_light_site_beyond_its_bound_is_never_saved_whether_it_proves_its_boost_or_hides_it` | They pass. The inquest's own tests play the conviction. |
| The expected failures of `fixed-bounds-wait`, `repeats-on-purpose` and `size-classes` | Tests of the same names, in `ledger` and `encoding`. The last has `reports` for `histograms`. | The first needs the leader's choice of sites. The last asks the ledger directly whether it seals the second set. |
| `migration`: suspects stay suspended until they are reinstated | `the_sites_that_owed_an_inquest_are_excused_in_the_audit_log_and_a_conviction_stands` | The decision above. |
| `dst`: the first three tests of `inquest/spoiled.rs` | The three on spoiled versions in `migration/src/tests/decided.rs` | Only a migration brings a mark. |
