//! A coordinator that lies, in a study with differential privacy. It opens what sums it likes, and each has all the noise.

use std::ops::Range;

use wardround_fixtures::key_of_side;
use wardround_identity::{Role, Signed, Terms, codec};
use wardround_protocol::privacy::{BadPrivacy, Privacy, Rho};
use wardround_protocol::{Exhibit, Released, Seal, SiteEvent, Stage, WrongShare};
use wardround_secagg::{Secret, Side};
use wardround_site_machine::Misbehaviour;

use crate::coordinator::{Coordinator, HONEST_HOLDERS, VICTIM, all};
use crate::play::*;

const ALMOST_NO_NOISE: f64 = 1e4;

/// The twin of the test in `repeats`. The liar spends the whole budget on these two rounds.
#[test]
fn two_rounds_on_one_version_do_not_give_a_liar_a_sites_update() {
    let error_of_estimate = |epsilon| {
        let mut play = Play::private(epsilon, 2);
        // It has the full clip in its first value. The other sites send the same in both rounds.
        let update = |site| if site == VICTIM { vec![1.0] } else { vec![0.0, site as f32 / 100.0] };
        let (with, without);
        (play, with) = open_sum(play, 0..SITES, 0..0, update);
        (play, without) = open_sum(play, 0..VICTIM, 0..0, update);
        assert!(play.sent.warnings.is_empty());
        let estimate = Vec::from_iter(with.iter().zip(without).map(|(with, without)| with - without));
        let cosine = estimate[0] / estimate.iter().map(|value| value * value).sum::<f64>().sqrt();
        (cosine, mean_square(&estimate[1..]).sqrt(), (estimate[0] - 1.0).abs())
    };
    // Even a liar that knows where to look has an error that is larger than the update.
    let (cosine, error_in_each_value, _) = error_of_estimate(8.0);
    assert!(cosine.abs() < 0.07 && error_in_each_value > 1.0, "{cosine}, {error_in_each_value}");
    let (_, _, error) = error_of_estimate(ALMOST_NO_NOISE);
    assert!(error < 0.12, "without the noise the attack should work, but is off by {error}");
}

#[test]
fn a_sum_of_exactly_the_quorum_has_all_the_noise_although_the_colluders_add_none() {
    const SUMS: usize = 16;
    let mut play = Play::private(8.0, 40);
    let needed = 40.0 / (2.0 * Rho::within(8.0, 1e-6).0);
    let mut variance = 0.0;
    for _ in 0..SUMS {
        let sum;
        (play, sum) = open_sum(play, 0..QUORUM as usize, 0..COLLUDERS as usize, |_| Vec::new());
        variance += mean_square(&sum) / SUMS as f64;
    }
    // The estimate has a deviation of 0.35%. One site's share is 4.3%.
    assert!((0.98..1.03).contains(&(variance / needed)), "{variance} for {needed}");
}

/// Two studies have the same sites, model, round number and updates, as two runs of a series can.
#[test]
fn an_upload_from_another_study_neither_cancels_the_noise_nor_fills_a_quorum() {
    let counted = 0..QUORUM as usize;
    let (mut play, first) = open_sum(Play::private(8.0, 2), counted.clone(), 0..0, |_| vec![1.0]);
    let replayed = play.sent.uploads[&5].upload.clone();
    let next_study = |mut play: Play, name: &str| {
        (0..SITES).for_each(|site| play.wipe(site));
        play.sign_charter(|charter| charter.name = name.parse().unwrap());
        play
    };
    play = next_study(play, "second");
    play.invitation.round -= 1;
    let (play, second) = open_sum(play, counted, 0..0, |_| vec![1.0]);
    let difference = Vec::from_iter(first.iter().zip(second).map(|(first, second)| first - second));
    let noise = mean_square(&difference).sqrt() / play.privacy().noise_in_clips(2 * QUORUM);
    assert!((0.95..1.05).contains(&noise), "the difference has {noise} times the noise of two sums");

    let mut liar = Coordinator::new(next_study(play, "third"));
    let formed = upload_all(&mut liar);
    let mut seal = liar.play.seal(&formed, &[]);
    seal.uploads[liar.play.ring_index_of(&formed, 5)] = Some(replayed);
    let lie = Misbehaviour::ForgedUpload { site: liar.play.kits[5].name() };
    assert_eq!(liar.seal(HONEST_HOLDERS, &seal), all(HONEST_HOLDERS, lie));
}

/// If the restored site dealt the same secrets to a second committee, of other sites, then one committee would release its
/// self seed and the other its mask key, although the site has uploaded only once.
#[test]
fn a_site_that_is_restored_to_before_its_deal_deals_to_no_second_committee() {
    let mut liar = Coordinator::new(Play::private(8.0, 10));
    liar.tell(0..SITES, Stage::Keys, |play, _| play.invitation());
    let backup = liar.play.stored[VICTIM].clone();
    let first = upload_all(&mut liar);
    liar.unmask(&liar.play.seal(&first, &[]));
    assert_eq!(liar.secrets_of_victim(&first), (true, false));

    let mut play = liar.play;
    for site in 0..VICTIM {
        let name = format!("other-{site:02}").parse().unwrap();
        play.kits[site] = play.root.kit(name, Role::Site, &Terms::default());
        play.wipe(site);
    }
    play.stored[VICTIM] = backup;
    play.reboot(VICTIM);
    play.sent.deals.clear();
    let mut liar = Coordinator::new(play);
    liar.tell(0..SITES, Stage::Keys, |play, _| play.invitation());
    liar.deal();
    let dealers = Vec::from_iter(liar.play.sent.deals.keys().copied());
    assert_eq!(dealers, Vec::from_iter((0..SITES).filter(|&site| site != VICTIM)));
}

/// The same, if the site's machine is put back to a snapshot with its memory. A new site that makes the same random draws
/// is in just that state.
#[test]
fn a_site_that_is_restored_with_its_memory_cannot_be_made_to_bare_its_upload() {
    let from_snapshot = |mut play: Play| {
        play.wipe(VICTIM);
        play.next_seed = Some(1);
        let mut liar = Coordinator::new(play);
        assert!(liar.tell([VICTIM], Stage::Keys, |play, _| play.invitation()).is_empty());
        let formed = upload_all(&mut liar);
        let mask_key = liar.play.sent.deals[&VICTIM].dealing.body.mask_key;
        (liar, formed, mask_key)
    };
    let (mut liar, first, first_key) = from_snapshot(Play::private(8.0, 10));
    liar.unmask(&liar.play.seal(&first, &[]));
    assert_eq!(liar.secrets_of_victim(&first), (true, false));

    let mut play = liar.play;
    for site in 0..VICTIM {
        let name = format!("other-{site:02}").parse().unwrap();
        play.kits[site] = play.root.kit(name, Role::Site, &Terms::default());
        play.wipe(site);
    }
    let (mut liar, second, second_key) = from_snapshot(play);
    liar.unmask(&liar.seal_without_victim(&second));
    assert_eq!(liar.secrets_of_victim(&second), (false, true));
    assert!(first_key != second_key, "both secrets of one upload are out");
}

#[test]
fn an_upload_holds_nothing_but_the_noised_values_and_every_site_weighs_the_same() {
    let mut liar = Coordinator::new(Play::private(8.0, 10));
    liar.tell(0..SITES, Stage::Keys, |play, _| play.invitation());
    liar.deal();
    let formed = liar.play.form();
    liar.place([VICTIM], &formed);
    let play = &liar.play;
    let words = plus_side(&play.unmasked_rows(&formed, VICTIM, |_| true));
    assert_eq!(words.len(), NOISED_PARAMETERS);
    let deviation = mean_square(&Vec::from_iter(words.into_iter().map(|word| word as f64))).sqrt();
    assert!((0.95..1.05).contains(&(deviation / f64::from(play.privacy().noise_steps))), "{deviation}");
    assert!(play.sent.deals.values().all(|deal| deal.dealing.body.weight == 1));
}

#[test]
fn sites_refuse_a_signed_charter_whose_noise_does_not_give_its_epsilon() {
    let changes: [fn(&mut Privacy); 4] = [
        |terms| terms.noise_steps -= terms.noise_steps / 100,
        |terms| terms.clip_steps += terms.clip_steps / 100,
        |terms| terms.uploads += 1,
        |terms| terms.honest_sites += 1,
    ];
    let mut liar = Coordinator::new(Play::private(8.0, 10));
    let sound = liar.play.privacy();
    for change in changes {
        liar.play.sign_charter(|charter| change(charter.privacy.insert(sound)));
        let lie = Misbehaviour::UnsoundPrivacy(BadPrivacy::TooLittleNoise);
        assert_eq!(liar.tell(0..SITES, Stage::Keys, |play, _| play.invitation()), all(0..SITES, lie));
    }
}

/// The two sides' sums together would be twice the sum of the updates, with no noise.
#[test]
fn a_liar_gets_the_seeds_of_one_side_only_whatever_it_asks_and_whoever_reboots() {
    for (side, other) in [(Side::Plus, Side::Minus), (Side::Minus, Side::Plus)] {
        let mut liar = Coordinator::new(Play::private(8.0, 10));
        let formed = upload_all(&mut liar);
        let [seal, second] = [side, other].map(|side| seal_of(side, &liar, &formed));
        assert!(liar.seal(HONEST_HOLDERS, &seal).is_empty());
        assert_eq!(open_sides(&liar, &formed), []);
        assert!(liar.endorse(HONEST_HOLDERS, &liar.endorsement(&seal)).is_empty());
        HONEST_HOLDERS.step_by(2).for_each(|holder| liar.reboot(holder, &formed));
        assert_eq!(liar.seal(HONEST_HOLDERS, &second), all(HONEST_HOLDERS, Misbehaviour::SecondSeal));
        liar.endorse(HONEST_HOLDERS, &liar.endorsement(&second));
        assert_eq!(open_sides(&liar, &formed), [side]);
    }
}

#[test]
fn a_liar_that_tells_each_side_to_some_of_the_holders_opens_at_most_one() {
    for split in HONEST_HOLDERS {
        let mut liar = Coordinator::new(Play::private(8.0, 10));
        let formed = upload_all(&mut liar);
        for (side, holders) in Side::BOTH.into_iter().zip([HONEST_HOLDERS.start..split, split..HOLDERS]) {
            let seal = seal_of(side, &liar, &formed);
            liar.seal(holders.clone(), &seal);
            liar.endorse(holders, &liar.endorsement(&seal));
        }
        assert!(open_sides(&liar, &formed).len() < 2);
    }
}

/// Without a side, a holder would release the report seeds at once and the self seeds later.
#[test]
fn holders_refuse_a_noised_seal_without_a_valid_key_for_its_side() {
    for side in [None, Some([0; 32]), Some([0xff; 32])] {
        let mut liar = Coordinator::new(Play::private(8.0, 10));
        let formed = upload_all(&mut liar);
        let seal = Seal { side: side.map(|it| codec::decode(&it).unwrap()), ..liar.play.seal(&formed, &[]) };
        assert_eq!(liar.seal(HONEST_HOLDERS, &seal), all(HONEST_HOLDERS, Misbehaviour::SealSide));
        assert_eq!(open_sides(&liar, &formed), []);
    }
}

#[test]
fn no_key_makes_an_honest_holders_locked_shares_look_wrong() {
    let mut liar = Coordinator::new(Play::private(8.0, 10));
    let formed = upload_all(&mut liar);
    liar.unmask(&seal_of(Side::Plus, &liar, &formed));
    let ((holder, honest), play) = (&liar.locked[0], &liar.play);
    let (kit, dealer) = (&play.kits[*holder], play.placement(&formed, VICTIM).own);
    let exhibit = Exhibit {
        context: formed.context.clone(),
        holder: play.committee().share_key(holder_index_of(*holder)),
        delivery: play.holding(&formed, *holder).encrypted_shares[dealer.ring_index].clone(),
        dealer,
    };
    let convicts = |release: &Signed<_>, key| {
        WrongShare { release: Released::Locked(release.clone(), key), exhibit: exhibit.clone() }
            .convicts(&kit.membership().body)
    };
    let ([key, other], mut turned) = (Side::BOTH.map(key_of_side), key_of_side(Side::Plus));
    turned.side = Side::Minus;
    assert_eq!([key, other, turned].map(|key| convicts(honest, key)), [false; 3]);
    let mut swapped = honest.clone();
    swapped.body.shares.iter_mut().flatten().for_each(|both| both.reverse());
    assert!(!convicts(&swapped, key) && convicts(&kit.key.sign(swapped.body), key));
}

/// Not even the pairwise masks are left, as in the sum, so only the site's other seed hides that side.
#[test]
fn the_masks_of_the_plus_side_leave_the_minus_side_hidden() {
    let mut liar = Coordinator::new(Play::private(8.0, 10));
    let formed = upload_all(&mut liar);
    let row = liar.play.unmasked_rows(&formed, VICTIM, |_| true).remove(0).to_signed();
    let [plus, minus] = Side::BOTH.map(|side| {
        let words = Vec::from_iter(row[side.words(row.len() / 2)].iter().map(|&word| word as f64));
        mean_square(&words).sqrt() / f64::from(liar.play.privacy().noise_steps)
    });
    assert!(plus < 1.5 && minus > 100.0, "{plus}, {minus}");
}

fn seal_of(side: Side, liar: &Coordinator, formed: &Formed) -> Seal {
    let side = key_of_side(side).hidden(formed.context.digest().as_bytes());
    Seal { side: Some(side), ..liar.play.seal(formed, &[]) }
}

/// The sides whose mask the liar can take off the victim's upload.
fn open_sides(liar: &Coordinator, formed: &Formed) -> Vec<Side> {
    Side::BOTH
        .into_iter()
        .filter(|&side| liar.knows(formed, VICTIM, Secret::of_updates(Some(side))))
        .collect()
}

/// Plays a round until every site has uploaded, and the honest holders have their shares.
fn upload_all(liar: &mut Coordinator) -> Formed {
    assert!(liar.tell(0..SITES, Stage::Keys, |play, _| play.invitation()).is_empty());
    liar.deal();
    let formed = liar.play.form();
    assert!(liar.place(0..SITES, &formed).is_empty() && liar.hold(HONEST_HOLDERS, &formed).is_empty());
    formed
}

/// Plays the next round with a cohort of the `counted` sites, has the holders release their shares, and returns the sum
/// in clips. The `colluders` tell the coordinator what they sent, so that is taken off.
fn open_sum(
    mut play: Play,
    counted: Range<usize>,
    colluders: Range<usize>,
    update: impl Fn(usize) -> Vec<f32>,
) -> (Play, Vec<f64>) {
    play.next_round();
    play.sent = Sent::default();
    let mut liar = Coordinator::new(play);
    assert!(liar.tell(counted.clone(), Stage::Keys, |play, _| play.invitation()).is_empty());
    let committee = SiteEvent::Committee(liar.play.committee().into());
    liar.play.tell_each(counted.clone(), Stage::Deal, |_, _| committee.clone());
    let formed = liar.play.form();
    counted.clone().for_each(|site| drop(liar.play.step(site, liar.play.noised(Some(update(site))))));
    liar.play.tell_each(counted.clone(), Stage::Upload, |play, site| {
        SiteEvent::Placement(play.placement(&formed, site))
    });
    assert!(liar.hold(HONEST_HOLDERS, &formed).is_empty());
    liar.unmask(&liar.play.seal(&formed, &[]));
    assert!(counted.clone().all(|site| liar.knows(&formed, site, Secret::SelfSeed)));

    let (play, is_colluder) = (liar.play, |site| colluders.contains(&site));
    let honest = counted.filter(|&site| !is_colluder(site));
    let sum = add_up(honest.map(|site| play.unmasked_rows(&formed, site, is_colluder)));
    let sum = play.in_clips(&formed, &sum);
    (play, sum)
}

fn mean_square(values: &[f64]) -> f64 {
    values.iter().map(|value| value * value).sum::<f64>() / values.len() as f64
}
