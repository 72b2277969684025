//! No repeat shows one site's update: two sums that are opened for one version clip every site alike.

use wardround_secagg::encoding::{Calibration, ClipNorm, Encoding, Extent, Review, Verdict, Weights};

use crate::world::{add_words, rounding};

const SITES: usize = 12;
const TENSORS: [Extent; 2] = [Extent { len: 10_000, limit: 4.0, is_real: true }; 2];
const USUAL: [f32; 2] = [1e-4; 2];

/// One attempt in which each site moves all of each tensor by its own two values.
struct Attempt {
    encoding: Encoding,
    sum: Vec<u32>,
}

fn everyone() -> Weights {
    Weights::of([100; SITES])
}

impl Attempt {
    fn new(clip_norm: ClipNorm, calibration: &Calibration, values: impl Fn(usize) -> [f32; 2]) -> Self {
        let encoding = Encoding::new(&TENSORS, clip_norm, calibration, everyone(), 0).unwrap();
        let mut sum = vec![0; encoding.words()];
        for site in 0..SITES {
            let update = values(site).into_iter().flat_map(|value| [value; 10_000]).collect();
            add_words(&mut sum, &encoding.encode(update, 100, &[], &rounding(site as u32)).unwrap().words);
        }
        Self { encoding, sum }
    }

    fn review(&self) -> Review {
        self.encoding.review_histograms(&self.sum[self.encoding.histogram_words()], everyone(), 1)
    }

    fn opened(&self) -> Calibration {
        let Review::Open(calibration) = self.review() else { panic!("{:?}", self.review()) };
        calibration
    }

    fn repeated(&self) -> Calibration {
        let Review::Repeat(repeat) = self.review() else { panic!("{:?}", self.review()) };
        repeat.next
    }

    fn verdict(&self) -> Verdict {
        self.opened();
        self.encoding.decode(self.sum.clone(), everyone(), 1)
    }

    fn clipped_sites(&self) -> u32 {
        let Verdict::Good(mean) = self.verdict() else { panic!("{:?}", self.verdict()) };
        mean.clipped_sites
    }

    fn bounds(&self) -> Vec<f64> {
        self.encoding.outlier_bounds(100).iter().map(|bounds| bounds.norm).collect()
    }
}

fn calibrated(clip_norm: ClipNorm) -> Calibration {
    let Verdict::Good(mean) = Attempt::new(clip_norm, &Calibration::default(), |_| USUAL).verdict() else {
        panic!()
    };
    mean.next
}

fn attempt(calibration: &Calibration, values: impl Fn(usize) -> [f32; 2]) -> Attempt {
    Attempt::new(ClipNorm::Outliers, calibration, values)
}

/// The review's attack F4 (c).
#[test]
fn one_site_that_grows_is_counted_or_clipped_but_causes_no_repeat() {
    for (factor, clipped) in [(4.0, 0), (40.0, 0), (100.0, 1), (1e4, 1)] {
        let values = |site| if site == 7 { [factor * 1e-4, 1e-4] } else { USUAL };
        assert_eq!(attempt(&calibrated(ClipNorm::Outliers), values).clipped_sites(), clipped);
    }
}

#[test]
fn where_nothing_may_be_clipped_one_site_has_the_round_repeated_before_it_is_opened() {
    let values = |site| if site == 7 { [1.0, 1e-4] } else { USUAL };
    let next = Attempt::new(ClipNorm::None, &calibrated(ClipNorm::None), values).repeated();
    assert_eq!(Attempt::new(ClipNorm::None, &next, values).clipped_sites(), 0);
}

#[test]
fn no_more_sites_are_clipped_than_may_collude_even_in_different_tensors() {
    let values = |site| match site {
        3 => [0.02, 1e-4],
        7 => [1e-4, 1.0],
        _ => USUAL,
    };
    let next = attempt(&calibrated(ClipNorm::Outliers), values).repeated();
    assert_eq!(attempt(&next, values).clipped_sites(), 1);
}

#[test]
fn a_site_that_is_not_far_beyond_the_rest_is_not_clipped_when_all_have_grown() {
    let values = |site| [if site == 7 { 8e-3 } else { 4e-3 }, 1e-4];
    let next = attempt(&calibrated(ClipNorm::Outliers), values).repeated();
    assert_eq!(attempt(&next, values).clipped_sites(), 0);
}

#[test]
fn a_repeat_after_the_opening_is_finer_and_keeps_every_bound() {
    let values = |site| [if site == 7 { 1.0 } else { 1e-4 }, if site % 2 == 0 { 1e-4 } else { -0.99999e-4 }];
    let first = attempt(&calibrated(ClipNorm::Outliers), values);
    let Verdict::Repeat(repeat) = first.verdict() else { panic!() };
    let second = attempt(&repeat.next, values);
    assert_eq!((second.bounds(), second.clipped_sites()), (first.bounds(), 1));
}

#[test]
fn after_an_opening_a_bound_that_clipped_a_site_stays_and_no_other_narrows() {
    let opened = attempt(&calibrated(ClipNorm::Outliers), |site| if site == 7 { [1.0, 1e-4] } else { USUAL });
    // The round is lost, and other sites make the next attempt's size histograms call for a wider bound and a narrower one.
    let next = attempt(&opened.opened(), |site| [if site < 3 { 1.0 } else { 1e-4 }, 1e-9]).repeated();
    assert_eq!(attempt(&next, |_| USUAL).bounds(), opened.bounds());
}

#[test]
fn a_study_that_goes_back_to_a_version_clips_the_same_updates_alike() {
    let values = |site| if site == 7 { [1.0, 1e-4] } else { USUAL };
    for clip_norm in [ClipNorm::Outliers, ClipNorm::Fixed(50.0)] {
        let first = Attempt::new(clip_norm, &calibrated(clip_norm), values);
        let again = Attempt::new(clip_norm, &first.opened().clipping().calibration(), values);
        assert_eq!((again.bounds(), again.clipped_sites()), (vec![first.bounds()[0], f64::INFINITY], 1));
    }
}

#[test]
fn a_site_that_swings_between_attempts_cannot_keep_a_version_from_being_saved() {
    let mut calibration = calibrated(ClipNorm::None);
    let repeats = (0..10).position(|turn| {
        let values = |site| if site == 7 && turn % 2 == 0 { [4.0, 1e-4] } else { [1e-9, 1e-4] };
        match Attempt::new(ClipNorm::None, &calibration, values).review() {
            Review::Repeat(repeat) => calibration = repeat.next,
            review => return matches!(review, Review::Open(_)),
        }
        false
    });
    assert!(repeats.is_some_and(|repeats| repeats <= 2));
}
