//! A new leader continues the waits of the last one, and time without a leader counts against no site.

use std::time::Duration;

use wardround_ledger::{Decision, ShareFiles};
use wardround_protocol::{AbortReason, Stage, Timing};

use crate::late_sites::{lacks_one_upload, timed};
use crate::rig::*;

#[test]
fn a_doomed_round_is_given_up_although_the_leader_keeps_changing() {
    // The site that owes its upload is gone, and the one that was not invited could take its place.
    assert_decides_as_one_leader_would(&lacks_one_upload(Rig::sized(QUORUM, QUORUM)), || {
        Leader::new(1..QUORUM + 1)
    });
}

#[test]
fn every_stage_and_every_outage_ends_although_the_leader_keeps_changing() {
    for stage in [Stage::Keys, Stage::Deal, Stage::Upload, Stage::Confirm, Stage::Reports, Stage::Unmask] {
        for online in [0, INVITED] {
            assert_decides_as_one_leader_would(&Rig::at(stage), || Leader::new(0..online));
        }
    }
}

#[test]
fn the_pause_after_aborts_ends_although_the_leader_keeps_changing() {
    let mut rig = Rig::new();
    for _ in 0..9 {
        rig.play_until(Stage::Keys);
        rig.order(Decision::Abort(AbortReason::Operator));
    }
    assert_decides_as_one_leader_would(&rig, || Leader::new(0..INVITED));
}

#[test]
fn a_hung_site_holds_a_round_that_has_its_quorum_no_longer_under_many_leaders() {
    let mut rig = timed(Rig::sized(QUORUM + 1, QUORUM), Duration::from_secs(10));
    rig.play_until(Stage::Deal);
    let deal = rig.send_deals(0..QUORUM).deal(QUORUM, |dealing| dealing.weight = 100);
    rig.send(QUORUM, wardround_protocol::SiteMessage::Deal(deal));
    rig.accept(0..QUORUM);
    assert_decides_as_one_leader_would(&rig, || Leader::new(0..QUORUM + 1));
}

/// Each new leader gives the sites a grace, which is longer here than any leader lasts.
#[test]
fn leaders_that_last_less_than_the_grace_still_close_a_round_with_a_hung_site() {
    let time_box = Duration::from_secs(600);
    let mut rig = timed(Rig::new(), time_box);
    rig.play_until(Stage::Upload);
    rig.accept(1..INVITED);
    let (waited, decided) = under_many_leaders(&rig, Leader::new(0..INVITED), 10 * time_box);
    assert_eq!(decided, Some(Decision::Close));
    assert!(waited < 3 * time_box, "{waited:?}");
}

#[test]
fn a_leader_that_follows_a_long_outage_still_gives_the_whole_grace() {
    let mut rig = timed(Rig::new(), Duration::from_secs(600));
    rig.play_until(Stage::Upload);
    rig.accept(1..INVITED);
    let mut leader = Leader::new(0..INVITED);
    assert_eq!(leader.within(Duration::from_secs(599), &rig), None);
    assert_eq!(leader.succeeded_after(Duration::from_secs(86_400)).next(&rig), (12_000, Decision::Close));
}

#[test]
fn a_lost_batch_is_voided_although_the_leader_keeps_changing() {
    let mut rig = Rig::at(Stage::Upload);
    rig.accept([0]);
    assert_decides_as_one_leader_would(&rig, || {
        let mut leader = Leader::new(0..INVITED);
        leader.sees_batches = false;
        leader
    });
}

#[test]
fn a_round_whose_shares_are_missing_is_given_up_although_the_leader_keeps_changing() {
    assert_decides_as_one_leader_would(&Rig::at(Stage::Upload), || {
        let mut leader = Leader::new(0..INVITED);
        leader.share_files = ShareFiles::Missing;
        leader
    });
}

#[test]
fn a_new_leader_that_has_seen_a_batch_waits_for_it_afresh() {
    let (mut rig, mut leader) = (Rig::at(Stage::Upload), Leader::new(0..INVITED));
    let batch = rig.accept([0]);
    leader.sees_batches = false;
    assert_eq!(leader.within(Duration::from_secs(29), &rig), None);
    let mut leader = leader.succeeded_after(Duration::ZERO);
    leader.sees_batches = true;
    assert_eq!(leader.within(Duration::from_secs(1), &rig), None);
    leader.sees_batches = false;
    assert_eq!(leader.next(&rig), (30_000, Decision::Void(batch)));
}

#[test]
fn time_without_a_leader_counts_against_no_site() {
    let (rig, mut leader) = (Rig::at(Stage::Confirm), Leader::new(0..INVITED));
    assert_eq!(leader.within(Duration::from_secs(5), &rig), None);
    assert!(leader.succeeded_after(Duration::from_secs(3_600)).next(&rig).0 >= 10_000);
}

#[test]
fn sites_get_a_failover_to_find_the_new_leader_and_an_answer_renews_the_wait() {
    let (mut rig, mut leader) = (Rig::at(Stage::Confirm), Leader::new(0..INVITED));
    assert_eq!(leader.within(Duration::from_secs(14), &rig), None);
    let next = || leader.succeeded_after(Duration::ZERO);
    assert_eq!(next().next(&rig).0, Timing::default().failover().as_millis());
    assert_eq!(next().next(rig.send_confirmations(0..1)).0, 15_000);
}

/// The leader changes every ten seconds. That may cost one failover, and the tick that each leader does not see.
fn assert_decides_as_one_leader_would(rig: &Rig, first: impl Fn() -> Leader) {
    let (steady_ms, decision) = first().next(rig);
    let latest = Duration::from_millis(steady_ms as u64).mul_f64(1.02) + Timing::default().failover();
    let (waited, decided) = under_many_leaders(rig, first(), latest);
    assert!(
        waited <= latest && waited.as_millis() >= steady_ms,
        "{waited:?}, and {steady_ms} ms with one leader"
    );
    assert_eq!(decided, Some(decision));
}

/// The first decision of leaders that last ten seconds each, if it comes within `limit`, and the round's age then.
fn under_many_leaders(rig: &Rig, mut leader: Leader, limit: Duration) -> (Duration, Option<Decision>) {
    let decided = loop {
        match leader.within(Duration::from_secs(10), rig) {
            Some((_, decided)) => break Some(decided),
            None if leader.took_over_at > limit => break None,
            None => leader = leader.succeeded_after(Duration::ZERO),
        }
    };
    (leader.took_over_at + leader.now, decided)
}
