//! Learning from a round: what the size histograms say about one tensor, and the calibration that would suit it.

use super::calibration::{Class, Hold, Learned, TOP_CLASS, Trust, half_octaves};
use super::grid::{Grid, Setting};
use super::histograms::Histogram;
use super::{ClipNorm, Weights};

/// The relative error of a saved tensor is at most 1e-3. This is the most that its estimate may be.
const TOLERATED_ERROR: f64 = 9.5e-4;

/// An outlier is more than this many classes, which is four times, above the rest of the sites.
const OUTLIER_GAP: Class = 4;

/// A site that is no outlier can rise by this many classes, which is sixteen times, without being clipped.
pub(super) const LEAST_ROOM_TO_RISE: Class = 8;

/// Size histograms this many classes above the trusted one, which is eight times, open an inquest.
pub(super) const LARGE_RISE: Class = 6;

/// What a round's size histograms show about one tensor.
pub(super) struct Evidence<'a> {
    pub grid: &'a Grid,
    pub sizes: Histogram,
    /// The norm of an ordinary site's whole update, if any moved at all.
    pub whole_norm: Option<f64>,
    pub counted: Weights,
    pub setting: Setting,
    pub clip_norm: ClipNorm,
    /// How many sites may be outliers, or may lie about their size, without moving a bound.
    pub tolerated: u32,
}

impl Evidence<'_> {
    /// The class of the *rest*: the largest site once the tolerated number is set aside. It is 0 if no more than those
    /// moved the tensor.
    pub fn rest(&self) -> Class {
        self.sizes.largest_without(self.tolerated)
    }

    /// How many sites were clipped in this tensor.
    pub fn clipped(&self) -> u32 {
        self.sizes.above(self.grid.learned.bound)
    }

    /// Whether the bound clipped a site that is not far beyond the rest. That takes a rise at many sites.
    pub fn is_too_tight(&self) -> bool {
        self.clipped() > 0 && self.rest() + OUTLIER_GAP > self.grid.learned.bound
    }

    /// Whether rounding spoils a mean of this norm, and `next` would do better. A few sites alone cannot ask for that.
    pub fn is_too_coarse(&self, mean_norm: f64, next: Learned) -> bool {
        self.rest() > 0
            && self.noise() > TOLERATED_ERROR * mean_norm
            && self.grid.slot.scale_with(next, self.setting) > 1.1 * self.grid.scale
    }

    /// The mean's norm if every site were as large as the largest that is no outlier, and all pointed the same way.
    pub fn greatest_likely_mean_norm(&self) -> f64 {
        self.edge(self.largest_inlier())
    }

    /// A high estimate of the norm of the rounding errors in the mean.
    pub fn noise(&self) -> f64 {
        self.noise_in_steps() / self.steps_per_unit()
    }

    /// Steps of the sum for each unit of the counted sites' mean.
    pub fn steps_per_unit(&self) -> f64 {
        self.grid.scale * self.setting.cohort.share(self.counted.total)
    }

    /// How far the size histograms are from what is trusted, if that is far enough for an inquest.
    pub fn large_change(&self) -> Option<Class> {
        let Learned { trust, fineness, .. } = self.grid.learned;
        // The norms of a few elements swing widely by themselves.
        let rise = if self.grid.slot.len() < 8 { 2 * LARGE_RISE } else { LARGE_RISE };
        trust
            .large_change(self.voted(), rise, self.room_to_rise())
            .filter(|_| fineness.is_some() && self.rest() > 0)
    }

    /// The calibration that suits updates like these. `mean_norm` is known if the sum has been opened.
    pub fn suitable(&self, mean_norm: Option<f64>) -> Learned {
        let previous = self.grid.learned;
        let (rest, largest) = (self.rest(), self.sizes.largest_without(0));
        if largest == 0 && previous.fineness.is_some() {
            return Learned { hold: Hold::Free, ..previous };
        }
        // The few sites that alone move a tensor may be hostile, so it counts as no larger than a whole update.
        let whole = self.whole_norm.filter(|_| self.grid.slot.is_real);
        let whole = whole.map_or(TOP_CLASS, |norm| self.grid.slot.classes().of(norm));
        let (bound, trust) = match (rest, largest) {
            (0, 0) => (whole + self.room_to_rise(), Trust { size: whole, median: 0 }),
            (0, _) => (largest.min(whole) + self.room_to_rise(), Trust { size: whole, median: 0 }),
            _ if previous.fineness.is_none() || self.large_change().is_some() => (self.bound(), self.voted()),
            _ => (self.bound(), previous.trust.following(self.voted())),
        };
        let is_crowded = previous.is_crowded && largest > bound;
        let for_outliers = if is_crowded { previous.bound.min(largest + LEAST_ROOM_TO_RISE) } else { 0 };
        let fineness = Some(if largest == 0 { 0 } else { self.fineness(mean_norm) });
        Learned {
            bound: bound.max(for_outliers).min(TOP_CLASS),
            fineness,
            trust,
            is_crowded,
            hold: Hold::Free,
        }
    }

    fn voted(&self) -> Trust {
        Trust { size: self.rest(), median: self.sizes.median_of_movers() }
    }

    fn bound(&self) -> Class {
        (self.rest() + self.room_to_rise()).max(self.largest_inlier() + LEAST_ROOM_TO_RISE)
    }

    /// The class of the largest site that is not far beyond the rest.
    fn largest_inlier(&self) -> Class {
        self.sizes.largest_up_to(self.rest() + OUTLIER_GAP)
    }

    /// Classes between the rest and the bound. Norms of few elements have heavy tails, while those of many hardly
    /// differ between sites. More room costs a small tensor no precision, but it is also room for poison, unless
    /// the charter deals with that another way.
    fn room_to_rise(&self) -> Class {
        match self.grid.slot.len() {
            0..1024 if self.clip_norm != ClipNorm::Outliers => 30,
            0..8 => 18,
            8..8192 => 15,
            8192..1_000_000 => 11,
            _ => 9,
        }
    }

    /// The least fineness at which a round like this one would be accurate.
    fn fineness(&self, mean_norm: Option<f64>) -> u8 {
        let cohort = self.setting.cohort;
        // The next grid allows for its own cohort's heaviest site, so leave out what this one's would explain.
        let share = (cohort.share(self.counted.total) / cohort.dependable_share()).min(1.0);
        let noise = self.noise_in_steps();
        let steps = noise * self.grid.slot.limit / (TOLERATED_ERROR * share * self.expected_mean(mean_norm));
        (0..u8::MAX).find(|&fineness| half_octaves(fineness.into()) >= steps).unwrap_or(u8::MAX)
    }

    /// A low estimate of the norm that the honest sites' mean would have without rounding, in a round that does not
    /// count the heaviest site.
    fn expected_mean(&self, mean_norm: Option<f64>) -> f64 {
        let median = self.edge(self.sizes.median_of_movers());
        let if_unrelated = median / (2.0 * f64::from(self.counted.sites)).sqrt();
        let has_outliers = self.sizes.above(self.largest_inlier()) > 0;
        match mean_norm {
            None => if_unrelated,
            Some(norm) if norm <= self.noise() => if_unrelated.min(self.noise()),
            // Outliers, or sites that understate their size, may account for most of the mean.
            Some(norm) if has_outliers || norm > self.greatest_likely_mean_norm() => if_unrelated.min(norm),
            Some(norm) => {
                let heaviest = self.counted.share(self.counted.heaviest.into()) * median;
                (norm * norm - heaviest * heaviest).max(0.0).sqrt().max(if_unrelated.min(norm))
            }
        }
    }

    /// Unbiased rounding has a variance of at most 1/4, and few elements may stray several deviations from that.
    /// Every site that moved the tensor is taken to have moved all of it.
    fn noise_in_steps(&self) -> f64 {
        (f64::from(self.sizes.above(0)) / 4.0).sqrt() * (self.grid.slot.root() + 3.0)
    }

    fn edge(&self, class: Class) -> f64 {
        self.grid.slot.classes().edge(class)
    }
}
