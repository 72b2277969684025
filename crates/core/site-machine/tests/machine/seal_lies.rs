use wardround_identity::Digest;
use wardround_protocol::{Endorsement, Seal, SiteEvent, Stage, Upload};
use wardround_secagg::{HolderIndex, ListIndex, RingIndex, Secret};
use wardround_site_machine::{Effect, Misbehaviour};

use crate::play::*;
use crate::{NOTHING, assert_caught, kinds};

fn seal(play: &mut Play, holder: usize, seal: Seal) -> Vec<Effect> {
    play.tell(holder, Stage::Confirm, [SiteEvent::Sealed(seal.into())])
}

fn endorse(play: &mut Play, holder: usize, endorsement: Endorsement) -> Vec<Effect> {
    play.tell(holder, Stage::Reports, [SiteEvent::Endorsed(endorsement.into())])
}

fn open(play: &mut Play, holder: usize, endorsement: Endorsement) -> Vec<Effect> {
    play.tell(holder, Stage::Unmask, [SiteEvent::Opened(endorsement.into())])
}

#[test]
fn no_holder_gives_a_sites_mask_key_together_with_one_of_its_seeds() {
    let (mut play, formed) = Play::confirmed(&[RingIndex(9)]);
    let endorsement = play.endorsement();
    for holder in 0..HOLDERS {
        endorse(&mut play, holder, endorsement.clone());
        open(&mut play, holder, endorsement.clone());
        for secret in Secret::ALL {
            for (ring_index, share) in play.sent.releases[&(holder, secret)].body.shares.indexed() {
                let deal = &play.sent.deals[&play.site_at(&formed, ring_index)];
                let binding = deal.dealing.body.binding();
                let holder_index = holder_index_of(holder);
                let is_of_secret = |it| {
                    deal.encrypted_shares[holder_index].commits_to(
                        binding.as_bytes(),
                        holder_index,
                        secret,
                        it,
                    )
                };
                let is_due = (ring_index == RingIndex(9)) == (secret == Secret::MaskKey);
                assert_eq!(share.as_ref().map(is_of_secret), is_due.then_some(true));
            }
        }
        if holder % 2 == 0 {
            play.reboot(holder);
            play.tell(holder, Stage::Upload, play.story(&formed, holder));
        }
        // The site at place 9 uploaded after it was written off, and its self seed would now bare its update.
        let with_the_late_site = play.seal(&formed, &[]);
        assert_caught(&seal(&mut play, holder, with_the_late_site), Misbehaviour::SecondSeal);
        assert_eq!(kinds(&endorse(&mut play, holder, endorsement.clone())), NOTHING);
        assert_eq!(kinds(&open(&mut play, holder, endorsement.clone())), NOTHING);
    }
}

#[test]
fn holders_that_were_told_different_sets_release_no_mask_key_or_self_seed() {
    let (mut play, formed) = Play::uploaded();
    for holder in 0..HOLDERS {
        let set = play.seal(&formed, if holder < HOLDERS / 2 { &[] } else { &[RingIndex(9)] });
        seal(&mut play, holder, set);
    }
    let (mixed, half) = (play.endorsement(), holder_index_of(HOLDERS / 2));
    assert_caught(
        &endorse(&mut play, 0, mixed.clone()),
        Misbehaviour::ForgedConfirmation { holder_index: half },
    );
    assert_caught(
        &open(&mut play, 1, mixed.clone()),
        Misbehaviour::ForgedConfirmation { holder_index: half },
    );
    assert_caught(
        &endorse(&mut play, HOLDERS - 1, mixed),
        Misbehaviour::ForgedConfirmation { holder_index: HolderIndex(0) },
    );
}

#[test]
fn a_victims_neighbours_cannot_be_declared_absent() {
    let (mut play, formed) = Play::uploaded();
    let reach = formed.context.ring.degree() as usize / 2;
    // As many of the victim's neighbours as the quorum can spare, so that only the window rule stands in the way.
    let absent: Vec<_> = RingIndex::all()
        .take(2 * reach + 1)
        .filter(|ring_index| ring_index.position() != reach)
        .take(SITES - QUORUM as usize)
        .collect();
    assert!(absent.len() + COLLUDERS as usize >= 2 * reach, "colluders could take the places that are left");
    let set = play.seal(&formed, &absent);
    assert_caught(&seal(&mut play, 0, set), Misbehaviour::WindowRule);
}

#[test]
fn a_set_below_the_quorum_is_refused() {
    let (mut play, formed) = Play::uploaded();
    let absent: Vec<_> = formed.context.ring.indices().step_by(2).take(SITES - QUORUM as usize + 1).collect();
    let set = play.seal(&formed, &absent);
    let lie = Misbehaviour::SealBelowQuorum { counted: QUORUM as usize - 1, quorum: QUORUM };
    assert_caught(&seal(&mut play, 0, set), lie);
}

#[test]
fn a_set_cannot_be_padded_beyond_the_ring() {
    let (mut play, formed) = Play::uploaded();
    let mut set = play.seal(&formed, &[]);
    set.uploads.extend_from_within(..1);
    assert_caught(&seal(&mut play, 0, set), Misbehaviour::SealSize);
}

#[test]
fn only_a_sites_own_upload_in_this_context_counts_it() {
    let (mut play, formed) = Play::uploaded();
    let (ring_index, genuine) = (play.ring_index_of(&formed, 3), play.sent.uploads[&3].upload.body.clone());
    let forgeries = [
        play.kits[4].key.sign(genuine.clone()),
        play.sent.uploads[&4].upload.clone(),
        play.kits[3].key.sign(Upload { context: Digest::of(b"other scales"), ..genuine.clone() }),
        play.kits[3].key.sign(Upload { round: ROUND - 1, ..genuine }),
    ];
    for (holder, forgery) in forgeries.into_iter().enumerate() {
        let mut set = play.seal(&formed, &[]);
        set.uploads[ring_index] = Some(forgery);
        assert_caught(
            &seal(&mut play, holder, set),
            Misbehaviour::ForgedUpload { site: play.kits[3].name() },
        );
    }
}

#[test]
fn a_repeated_confirmation_counts_once() {
    let (mut play, _) = Play::confirmed(&[]);
    let mut endorsement = play.endorsement();
    let threshold = endorsement.signatures.len();
    endorsement.signatures[1] = endorsement.signatures[0];
    let lie = Misbehaviour::TooFewConfirmations { signed: threshold - 1, threshold: threshold as u32 };
    assert_caught(&endorse(&mut play, 0, endorsement), lie);
}

#[test]
fn a_site_without_a_holder_index_cannot_confirm() {
    let (mut play, _) = Play::confirmed(&[]);
    let mut endorsement = play.endorsement();
    let outsider = play.kits[HOLDERS].key.sign(play.sent.confirmations[&0].body.clone());
    endorsement.signatures[0] = (holder_index_of(HOLDERS), outsider.signature);
    assert_caught(
        &endorse(&mut play, 0, endorsement),
        Misbehaviour::ForgedConfirmation { holder_index: holder_index_of(HOLDERS) },
    );
}

#[test]
fn a_holder_releases_nothing_for_a_set_that_it_has_not_checked() {
    let (mut play, formed) = Play::uploaded();
    play.tell_each(1..HOLDERS, Stage::Confirm, |play, _| SiteEvent::Sealed(play.seal(&formed, &[]).into()));
    let endorsement = play.endorsement();
    assert_caught(&endorse(&mut play, 0, endorsement), Misbehaviour::OutOfOrder);
}

#[test]
fn the_second_pass_needs_an_endorsement_of_its_own() {
    let (mut play, _) = Play::confirmed(&[RingIndex(9)]);
    let mut endorsement = play.endorsement();
    let threshold = endorsement.signatures.len();
    endorse(&mut play, 0, endorsement.clone());
    endorsement.signatures.pop();
    let lie = Misbehaviour::TooFewConfirmations { signed: threshold - 1, threshold: threshold as u32 };
    for holder in [0, 1] {
        assert_caught(&open(&mut play, holder, endorsement.clone()), lie.clone());
    }
}
