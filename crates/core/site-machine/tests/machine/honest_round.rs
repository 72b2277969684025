use wardround_encoding::Review;
use wardround_identity::{Digest, codec};
use wardround_model::{Trained, Update};
use wardround_plan::Forecast;
use wardround_proofs::{Row, Total};
use wardround_protocol::{Cursor, SiteEvent, Stage, WithdrawalCause};
use wardround_secagg::{ByRingIndex, Dealer, Opened, Pass, RingIndex, Secret, Unmasker};
use wardround_site_machine::Input;

use crate::play::*;
use crate::{NOTHING, kinds, withdrawal};

#[test]
fn the_released_shares_unmask_the_sum_of_the_counted_sites_and_it_opens_their_commitments() {
    let absent = [0, 7, 8, 30].map(RingIndex);
    let (mut play, formed) = Play::confirmed(&absent);
    play.tell_each(0..HOLDERS, Stage::Reports, |play, _| SiteEvent::Endorsed(play.endorsement().into()));
    assert!(play.sent.releases.keys().all(|(_, secret)| *secret != Secret::SelfSeed));
    play.tell_each(0..HOLDERS, Stage::Unmask, |play, _| SiteEvent::Opened(play.endorsement().into()));
    let counted: Vec<_> = formed
        .context
        .ring
        .indices()
        .filter(|p| !absent.contains(p))
        .map(|p| play.site_at(&formed, p))
        .collect();

    let (format, context, rng) = (play.format(&formed), &formed.context, &mut rand::rng());
    let (layout, mut total) = (format.layout(), Total::new(format.layout(), *context.digest().as_bytes()));
    for &site in &counted {
        let outgoing = &play.sent.uploads[&site];
        assert_eq!(Digest::of(outgoing.words.as_ref().unwrap()), outgoing.upload.body.hash);
        play.prove(site);
        total.add(&play.trailer(&formed, site).verify().unwrap()).unwrap();
    }
    let sum = add_up(counted.iter().map(|&site| play.rows(&format, site)));
    assert!(!context.ring.is_complete());
    let threshold = play.committee().threshold(COLLUDERS);
    let unmasker =
        Unmasker { context: *context.digest().as_bytes(), ring: context.ring, threshold, side: None };
    let open = |pass| unmasker.unmask(pass, &dealers(&play, &formed, &absent, pass)).unwrap();
    let unmasked = |opened: &Opened, row: usize| {
        let mut words = sum[row].clone();
        opened.masker(layout).apply(row, &mut words);
        words.to_signed()
    };
    let reports = unmasked(&open(Pass::Reports), layout.report_row().unwrap());
    assert!(reports.iter().all(|&count| count >= 0) && reports.iter().sum::<i64>() == counted.len() as i64);

    let opened = open(Pass::Reports).and(open(Pass::Updates));
    let rows = |row: &Row, values: &mut [i64]| {
        values.copy_from_slice(&unmasked(&opened, row.index));
        Ok(())
    };
    let checked = total.check(0..layout.row_count(), rows, &opened.seeds(), rng).unwrap();
    let (forecast, weights) = (Forecast::default(), vec![10; counted.len()]);
    let Review::Open(opening) = format.planned().unwrap().review(&forecast, &reports, &weights, COLLUDERS)
    else {
        panic!("the reports keep the sum closed");
    };
    let total = opening.decode_all(&checked).unwrap().mean.remove(0);
    let mean = counted.iter().map(|&site| site as f64 / 100.0).sum::<f64>() / counted.len() as f64;
    assert!(total.iter().all(|value| (value - mean).abs() < 1e-4), "{} is not {mean}", total[0]);
}

#[test]
fn each_write_ahead_is_stored_before_what_it_covers_leaves() {
    let mut play = Play::new();
    assert_eq!(kinds(&play.tell(0, Stage::Keys, [play.invitation()])), ["persist", "keys", "train"]);
    let mut play = Play::invited();
    let committee = SiteEvent::Committee(play.committee().into());
    assert_eq!(kinds(&play.tell(0, Stage::Deal, [committee])), ["persist", "deal"]);
    let mut play = Play::dealt();
    play.tell(0, Stage::Upload, [SiteEvent::Placement(play.placement(&play.form(), 0))]);
    assert_eq!(kinds(&play.train(0, 0.5)), ["persist", "upload"]);
    let (mut play, formed) = Play::uploaded();
    let sealed = SiteEvent::Sealed(play.seal(&formed, &[]).into());
    assert_eq!(kinds(&play.tell(0, Stage::Confirm, [sealed])), ["persist", "confirm"]);
}

#[test]
fn an_update_that_is_ready_early_waits_for_its_masks() {
    let mut play = Play::dealt();
    assert_eq!(kinds(&play.train(0, 0.5)), NOTHING);
    let placement = SiteEvent::Placement(play.placement(&play.form(), 0));
    assert_eq!(kinds(&play.tell(0, Stage::Upload, [placement])), ["persist", "upload"]);
}

#[test]
fn a_second_update_is_not_masked_even_if_the_ring_index_is_given_again() {
    let (mut play, formed) = Play::uploaded();
    assert_eq!(kinds(&play.tell(0, Stage::Upload, play.story(&formed, 0))), NOTHING);
    assert_eq!(kinds(&play.train(0, 0.9)), NOTHING);
}

#[test]
fn a_lost_batch_brings_the_same_bytes_again_until_the_round_closes() {
    let (mut play, _) = Play::uploaded();
    let first = play.sent.uploads[&0].clone();
    let voided = |voidings| Cursor { round: ROUND, stage: Stage::Upload, voidings };
    assert_eq!(kinds(&play.tell_at(0, voided(1), [])), ["upload"]);
    let again = &play.sent.uploads[&0];
    assert_eq!((&again.upload, &again.words), (&first.upload, &first.words));
    assert_eq!(kinds(&play.tell_at(0, voided(1), [])), NOTHING);
    assert_eq!(kinds(&play.tell_at(0, voided(2), [SiteEvent::Closed])), ["stop"]);
}

#[test]
fn a_site_goes_on_holding_after_it_withdraws_or_the_round_closes_on_it() {
    let (mut play, formed) = Play::uploaded();
    let failed = play.step(0, Input::Failed { round: ROUND, cause: WithdrawalCause::UpdateLost });
    assert_eq!(kinds(&failed), ["persist", "stop", "withdraw"]);
    let absent = [play.ring_index_of(&formed, 0), play.ring_index_of(&formed, 1)];
    play.tell(1, Stage::Confirm, [SiteEvent::Closed]);
    play.tell_each(0..HOLDERS, Stage::Confirm, |play, _| {
        SiteEvent::Sealed(play.seal(&formed, &absent).into())
    });
    play.tell_each(0..2, Stage::Reports, |play, _| SiteEvent::Endorsed(play.endorsement().into()));
    play.tell_each(0..2, Stage::Unmask, |play, _| SiteEvent::Opened(play.endorsement().into()));
    assert_eq!(play.sent.releases.keys().filter(|(site, _)| *site < 2).count(), 2 * Secret::ALL.len());
}

#[test]
fn a_holder_need_not_be_in_the_cohort() {
    let mut play = Play::dealt();
    play.sent.deals.remove(&0);
    let holding = SiteEvent::Holding(play.holding(&play.form(), 0));
    assert_eq!(kinds(&play.tell(0, Stage::Upload, [holding, SiteEvent::Closed])), ["stop"]);
}

#[test]
fn a_site_that_hears_of_a_round_after_it_has_closed_does_no_work() {
    let mut play = Play::invited();
    play.wipe(SITES - 1);
    let events = [play.invitation(), SiteEvent::Committee(play.committee().into()), SiteEvent::Closed];
    assert_eq!(kinds(&play.tell(SITES - 1, Stage::Upload, events)), ["persist", "stop"]);
}

#[test]
fn an_update_that_is_not_finite_or_beyond_the_limit_is_withdrawn_in_the_same_words() {
    for value in [f32::NAN, 1.01] {
        let mut play = Play::dealt();
        play.tell(0, Stage::Upload, [SiteEvent::Placement(play.placement(&play.form(), 0))]);
        assert_eq!(withdrawal(&play.train(0, value)), Some(WithdrawalCause::OutOfRange));
        assert!(play.sent.uploads.is_empty());
    }
}

#[test]
fn an_update_of_another_shape_is_withdrawn() {
    let mut play = Play::dealt();
    let trained = Trained { update: Update::from_flat(play.model.layout(), &[0.5]), ..Trained::default() };
    let effects = play.step(0, Input::Trained { round: ROUND, base: play.model.clone().into(), trained });
    assert_eq!(withdrawal(&effects), Some(WithdrawalCause::WrongShape));
}

#[test]
fn a_late_update_never_enters_the_next_round() {
    let mut play = Play::dealt();
    let late = play.trained(0.5);
    play.next_round();
    play.tell_each(0..SITES, Stage::Keys, |play, _| play.invitation());
    play.tell_each(0..SITES, Stage::Deal, |play, _| SiteEvent::Committee(play.committee().into()));
    play.tell(0, Stage::Upload, [SiteEvent::Placement(play.placement(&play.form(), 0))]);
    assert_eq!(kinds(&play.step(0, late)), NOTHING);
}

#[test]
fn secrets_are_erased_when_the_round_ends_and_never_used_again() {
    let (mut play, _) = Play::uploaded();
    let (seed, keys) =
        (codec::encode(play.stored[0].secrets().unwrap())[..32].to_vec(), play.sent.keys[&0].clone());
    assert_eq!(kinds(&play.tell(0, Stage::Ended, [])), ["persist", "over"]);
    assert!(!codec::encode(&play.stored[0]).windows(seed.len()).any(|window| window == seed));
    play.next_round();
    play.tell(0, Stage::Keys, [play.invitation()]);
    assert_ne!(play.sent.keys[&0].body.share_key, keys.body.share_key);
}

#[test]
fn a_lagging_node_does_not_end_the_round() {
    let (mut play, _) = Play::uploaded();
    play.reboot(0);
    let lagging = Cursor { round: ROUND - 1, stage: Stage::Ended, voidings: 2 };
    assert_eq!(kinds(&play.tell_at(0, lagging, [])), NOTHING);
    assert_eq!(kinds(&play.tell_at(1, lagging, [])), NOTHING);
}

fn dealers(play: &Play, formed: &Formed, absent: &[RingIndex], pass: Pass) -> ByRingIndex<Dealer> {
    let dealer = |(ring_index, member): (RingIndex, &wardround_protocol::Member)| {
        let counted = !absent.contains(&ring_index);
        let releases =
            play.sent.releases.iter().filter(|((_, secret), _)| Some(*secret) == pass.secret(counted, None));
        let shares = releases.map(|(&(holder, _), release)| {
            (holder_index_of(holder), release.body.shares[ring_index].clone().unwrap())
        });
        let dealing = &member.dealing.body;
        Dealer {
            mask_key: dealing.mask_key,
            terms: dealing.terms,
            binding: *dealing.binding().as_bytes(),
            counted,
            shares: shares.collect(),
        }
    };
    formed.cohort.members.indexed().map(dealer).collect()
}
