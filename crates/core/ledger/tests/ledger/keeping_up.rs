//! Who is advised to fetch a step while it sits a round out.

use wardround_fixtures::CurrentStudy;
use wardround_identity::Digest;
use wardround_ledger::Decision;
use wardround_protocol::{Cursor, KeepUp, Operation, Poll, SiteEvent, Stage};

use crate::rig::*;

/// The second round is taking uploads, and its base version has this step.
fn second_round(compact_step: Option<Digest>) -> Rig {
    let mut rig = Rig::at(Stage::Unmask);
    let new = rig.send_releases(0..THRESHOLD).new_version(&[0, 1]);
    rig.order(Decision::Save(edited(new, |it| it.compact_step = compact_step)));
    rig.play_until(Stage::Upload);
    rig
}

fn advice(rig: &Rig, site: usize, after: Cursor) -> Option<KeepUp> {
    let site_events = rig
        .ledger
        .site_events(&name(site), Poll { after, pending_questions: Digest::of(b""), ..rig.poll() })?;
    site_events.events.into_iter().find_map(|event| match event {
        SiteEvent::KeepUp(advice) => Some(advice),
        _ => None,
    })
}

#[test]
fn only_a_site_that_sits_out_is_advised_and_only_once() {
    let rig = second_round(Some(Digest::of(b"step")));
    let base = rig.ledger.study().unwrap().newest();
    assert_eq!(advice(&rig, INVITED, Cursor::default()), Some(KeepUp { base, after_ms: 250 }));
    assert_eq!(advice(&rig, INVITED, rig.ledger.cursor()), None);
    assert_eq!(advice(&rig, 0, Cursor::default()), None);
}

#[test]
fn nobody_is_advised_without_a_step_or_if_most_sites_sit_out() {
    assert_eq!(advice(&second_round(None), INVITED, Cursor::default()), None);
    let mut rig = second_round(Some(Digest::of(b"step")));
    let more = (INVITED + 1..=2 * INVITED).map(|site| membership(site, &key(site)));
    rig.operate(Operation::Enrol(more.collect()));
    assert_eq!(advice(&rig, INVITED, Cursor::default()), None);
}
