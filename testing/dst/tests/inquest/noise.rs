//! Patched agents that send poison in place of their noise, in a study with differential privacy.

use wardround_fixtures::CurrentStudy;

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
    // The retry rule leaves two more sites out, so that the two sums differ by three.
    assert_harmless(&alliance, SITES - 3);
}
