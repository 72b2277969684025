//! Each refusal has its reason, and changes nothing in the round. A message's has its audit line, and an upload's is
//! left to the node that tells the site.

use wardround_fixtures::CurrentStudy;
use wardround_identity::{Digest, Signed, Time, codec};
use wardround_ledger::{Command, Decision, Outcome, Refused, Verdict};
use wardround_protocol::{Confirm, Event, Operation, Refusal, SiteMessage, Stage, Upload};
use wardround_secagg::{MaskKey, ShareKey};

use crate::rig::*;

#[test]
fn membership_ended_is_judged_by_the_time_on_the_entry() {
    let mut rig = Rig::at(Stage::Upload);
    rig.now = MEMBERSHIPS_END;
    rig.accept([0]);
    rig.now = Time(MEMBERSHIPS_END.0 + 1);
    rig.refuses_upload(rig.upload(1, |_| {}), Refusal::MembershipEnded);
}

#[test]
fn revoked_sites_are_refused_from_the_very_next_entry() {
    let mut rig = Rig::at(Stage::Upload);
    rig.operate(Operation::Revoke(name(0)));
    rig.refuses_upload(rig.upload(0, |_| {}), Refusal::Revoked);
    rig.refuses(0, rig.withdrawal(), Refusal::Revoked);
}

#[test]
fn not_enrolled_sites_are_refused() {
    let mut rig = Rig::at(Stage::Upload);
    rig.refuses(99, rig.keys(99, |_| {}), Refusal::NotEnrolled);
    rig.refuses_upload(rig.upload(99, |_| {}), Refusal::NotEnrolled);
}

#[test]
fn not_invited_sites_are_refused_and_told_nothing() {
    let mut rig = Rig::at(Stage::Keys);
    rig.refuses(INVITED, rig.keys(INVITED, |_| {}), Refusal::NotInvited);
    rig.play_until(Stage::Upload);
    rig.refuses_upload(rig.upload(INVITED, |_| {}), Refusal::NotInvited);
    assert_eq!(rig.events(INVITED), []);
}

#[test]
fn forbidden_is_a_confirmation_from_a_site_without_a_holder_index() {
    let mut rig = Rig::at(Stage::Keys);
    rig.send_keys(0..QUORUM).order(Decision::FormCommittee);
    rig.play_until(Stage::Confirm);
    rig.refuses(QUORUM, SiteMessage::Confirm(rig.confirmation(QUORUM, |_| {})), Refusal::Forbidden);
}

#[test]
fn forbidden_is_a_confirmation_from_a_holder_with_a_new_key() {
    let mut rig = Rig::at(Stage::Confirm);
    rig.operate(Operation::Enrol(vec![membership(QUORUM, &key(100))]));
    let Confirm { confirmation, report_seeds } = rig.confirmation(QUORUM, |_| {});
    let confirm = Confirm {
        confirmation: key(100).sign(confirmation.body),
        report_seeds: key(100).sign(report_seeds.body),
    };
    rig.refuses(QUORUM, SiteMessage::Confirm(confirm), Refusal::Forbidden);
}

#[test]
fn wrong_sender_is_passing_on_the_keys_or_deal_of_another() {
    let mut rig = Rig::at(Stage::Deal);
    rig.refuses(0, rig.keys(1, |_| {}), Refusal::WrongSender);
    rig.refuses(0, SiteMessage::Deal(rig.deal(1, |_| {})), Refusal::WrongSender);
}

#[test]
fn bad_signature_is_found_on_every_kind_of_message() {
    let mut rig = Rig::at(Stage::Keys);
    rig.refuses(0, rig.keys(1, |keys| keys.site = name(0)), Refusal::BadSignature);
    rig.play_until(Stage::Deal);
    rig.refuses(0, SiteMessage::Deal(rig.deal(1, |dealing| dealing.site = name(0))), Refusal::BadSignature);
    rig.play_until(Stage::Upload);
    rig.refuses_upload(rig.upload(1, |upload| upload.site = name(0)), Refusal::BadSignature);
    rig.play_until(Stage::Confirm);
    rig.refuses(0, SiteMessage::Confirm(rig.confirmation(1, |_| {})), Refusal::BadSignature);
    rig.play_until(Stage::Unmask);
    rig.refuses(0, SiteMessage::Release(rig.release(1, |_| {})), Refusal::BadSignature);
}

#[test]
fn wrong_context_is_found_on_every_kind_of_message() {
    let (mut rig, other) = (Rig::at(Stage::Keys), Digest::of(b"other"));
    rig.refuses(0, rig.keys(0, |keys| keys.study = other), Refusal::WrongContext);
    rig.play_until(Stage::Deal);
    rig.refuses(
        0,
        SiteMessage::Deal(rig.deal(0, |dealing| dealing.committee = other)),
        Refusal::WrongContext,
    );
    rig.play_until(Stage::Upload);
    rig.refuses_upload(rig.upload(0, |upload| upload.context = other), Refusal::WrongContext);
    rig.play_until(Stage::Confirm);
    rig.refuses(0, SiteMessage::Confirm(rig.confirmation(0, |set| set.seal = other)), Refusal::WrongContext);
    rig.play_until(Stage::Unmask);
    rig.refuses(
        0,
        SiteMessage::Release(rig.release(0, |release| release.context = other)),
        Refusal::WrongContext,
    );
}

#[test]
fn malformed_are_keys_that_would_hide_nothing() {
    let mut rig = Rig::at(Stage::Keys);
    rig.refuses(0, rig.keys(0, |keys| keys.share_key = ShareKey::from_bytes([0; 32])), Refusal::Malformed);
    rig.play_until(Stage::Deal);
    let deal = rig.deal(0, |dealing| dealing.mask_key = MaskKey::from_bytes([0; 32]));
    rig.refuses(0, SiteMessage::Deal(deal), Refusal::Malformed);
}

#[test]
fn malformed_is_a_deal_with_a_weight_beyond_the_charter_or_with_other_encrypted_shares() {
    let mut rig = Rig::at(Stage::Deal);
    let mut deals = [0, 101, 1, 1].map(|weight| rig.deal(0, |dealing| dealing.weight = weight));
    deals[2].encrypted_shares.pop();
    deals[3].encrypted_shares.swap(0, 1);
    deals.into_iter().for_each(|deal| rig.refuses(0, SiteMessage::Deal(deal), Refusal::Malformed));
}

#[test]
fn malformed_is_a_release_for_another_number_of_ring_indices() {
    let mut rig = Rig::at(Stage::Unmask);
    rig.refuses(
        0,
        SiteMessage::Release(rig.release(0, |release| release.shares.push(None))),
        Refusal::Malformed,
    );
}

#[test]
fn duplicate_is_a_second_and_different_key_deal_or_upload() {
    let mut rig = Rig::at(Stage::Deal);
    rig.refuses(0, rig.keys(0, |keys| keys.share_key = rig.secrets(9).share_key()), Refusal::Duplicate);
    rig.send_deals(0..1);
    rig.refuses(0, SiteMessage::Deal(rig.deal(0, |dealing| dealing.weight += 1)), Refusal::Duplicate);
    rig.play_until(Stage::Upload);
    rig.accept([0]);
    rig.refuses_upload(rig.upload(0, |upload| upload.hash = Digest::of(b"other")), Refusal::Duplicate);
}

#[test]
fn duplicate_is_a_mask_key_copied_from_another_site() {
    let mut rig = Rig::at(Stage::Deal);
    rig.send_deals(0..1);
    let copy = rig.deal(1, |dealing| dealing.mask_key = rig.secrets(0).mask_key());
    rig.refuses(1, SiteMessage::Deal(copy), Refusal::Duplicate);
}

#[test]
fn convicted_is_a_dealer_of_a_key_that_it_does_not_own_until_it_is_reinstated() {
    let mut rig = Rig::at(Stage::Deal);
    let unowned = rig.deal(0, |dealing| dealing.mask_key = rig.secrets(99).mask_key());
    assert!(matches!(
        rig.send(0, SiteMessage::Deal(unowned)),
        Outcome::Refused { reason: Refusal::Convicted, .. }
    ));
    rig.refuses(0, SiteMessage::Deal(rig.deal(0, |_| {})), Refusal::Convicted);
    rig.operate(Operation::Reinstate(name(0)));
    assert_eq!(rig.send(0, SiteMessage::Deal(rig.deal(0, |_| {}))), Outcome::Done);
}

#[test]
fn not_in_cohort_is_a_site_that_did_not_deal_or_has_a_new_key() {
    let mut rig = Rig::at(Stage::Deal);
    rig.send_deals(0..QUORUM).order(Decision::FormCohort);
    rig.refuses_upload(rig.upload(QUORUM, |_| {}), Refusal::NotInCohort);
    rig.operate(Operation::Enrol(vec![membership(0, &key(100))]));
    rig.refuses_upload(key(100).sign(rig.upload(0, |_| {}).body), Refusal::NotInCohort);
}

#[test]
fn withdrawn_sites_cannot_upload() {
    let mut rig = Rig::at(Stage::Upload);
    rig.send_withdrawals(0..1);
    rig.refuses_upload(rig.upload(0, |_| {}), Refusal::Withdrawn);
}

#[test]
fn late_is_an_upload_after_the_seal_or_the_end_of_its_round() {
    let mut rig = Rig::at(Stage::Confirm);
    let upload = rig.upload(QUORUM, |_| {});
    rig.refuses_upload(upload.clone(), Refusal::Late);
    rig.play_until(Stage::Ended);
    rig.refuses_upload(upload, Refusal::Late);
}

#[test]
fn wrong_round_keeps_a_late_upload_out_of_the_next_round() {
    let mut rig = Rig::at(Stage::Upload);
    let late = rig.upload(QUORUM, |_| {});
    rig.play_until(Stage::Ended);
    rig.play_until(Stage::Upload);
    rig.refuses_upload(late, Refusal::WrongRound);
    rig.refuses_upload(rig.upload(0, |upload| upload.round += 1), Refusal::WrongRound);
}

#[test]
fn wrong_round_is_a_message_from_the_future_while_one_from_the_past_needs_no_entry() {
    let mut rig = Rig::at(Stage::Upload);
    assert_eq!(rig.ledger.screen(&name(0), &rig.keys(0, |keys| keys.round += 1)), Err(Refusal::WrongRound));
    assert_eq!(rig.ledger.screen(&name(0), &rig.keys(0, |_| {})), Ok(false));
    assert_eq!(rig.send(0, rig.keys(0, |_| {})), Outcome::NoOp);
}

#[test]
fn refusals_that_nodes_make_by_themselves_get_consecutive_lines() {
    use Refusal::{CertificateExpired, HashMismatch, TooSlow, UnknownCredential, WrongSize};
    let (mut rig, reasons) =
        (Rig::at(Stage::Keys), [UnknownCredential, CertificateExpired, WrongSize, HashMismatch, TooSlow]);
    let first = rig.events.len();
    let refusals = reasons.map(|reason| Refused { caller: None, round: None, reason, count: 3 });
    assert_eq!(
        rig.apply(Command::Refuse { id: 0, refusals: refusals.into() }),
        Outcome::Recorded { first_seq: first as u64 }
    );
    assert_eq!(
        rig.events[first..],
        reasons.map(|reason| Event::Refused { round: 0, site: None, reason, count: 3 })
    );
}

impl Rig {
    #[track_caller]
    pub fn refuses(&mut self, site: usize, message: SiteMessage, reason: Refusal) {
        let (round, seq, before) = (message.round(), self.events.len(), codec::encode(&self.ledger.round()));
        assert_eq!(self.send(site, message), Outcome::Refused { reason, seq: seq as u64 });
        assert_eq!(self.events[seq..], [Event::Refused { round, site: Some(name(site)), reason, count: 1 }]);
        assert_eq!(codec::encode(&self.ledger.round()), before);
    }

    #[track_caller]
    fn refuses_upload(&mut self, upload: Signed<Upload>, reason: Refusal) {
        let before = (self.events.len(), self.accepted());
        assert_eq!(self.ledger.admit(&upload, self.now), Err(reason));
        // A forged upload gets no further, since the check of its proof refuses it too.
        if reason != Refusal::BadSignature {
            let batch = self.batch_of(vec![self.vouched_for(upload)]);
            assert_eq!(self.judge(&batch), [Verdict::Refused(reason)]);
        }
        assert_eq!((self.events.len(), self.accepted()), before);
    }
}
