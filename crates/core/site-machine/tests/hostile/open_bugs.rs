//! Bugs that are still open. Each test asserts the promise, and `journal/bugs/NAME.md` has the cause.

use wardround_identity::Digest;
use wardround_model::{DType, Model, Trained, Update};
use wardround_plan::classes::{Classes, TOP_CLASS};
use wardround_plan::{ClipNorm, Clipping, Median};
use wardround_protocol::{SiteEvent, Stage};
use wardround_secagg::{Secret, Side};
use wardround_site_machine::Input;
use wardround_words::Words;

use crate::coordinator::{Coordinator, HONEST_HOLDERS, VICTIM};
use crate::play::*;

const FEATURES: usize = 64;

/// The thief has what the site has stored, the kit's key that decrypts it, and the placement, which every node has.
#[test]
#[should_panic(expected = "known issue: state-folder-shows-update")]
fn a_copy_of_a_state_folder_and_its_kit_does_not_give_the_update_without_its_noise() {
    let mut play = Play::private(8.0, 10);
    play.invite_and_deal();
    let formed = play.form();
    play.step(VICTIM, play.noised(Some(vec![1.0])));
    let placement = play.placement(&formed, VICTIM);
    play.tell(VICTIM, Stage::Upload, [SiteEvent::Placement(placement.clone())]);

    let format = play.format(&formed);
    let keys = Vec::from_iter(placement.neighbours.iter().map(|it| (it.ring_index, it.end().key)));
    let (secrets, context) = (play.stored[VICTIM].secrets().unwrap(), formed.context.digest());
    let masks = secrets.masks(context.as_bytes(), placement.own.ring_index, &keys).unwrap();
    let [plus, minus] = Side::BOTH.map(|side| {
        let masker = masks.clone().on(Some(side)).masker(format.layout());
        let unmask = |(index, mut row): (usize, Words)| {
            let mut mask = Words::zeros(row.width(), row.len());
            masker.apply(index, &mut mask);
            row.subtract(&mask);
            Words::from_signed(row.width(), &row.to_signed()[side.words(row.len() / 2)].repeat(2))
        };
        play.in_clips(
            &formed,
            &Vec::from_iter(play.rows(&format, VICTIM).into_iter().enumerate().map(unmask)),
        )
    });
    let estimate = Vec::from_iter(plus.iter().zip(minus).map(|(plus, minus)| plus + minus));
    let cosine = estimate[0] / norm(&estimate);
    assert!(cosine < 0.5, "known issue: state-folder-shows-update: the estimate has a cosine of {cosine}");
}

/// The model's first values are one neuron. The liar sets its threshold so that only the oldest patient of all makes it fire.
/// Every site then sends the true gradient on its own records.
#[test]
#[should_panic(expected = "known issue: crafted-models")]
fn a_model_of_the_coordinators_own_making_does_not_put_one_record_into_the_sum() {
    let mut play = Play::with_parameters(FEATURES + 1);
    let oldest = record(VICTIM, 9);
    let mut neuron = [0.0; FEATURES + 1];
    (neuron[0], neuron[FEATURES]) = (1.0, 0.001 - oldest[0]);
    let (tensor, _) = play.model.tensors().next().unwrap();
    assert_eq!(tensor.dtype, DType::F32);
    play.model = Model::from_tensors([(tensor.clone(), neuron.map(f32::to_le_bytes).concat())]).unwrap();
    play.invitation.base.hash = Digest::of(play.model.bytes());

    let gradient = |site| {
        let mut gradient = vec![0.0; FEATURES + 1];
        for inputs in (0..10).map(|patient| [record(site, patient), vec![1.0]].concat()) {
            if inputs.iter().zip(neuron).map(|(input, weight)| input * weight).sum::<f32>() > 0.0 {
                gradient.iter_mut().zip(inputs).for_each(|(sum, input)| *sum += input / 10.0);
            }
        }
        gradient
    };
    let sum = open_sum(play, Clipping::default(), gradient, FEATURES + 1);
    let errors =
        oldest.iter().zip(&sum).map(|(&truth, found)| (f64::from(truth) - found / sum[FEATURES]).abs());
    let error = errors.fold(0.0, f64::max);
    assert!(error > 0.05, "known issue: crafted-models: the sum gives each value of a record within {error}");
}

/// The victim alone moves the first value, a thousand times as far as each of the others moves the second.
#[test]
#[should_panic(expected = "known issue: false-median")]
fn a_false_median_does_not_switch_the_signed_clipping_off() {
    let update = |site| if site == VICTIM { vec![1.0, 0.0] } else { vec![0.0, 0.001] };
    let victims_share = |class| {
        let mut play = Play::with_parameters(2);
        play.sign_charter(|charter| {
            charter.limits.clip_norm = ClipNorm::Median { floor: 0.0, ceiling: f32::MAX }
        });
        let clipping = Clipping { median: Some(Median { class, position: 0 }), ..Clipping::default() };
        let sum = open_sum(play, clipping, update, 2);
        sum[0] / norm(&sum)
    };
    assert!(
        victims_share(Classes { top: 2f64.sqrt() }.of(0.001)) < 0.1,
        "the true median does not clip either"
    );
    let share = victims_share(TOP_CLASS);
    assert!(share < 0.9, "known issue: false-median: the sum has a cosine of {share} with one update");
}

/// The first value is the patient's age, which rises with these two numbers.
fn record(site: usize, patient: usize) -> Vec<f32> {
    let number = 10 * site + patient;
    let rest = (1..FEATURES).map(|feature| ((number * FEATURES + feature) as f32).sin());
    [number as f32 / 400.0].into_iter().chain(rest).collect()
}

/// Plays a round that counts every site, and in which none may object. Returns the first values of the sum, in its own units.
fn open_sum(play: Play, clipping: Clipping, update: impl Fn(usize) -> Vec<f32>, values: usize) -> Vec<f64> {
    let mut liar = Coordinator::new(play);
    assert!(liar.tell(0..SITES, Stage::Keys, |play, _| play.invitation()).is_empty());
    liar.deal();
    let (mut formed, play) = (liar.play.form(), &mut liar.play);
    formed.context.plan.clipping = clipping;
    play.tell_each(0..SITES, Stage::Upload, |play, site| SiteEvent::Placement(play.placement(&formed, site)));
    for site in 0..SITES {
        let trained =
            Trained { update: Update::from_flat(play.model.layout(), &update(site)), ..Trained::default() };
        play.step(site, Input::Trained { round: ROUND, base: play.model.clone().into(), trained });
    }
    assert!(liar.hold(HONEST_HOLDERS, &formed).is_empty());
    liar.unmask(&liar.play.seal(&formed, &[]));
    assert!((0..SITES).all(|site| liar.knows(&formed, site, Secret::SelfSeed)));
    let sum = add_up((0..SITES).map(|site| liar.play.unmasked_rows(&formed, site, |_| false)));
    first_values(&sum, values).into_iter().map(|value| value as f64).collect()
}

fn norm(values: &[f64]) -> f64 {
    values.iter().map(|value| value * value).sum::<f64>().sqrt()
}
