//! Rare paths of the real nodes and agents, each reached by a script in every one of a few seeds.

use wardround_dst::{Promise, Runner, Script};

use crate::{runner, threads};

const SEEDS: u64 = 4;

#[test]
fn a_new_cluster_forms_although_its_founders_fail_meanwhile() {
    let summary = Runner { script: Some(Script::TroubledFounding), ..runner(None) }.sweep(0..20, threads());
    assert!(summary.failures.is_empty(), "{summary}");
    assert!(summary.coverage.seeds_reaching("nodes: struck while the cluster formed") >= 10, "{summary}");
}

/// In each of these, one founder once lost power before another had a log.
#[test]
fn the_foundings_that_stalled_need_no_operator() {
    for seed in [78, 107, 110, 353] {
        let summary =
            Runner { script: Some(Script::TroubledFounding), ..runner(None) }.sweep(seed..seed + 1, 1);
        assert!(summary.failures.is_empty(), "{summary}");
    }
}

#[test]
fn a_quick_studys_sum_crosses_thin_links_among_five_replicas_without_an_election() {
    let run = Runner { script: Some(Script::ThinLinks), ..runner(None) }.run(1, true);
    let count = |words| run.story.iter().filter(|line| line.contains(words)).count();
    assert!(run.violations.is_empty(), "{:?}", run.violations);
    assert_eq!(["FAULT ThinLinks", "leads in term", "has stepped aside"].map(count), [1, 1, 0]);
}

/// The leader does not call this seed's sites to itself, so the script knows their nodes.
#[test]
fn a_round_waits_only_seconds_for_a_dropout_whose_node_has_died() {
    let seconds = seconds_to_the_seal(Script::DropoutOfADeadNode, 0);
    assert!(seconds < 10.0, "{seconds} s");
}

/// In some of these seeds the node restarts at once and is elected.
#[test]
#[should_panic(expected = "known issue: restarted-leader-waits")]
fn a_round_waits_only_seconds_for_a_dropout_whose_node_has_restarted() {
    let each = (0..12).map(|seed| seconds_to_the_seal(Script::DropoutOfARestartedNode, seed));
    let seconds = each.fold(0.0, f64::max);
    assert!(seconds < 10.0, "known issue: restarted-leader-waits: {seconds} s");
}

#[test]
fn a_round_waits_only_seconds_for_a_dropout_whose_node_has_frozen() {
    let seconds = seconds_to_the_seal(Script::DropoutOfAFrozenNode, 0);
    assert!(seconds < 12.0, "{seconds} s");
}

fn seconds_to_the_seal(script: Script, seed: u64) -> f64 {
    let run = Runner { script: Some(script), ..runner(None) }.run(seed, true);
    let mut story = run.story.iter();
    let fault = story.find(|line| line.contains(&format!("FAULT {script:?}"))).unwrap();
    let seal = story.find(|line| line.contains(r#""kind":"sealed""#)).unwrap();
    let second = |line: &str| line.split_whitespace().next().unwrap().parse::<f64>().unwrap();
    assert!(run.violations.is_empty(), "{:?}", run.violations);
    second(seal) - second(fault)
}

#[test]
fn a_wiped_site_that_owes_an_answer_does_not_stall_a_study_that_needs_it() {
    assert_finishes_by(Script::WipedDebtor, "site: suspended");
}

#[test]
fn a_sealed_round_whose_batch_is_on_no_disk_is_aborted_and_the_study_goes_on() {
    assert_finishes_by(Script::LostSealedBatch, "aborted: BatchLost");
}

#[test]
fn a_round_whose_encrypted_shares_are_on_no_disk_is_aborted_and_the_study_goes_on() {
    assert_finishes_by(Script::LostShares, "aborted: SharesLost");
}

#[test]
fn a_study_goes_on_although_a_site_of_an_opened_sum_is_revoked() {
    assert_finishes_by(Script::RevokedAfterOpening, "round: saved");
}

#[test]
fn a_site_whose_upload_is_lost_at_both_ends_withdraws_and_the_study_goes_on() {
    assert_finishes_by(Script::LostUpload, "withdrew: UpdateLost");
}

#[test]
fn a_voided_upload_may_take_as_long_to_send_again_as_its_link_needs() {
    assert_finishes_by(Script::SlowResend, "round: batch voided");
}

#[test]
fn sites_that_lose_their_uploads_amid_random_storms_withdraw_and_every_promise_holds() {
    let summary =
        Runner { script: Some(Script::UploadsLostInCrashes), ..runner(None) }.sweep(0..40, threads());
    assert!(summary.failures.is_empty(), "{summary}");
    assert!(summary.coverage.seeds_reaching("withdrew: UpdateLost") > 0, "{summary}");
}

#[test]
fn versions_that_share_a_frozen_base_outlast_random_storms() {
    let summary = Runner { script: Some(Script::FrozenBase), ..runner(None) }.sweep(0..40, threads());
    assert!(summary.failures.is_empty(), "{summary}");
    assert!(summary.coverage.seeds_reaching("model: shares its chunks") >= 30, "{summary}");
}

#[test]
fn sums_that_the_replicas_share_outlast_random_storms_and_flipped_bits() {
    let summary = Runner { script: Some(Script::FlippedRanges), ..runner(None) }.sweep(0..40, threads());
    assert!(summary.failures.is_empty(), "{summary}");
    let seeds = |path: &str| summary.coverage.seeds_reaching(path);
    for who in ["the leader", "another replica"] {
        assert!(seeds(&format!("range: unmasked by {who}")) >= 30, "{summary}");
        for place in ["Unmasked", "Range"] {
            assert!(seeds(&format!("range: flipped as {place} by {who}")) > 0, "{summary}");
        }
    }
    assert_eq!(seeds("aborted: Garbage") + seeds("repeated: Wrapped"), 0, "{summary}");
}

#[test]
fn a_round_stays_open_for_a_site_that_has_not_yet_noticed_the_nodes_power_loss() {
    assert_finishes_by(Script::SilentPowerLoss, "site: lost its connections in silence");
}

#[test]
fn a_round_stays_open_for_a_site_that_still_awaits_a_reply_which_was_lost() {
    assert_finishes_by(Script::LostReply, "site: lost its connections in silence");
}

/// The newcomer's address is then in no entry that a node has applied, and none may start before it has heard the newcomer.
#[test]
fn a_cluster_that_crashes_in_the_middle_of_a_replacement_starts_again() {
    assert_finishes_by(Script::CrashInAReplacement, "nodes: all crashed in a replacement");
}

#[test]
fn a_replica_that_alone_has_the_newest_entry_finds_the_newcomer_after_a_power_cut() {
    assert_finishes_by(Script::UnknownNewcomer, "nodes: one did not know the newcomer after a power cut");
}

/// The site offers its upload again at the maker, which still has it staged and has yet to hear the old verdict.
#[test]
fn a_site_gets_no_receipt_for_an_acceptance_that_it_knows_to_be_voided() {
    assert_finishes_by(Script::LateVerdict, "round: batch voided");
}

/// A removed node that has restarted has no ledger, and so no list of the sites.
#[test]
fn a_site_that_missed_the_replacement_of_every_node_finds_the_cluster_through_a_restarted_one() {
    assert_finishes_by(Script::MissedReplacements, "nodes: all replaced while a site was away");
}

/// The danger arises only if the replica that lacks the model is elected, which happens in less than half of the seeds.
#[test]
fn a_revoked_replica_is_voted_out_only_once_a_majority_of_the_others_have_every_model() {
    assert_all_finish_by(6 * SEEDS, Script::RevokedWithoutItsModel, "nodes: revoked without its model");
}

#[test]
fn a_replica_that_was_away_during_a_growth_and_two_old_disks_do_not_bring_the_cluster_of_three_back() {
    assert_finishes_by(Script::GrowthPastALaggard, "nodes: the founders came back on old disks");
}

#[test]
fn a_replaced_replica_and_old_disks_do_not_bring_the_cluster_of_three_back() {
    assert_finishes_by(Script::GrowthAfterAReplacement, "nodes: the founders came back on old disks");
}

#[test]
fn removed_nodes_on_old_disks_form_no_second_cluster() {
    assert_finishes_by(Script::RemovedFounders, "nodes: the founders came back on old disks");
}

#[test]
fn a_holder_that_forges_its_shares_is_convicted_and_the_others_finish_the_study() {
    assert_finishes_by(Script::ForgedShares, "convicted: wrong_share");
}

#[test]
fn a_false_proof_convicts_its_site_and_costs_no_round() {
    let summary = Runner { script: Some(Script::FalseProof), ..runner(None) }.sweep(0..SEEDS, threads());
    assert!(summary.failures.is_empty(), "{summary}");
    let paths = ["convicted: false_proof", "aborted: Garbage"];
    assert_eq!(paths.map(|path| summary.coverage.seeds_reaching(path)), [SEEDS, 0], "{summary}");
}

#[test]
fn a_boost_behind_honest_commitments_is_never_saved_and_its_answer_convicts_the_site() {
    assert_finishes_by(Script::Boost, "convicted: false_answer");
}

#[test]
fn an_error_that_is_hidden_in_an_edge_convicts_the_cheat_and_not_its_neighbour() {
    assert_finishes_by(Script::FalseEdge, "convicted: false_edge");
}

#[test]
fn a_spike_is_never_saved_and_the_others_finish_the_study_without_its_silent_sender() {
    assert_finishes_by(Script::Spike, "site: suspended");
}

#[test]
fn a_false_size_report_opens_no_update_and_its_answer_convicts_the_site() {
    assert_finishes_by(Script::FalseReport, "convicted: false_answer");
}

#[test]
fn cheats_amid_random_storms_get_no_step_saved_and_every_promise_holds() {
    let summary = Runner { script: Some(Script::CheatInAStorm), ..runner(None) }.sweep(0..30, threads());
    assert!(summary.failures.is_empty(), "{summary}");
    for path in
        ["convicted: false_proof", "convicted: false_answer", "convicted: false_edge", "site: suspended"]
    {
        assert!(summary.coverage.seeds_reaching(path) > 0, "no seed reached {path}:\n{summary}");
    }
}

#[test]
fn an_upload_is_not_sent_again_while_a_healthy_node_is_slow_to_have_it_accepted() {
    assert_is_offered_but_not_sent_again(Script::SlowBatch);
}

#[test]
fn a_node_that_was_paused_asks_for_no_upload_before_it_has_heard_its_peers_again() {
    assert_is_offered_but_not_sent_again(Script::SlowBatchAfterAPause);
}

#[test]
fn an_upload_does_not_wait_at_a_node_that_answers_its_peers_but_cannot_reach_the_leader() {
    assert_all_finish_by(3 * SEEDS, Script::CutOffBatch, "upload: moved promptly");
}

#[test]
fn an_upload_does_not_wait_at_a_node_that_is_cut_off_from_the_leader_and_misses_no_entry() {
    assert_all_finish_by(3 * SEEDS, Script::CutOffLastBatch, "upload: moved promptly");
}

#[test]
fn followers_that_cannot_hear_the_leader_step_aside() {
    assert_finishes_by(Script::CutOffBatch, "nodes: 2 had stepped aside");
    assert_finishes_by(Script::CutOffLastBatch, "nodes: 1 had stepped aside");
}

#[test]
fn a_healthy_node_does_not_step_aside_because_the_others_freeze() {
    let summary =
        Runner { script: Some(Script::FrozenMajority), ..runner(None) }.sweep(0..2 * SEEDS, threads());
    assert!(summary.failures.is_empty(), "{summary}");
    let paths = ["a majority froze", "1 had stepped aside", "2 had stepped aside"];
    let seeds = paths.map(|path| summary.coverage.seeds_reaching(&format!("nodes: {path}")));
    assert_eq!(seeds, [2 * SEEDS, 0, 0], "{summary}");
}

#[test]
fn a_leader_that_too_few_can_call_hands_over_although_it_makes_its_followers_late() {
    assert_all_finish_by(3 * SEEDS, Script::UncallableLeader, "nodes: too few could call the leader");
}

#[test]
fn a_study_goes_on_although_bad_links_make_three_replicas_of_five_late() {
    let summary = Runner { script: Some(Script::LonelyFollower), ..runner(None) }.sweep(0..SEEDS, threads());
    assert!(summary.failures.values().flatten().all(|it| it.promise == Promise::Progress), "{summary}");
    assert!(summary.failures.is_empty(), "{summary}");
    assert_eq!(summary.coverage.seeds_reaching("nodes: a follower could call only the leader"), SEEDS);
    assert_eq!(summary.coverage.seeds_reaching("nodes: 3 had stepped aside"), 0, "{summary}");
}

/// The others finish the study in any case. A replica that never starts shows by keeping the files of its last round.
#[test]
fn a_replica_whose_peers_were_all_replaced_while_it_caught_up_starts_again() {
    let summary =
        Runner { script: Some(Script::UnstoredAddresses), ..runner(None) }.sweep(0..SEEDS, threads());
    assert!(summary.failures.is_empty(), "{summary}");
}

#[test]
fn a_returning_replica_helps_to_elect_a_leader_before_it_has_the_versions_that_it_missed() {
    assert_finishes_by(Script::ReturningReplica, "nodes: a leader while one had versions to copy");
}

#[test]
fn a_replica_on_an_old_disk_gets_no_vote_by_restarting_before_it_has_its_models() {
    assert_finishes_by(Script::RestartInARefill, "nodes: no vote after a restart in a refill");
}

#[test]
fn a_study_pauses_on_full_disks_where_versions_can_still_be_deleted_and_then_goes_on() {
    assert_finishes_by(Script::FullDisks, "disks: all full, and a version was deleted");
}

#[test]
fn one_full_disk_of_three_does_not_stop_the_study() {
    assert_finishes_by(Script::OneFullDisk, "disks: versions saved beside a full one");
}

#[test]
fn kept_versions_that_share_chunks_with_deleted_ones_outlast_random_storms() {
    let summary = Runner { script: Some(Script::FewVersionsKept), ..runner(None) }.sweep(0..20, threads());
    assert!(summary.failures.is_empty(), "{summary}");
    for path in ["model: deleted", "model: shares its chunks"] {
        assert!(summary.coverage.seeds_reaching(path) >= 15, "{path}:\n{summary}");
    }
}

#[track_caller]
fn assert_is_offered_but_not_sent_again(script: Script) {
    let seeds = 6 * SEEDS;
    let summary = Runner { script: Some(script), ..runner(None) }.sweep(0..seeds, threads());
    assert!(summary.failures.is_empty(), "{summary}");
    let reaching =
        |what| summary.coverage.seeds_reaching(&format!("upload: {what} again while it waited whole"));
    assert_eq!((reaching("offered"), reaching("sent")), (seeds, 0), "{summary}");
}

#[track_caller]
fn assert_finishes_by(script: Script, path: &str) {
    assert_all_finish_by(SEEDS, script, path);
}

/// Every seed must keep every promise, which includes finishing the study, and must take this path.
#[track_caller]
fn assert_all_finish_by(seeds: u64, script: Script, path: &str) {
    let summary = Runner { script: Some(script), ..runner(None) }.sweep(0..seeds, threads());
    assert!(summary.failures.is_empty(), "{summary}");
    assert_eq!(summary.coverage.seeds_reaching(path), seeds, "{path}:\n{summary}");
}
