//! When a counted site's flipped bit is part of the true mean.
//!
//! Before any bound is learned, a flipped top bit can give a sum that honest sites could have made, and no coordinator
//! could tell. Any other flip should have been caught, so it is left out of the mean and shows as an error.

use wardround_secagg::encoding::{Calibration, Weights};

use crate::garbage::TOP_BIT;
use crate::world::World;

/// A flip in a round that was neither calibrated nor guarded.
#[derive(Clone, Copy)]
pub struct Flip {
    pub tensor: usize,
    element: usize,
    /// Half the ring, as a change to the weighted sum of updates, or after [`Self::over`] to their mean.
    size: f64,
    limit: f64,
}

impl Flip {
    /// Of word `index`. `None` in a round that had bounds or a guard to catch it with.
    pub fn unguarded(
        world: &World,
        index: usize,
        calibration: &Calibration,
        cohort: Weights,
    ) -> Option<Self> {
        if *calibration != Calibration::default() {
            return None;
        }
        let (layout, limit) = (world.layout(), world.scenario.declared.max_abs_update.into());
        let encoding = layout.encoding(&world.scenario.declared.limits(), calibration, cohort).ok()?;
        let mut words = vec![0; encoding.words()];
        *words.get_mut(index)? = TOP_BIT;
        let size = encoding.site_update(&words, 1)?.get(index)?.abs();
        let mut element = index;
        for (tensor, shape) in layout.tensors().iter().enumerate() {
            match element.checked_sub(shape.elements()) {
                Some(later) => element = later,
                None => return Some(Self { tensor, element, size, limit }),
            }
        }
        None
    }

    /// In a mean over sites of this total weight.
    pub fn over(self, weight: f64) -> Self {
        Self { size: self.size / weight, ..self }
    }

    /// Changes the stretch of a mean that begins at element `start`, unless the result is beyond the signed limit.
    pub fn enter(&self, start: usize, mean: &mut [f64]) {
        let Some(value) = self.element.checked_sub(start).and_then(|at| mean.get_mut(at)) else { return };
        // The sum wraps, so half the ring always takes it across zero.
        let flipped = *value - self.size.copysign(*value);
        if flipped.abs() <= self.limit {
            *value = flipped;
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;
    use wardround_identity::{Digest, Time};
    use wardround_model::Evaluation;
    use wardround_protocol::{Event, Line};

    use super::*;
    use crate::record::{Entry, Fact};
    use crate::scenario::Scenario;
    use crate::verdict::averages::tests::violations_of;
    use crate::verdict::contributions::Contributions;
    use crate::verdict::timeline::Timeline;
    use crate::world::{Updates, site_name};

    const SITES: usize = 4;

    /// A round in which every value is `value`, of a limit of 1. One more site was in the cohort, and dropped.
    #[derive(Clone)]
    struct Round {
        value: f64,
        elements: usize,
        calibration: Calibration,
        /// Words of the tensor `w`: the one that site 0 flipped, and the one that is flipped in the saved step.
        flipped: usize,
        saved_flipped: Option<usize>,
    }

    #[test]
    fn a_flip_that_no_coordinator_could_tell_enters_the_mean_exactly_where_it_was_made() {
        for (value, elements) in [(0.8, 20_000), (-0.8, 20_000), (0.8, 100)] {
            let round =
                Round { value, elements, flipped: elements - 7, saved_flipped: None, ..Round::blind() };
            let violations = |saved_flipped| Round { saved_flipped, ..round.clone() }.violations().len();
            assert_eq!([Some(round.flipped), Some(0), None].map(violations), [0, 1, 1]);
        }
    }

    #[test]
    fn a_flip_is_still_a_violation_under_bounds_or_a_guard_beyond_the_limit_or_as_noise() {
        assert_eq!(Round::blind().violations(), [""; 0]);
        // These bounds leave the scale as it was, so only being calibrated tells the round apart.
        let learned = json!({ "narrowest": 95, "widest": 95, "fineness": 255 });
        let calibration = json!({ "tensors": [learned, learned], "truce": 0, "streak": 0, "guard": null });
        for round in [
            Round { calibration: serde_json::from_value(calibration).unwrap(), ..Round::blind() },
            Round { calibration: Calibration::default().guarded(1), ..Round::blind() },
            Round { value: 0.6, ..Round::blind() },
            Round { elements: 12, ..Round::blind() },
        ] {
            let violations = round.violations();
            assert!(violations.iter().any(|line| line.contains("tensor w: the relative")), "{violations:?}");
        }
    }

    impl Round {
        fn blind() -> Self {
            let calibration = Calibration::default();
            Self { value: 0.8, elements: 20_000, calibration, flipped: 3, saved_flipped: Some(3) }
        }

        fn violations(&self) -> Vec<String> {
            let (world, weights) = (self.world(), Weights::of([100; SITES + 1]));
            let (hash, index, calibration) = (Digest::of(&[0]), 10 + self.flipped, self.calibration.clone());
            let record = [
                Fact::Changed { round: 0, event: 0, sites: (0..SITES).map(site_name).collect() },
                Fact::Flipped { hash, index, calibration, weights },
            ];
            let (record, mut timeline) = (record.map(|fact| Entry { at_us: 0, fact }), Timeline::default());
            timeline.lines = (0..SITES).map(|site| (0, accepted(site))).collect();
            let contributions = Contributions::new(&world, &record, &timeline);
            violations_of(&world, &contributions, SITES, &self.step(&world, weights))
        }

        fn world(&self) -> World {
            let Self { value, elements, .. } = self;
            let scenario = format!(
                "study = {{ enrolled = 5, quorum = 4, rounds = 1 }}
                 model.tensors = [
                   {{ name = 'b', shape = [10], dist = 'normal', scale = 1 }},
                   {{ name = 'w', shape = [{elements}], dist = 'normal', scale = 1 }},
                 ]
                 value_event = [{{ round = 1, set_all_sites_to = {value} }}]
                 expect.max_rel_l2_error = 1e-4"
            );
            World::new(Scenario::parse(&scenario).unwrap())
        }

        /// By way of the real words, and their sum in the ring.
        fn step(&self, world: &World, cohort: Weights) -> Vec<f64> {
            let encoding = world
                .layout()
                .encoding(&world.scenario.declared.limits(), &self.calibration, cohort)
                .unwrap();
            let update = Updates::new(world).of(world, 0, 1).changed(world, &[0]).whole(0);
            let words = encoding.encode(update, 100, &Evaluation::to_words(None), 0).unwrap().words;
            let mut sum: Vec<_> = words.iter().map(|word| word.wrapping_mul(SITES as u32)).collect();
            if let Some(element) = self.saved_flipped {
                sum[10 + element] ^= TOP_BIT;
            }
            encoding.site_update(&sum, 100 * SITES as u32).unwrap()
        }
    }

    fn accepted(site: usize) -> Line {
        let (hash, context, signature) = (Digest::of(&[site as u8]), Digest::default(), [0; 64].into());
        let event =
            Event::Accepted { round: 0, site: site_name(site), weight: 100, context, hash, signature };
        Line { seq: site as u64, at: Time(0), event }
    }
}
