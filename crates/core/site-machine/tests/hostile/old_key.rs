//! A coordinator that holds a hospital's old key, after the hospital has enrolled again under the same name.
//!
//! Sites hear of a revocation only from the coordinator, so they accept the old key until its membership ends. It then
//! counts as one colluder, and must not open anything that the hospital deals under its new key.

use wardround_identity::{Kit, Role, Terms, codec};
use wardround_protocol::{Cohort, Dealing, Member, Seal, SiteEvent, Stage, Upload};
use wardround_secagg::{ByRingIndex, EncryptedShares, ListIndex, RingIndex, shares_tree};

use crate::coordinator::{Coordinator, HONEST_HOLDERS, VICTIM};
use crate::play::*;

/// How the coordinator adapts the victim's dealing before it signs it with the old key: not at all, or by naming that key.
const DISGUISES: [fn(&mut Dealing, &Kit); 2] = [|_, _| (), |dealing, old| dealing.signer = old.key.public()];

/// The coordinator keeps the victim's ephemeral key and swaps its encrypted shares for junk. A holder that complained of the
/// junk would disclose the key to the true ciphertext.
#[test]
fn it_provokes_complaints_that_would_open_a_victims_encrypted_shares() {
    for disguise in DISGUISES {
        let mut liar = Coordinator::new(Play::dealt());
        let old = old_kit(&liar.play);
        spoil_shares(&mut liar.play);
        let shown = with_impostor(&liar.play, &old, disguise);
        liar.hold(HONEST_HOLDERS, &shown);
        assert_eq!(disclosures(&liar.play), 0);
    }
}

/// The control for the test above: the junk does reach the holders, and only the key that signs it decides what they do.
#[test]
fn the_same_junk_under_the_victims_own_key_brings_a_disclosure_from_every_holder() {
    let mut liar = Coordinator::new(Play::dealt());
    spoil_shares(&mut liar.play);
    let shown = with_impostor(&liar.play, &liar.play.kits[VICTIM], |_, _| ());
    assert!(liar.hold(HONEST_HOLDERS, &shown).is_empty());
    assert_eq!(disclosures(&liar.play), HONEST_HOLDERS.len());
}

/// The victim uploads in the true cohort. The holders see another, in which the coordinator signs the victim's upload
/// itself, and so is free to count it without its true neighbours.
#[test]
fn it_has_a_victims_self_seed_released_in_a_cohort_that_the_victim_never_saw() {
    for disguise in DISGUISES {
        let mut liar = Coordinator::new(Play::dealt());
        let (old, real) = (old_kit(&liar.play), liar.play.form());
        assert!(liar.place([VICTIM], &real).is_empty());
        let shown = with_impostor(&liar.play, &old, disguise);
        count_impostor(&mut liar, &old, &shown);
        assert_eq!(liar.secrets_of_victim(&shown), (false, false));
    }
}

/// The coordinator holds a round open while the hospital changes its key. If the site dealt the same secrets again
/// under the new key, its dealing under the old one would serve for the attack above.
#[test]
fn it_waits_for_a_victim_to_change_its_key_in_mid_round() {
    let mut liar = Coordinator::new(Play::dealt());
    let (shown, new) = (liar.play.form(), old_kit(&liar.play));
    let old = std::mem::replace(&mut liar.play.kits[VICTIM], new);
    let first_deal = liar.play.sent.deals[&VICTIM].clone();
    liar.play.reboot(VICTIM);
    let story = [liar.play.invitation(), SiteEvent::Committee(liar.play.committee().into())];
    liar.play.tell(VICTIM, Stage::Deal, story);
    liar.place([VICTIM], &liar.play.form());
    let has_uploaded = liar.play.sent.uploads.contains_key(&VICTIM);

    liar.play.sent.deals.insert(VICTIM, first_deal);
    count_impostor(&mut liar, &old, &shown);
    assert_eq!(liar.secrets_of_victim(&shown), (true, false));
    assert!(!has_uploaded, "the victim masked an update with a self seed that its old key can have released");
}

/// Swaps the victim's encrypted shares for junk, and the root of their tree in its terms for the junk's.
fn spoil_shares(play: &mut Play) {
    let keys = play.committee().share_keys();
    let root_of = |shares: &[EncryptedShares]| codec::encode(&shares_tree(&keys, shares).root());
    let deal = play.sent.deals.get_mut(&VICTIM).unwrap();
    let junk = vec![EncryptedShares::from_bytes([0; EncryptedShares::BYTES]); HOLDERS];
    let (true_root, mut terms) = (root_of(&deal.encrypted_shares), codec::encode(&deal.dealing.body.terms));
    let at = terms.windows(true_root.len()).position(|bytes| bytes == true_root).unwrap();
    terms[at..at + true_root.len()].copy_from_slice(&root_of(&junk));
    (deal.dealing.body.terms, deal.encrypted_shares) = (codec::decode(&terms).unwrap(), junk.into());
}

fn disclosures(play: &Play) -> usize {
    play.sent.complaints.iter().filter(|complaint| complaint.body.disclosure.is_some()).count()
}

/// Another kit that the root signed for the victim's name.
fn old_kit(play: &Play) -> Kit {
    play.root.kit(play.kits[VICTIM].name(), Role::Site, &Terms::default())
}

fn with_impostor(play: &Play, old: &Kit, disguise: fn(&mut Dealing, &Kit)) -> Formed {
    let mut members = play.members();
    let mut dealing = members[VICTIM].dealing.body.clone();
    disguise(&mut dealing, old);
    members[VICTIM] = Member { membership: old.membership(), dealing: old.key.sign(dealing) };
    play.form_of(Cohort::arrange(members))
}

/// Plays the round out, as far as the sites go along, with an upload that the old key signed in the victim's place.
fn count_impostor(liar: &mut Coordinator, old: &Kit, shown: &Formed) {
    liar.place(0..VICTIM, shown);
    liar.hold(HONEST_HOLDERS, shown);
    let upload = |site| liar.play.sent.uploads.get(&site).map(|outgoing| outgoing.upload.clone());
    let mut uploads: ByRingIndex<_> =
        RingIndex::all().take(SITES).map(|ring_index| upload(liar.play.site_at(shown, ring_index))).collect();
    let forged = Upload {
        study: shown.context.study,
        round: ROUND,
        site: old.name(),
        context: shown.context.digest(),
        hash: Default::default(),
    };
    uploads[liar.play.ring_index_of(shown, VICTIM)] = Some(old.key.sign(forged));
    let seal = Seal { uploads, side: None };
    liar.seal(HONEST_HOLDERS, &seal);
    liar.endorse(HONEST_HOLDERS, &liar.endorsement(&seal));
}
