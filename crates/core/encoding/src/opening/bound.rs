//! The bound on outliers. It is wide while the size reports show none, so that all updates can grow without a repeat. Once
//! they show one it is *tight*: just the signed factor above the rest of the sites.

use wardround_plan::classes::{Class, TOP_CLASS};
use wardround_plan::{ClipNorm, Clipping, Outliers, RepeatCause};

use super::{Opening, Repeat};

/// The bound stays tight for this many versions after one with an outlier. A site that comes and goes as one so costs few
/// repeats.
const TIGHT_VERSIONS: u8 = 16;

/// Once the bound has had to give way, the rest that made it do so counts for this many versions. Large sites that take
/// turns so cost few repeats.
const HELD_VERSIONS: u8 = 12;

impl Opening<'_> {
    /// Asks for another attempt under a tight bound, if this one's is too wide for an outlier. One class too wide is let
    /// pass, since the rest often moves by that much between versions.
    pub(super) fn repeat_for_outlier(&self) -> Option<Repeat> {
        let (old, outliers) = (self.encoding.plan.clipping, self.forecast.outliers);
        let is_too_wide = |bound: &Class| old.bound.is_none() || old.bound() > bound + 1;
        let bound = self
            .bound_for_outliers()
            .filter(is_too_wide)
            .filter(|_| !(outliers.is_settled || old.is_fixed))?;
        let mut next = self.forecast.clone();
        next.plan.clipping.bound = Some(bound);
        next.note_new_bound();
        next.outliers = Outliers { tight_versions: TIGHT_VERSIONS, is_settled: true, ..outliers };
        Some(Repeat {
            cause: if old.bound.is_none() { RepeatCause::NoBound } else { RepeatCause::Outlier },
            next,
        })
    }

    /// Asks for another attempt if this one has only measured the median, or if its bound would clip too much. A bound
    /// narrows at most once within a version, so these repeats come to an end unless it is fixed.
    pub(super) fn repeat_for_clipping(&self) -> Option<Repeat> {
        let (mut next, has_no_median) = (self.forecast.clone(), self.encoding.clip() == Some(0.0));
        // A fixed bound cannot give way. If a site just above it were unfairly clipped, that site could stop the study.
        let least_gap =
            if next.plan.clipping.is_fixed { None } else { Some(self.encoding.terms.outlier_gap()) };
        if !has_no_median && !self.histogram.is_clipped_unfairly(self.encoding.outlier_class, least_gap) {
            return None;
        }
        let cause = if has_no_median {
            next.plan.clipping.median = Some(self.histogram.median());
            next.note_new_bound();
            RepeatCause::NoMedian
        } else if next.plan.clipping.is_fixed {
            RepeatCause::BoundsFixed
        } else {
            (next.outliers.held_rest, next.outliers.held_versions) = (self.histogram.rest(), HELD_VERSIONS);
            // Whoever is still an outlier is clipped tightly at once, and not after a second repeat.
            if self.bound_for_outliers().is_some() {
                next.outliers.tight_versions = TIGHT_VERSIONS;
            }
            next.plan.clipping.bound = self.next_bound(next.outliers);
            next.note_new_bound();
            RepeatCause::UpdatesGrew
        };
        Some(Repeat { cause, next })
    }

    /// What the study remembers of outliers once this sum is saved.
    pub(super) fn outliers_after_saving(&self) -> Outliers {
        let (old, rest) = (self.forecast.outliers, self.histogram.rest());
        let count_down =
            |is_renewed, versions, left: u8| if is_renewed { versions } else { left.saturating_sub(1) };
        Outliers {
            tight_versions: count_down(
                self.bound_for_outliers().is_some(),
                TIGHT_VERSIONS,
                old.tight_versions,
            ),
            held_rest: old.held_rest.max(rest),
            held_versions: count_down(
                old.held_versions > 0 && rest + 1 >= old.held_rest,
                HELD_VERSIONS,
                old.held_versions,
            ),
            is_settled: false,
        }
    }

    /// The clipping of the version after this sum's.
    pub(super) fn next_clipping(&self, outliers: Outliers) -> Clipping {
        let clip_norm = self.encoding.terms.clip_norm;
        // A median of next to zero would clip the next step to nothing, as after a warm-up that began at a learning rate of zero.
        let has_no_floor = matches!(clip_norm, ClipNorm::Median { floor: 0.0, .. });
        Clipping {
            bound: if clip_norm == ClipNorm::Outliers { self.next_bound(outliers) } else { None },
            median: Some(self.histogram.median()).filter(|median| median.class > 1 || !has_no_floor),
            is_fixed: false,
        }
    }

    /// The bound that suits these reports.
    fn next_bound(&self, outliers: Outliers) -> Option<Class> {
        let tight = self.tight_bound(outliers).filter(|_| outliers.tight_versions > 0);
        tight.or_else(|| self.histogram.wide_bound(self.forecast.plan.clipping))
    }

    /// The tight bound, if a site is beyond it.
    fn bound_for_outliers(&self) -> Option<Class> {
        self.tight_bound(self.forecast.outliers).filter(|&bound| self.histogram.above(bound) > 0)
    }

    /// Sites that have hardly moved say nothing of what is usual, so they give none.
    fn tight_bound(&self, outliers: Outliers) -> Option<Class> {
        let (terms, rest) = (&self.encoding.terms, self.histogram.rest());
        let usual = if outliers.held_versions > 0 { rest.max(outliers.held_rest) } else { rest };
        (terms.clip_norm == ClipNorm::Outliers && rest > 1)
            .then(|| usual.saturating_add(terms.outlier_gap()).min(TOP_CLASS))
    }
}
