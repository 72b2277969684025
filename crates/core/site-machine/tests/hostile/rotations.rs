//! A coordinator that plays with the seed of a noised round's rotation.
//!
//! One noise under two rotations would cancel in the difference of the two sums, and leave the updates without any.

use wardround_identity::Digest;
use wardround_protocol::Stage;
use wardround_site_machine::Misbehaviour::{SecondContext, UnusableEncoding};

use crate::coordinator::{Coordinator, VICTIM, all};
use crate::play::*;

fn dealt(mut play: Play) -> (Coordinator, Formed) {
    play.invite_and_deal();
    let formed = play.form();
    (Coordinator::new(play), formed)
}

fn with_seed(formed: &Formed, seed: Option<&[u8]>) -> Formed {
    let mut other = formed.clone();
    other.context.rotation = seed.map(Digest::of);
    other
}

#[test]
fn a_second_seed_gets_no_second_upload_even_after_a_reboot() {
    let (mut liar, first) = dealt(Play::private(8.0, 10));
    let (second, rebooted) = (with_seed(&first, Some(b"a second seed")), VICTIM - 1);
    assert!(liar.place([rebooted, VICTIM], &first).is_empty());
    let uploads = |play: &Play| [rebooted, VICTIM].map(|site| play.sent.uploads[&site].upload.clone());
    let before = uploads(&liar.play);
    liar.play.reboot(rebooted);
    liar.play.tell(rebooted, Stage::Upload, &liar.play.story(&first, 0)[..2]);
    assert_eq!(liar.place([rebooted, VICTIM], &second), all([rebooted, VICTIM], SecondContext));
    assert_eq!(uploads(&liar.play), before);
}

#[test]
fn a_round_has_a_seed_if_and_only_if_its_study_has_noise() {
    for (play, seed) in [(Play::private(8.0, 10), None), (Play::new(), Some(&b"a seed"[..]))] {
        let (mut liar, formed) = dealt(play);
        assert_eq!(liar.place([VICTIM], &with_seed(&formed, seed)), all([VICTIM], UnusableEncoding));
        assert!(liar.play.sent.uploads.is_empty());
    }
}

/// The liar aborts every round. The victim has masked in the first and the third, and not in the second.
#[test]
fn noise_that_was_masked_is_never_pledged_or_masked_again() {
    let (mut play, mut pledges, mut noises) = (Play::private(8.0, 10), Vec::new(), Vec::new());
    for masks in [true, false, true, true] {
        play.next_round();
        let (mut liar, formed) = dealt(play);
        pledges.push(liar.play.sent.deals[&VICTIM].dealing.body.noise.unwrap());
        if masks {
            liar.play.step(VICTIM, liar.play.noised(None));
            assert!(liar.place([VICTIM], &formed).is_empty());
            liar.play.prove(VICTIM);
            assert!(liar.play.trailer(&formed, VICTIM).verify().is_ok());
            noises.push(plus_side(&liar.play.unmasked_rows(&formed, VICTIM, |_| true)));
        }
        play = liar.play;
    }
    assert_eq!(pledges[1], pledges[2], "an aborted round must not cost a draw");
    for (one, other) in [(0, 1), (0, 2), (1, 2)] {
        assert_ne!(pledges[[0, 2, 3][one]], pledges[[0, 2, 3][other]]);
        let dot = |a: &[i64], b: &[i64]| a.iter().zip(b).map(|(&a, &b)| a as f64 * b as f64).sum::<f64>();
        let cosine = dot(&noises[one], &noises[other]) / dot(&noises[one], &noises[one]);
        assert!(cosine.abs() < 0.07, "{cosine}");
    }
}
