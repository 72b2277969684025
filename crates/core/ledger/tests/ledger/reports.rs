//! The size reports are opened first, and the updates only if the leader then decides so.

use wardround_fixtures::CurrentStudy;
use wardround_ledger::{Decision, Outcome};
use wardround_protocol::{AbortReason, Confirm, Event, Poll, Refusal, SiteEvent, SiteMessage, Stage};
use wardround_secagg::{Pass, Secret};

use crate::rig::*;

#[test]
fn a_round_whose_updates_outgrew_their_bounds_is_repeated_with_no_update_opened() {
    let mut rig = Rig::new();
    rig.update = 1e-4;
    rig.play_until(Stage::Keys);
    rig.play_until(Stage::Ended);
    rig.update = 0.5;
    rig.play_until(Stage::Reports);
    let decision = rig.send_mask_keys(0..THRESHOLD).review_reports();
    assert!(matches!(decision, Decision::Repeat { .. }), "{decision:?}");
    assert_eq!(rig.requests_for_shares(), [Secret::ReportSeed]);
    rig.order(decision);
    assert!(rig.events.contains(&Event::Aborted { round: 2, reason: AbortReason::Recalibrate }));
    assert!(rig.ledger.suspended().is_empty());
    assert!(!rig.events.contains(&Event::Opened { round: 2, is_zero: false }));

    rig.play_until(Stage::Reports);
    assert!(matches!(rig.send_mask_keys(0..THRESHOLD).review_reports(), Decision::OpenSum { .. }));
    rig.play_until(Stage::Ended);
    assert_eq!(rig.version(), 2);
}

#[test]
fn a_repeat_that_was_decided_from_the_reports_is_void_once_the_updates_are_being_opened() {
    let mut rig = Rig::at(Stage::Unmask);
    assert_eq!(rig.decide(rig.repeat_after(Pass::Reports)), Outcome::NoOp);
    rig.send_releases(0..THRESHOLD);
    assert_eq!(rig.decide(rig.repeat_after(Pass::Reports)), Outcome::NoOp);
}

#[test]
fn the_second_pass_begins_only_after_the_first_and_only_once() {
    let mut rig = Rig::at(Stage::Confirm);
    assert_eq!(rig.decide(rig.opening()), Outcome::NoOp);
    rig.send_confirmations(0..THRESHOLD).send_mask_keys(0..THRESHOLD - 1);
    assert_eq!(*rig.last_event(), Event::Confirmed { round: 1 });
    assert_eq!(rig.requests_for_shares(), [Secret::ReportSeed, Secret::MaskKey]);
    assert_eq!(rig.decide(rig.opening()), Outcome::NoOp);
    rig.send_mask_keys(0..THRESHOLD).open();
    assert_eq!(*rig.last_event(), Event::Opened { round: 1, is_zero: false });
    assert_eq!(rig.requests_for_shares(), [Secret::ReportSeed, Secret::SelfSeed]);
    assert_eq!(rig.decide(rig.opening()), Outcome::NoOp);
}

#[test]
fn with_no_site_absent_the_confirmations_are_the_whole_first_pass() {
    let mut rig = Rig::at(Stage::Upload);
    rig.accept(0..INVITED);
    rig.seal();
    let heard = rig.ledger.cursor();
    assert!(rig.send_confirmations(0..THRESHOLD).ledger.can_review());
    assert_eq!(rig.ledger.site_events(&name(0), Poll { after: heard, ..rig.poll() }), None);
}

#[test]
fn self_seeds_that_nobody_asked_for_are_kept_out_of_the_log_and_the_ledger() {
    let mut rig = Rig::at(Stage::Confirm);
    let smuggled = Confirm { report_seeds: rig.release(0, |_| {}), ..rig.confirmation(0, |_| {}) };
    let outcome = rig.send(0, SiteMessage::Confirm(smuggled));
    assert!(matches!(outcome, Outcome::Refused { reason: Refusal::Malformed, .. }));
    rig.play_until(Stage::Reports);
    let early = SiteMessage::Release(rig.release(0, |_| {}));
    assert_eq!(rig.ledger.screen(&name(0), &early), Err(Refusal::WrongRound));
    assert_eq!(rig.send(0, early), Outcome::NoOp);
}

impl Rig {
    /// The secrets for which a holder that has heard nothing yet would be asked.
    fn requests_for_shares(&self) -> Vec<Secret> {
        let asks_for = |event| match event {
            SiteEvent::Sealed(_) => Some(Secret::ReportSeed),
            SiteEvent::Endorsed(_) => Some(Secret::MaskKey),
            SiteEvent::Opened(_) => Some(Secret::SelfSeed),
            _ => None,
        };
        self.events(0).into_iter().filter_map(asks_for).collect()
    }
}
