//! What a coordinator can and cannot do with the shares and uploads that it is given.

use curve25519_dalek::Scalar;
use vsss_rs::{PrimeFieldShare, ReadableShareSet};
use wardround_words::Sign;

use super::{CONTEXT, Round, Rows, applied, assert_noise};
use crate::masks::{Mask, MaskSeed};
use crate::shamir::Weights;
use crate::{HolderIndex, Masker, Masks, Pass, Ring, RingIndex, Secret, Share};

pub(super) const VICTIM: u32 = 4;

/// The value at `x` of the lowest polynomial through `points`, by the library rather than by our own weights.
fn interpolate(points: &[(Scalar, Scalar)], x: Scalar) -> Scalar {
    let shift = |(at, value): &(Scalar, Scalar)| (at - x, *value).into();
    points.iter().map(shift).collect::<Vec<PrimeFieldShare<Scalar>>>().combine().unwrap().0
}

fn points(round: &Round, which: Secret, holder_indices: std::ops::Range<u32>) -> Vec<(Scalar, Scalar)> {
    let value = |holder_index| {
        Scalar::from_canonical_bytes(*round.share(VICTIM, holder_index, which).as_bytes()).unwrap()
    };
    holder_indices.map(|holder_index| (Scalar::from(holder_index + 1), value(holder_index))).collect()
}

fn secret(round: &Round, which: Secret) -> Scalar {
    interpolate(&points(round, which, 0..round.threshold), Scalar::ZERO)
}

/// What the victim's mask key gives.
pub(super) fn pairwise_masks(round: &Round) -> Masks {
    pairwise_masks_in(round, &CONTEXT)
}

fn pairwise_masks_in(round: &Round, context: &[u8; 32]) -> Masks {
    let (secret, mut masks) = (secret(round, Secret::MaskKey), Masks::none(*context, RingIndex(VICTIM)));
    for other in round.ring.neighbours(RingIndex(VICTIM)) {
        let agreed = (round.mask_key(other).point().unwrap() * secret).compress();
        masks.insert(
            Mask::Pair(other),
            MaskSeed::agreed(context, &agreed, round.end(VICTIM), round.end(other.0)),
        );
    }
    masks
}

/// What its two seeds give.
fn own_masks(round: &Round, context: &[u8; 32]) -> Masks {
    let mut masks = Masks::none(*context, RingIndex(VICTIM));
    masks.insert(Mask::Own, MaskSeed::own(context, RingIndex(VICTIM), &secret(round, Secret::SelfSeed)));
    masks.insert(
        Mask::Report,
        MaskSeed::report(context, RingIndex(VICTIM), &secret(round, Secret::ReportSeed)),
    );
    masks
}

fn without(round: &Round, masks: &Masks, upload: Rows) -> Rows {
    applied(&Masker::new(&round.layout, [masks], Sign::Minus), upload)
}

fn without_own_masks(round: &Round, upload: Rows) -> Rows {
    without(round, &own_masks(round, &CONTEXT), upload)
}

#[test]
fn one_share_short_of_the_threshold_recovers_nothing() {
    let round = Round::new(Ring::complete(12), 12, 7);
    let all_holder_indices: Vec<_> = (0..7).map(HolderIndex).collect();
    for which in Secret::ALL {
        let truth = secret(&round, which);
        for first in 0..=6 {
            let known = points(&round, which, first..first + 6);
            assert_ne!(interpolate(&known, Scalar::ZERO), truth, "the polynomial's degree is too low");
        }
        // Whatever the secret is guessed to be, some seventh share would confirm it.
        let known = points(&round, which, 0..6);
        for guess in (0..20u32).map(Scalar::from).chain([truth, -truth]) {
            let seventh = interpolate(&[&known[..], &[(Scalar::ZERO, guess)]].concat(), Scalar::from(7u32));
            let values = known.iter().map(|(_, value)| value).chain([&seventh]);
            let shares: Vec<_> = values.map(|value| Share::from_bytes(value.to_bytes())).collect();
            assert_eq!(*Weights::of(&all_holder_indices).combine(shares.iter()), guess);
        }
    }
}

#[test]
fn opening_one_secret_does_not_help_to_open_another() {
    let round = Round::small();
    let [seed, key, report] = Secret::ALL.map(|which| points(&round, which, 0..2));
    for (one, other) in [(&seed, &key), (&key, &report), (&report, &seed)] {
        assert_ne!(one[0].1 - other[0].1, one[1].1 - other[1].1, "two polynomials share their coefficients");
    }
    assert_ne!(secret(&round, Secret::SelfSeed), secret(&round, Secret::ReportSeed));
}

#[test]
fn an_upload_that_arrives_after_its_mask_key_was_opened_stays_masked() {
    let round = Round::small();
    let stripped = without(&round, &pairwise_masks(&round), round.upload(&CONTEXT, VICTIM));
    assert_noise(&stripped, &round.update(VICTIM));
    assert_eq!(
        without_own_masks(&round, stripped),
        round.update(VICTIM),
        "the attack works given all secrets"
    );
}

#[test]
fn a_counted_upload_stays_masked_once_its_seeds_are_opened() {
    let round = Round::small();
    assert_noise(&without_own_masks(&round, round.upload(&CONTEXT, VICTIM)), &round.update(VICTIM));
}

/// One report is too short to show a slight bias in a bit, so those of eight contexts are tested together.
#[test]
fn a_size_report_stays_masked_by_either_kind_of_mask_alone() {
    let round = Round::small();
    let report = round.layout.report_row().unwrap();
    for opened in [own_masks, pairwise_masks_in] {
        let seen = |context: [u8; 32]| {
            without(&round, &opened(&round, &context), round.upload(&context, VICTIM)).remove(report)
        };
        let seen = Vec::from_iter((0..8).map(|byte| seen([byte; 32])));
        assert_noise(&seen, &vec![round.update(VICTIM).remove(report); 8]);
    }
}

#[test]
fn the_first_pass_opens_the_sum_of_the_size_reports_and_nothing_of_the_updates() {
    let (round, counted) = (Round::small(), [0, 2, 3, 6, 7, 9]);
    let masks = round.unmask(Pass::Reports, &round.release(Pass::Reports, &counted)).unwrap();
    let (mut seen, mut truth) =
        (round.without(&masks, round.masked_sum(&counted)), round.plain_sum(&counted));
    let report = round.layout.report_row().unwrap();
    assert_eq!(seen.remove(report), truth.remove(report));
    assert_noise(&seen, &truth);
}

#[test]
fn the_window_rule_refuses_a_seal_that_would_bare_a_site() {
    let (round, counted) = (Round::small(), [0, 1, VICTIM, 7, 8, 9]);
    let flags: Vec<_> = (0..10).map(|ring_index| counted.contains(&ring_index)).collect();
    assert!(!round.ring.window_rule_holds(&flags, 0));

    // The shares for that seal include all that unmasking the victim alone needs.
    let masks = round.unmask_all(&counted, |dealers| {
        [0, 1, 7, 8, 9].into_iter().for_each(|ring_index| dealers[RingIndex(ring_index)].counted = false);
    });
    assert_eq!(round.without(&masks, round.upload(&CONTEXT, VICTIM)), round.update(VICTIM));
}

#[test]
fn a_site_shown_another_context_turns_the_sum_into_noise() {
    let (round, counted) = (Round::small(), [2, 3, VICTIM, 5]);
    let masked = round.sum([round.masked_sum(&[2, 3, 5]), round.upload(&[0xc1; 32], VICTIM)]);
    let stripped = round.without(&round.unmask_all(&counted, |_| ()), masked);
    assert_noise(&stripped, &round.plain_sum(&counted));

    // The coordinator knows which context it showed, so it can correct the own masks, but not the pairwise ones.
    let restored = applied(&own_masks(&round, &CONTEXT).masker(&round.layout), stripped);
    assert_noise(&without(&round, &own_masks(&round, &[0xc1; 32]), restored), &round.plain_sum(&counted));
}

#[test]
fn secrets_print_redacted() {
    let round = Round::small();
    let secrets = &round.site(0).secrets;
    let masks = round.masks(&CONTEXT, 0);
    let printed = format!(
        "{secrets:?} {:?} {masks:?} {:?}",
        round.share(0, 0, Secret::SelfSeed),
        masks.masker(&round.layout)
    );
    assert_eq!(printed, "Secrets(redacted) Share(redacted) Masks(6 redacted) Masker(redacted)");
}
