//! How long a study's uploads and downloads will be, for planning it.

use wardround_plan::classes::root;
use wardround_plan::{Clipping, LIFT, Median, Plan, Size, Span, Terms};

use crate::grid::roles;
use crate::opening::HEADROOM;
use crate::{budget, compact};

/// The largest of a tensor's normally distributed values, over their root mean square.
const CREST: f64 = 5.5;

/// The norm of a usual step, as a share of the largest that the limits and the clipping allow. Widths hardly depend on it.
const USUAL_STEP: f64 = 0.01;

/// The plan of a first round that sends updates. Under a median, the attempt before that one sends only zeros.
pub fn first_plan() -> Plan {
    let median = Some(Median { class: u8::MAX, position: u8::MAX });
    Plan { clipping: Clipping { median, ..Clipping::default() }, ..Plan::default() }
}

/// The plan on which a study settles if its steps are normally distributed and keep their size. Real trainings swing more,
/// and take about three more bits for each value.
pub fn settled_plan(terms: &Terms, bound: f64) -> Plan {
    let tolerated = budget::in_mean(terms) / (1.0 + budget::in_mean(terms));
    let span = |len: usize, limit: f64| {
        let norm = USUAL_STEP * limit.min(bound) * LIFT;
        Span {
            error: Size::at_most(tolerated * norm / HEADROOM),
            peak: Size::at_least(CREST * norm / root(len.max(1)) * HEADROOM),
        }
    };
    Plan { tensors: terms.tensors.iter().map(|it| Some(span(it.len, it.limit))).collect(), ..first_plan() }
}

/// About the length of a compact step, if the model's file has `value_bytes` for each value.
pub fn step_bytes(terms: &Terms, value_bytes: usize) -> usize {
    let error = budget::left_for_download(terms, budget::in_mean(terms) / HEADROOM);
    let bytes = |(tensor, is_rounded): (usize, bool)| {
        let whole = terms.tensors[tensor].len * value_bytes;
        if is_rounded { whole.min(compact::likely_bytes(terms.tensors[tensor].len, error)) } else { whole }
    };
    roles(terms).into_iter().map(|role| role.is_forecast()).enumerate().map(bytes).sum()
}
