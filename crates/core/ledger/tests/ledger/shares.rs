//! Whoever spoils a share is convicted, on evidence that holds against nobody else.

use wardround_fixtures::CurrentStudy;
use wardround_identity::{Signed, codec};
use wardround_ledger::{Command, Decision, Outcome, ShareCheck};
use wardround_protocol::{
    AbortReason, Complaint, Confirm, Conviction, Deal, DealtShare, Event, Exhibit, Grievance, Offence,
    Refusal, Released, SiteMessage, Stage, WrongSecret, WrongShare,
};
use wardround_secagg::{Delivery, EncryptedShares, HolderIndex, Secret, Share, shares_tree};

use crate::rig::*;

/// Never among the first quorum, so it is absent from the sum.
const LIAR: usize = INVITED - 1;
const SPARE_HOLDERS: usize = INVITED - THRESHOLD;
/// A holder whose upload is not in the sum, so that the round goes on after its conviction.
const UNCOUNTED: usize = INVITED - 1;

#[test]
fn a_wrong_share_convicts_its_holder_and_the_others_suffice() {
    let mut rig = Rig::at(Stage::Unmask);
    let counted = rig.placement(1).own.ring_index;
    let lie = rig.release(0, |release| release.shares[counted] = Some(Share::from_bytes([1; 32])));
    rig.send(0, SiteMessage::Release(lie));
    assert!(matches!(rig.only_conviction(0), Offence::WrongShare(_)));
    assert!(!rig.send_releases(1..THRESHOLD).ledger.can_unmask());
    assert_eq!(rig.send_releases(THRESHOLD..INVITED).save().version(), 1);
}

#[test]
fn a_holder_that_releases_nothing_costs_nothing() {
    let mut rig = Rig::at(Stage::Unmask);
    rig.send(0, SiteMessage::Release(rig.release(0, |release| release.shares.fill(None))));
    assert_eq!(rig.send_releases(1..THRESHOLD + 1).save().version(), 1);
    assert!(rig.convictions().is_empty());
}

#[test]
fn a_holder_cannot_answer_for_another_holder_index() {
    let mut rig = Rig::at(Stage::Unmask);
    let outcome =
        rig.send(0, SiteMessage::Release(rig.release(0, |release| release.holder_index = HolderIndex(1))));
    assert!(matches!(outcome, Outcome::Refused { reason: Refusal::WrongContext, .. }));
}

#[test]
fn a_wrong_share_of_a_mask_key_convicts_its_holder_and_the_others_suffice() {
    let mut rig = Rig::at(Stage::Reports);
    let absent = rig.placement(LIAR).own.ring_index;
    let lie =
        rig.release_of(Secret::MaskKey, UNCOUNTED, |it| it.shares[absent] = Some(Share::from_bytes([1; 32])));
    rig.send(UNCOUNTED, SiteMessage::Release(lie));
    assert!(matches!(rig.only_conviction(UNCOUNTED), Offence::WrongShare(_)));
    assert!(!rig.send_mask_keys(0..THRESHOLD - 1).ledger.can_review());
    assert!(matches!(
        rig.send_mask_keys(THRESHOLD - 1..UNCOUNTED).review_reports(),
        Decision::OpenSum { .. }
    ));
}

#[test]
fn a_counted_holder_that_is_convicted_before_the_opening_is_in_no_sum() {
    let mut rig = Rig::at(Stage::Reports);
    let absent = rig.placement(LIAR).own.ring_index;
    let lie = rig.release_of(Secret::MaskKey, 0, |it| it.shares[absent] = Some(Share::from_bytes([1; 32])));
    rig.send(0, SiteMessage::Release(lie));
    assert!(matches!(rig.only_conviction(0), Offence::WrongShare(_)));
    assert!(rig.events.contains(&Event::Aborted { round: 1, reason: AbortReason::SiteShutOut }));
}

#[test]
fn a_wrong_share_of_a_histogram_seed_convicts_its_holder_and_a_later_confirmation_makes_up_for_it() {
    let mut rig = Rig::at(Stage::Confirm);
    let counted = rig.placement(1).own.ring_index;
    // The share of another secret of the same site.
    let other = rig.release(UNCOUNTED, |_| {}).body.shares[counted].clone();
    let report_seeds =
        rig.release_of(Secret::ReportSeed, UNCOUNTED, |release| release.shares[counted] = other);
    rig.send(
        UNCOUNTED,
        SiteMessage::Confirm(Confirm { report_seeds, ..rig.confirmation(UNCOUNTED, |_| {}) }),
    );
    assert!(matches!(rig.only_conviction(UNCOUNTED), Offence::WrongShare(_)));
    assert!(!rig.send_confirmations(0..THRESHOLD - 1).send_mask_keys(0..UNCOUNTED).ledger.can_review());
    let is_wanted = |rig: &Rig, site| {
        rig.ledger.screen(&name(site), &SiteMessage::Confirm(rig.confirmation(site, |_| {})))
    };
    assert_eq!(is_wanted(&rig, THRESHOLD - 1), Ok(true));
    assert!(matches!(
        rig.send_confirmations(THRESHOLD - 1..THRESHOLD).review_reports(),
        Decision::OpenSum { .. }
    ));
    assert_eq!(is_wanted(&rig, THRESHOLD), Ok(false));
}

#[test]
fn shares_of_a_wrong_secret_convict_their_dealer_whichever_secret_it_is() {
    for (liar, wrong) in [(0, Secret::SelfSeed), (0, Secret::ReportSeed), (LIAR, Secret::MaskKey)] {
        let mut rig = Rig::at(Stage::Deal);
        let mut deal = rig.deal(liar, |dealing| {
            if wrong == Secret::MaskKey {
                dealing.mask_key = rig.secrets(99).mask_key();
                dealing.possession = rig.secrets(99).prove_mask_key(dealing.binding().as_bytes());
            }
        });
        // The commitments to the two seeds.
        edit_terms(liar, &mut deal, |terms| match wrong {
            Secret::SelfSeed => terms[2] ^= 1,
            Secret::ReportSeed => terms[34] ^= 1,
            Secret::MaskKey => {}
        });
        rig.form_cohort_with(liar, deal).play_until(Stage::Reports);
        let decision = rig.send_mask_keys(0..THRESHOLD).review_reports();
        assert_eq!(matches!(decision, Decision::OpenSum { .. }), wrong == Secret::SelfSeed);
        rig.order(decision);
        if wrong == Secret::SelfSeed {
            let sum = rig.send_releases(0..THRESHOLD).masked_sum();
            rig.order(rig.unmask(&sum).err().unwrap());
        }
        assert!(matches!(rig.last_event(), Event::Aborted { reason: AbortReason::BadShares, .. }));
        assert!(matches!(rig.only_conviction(liar), Offence::WrongSecret(it) if it.0.secret == wrong));
    }
}

#[test]
fn a_dealer_that_asks_for_another_threshold_is_refused() {
    let mut rig = Rig::at(Stage::Deal);
    let mut deal = rig.deal(LIAR, |_| {});
    edit_terms(LIAR, &mut deal, |terms| terms[1] += 1);
    let outcome = rig.send(LIAR, SiteMessage::Deal(deal));
    assert!(matches!(outcome, Outcome::Refused { reason: Refusal::Malformed, .. }));
}

#[test]
fn unreadable_encrypted_shares_convict_their_dealer_and_cost_no_round_while_enough_are_readable() {
    let rig = Rig::with_unreadable_shares(SPARE_HOLDERS);
    assert!(matches!(rig.only_conviction(LIAR), Offence::UnreadableShares(_)));
    assert_eq!(rig.ledger.screen(&name(0), &SiteMessage::Complain(rig.complaint(0, LIAR))), Ok(false));
    assert_eq!(Leader::new(0..INVITED).look(&rig.ledger, rig.now), None);
}

#[test]
fn a_round_that_could_never_be_unmasked_aborts_before_anyone_has_trained() {
    let rig = Rig::with_unreadable_shares(SPARE_HOLDERS + 1);
    assert_eq!(Leader::new(0..INVITED).next(&rig), (0, Decision::Abort(AbortReason::BadShares)));
    rig.only_conviction(LIAR);
}

#[test]
fn a_complaint_that_was_upheld_changes_nothing_when_it_comes_again() {
    let mut rig = Rig::with_unreadable_shares(1);
    assert_eq!(rig.send(0, SiteMessage::Complain(rig.complaint(0, LIAR))), Outcome::NoOp);
}

#[test]
fn a_false_complaint_convicts_the_holder_whatever_it_discloses() {
    for discloser in [Some(0), Some(1), None] {
        let mut rig = Rig::at(Stage::Upload);
        let disclosure = discloser.and_then(|site| rig.complaint(site, LIAR).body.disclosure);
        let complaint = Complaint { disclosure, ..rig.complaint(0, LIAR).body };
        assert_eq!(rig.send(0, SiteMessage::Complain(key(0).sign(complaint))), Outcome::Done);
        assert!(matches!(rig.only_conviction(0), Offence::FalseComplaint(_)));
    }
}

#[test]
fn no_exhibit_makes_an_honest_release_look_wrong() {
    let rig = Rig::at(Stage::Unmask);
    for release in Secret::ALL.map(|secret| rig.release_of(secret, 0, |_| {})) {
        for exhibit in rig.exhibits_true_and_doctored() {
            assert!(!rig.proves(
                0,
                Offence::WrongShare(WrongShare { release: Released::Plain(release.clone()), exhibit }.into())
            ));
        }
    }
}

#[test]
fn no_exhibit_makes_an_honest_dealers_ciphertext_look_unreadable() {
    let rig = Rig::at(Stage::Upload);
    // Holder 1 is in league with the coordinator, and discloses its own point for holder index 0 as well.
    let own = rig.complaint(1, LIAR);
    for complaint in [key(1).sign(Complaint { holder_index: HolderIndex(0), ..own.body.clone() }), own] {
        for exhibit in rig.exhibits_true_and_doctored() {
            let grievance = Grievance { complaint: complaint.clone(), exhibit };
            assert!(!rig.proves(LIAR, Offence::UnreadableShares(grievance.into())));
        }
    }
}

#[test]
fn no_exhibit_makes_a_just_complaint_look_false() {
    let rig = Rig::with_unreadable_shares(1);
    for exhibit in rig.exhibits_true_and_doctored() {
        let grievance = Grievance { complaint: rig.complaint(0, LIAR), exhibit };
        assert!(!rig.proves(0, Offence::FalseComplaint(grievance.into())));
    }
}

#[test]
fn no_choice_of_shares_makes_an_honest_dealers_secret_look_wrong() {
    let rig = Rig::at(Stage::Unmask);
    let dealt = |holder_index: usize| {
        let Exhibit { dealer, holder, delivery, .. } = rig.exhibit(0, holder_index);
        let share = rig.release(holder_index, |_| {}).body.shares[dealer.ring_index].clone().unwrap();
        DealtShare { holder_index: HolderIndex(holder_index as u32), share, holder, delivery }
    };
    let honest: Vec<_> = (0..THRESHOLD).map(dealt).collect();
    let but_first = |first: DealtShare| [&[first], &honest[1..]].concat();
    let choices = [
        honest.clone(),
        honest[1..].to_vec(),
        but_first(dealt(1)),
        but_first(DealtShare { holder_index: HolderIndex(0), ..dealt(THRESHOLD) }),
        but_first(DealtShare { share: dealt(1).share, ..dealt(0) }),
    ];
    for (shares, secret) in choices.iter().flat_map(|it| Secret::ALL.map(|secret| (it, secret))) {
        let wrong =
            WrongSecret { dealing: rig.exhibit(0, 0).dealing().clone(), secret, shares: shares.clone() };
        assert!(!rig.proves(0, Offence::WrongSecret(wrong.into())));
    }
}

/// A bit has flipped in the leader, either in the evidence or while it rebuilt the secret.
#[test]
fn a_leader_that_miscomputes_a_secret_convicts_no_dealer() {
    for flip in [0, 1] {
        let mut rig = Rig::at(Stage::Unmask);
        let mut shares = Vec::from_iter((0..THRESHOLD).map(|holder_index| {
            let Exhibit { dealer, holder, delivery, .. } = rig.exhibit(0, holder_index);
            let share = rig.release(holder_index, |_| {}).body.shares[dealer.ring_index].clone().unwrap();
            DealtShare { holder_index: HolderIndex(holder_index as u32), share, holder, delivery }
        }));
        let mut bytes = codec::encode(&shares[0].share);
        bytes[0] ^= flip;
        shares[0].share = codec::decode(&bytes).unwrap();
        let wrong =
            WrongSecret { dealing: rig.exhibit(0, 0).dealing().clone(), secret: Secret::SelfSeed, shares };
        rig.send_releases(0..THRESHOLD).order(Decision::BlameDealers(vec![wrong]));
        assert!(matches!(rig.last_event(), Event::Aborted { reason: AbortReason::BadShares, .. }));
        assert!(rig.convictions().is_empty());
    }
}

#[test]
fn a_node_that_takes_a_true_share_for_a_wrong_one_convicts_no_holder() {
    let mut rig = Rig::at(Stage::Unmask);
    let Exhibit { dealer, delivery, .. } = rig.exhibit(1, 0);
    let release = SiteMessage::Release(rig.release(0, |_| {}));
    let mut command = rig.shares.command(&rig.ledger, rig.entries.len() as u64, name(0), release);
    let Command::Site { shares, .. } = &mut command else { unreachable!() };
    *shares = ShareCheck::Forged { ring_indices: vec![dealer.ring_index], first: delivery };
    assert_eq!(rig.apply(command), Outcome::Done);
    assert!(rig.convictions().is_empty());
    assert_eq!(rig.send_releases(1..INVITED).save().version(), 1);
}

/// Every site is a holder, and its number is its holder index.
impl Rig {
    /// The liar has spoiled the encrypted shares of the first `holder_indices` holders, and they have complained.
    fn with_unreadable_shares(holder_indices: usize) -> Self {
        let mut rig = Self::at(Stage::Deal);
        let mut deal = rig.deal(LIAR, |_| {});
        deal.encrypted_shares.as_mut_slice()[..holder_indices]
            .fill(EncryptedShares::from_bytes([0; EncryptedShares::BYTES]));
        let root = codec::encode(&shares_tree(&rig.committee().share_keys(), &deal.encrypted_shares).root());
        edit_terms(LIAR, &mut deal, |terms| terms[66..98].copy_from_slice(&root));
        rig.form_cohort_with(LIAR, deal);
        for site in 0..holder_indices {
            assert_eq!(rig.send(site, SiteMessage::Complain(rig.complaint(site, LIAR))), Outcome::Done);
        }
        rig
    }

    fn form_cohort_with(&mut self, site: usize, deal: Deal) -> &mut Self {
        assert_eq!(self.send(site, SiteMessage::Deal(deal)), Outcome::Done);
        self.send_deals(0..site).send_deals(site + 1..INVITED).order(Decision::FormCohort);
        self
    }

    fn save(&mut self) -> &mut Self {
        self.order(Decision::Save(self.new_version(&[0, 1])));
        self
    }

    pub fn complaint(&self, site: usize, dealer: usize) -> Signed<Complaint> {
        let exhibit = self.exhibit(dealer, site);
        let (dealing, ring_index) = (&exhibit.dealing().body, exhibit.dealer.ring_index);
        let disclosure = self.secrets(site).complain(dealing.binding().as_bytes(), &dealing.terms);
        let (round, context) = (self.round(), exhibit.context.digest());
        key(site).sign(Complaint {
            study: self.study(),
            round,
            context,
            holder_index: HolderIndex(site as u32),
            ring_index,
            disclosure,
        })
    }

    fn exhibit(&self, dealer: usize, holder_index: usize) -> Exhibit {
        let (holding, dealer) = (self.holding(holder_index), self.placement(dealer).own);
        let delivery = holding.encrypted_shares[dealer.ring_index].clone();
        Exhibit { context: holding.context, dealer, holder: self.secrets(holder_index).share_key(), delivery }
    }

    /// Each part of one exhibit, with each other part of another.
    fn exhibits_true_and_doctored(&self) -> Vec<Exhibit> {
        let real = [(LIAR, 0), (LIAR, 1), (2, 0), (2, 1)]
            .map(|(dealer, holder_index)| self.exhibit(dealer, holder_index));
        let pairs = real.iter().flat_map(|one| real.iter().map(move |other| (one.clone(), other.clone())));
        let mixed = pairs.flat_map(|(one, other)| {
            let mut moved = other.clone();
            moved.dealer.ring_index = one.dealer.ring_index;
            let ciphertext = Delivery { ciphertext: other.delivery.ciphertext, ..one.delivery.clone() };
            [
                moved,
                Exhibit { holder: other.holder, ..one.clone() },
                Exhibit { delivery: ciphertext, ..one.clone() },
                Exhibit { dealer: other.dealer, ..one },
            ]
        });
        mixed.collect()
    }

    fn convictions(&self) -> Vec<&Conviction> {
        let convictions = self.events.iter().filter_map(|event| match event {
            Event::Convicted { conviction, .. } => Some(conviction),
            _ => None,
        });
        convictions.collect()
    }

    /// Checks that `site` alone was convicted, and that the evidence in the log holds against it and no other.
    #[track_caller]
    fn only_conviction(&self, site: usize) -> Offence {
        let [Conviction { membership, offence, .. }] = self.convictions()[..] else { panic!("not one") };
        assert_eq!(membership.body.name, name(site));
        assert!((0..INVITED).all(|accused| self.proves(accused, offence.clone()) == (accused == site)));
        offence.clone()
    }

    fn proves(&self, site: usize, offence: Offence) -> bool {
        let conviction =
            Conviction { round: self.round(), membership: membership(site, &key(site)), offence };
        conviction.is_proved(&root().public(), &self.ledger.study().unwrap().charter.body)
    }
}

/// Changes the terms' bytes, as `spec/protocol.md` lays them out, and signs them again.
fn edit_terms(site: usize, deal: &mut Deal, edit: impl FnOnce(&mut [u8])) {
    let mut dealing = deal.dealing.body.clone();
    let mut terms = codec::encode(&dealing.terms);
    edit(&mut terms);
    dealing.terms = codec::decode(&terms).unwrap();
    deal.dealing = key(site).sign(dealing);
}
