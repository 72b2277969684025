//! A round's encoding, and what each site must prove under it.

use std::ops::Range;

use wardround_plan::classes::{Class, Classes, TOP_CLASS, root};
use wardround_plan::{ClipNorm, PRECISIONS, Plan, Terms, Weights};
use wardround_proofs::{Layout, LayoutError, Limits, Statement};
use wardround_words::Width;

use crate::error::{EncodingError, MOST_SUMS};
use crate::grid::{Grids, LARGEST_NORM};
use crate::placement::{Part, Placement};
use crate::role::Role;
use crate::room::Room;
use crate::rounding::DIGIT_BITS;
use crate::turning::{Cut, Rotation};

/// How one round's updates become integers. The coordinator and every site derive the same one.
#[derive(Clone, Debug)]
pub struct Encoding {
    pub(crate) terms: Terms,
    pub(crate) plan: Plan,
    pub(crate) cohort: Weights,
    /// The size classes of a whole update's norm.
    pub(crate) classes: Classes,
    /// A site whose whole update is in a higher class is an outlier.
    pub(crate) outlier_class: Class,
    /// The norm that the charter clips every update to, if it does.
    clip: Option<f64>,
    /// The most that any whole update measures after clipping.
    pub(crate) bound: f64,
    pub(crate) cut: Cut,
    pub(crate) rotation: Rotation,
    pub(crate) grids: Grids,
    pub(crate) placement: Placement,
    /// The elements of each tensor that are not sent, in the order of their strips.
    pub(crate) zeros: Vec<(usize, Range<usize>)>,
}

impl Encoding {
    /// Sets up a round's encoding. This is also a site's whole check of the plan. It goes by public limits alone, so a lying
    /// coordinator cannot learn the size of an update from which plans a site accepts.
    pub fn new(terms: &Terms, plan: &Plan, cohort: Weights) -> Result<Self, EncodingError> {
        check(terms, plan, cohort)?;
        let real_values = terms.tensors.iter().filter(|it| it.is_real()).map(|it| it.len).sum();
        let classes = Classes { top: terms.default_limit * root(real_values) };
        let outlier_class =
            if terms.clip_norm == ClipNorm::Outliers { plan.clipping.bound() } else { TOP_CLASS };
        let clip = match (terms.clip_norm, plan.clipping.median) {
            (ClipNorm::Outliers | ClipNorm::None, _) => None,
            (ClipNorm::Fixed(norm), _) => Some(norm.into()),
            (ClipNorm::Median { floor, ceiling }, Some(median)) => {
                Some(median.norm(classes).clamp(floor.into(), ceiling.into()))
            }
            // This attempt only measures the median. If sites sent their updates unclipped meanwhile, a coordinator
            // could open one in which an outlier is most of the sum.
            (ClipNorm::Median { .. }, None) => Some(0.0),
        };
        // The top class also holds the updates that only their blur takes beyond its edge.
        let largest =
            if outlier_class == TOP_CLASS { terms.largest_norm() } else { classes.edge(outlier_class) };
        let bound = clip.unwrap_or(f64::INFINITY).min(largest);
        let (cut, rotation) = (Cut::new(terms), Rotation::new(plan.rotation));
        let mut grids = Grids::new(terms, &cut, plan, cohort, bound);
        let placement = Placement::new(&mut grids.arrays, terms.ballot)?;
        let (terms, plan, zeros) = (terms.clone(), plan.clone(), Vec::new());
        let encoding = Self {
            terms,
            plan,
            cohort,
            classes,
            outlier_class,
            clip,
            bound,
            cut,
            rotation,
            grids,
            placement,
            zeros,
        };
        Ok(Self { zeros: encoding.unsent_elements(), ..encoding })
    }

    /// The rows of every upload, of which the size report is the last. The samples are not among them.
    pub fn layout(&self) -> &Layout {
        &self.placement.layout
    }

    /// The row that is left for the ballot, if the terms have one. It lies just before the size report, and is in no strip.
    pub fn ballot_row(&self) -> Option<usize> {
        self.terms.ballot.map(|_| self.layout().value_rows().end - 1)
    }

    /// The L2 norm to which the charter has every update clipped in this round, if it asks for that.
    pub fn clip(&self) -> Option<f64> {
        self.clip
    }

    /// The most that any whole update measures after clipping. In that norm, each floating-point tensor is divided by its
    /// limit over the default limit.
    pub fn bound(&self) -> f64 {
        self.bound
    }

    /// How many of the layout's first runs have pieces in narrow words. A sum of those can wrap, and no other can.
    pub fn piece_runs(&self) -> usize {
        self.placement.narrow_runs
    }

    /// Whether the model has pieces, and the uploads have only their samples.
    pub fn only_measures(&self) -> bool {
        self.placement.sent.is_empty() && !self.cut.pieces().is_empty()
    }

    /// The pieces of the large tensors. A small model has none.
    pub fn cut(&self) -> &Cut {
        &self.cut
    }

    /// The length of the row of [samples](crate::Upload::samples).
    pub fn samples(&self) -> usize {
        self.terms.tensors.len() + self.cut.samples()
    }

    /// What the integer 1 stands for in the first digits of this tensor's sum, and the width of those. For a tensor with
    /// pieces, they are those of the piece with the coarsest unit.
    pub fn unit_and_width(&self, tensor: usize) -> (f64, Width) {
        let pieces = self.cut.pieces().iter().zip(self.grids.pieces()).filter(|it| it.0.tensor == tensor);
        let coarsest = pieces.map(|it| it.1).max_by(|a, b| a.unit.total_cmp(&b.unit));
        let grid = coarsest.unwrap_or(&self.grids.arrays[tensor]);
        (grid.unit, grid.width)
    }

    /// What a site of the cohort that has this weight must prove.
    pub fn statement(&self, weight: u32) -> Statement {
        let (share, grids) = (self.cohort.share(weight.min(self.cohort.heaviest).into()), &self.grids);
        let of_class = |class| grids.room.limit(share * self.clipped_edge(class) / grids.proof_unit);
        let of_part = |part: &Part| match *part {
            Part::Counters => {
                let counters = grids.arrays.iter().filter(|grid| grid.role == Role::Counter);
                Room::of(counters.map(|grid| (1, grid.len))).limit(share * LARGEST_NORM)
            }
            Part::Sum { array } => {
                let sum = self.terms.sums[array - self.terms.tensors.len()];
                Room::of([(1, sum.len)]).limit(sum.limit * root(sum.len) / grids.arrays[array].unit)
            }
            Part::Digits { count } => u128::from(count) << (2 * DIGIT_BITS),
        };
        let ballot = self.terms.ballot.map(|ballot| ballot.limit);
        let limits = Limits::Reported {
            classes: (0..=TOP_CLASS).map(of_class).collect(),
            further: self.placement.further_parts.iter().map(of_part).chain(ballot).collect(),
        };
        Statement::new(self.layout(), limits).expect("the units keep every norm within what a proof takes")
    }

    /// What the integer 1 stands for in a sample of this tensor, and in its wide words.
    pub(crate) fn sample_unit(&self, tensor: usize) -> f64 {
        self.grids.proof_unit * self.terms.scale(tensor)
    }

    /// The most that a whole update of this class measures after clipping.
    pub(crate) fn clipped_edge(&self, class: Class) -> f64 {
        if class == TOP_CLASS { self.bound } else { self.classes.edge(class).min(self.bound) }
    }
}

fn check(terms: &Terms, plan: &Plan, cohort: Weights) -> Result<(), EncodingError> {
    let movable = terms.tensors.iter().filter(|tensor| !tensor.is_fixed()).map(|tensor| tensor.limit);
    let mut limits = movable.chain(terms.sums.iter().map(|sum| sum.limit)).chain([terms.default_limit]);
    if let Some(limit) = limits.find(|limit| !(1e-30..=1e30).contains(limit)) {
        Err(EncodingError::Limit(limit))
    } else if !PRECISIONS.contains(&terms.precision) {
        Err(EncodingError::Precision(terms.precision))
    } else if !terms.clip_norm.is_valid() {
        Err(EncodingError::ClipNorm)
    } else if terms.sums.len() > MOST_SUMS {
        Err(EncodingError::Sums(terms.sums.len()))
    } else if !cohort.is_possible() {
        Err(EncodingError::Cohort(cohort))
    } else if Cut::most_values(terms) > Layout::MAX_VALUES {
        // An attempt that has only samples would be accepted, and every later one refused.
        Err(LayoutError::TooLarge.into())
    } else if plan.digits.len() > terms.tensors.len() {
        Err(EncodingError::Plan { planned: plan.digits.len(), found: terms.tensors.len() })
    } else {
        Ok(())
    }
}
