//! Forecasts the next plan from the last saved sums, and backs off after plans that did not fit.
//!
//! Within one version a plan only becomes more cautious. So a version has at most one jump, one wrap and three coarse sums,
//! apart from those that [sparing](super::sparing) allows.
//! `journal/forecast.md` has the measurements behind the constants.

use wardround_plan::{
    Backoff, ClipNorm, Clipping, Forecast, LIFT, Misfits, Outliers, Plan, Reported, Size, Span, Tensors,
    power_of_two,
};

use super::Opening;
use super::verdict::Finding;
use crate::budget;
use crate::grid::{DIGIT_BITS, Grid, Grids, Role};

/// How many saved sums a tensor's history holds.
const WINDOW: usize = 8;

/// By how many times a tensor's norm may fall below the least in its history, and its peak rise above the largest.
pub(crate) const HEADROOM: f64 = 11.0;

/// Both are this many times more where that costs next to nothing.
const CHEAP_HEADROOM: f64 = 16.0;

/// The unit's is this many times more while the history has one sum, since a first step is often the largest.
const SECOND_ROUND_HEADROOM: f64 = 4.0;

/// A history that swings by more than this adds the excess to the headroom, up to [`MOST_SWING`] times.
const STEADY_SWING: f64 = 1.25;
const MOST_SWING: f64 = 1.5;

/// The level falls after this many versions without a misfit or a hold.
const CLEAN_VERSIONS: u32 = 16;

/// From this level on, a coarse sum has every tensor held at its floor. A hostile site could otherwise pick another idle
/// tensor for each version.
const LEVEL_OF_FINE_HOLDS: u8 = 2;

/// An idle tensor's history is forgotten if it asks for this many times the bits of a tensor that has never moved.
const COSTLY: f64 = 1.25;

/// Units become up to this many times finer for the retry after a wrap, if some tensors may also have shrunk.
const WRAP_REFINEMENT: f64 = power_of_two(16);

/// What gives a tensor the finest unit that a site accepts.
const FINEST: Span = Span { error: Size::ZERO, peak: Size::ZERO };

/// A report places a norm within this factor.
const CLASS_WIDTH: f64 = std::f64::consts::SQRT_2;

impl Opening<'_> {
    /// `findings` has one for each tensor that moved in this sum.
    pub(super) fn after_saving(&self, findings: &[Option<Finding>], base: &dyn Tensors) -> Forecast {
        let needed = &Vec::from_iter(findings.iter().map(|finding| finding.as_ref().map(|it| it.needed)));
        let doubted = self.doubted(findings);
        let spared = self.spared(findings, &doubted);
        let backoff = backoff_after(self.forecast.backoff, self.forecast.misfits);
        let mut history = self.forecast.history.clone();
        history.resize(needed.len(), Vec::new());
        for (past, needed) in history.iter_mut().zip(needed) {
            past.extend(needed);
            past.drain(..past.len().saturating_sub(WINDOW));
        }
        let mut idle_versions = self.forecast.idle_versions.clone();
        idle_versions.resize(needed.len(), 0);
        for (idle, needed) in idle_versions.iter_mut().zip(needed) {
            *idle = if needed.is_some() { 0 } else { idle.saturating_add(1) };
        }
        self.forget_costly_idlers(&mut history, &idle_versions);
        let span = |(tensor, past): (usize, &Vec<Span>)| {
            // Older sums may show what absences do, but not once all updates have shrunk.
            let fall = self.likely_fall * if past.len() == 1 { SECOND_ROUND_HEADROOM } else { 1.0 };
            let mut span = covering_both(expected(past), needed[tensor].map(|last| finer(last, fall)));
            if backoff.fine_versions > 0 {
                let held = || if backoff.holds_finest { Some(FINEST) } else { self.floor(tensor, base) };
                span = covering_both(span, spared[tensor].or_else(held));
            }
            span.map(|span| self.with_headroom(tensor, span, backoff.level))
        };
        let outliers = self.outliers_after_saving();
        let plan = Plan {
            clipping: self.next_clipping(outliers),
            tensors: history.iter().enumerate().map(span).collect(),
            has_safe_widths: backoff.safe_versions > 0 || backoff.fine_versions > 0,
        };
        let reported = self.reported().or(self.forecast.reported);
        Forecast {
            plan,
            history,
            idle_versions,
            doubted,
            reported,
            misfits: Misfits::default(),
            backoff,
            outliers,
        }
    }

    /// Only sums that move a tensor push its history out. So one false mark or tiny step in a frozen tensor would keep
    /// uploads long for good. A cheap history stays, since the tensor may be one that moves now and then.
    fn forget_costly_idlers(&self, history: &mut [Vec<Span>], idle_versions: &[u8]) {
        let is_stale =
            |&tensor: &usize| usize::from(idle_versions[tensor]) >= WINDOW && !history[tensor].is_empty();
        let stale = Vec::from_iter((0..history.len()).filter(is_stale));
        if stale.is_empty() {
            return;
        }
        let span = |(tensor, past): (usize, &Vec<Span>)| Some(self.with_headroom(tensor, expected(past)?, 0));
        let [kept, forgotten] = [history.iter().enumerate().map(span).collect(), Vec::new()].map(|tensors| {
            let plan = Plan { tensors, ..Plan::default() };
            Grids::new(&self.encoding.terms, &plan, self.encoding.cohort, self.encoding.bound).arrays
        });
        let bits = |grid: &Grid| (grid.width.bits() + DIGIT_BITS as usize * grid.depth) as f64;
        for tensor in stale.into_iter().filter(|&it| bits(&kept[it]) > COSTLY * bits(&forgotten[it])) {
            history[tensor].clear();
        }
    }

    /// A wrapped sum says nothing about any tensor. If the median report fell meanwhile, some of them have shrunk, and nobody
    /// knows how far. Longer words for the one retry cost less than another repeat.
    pub(super) fn after_wrap(&self) -> Forecast {
        let mut next = self.forecast.clone();
        (next.plan.has_safe_widths, next.misfits.has_wrapped) = (true, true);
        if self.reported().zip(self.forecast.reported).is_some_and(|(now, then)| now.median < then.median) {
            for (span, grid) in next.plan.tensors.iter_mut().zip(&self.encoding.grids.arrays) {
                // A unit finer than the proof's would take further digits.
                let times = (grid.weight as f64 / 4.0).clamp(1.0, WRAP_REFINEMENT);
                *span = span.map(|span| finer(span, times));
            }
        }
        next
    }

    /// The first time, each tensor gets what this sum needed. A hostile site could pick another tensor for each attempt, so
    /// the second time all go to their floors. The third time they get the finest unit that a site accepts. Both leave out
    /// the tensors that are [spared](super::sparing).
    pub(super) fn after_coarse_sum(&self, findings: &[Option<Finding>], base: &dyn Tensors) -> Forecast {
        let mut next = self.forecast.clone();
        next.doubted = self.doubted(findings);
        let spared = self.spared(findings, &next.doubted);
        next.plan.tensors.resize(findings.len(), None);
        for (tensor, span) in next.plan.tensors.iter_mut().enumerate() {
            let needed = match next.misfits.coarse_sums {
                0 => findings[tensor].as_ref().map(|it| it.needed),
                _ if spared[tensor].is_some() => spared[tensor],
                1 => self.floor(tensor, base),
                _ => Some(FINEST),
            };
            *span = covering_both(*span, needed.map(|it| self.with_headroom(tensor, it, next.backoff.level)));
        }
        next.plan.has_safe_widths |= next.misfits.coarse_sums > 0;
        next.misfits.coarse_sums = next.misfits.coarse_sums.saturating_add(1);
        next
    }

    /// The forecast for another attempt, if the size reports show so general a change that most of the model cannot fit.
    /// That costs the same training as finding out afterwards, but opens no sum. So it errs towards opening.
    pub(super) fn after_jump(&self) -> Option<Forecast> {
        let (now, then) =
            self.reported().zip(self.forecast.reported).filter(|_| !self.forecast.misfits.has_jumped)?;
        let ratio = |size: fn(Reported) -> Size| size(now).lifted() / size(then).lifted();
        let (of_median, of_largest) = (ratio(|it| it.median), ratio(|it| it.largest));
        let (least, most) =
            (of_median.min(of_largest) / CLASS_WIDTH, of_median.max(of_largest) * CLASS_WIDTH);

        let mut next = self.forecast.clone();
        let overflows = |tensor: usize, last: Span| {
            let grid = &self.encoding.grids.arrays[tensor];
            let range = power_of_two(grid.width.bits() as i32 - 1) * grid.unit * LIFT;
            // A hostile site's peak can be above any honest one, and no plan makes room for it.
            let peak = (least * last.peak.lifted()).min(grid.most * LIFT);
            grid.can_wrap && peak * self.share() > range
        };
        let is_too_coarse = |tensor: usize, last: Span| {
            let floor = budget::format_floor(&self.encoding.terms.tensors[tensor]);
            self.rounding_error(tensor) > (most * last.error.lifted() / then.share.lifted()).max(floor)
        };
        if self.holds_for_most_values(overflows) {
            (next.plan.has_safe_widths, next.misfits.has_wrapped) = (true, true);
        } else if self.holds_for_most_values(is_too_coarse) {
            let fall = (1.0 / (least * ratio(|it| it.share))).max(1.0);
            next.plan.tensors.iter_mut().flatten().for_each(|span| *span = finer(*span, fall));
        } else {
            return None;
        }
        next.misfits.has_jumped = true;
        Some(next)
    }

    /// Whether `test` holds, given their last saved sums, for forecast tensors that have most of the values of those.
    fn holds_for_most_values(&self, test: impl Fn(usize, Span) -> bool) -> bool {
        let (mut holding, mut all) = (0, 0);
        for (tensor, (grid, past)) in
            self.encoding.grids.arrays.iter().zip(&self.forecast.history).enumerate()
        {
            if let Some(&last) = past.last().filter(|_| grid.role.is_forecast()) {
                all += grid.len;
                holding += if test(tensor, last) { grid.len } else { 0 };
            }
        }
        2 * holding > all
    }

    fn reported(&self) -> Option<Reported> {
        let size = |class| Size::at_most(self.encoding.clipped_edge(class) * LIFT);
        (self.histogram.above(0) > 0).then(|| Reported {
            median: size(self.histogram.median_of_movers()),
            largest: size(self.histogram.largest_without(0)),
            share: Size::at_most(self.share()),
        })
    }

    fn next_clipping(&self, outliers: Outliers) -> Clipping {
        let clip_norm = self.encoding.terms.clip_norm;
        // A median of next to zero would clip the next step to nothing, as after a warm-up that began at a learning rate of zero.
        let has_no_floor = matches!(clip_norm, ClipNorm::Median { floor: 0.0, .. });
        Clipping {
            bound: if clip_norm == ClipNorm::Outliers { self.next_bound(outliers) } else { None },
            median: Some(self.histogram.median()).filter(|median| median.class > 1 || !has_no_floor),
            is_fixed: false,
        }
    }

    /// What suits any step of a floating-point tensor, at the safe width.
    fn floor(&self, tensor: usize, base: &dyn Tensors) -> Option<Span> {
        let extent = &self.encoding.terms.tensors[tensor];
        let error = || Size::at_most(budget::floor(extent, base, tensor) * self.share());
        self.encoding.grids.arrays[tensor].role.is_real().then(|| Span { error: error(), peak: Size::ZERO })
    }

    fn with_headroom(&self, tensor: usize, span: Span, level: u8) -> Span {
        let is_cheap = self.encoding.grids.arrays[tensor].role != Role::Major;
        let headroom = if is_cheap { HEADROOM * CHEAP_HEADROOM } else { HEADROOM };
        let peak = Size::at_least(span.peak.lifted() * headroom);
        Span { peak, ..finer(span, headroom * power_of_two(level.into())) }
    }
}

/// What covers a tensor's history, and as much again as that has swung.
fn expected(past: &[Span]) -> Option<Span> {
    let span = past.iter().copied().reduce(covering)?;
    let swing = |size: fn(&Span) -> Size| {
        let (least, most) = (past.iter().map(size).min()?, past.iter().map(size).max()?);
        Some((most.lifted() / least.lifted().max(f64::MIN_POSITIVE) / STEADY_SWING).clamp(1.0, MOST_SWING))
    };
    let fall = if past.len() == 1 { SECOND_ROUND_HEADROOM } else { swing(|it| it.error)? };
    Some(Span { peak: Size::at_least(span.peak.lifted() * swing(|it| it.peak)?), ..finer(span, fall) })
}

fn backoff_after(old: Backoff, misfits: Misfits) -> Backoff {
    let mut new = Backoff {
        clean_versions: old
            .clean_versions
            .saturating_add(u32::from(old.safe_versions == 0 && old.fine_versions == 0)),
        safe_versions: old.safe_versions.saturating_sub(1),
        fine_versions: old.fine_versions.saturating_sub(1),
        ..old
    };
    let hold = 2u32.saturating_pow(old.level.into());
    if misfits.has_wrapped {
        new.safe_versions = hold;
    }
    if misfits.coarse_sums > 0 && old.level >= LEVEL_OF_FINE_HOLDS {
        new.fine_versions = hold;
        // A plan has the floors of the model before the step, and a hostile site can lower another one with every step.
        new.holds_finest |= old.fine_versions > 0;
    }
    new.holds_finest &= old.level >= LEVEL_OF_FINE_HOLDS;
    if misfits != Misfits::default() {
        (new.level, new.clean_versions) = (old.level.saturating_add(1), 0);
    } else if new.clean_versions >= CLEAN_VERSIONS {
        (new.level, new.clean_versions) = (old.level.saturating_sub(1), 0);
    }
    new
}

fn finer(span: Span, times: f64) -> Span {
    Span { error: Size::at_most(span.error.lifted() / times), ..span }
}

fn covering(a: Span, b: Span) -> Span {
    Span { error: a.error.min(b.error), peak: a.peak.max(b.peak) }
}

fn covering_both(a: Option<Span>, b: Option<Span>) -> Option<Span> {
    a.into_iter().chain(b).reduce(covering)
}
