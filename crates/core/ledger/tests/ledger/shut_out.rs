//! A site that is revoked or convicted before the sum is opened is not in it.

use wardround_fixtures::CurrentStudy;
use wardround_identity::SigningKey;
use wardround_ledger::{Decision, Outcome};
use wardround_protocol::{AbortReason, CountedUpdates, Event, Operation, Stage};

use crate::rig::*;

#[test]
fn a_revoked_sites_upload_does_not_make_the_quorum_and_the_rest_of_its_batch_send_again() {
    let new_key = Operation::Enrol(vec![membership(0, &SigningKey::from_seed([99; 32]))]);
    for operation in [Operation::Revoke(name(0)), new_key] {
        let mut rig = Rig::at(Stage::Upload);
        rig.accept(0..2);
        rig.accept(2..QUORUM);
        rig.order(Decision::Close);
        rig.operate(operation);
        assert!(rig.events.contains(&Event::LeftOut { round: 1, sites: vec![name(0)] }));
        assert_eq!(updates_of_site_0(&rig), CountedUpdates::default());
        rig.accept([1]);
        assert_eq!(rig.decide(Decision::Close), Outcome::NoOp);
        rig.accept([QUORUM]);
        rig.seal();
        assert_eq!(*rig.last_event(), Event::Sealed { round: 1, sites: (1..=QUORUM).map(name).collect() });
    }
}

#[test]
fn a_revocation_between_the_seal_and_the_opening_aborts_the_round_only_if_that_site_is_counted() {
    for stage in [Stage::Confirm, Stage::Reports] {
        let mut rig = Rig::at(stage);
        rig.operate(Operation::Revoke(name(QUORUM)));
        assert_eq!(rig.ledger.cursor().stage, stage);
        rig.operate(Operation::Revoke(name(0)));
        assert!(rig.events.contains(&Event::Aborted { round: 1, reason: AbortReason::SiteShutOut }));
        assert!(!rig.events.contains(&Event::Opened { round: 1, is_zero: false }));
    }
}

#[test]
fn after_the_opening_the_ledger_says_which_version_has_a_revoked_sites_update() {
    let mut rig = Rig::at(Stage::Unmask);
    let new = rig.send_releases(0..INVITED).new_version(&[0, 1]);
    rig.operate(Operation::Revoke(name(0)));
    assert_eq!(updates_of_site_0(&rig), CountedUpdates { last_saved: None, pending: Some(1) });
    rig.order(Decision::Save(new));
    assert_eq!(updates_of_site_0(&rig), CountedUpdates { last_saved: Some(1), pending: None });
}

fn updates_of_site_0(rig: &Rig) -> CountedUpdates {
    rig.ledger.study().unwrap().counted_updates(&name(0))
}
