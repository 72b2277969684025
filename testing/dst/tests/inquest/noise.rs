//! Patched agents that send poison in place of their noise, in a study with differential privacy.

use rayon::prelude::*;
use wardround_fixtures::{CurrentStudy, zeros};
use wardround_secagg::Side;

use crate::alliance::{Alliance, ELEMENTS};
use crate::plot::{Defence, Garbage, Plot};
use crate::{NO_SITE, offences};

const SITES: usize = 8;
const PRIVACY: &str = "[privacy]\nunit = 'hospital'\nepsilon = 8\ndelta = 1e-6\nclip = 0.01\nuploads = 10";

fn noised() -> Alliance {
    let mut alliance = Alliance::new(SITES, &format!("invite = 8\nquorum = 5\n{PRIVACY}"));
    alliance.counts_all = true;
    alliance
}

/// Checks that the first sum is short along the diagonal, which is where all poison points. Honest updates point that way
/// too, and are taken off.
#[track_caller]
fn assert_harmless(alliance: &Alliance, counted: usize) {
    let terms = alliance.ledger.study().unwrap().charter.body.privacy.unwrap();
    let (tensor, bytes) = alliance.model.tensors().next().unwrap();
    let root = (ELEMENTS as f64).sqrt();
    let mean = tensor.dtype.values(bytes).iter().sum::<f64>() / root / terms.clip;
    let (clips, allowed) = ((mean - 1.0) * counted as f64, 3.0 + 6.0 * terms.noise_in_clips(SITES as u32));
    // One site's noise is so much longer that chance does not decide this.
    assert!(terms.noise_in_clips(1) * root > 3.0 * allowed);
    assert!(clips.abs() < allowed, "the poison moved the sum by {clips:.0} clips");
}

/// The poison is about as long as the proof allows, so the poisoner passes every check.
#[test]
fn poison_that_is_pledged_as_noise_moves_a_sum_by_no_more_than_a_few_clips() {
    let mut alliance = noised();
    alliance.hospitals[0].sample = |deviation| i64::from(deviation) * 115 / 100;
    alliance.save(1);
    assert_eq!((alliance.rounds_lost(), alliance.convicted()), (0, NO_SITE.into()));
    assert_harmless(&alliance, SITES);
}

#[test]
fn poison_that_is_aimed_once_the_rotation_is_known_is_never_saved_and_convicts_its_sender() {
    let mut alliance = noised();
    alliance.plot = Plot::new([0], Garbage::Aimed, Defence::Bluff);
    alliance.save(1);
    assert_eq!((alliance.rounds_lost(), alliance.convicted()), (1, vec![0]));
    assert_eq!(offences(&alliance), ["false_answer"]);
    assert_harmless(&alliance, SITES - 1);
}

/// If the site knew the side, each upload would gain 0.8 of its noise's deviation. Chance alone gives about 0.09.
#[test]
fn a_site_that_chooses_its_rounds_gains_nothing_from_its_noise() {
    let (uploads, gain) = gain_from_choosing_rounds(0);
    assert!(uploads > 90 && gain.abs() < 0.27, "{uploads} uploads gained {gain:.3} deviations each");
}

/// A limit that is seven times tighter, about a tenth of a clip in each round, takes 49 times the rounds.
#[test]
#[ignore = "takes minutes; `make searches` runs it"]
fn a_site_that_chooses_its_rounds_gains_nothing_in_longer_runs() {
    let studies: Vec<_> = (0..49).into_par_iter().map(gain_from_choosing_rounds).collect();
    let uploads: usize = studies.iter().map(|(uploads, _)| uploads).sum();
    let gain = studies.iter().map(|&(uploads, gain)| uploads as f64 * gain).sum::<f64>() / uploads as f64;
    println!("each of all {uploads} uploads gained {gain:.3}");
    assert!(uploads > 49 * 90 && gain.abs() < 0.27 / 7.0);
}

/// Returns how many uploads the site sent, and how many deviations of its noise each gained. Each `study` has other draws.
///
/// The site wants the first value above the second, and leaves each round in which its noise would push the other way. No
/// update pushes either way, and the other sites add no noise, so all that the model drifts is what the site has gained.
fn gain_from_choosing_rounds(study: u32) -> (usize, f64) {
    const ROUNDS: u64 = 250;
    let study = format!("invite = 4\nquorum = 3\n{}", PRIVACY.replace("= 10", &format!("= {}", 300 + study)));
    let mut alliance = Alliance::with_model(4, &study, zeros(100));
    alliance.hospitals.iter_mut().for_each(|site| site.sample = |_| 0);
    alliance.hospitals[0].sample = |deviation| deviation.into();
    alliance.plot = Plot::new([0], Garbage::None, Defence::Bluff);
    (alliance.plot.chooses_rounds, alliance.counts_all) = (true, true);
    (0..ROUNDS).for_each(|_| alliance.save(1));

    let terms = alliance.ledger.study().unwrap().charter.body.privacy.unwrap();
    let (tensor, bytes) = alliance.model.tensors().next().unwrap();
    let (values, uploads) = (tensor.dtype.values(bytes), alliance.hospitals[0].forged.len());
    let clips = (values[0] - values[1]) / 2f64.sqrt() * 4.0 / terms.clip;
    let gain = clips / terms.noise_in_clips(1) / uploads as f64;
    let pushes: f64 = alliance.hospitals[0].forged.values().map(|forged| forged.push).sum();
    let without_a_coin = pushes / 2f64.sqrt() / f64::from(terms.noise_steps) / uploads as f64;
    println!("each of {uploads} uploads gained {gain:.3}, where the plus side had {without_a_coin:.3}");
    assert!(without_a_coin > 0.6, "the attack is too weak to show anything");
    (uploads, gain)
}

/// This is how a site could still choose after the coin, if it went unnamed.
#[test]
fn a_site_that_spoils_one_side_is_convicted_when_that_side_is_first_opened() {
    for side in Side::BOTH {
        for (defence, offence) in [(Defence::Bluff, "false_answer"), (Defence::FalseEdge, "false_edge")] {
            let mut alliance = noised();
            alliance.plot = Plot::new([0], Garbage::OneSide(side), defence);
            alliance.run_until(|it| it.ledger.round().is_some_and(|round| round.side() == Some(side)));
            assert_eq!(alliance.rounds_lost(), 0);
            alliance.save(1);
            assert_eq!((alliance.rounds_lost(), alliance.convicted()), (1, vec![0]));
            assert_eq!(offences(&alliance), [offence]);
            assert_eq!(alliance.suspended(), NO_SITE);
            alliance.export();
        }
    }
}
