use tokio::time::sleep;
use wardround_identity::{Membership, Role, Terms, Time};
use wardround_protocol::Refusal;
use wardround_site::Stopped;

use crate::fake::Request;
use crate::rig::*;

fn renewals(rig: &Rig) -> usize {
    rig.state().requests.iter().filter(|(_, request)| *request == Request::Renew).count()
}

#[tokio::test(start_paused = true)]
async fn a_certificate_is_renewed_from_half_life_on_and_not_before() {
    for (age_hours, expected) in [(11, 0), (13, 1)] {
        let (mut rig, hour) = (Rig::new(), 3600 * SECOND);
        let kit = rig.play.kits[0].clone();
        kit.renewed(rig.play.root.issue(&kit.membership(), Time::now() - age_hours * hour, 24 * hour))
            .unwrap();
        rig.boot();
        sleep(300 * SECOND).await;
        assert_eq!(renewals(&rig), expected);
        assert!(!kit.renewal_due(Time::now()));
    }
}

#[tokio::test(start_paused = true)]
async fn a_certificate_that_is_refused_as_expired_is_renewed_and_the_round_goes_on() {
    let (mut rig, _) = Rig::running().await;
    let formed = rig.form_cohort().await;
    rig.state().refusal = Some(Refusal::CertificateExpired);
    rig.open_uploads(&formed);
    assert!(rig.until(|_| rig.receipts().len() == 1).await < SECOND);
    assert_eq!(renewals(&rig), 1);
}

#[tokio::test(start_paused = true)]
async fn a_site_that_is_shut_out_stops_and_says_why() {
    for reason in [Refusal::Revoked, Refusal::MembershipEnded, Refusal::UnknownCredential] {
        let (mut rig, _) = Rig::running().await;
        if reason == Refusal::MembershipEnded {
            let (root, kit) = (&rig.play.root, &rig.play.kits[0]);
            let ended = root.sign(Membership { not_after: Time::now() - SECOND, ..kit.membership().body });
            kit.renewed(root.issue(&ended, Time::now() - 60 * SECOND, 3600 * SECOND)).unwrap();
        }
        rig.state().refusal = Some(reason);
        assert!(matches!(rig.exit().await, Err(Stopped::ShutOut(told)) if told == reason));
    }
}

#[tokio::test(start_paused = true)]
async fn a_site_outwaits_a_coordinator_whose_clocks_say_that_its_membership_has_ended() {
    let (mut rig, _) = Rig::running().await;
    rig.state().refusal = Some(Refusal::MembershipEnded);
    sleep(600 * SECOND).await;
    assert!(rig.state().requests.len() < 120);
    rig.state().refusal = None;
    rig.invite().await;
}

#[tokio::test(start_paused = true)]
async fn a_site_waits_to_be_enrolled_without_flooding_the_audit_log() {
    let (mut rig, _) = Rig::running().await;
    rig.state().refusal = Some(Refusal::NotEnrolled);
    sleep(600 * SECOND).await;
    assert!(rig.state().requests.len() < 120);
    rig.state().refusal = None;
    rig.invite().await;
}

#[tokio::test(start_paused = true)]
async fn another_roles_kit_is_refused_before_any_request() {
    let mut rig = Rig::new();
    rig.play.kits[0] = rig.play.root.kit("auditor".parse().unwrap(), Role::Auditor, &Terms::default());
    rig.boot();
    assert!(matches!(rig.exit().await, Err(Stopped::NotASite(Role::Auditor))));
}

#[tokio::test(start_paused = true)]
async fn a_site_that_has_to_leave_erases_its_upload_and_the_secrets_that_unmask_it() {
    for is_revoked in [true, false] {
        let (mut rig, _) = Rig::running().await;
        rig.upload().await;
        let secrets = |rig: &Rig| {
            let upload = std::fs::read(rig.path("masked-upload")).unwrap();
            (!upload.is_empty(), wardround_site::stored_memory(&rig.path("")).unwrap().has_secrets())
        };
        assert_eq!(secrets(&rig), (true, true));
        if is_revoked {
            rig.state().refusal = Some(Refusal::Revoked);
        } else {
            std::fs::remove_file(rig.kit().join("approved-sepsis")).unwrap();
            rig.next_round();
            rig.announce(wardround_protocol::Stage::Keys, [rig.play.invitation()]);
        }
        assert!(rig.exit().await.is_err());
        assert_eq!(secrets(&rig), (false, false));
    }
}
