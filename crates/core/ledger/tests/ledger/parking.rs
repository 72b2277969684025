//! Uploads that wait at the nodes for their mates count as delivered, and never as accepted.

use std::time::Duration;

use wardround_fixtures::CurrentStudy;
use wardround_ledger::{Command, Decision, Entry, Outcome};
use wardround_protocol::{AbortReason, Event, Refusal, Settings, Stage, Steering, Work};

use crate::rig::*;

/// Its teams are 0 to 2, 3 to 5, 6 to 8 and 9 to 11.
fn uploading(quorum: usize) -> Rig {
    let mut rig = in_teams(&[100; 12], quorum);
    let settings = rig.ledger.study().unwrap().settings().clone();
    rig.steer(Steering::Amend(Settings { inclusion_hundredths: 100, ..settings }));
    rig.play_until(Stage::Upload);
    rig
}

fn park(rig: &mut Rig, sites: impl IntoIterator<Item = usize>) {
    for site in sites {
        assert_eq!(rig.apply(Command::Park(rig.upload(site, |_| {}))), Outcome::Done);
    }
}

fn may_add(rig: &Rig, site: usize, are_held: bool) -> bool {
    rig.ledger.round().unwrap().may_add(&name(site), |_, _| are_held)
}

#[test]
fn only_a_round_of_several_teams_parks() {
    for (mut rig, parks) in [(in_teams(&[100; 6], 3), true), (in_teams(&[100; 5], 3), false)] {
        rig.play_until(Stage::Upload);
        assert_eq!(rig.ledger.round().unwrap().parks_uploads(), parks);
    }
}

#[test]
fn an_upload_is_added_once_nodes_hold_all_its_mates_or_one_is_accepted() {
    let mut rig = uploading(6);
    park(&mut rig, 0..2);
    assert!(!may_add(&rig, 0, true));
    park(&mut rig, [2]);
    assert_eq!([may_add(&rig, 0, true), may_add(&rig, 0, false)], [true, false]);
    rig.accept([1]);
    assert!(may_add(&rig, 0, false));
    assert_eq!(rig.apply(Command::Park(rig.upload(1, |_| {}))), Outcome::NoOp);
}

#[test]
fn the_seal_leaves_parked_uploads_out_and_voids_nothing() {
    let mut rig = uploading(6);
    park(&mut rig, [3, 5]);
    rig.accept((0..3).chain(6..12));
    assert_eq!(rig.ledger.round().unwrap().progress().awaited, names(&[4]));
    assert_eq!(Leader::new(0..12).next(&rig).1, Decision::Close);
    rig.seal();
    assert!(rig.events.contains(&Event::LeftOut { round: 1, sites: names(&[3, 5]) }));
    let refusals = [3, 4].map(|site| rig.ledger.admit(&rig.upload(site, |_| {}), rig.now));
    assert_eq!(refusals, [Err(Refusal::LeftOut), Err(Refusal::Late)]);
    assert!(matches!(rig.conclude(), Decision::Save(_)));
    let missed = [3, 4].map(|site| rig.ledger.study().unwrap().participation(&name(site)).left_out_in_a_row);
    assert_eq!(missed, [0, 1]);
    assert_eq!(flaw_in_the_log(&mut rig), None);
}

#[test]
fn a_team_that_its_node_has_parked_whole_and_never_added_is_late() {
    let mut rig = uploading(6);
    park(&mut rig, 0..3);
    rig.accept(3..12);
    rig.seal();
    assert_eq!(rig.ledger.admit(&rig.upload(0, |_| {}), rig.now), Err(Refusal::Late));
}

#[test]
fn an_aggregator_may_park_only_what_the_site_has_signed() {
    let rig = uploading(6);
    let key_of = |site: &_| Some(rig.ledger.roster().get(site)?.membership.body.key);
    let passes =
        |upload| Entry::new(rig.now, Command::Park(upload)).heard_from_aggregator(4, key_of).is_some();
    let mut forged = rig.upload(0, |_| {});
    forged.body.hash = rig.upload(1, |_| {}).body.context;
    assert_eq!([rig.upload(0, |_| {}), forged].map(passes), [true, false]);
}

#[test]
fn a_team_is_awaited_although_a_site_whose_upload_is_parked_has_gone_offline() {
    let mut rig = uploading(6);
    rig.accept(0..9);
    park(&mut rig, [11]);
    assert!(Leader::new(0..11).next(&rig).0 >= 1_000);
}

#[test]
fn a_site_that_drops_out_after_only_its_offer_was_parked_is_not_awaited() {
    let mut rig = uploading(6);
    rig.accept(0..9);
    park(&mut rig, 9..12);
    let [held, unsent] = [false, true].map(|are_parked_unsent| {
        let mut leader = Leader::new(0..11);
        leader.are_parked_unsent = are_parked_unsent;
        leader.next(&rig)
    });
    assert!(held.0 >= 1_000 && unsent.0 < held.0 / 2, "{held:?} {unsent:?}");
    assert_eq!(unsent.1, Decision::Close);
}

#[test]
fn a_round_waits_for_a_parked_upload_whose_mates_are_accepted_unless_it_is_lost_with_its_site() {
    let mut rig = uploading(6);
    park(&mut rig, 9..12);
    rig.accept(0..11);
    let (waited_ms, decision) = Leader::new(0..11).next(&rig);
    assert!((20_000..=30_000).contains(&waited_ms), "{waited_ms}");
    assert_eq!(decision, Decision::LeaveOut(names(&[9, 10, 11])));
    rig.accept([11]);
    assert!(rig.ledger.round().unwrap().awaits_seal());
}

#[test]
fn a_round_with_only_parked_uploads_gives_up_on_their_mates_as_on_any_late_site() {
    let gives_up = |deliver: fn(&mut Rig, [usize; 8])| {
        let mut rig = uploading(6);
        deliver(&mut rig, [0, 1, 3, 4, 6, 7, 9, 10]);
        let mut leader = Leader::new(0..12);
        leader.work = Work::Training;
        leader.within(Duration::from_secs(300), &rig)
    };
    let when_parked = gives_up(park);
    assert!(matches!(when_parked, Some((_, Decision::Abort(AbortReason::TooFewUploads)))));
    assert_eq!(when_parked, gives_up(|rig, sites| _ = rig.accept(sites)));
}

#[test]
fn a_site_that_offers_and_never_sends_is_the_one_that_fails_its_team() {
    let mut rig = in_teams(&[100; 12], 6);
    for _ in 0..2 {
        rig.play_until(Stage::Upload);
        for site in [0, 3, 6] {
            assert_eq!(rig.apply(Command::Hold(rig.upload(site, |_| {}))), Outcome::Done);
        }
        // Site 0 never sends, site 3 does, and site 6 has no need to while site 8 is missing.
        park(&mut rig, [1, 2, 3, 4, 5, 7]);
        assert_eq!(rig.apply(Command::Hold(rig.upload(3, |_| {}))), Outcome::NoOp);
        rig.accept(9..12);
        rig.decide(Decision::Abort(AbortReason::TooFewUploads));
    }
    assert_eq!(rig.ledger.study().unwrap().aborts().unwrap().failing, names(&[0, 8]));
}
