//! How long a study's uploads and downloads will be, for planning it.

use wardround_plan::{Clipping, LIFT, Levels, Median, Plan, Size, Terms, Words};

use crate::role::{Role, roles};
use crate::turning::Cut;
use crate::{budget, compact};

/// The level of a usual step, as a share of its limit. No width depends on it.
const USUAL_STEP: f64 = 1e-4;

/// The share of its tolerated error that a usual upload has.
const USUAL_ERROR: f64 = 0.4;

/// The plan of a usual attempt that has words.
pub fn usual_plan(terms: &Terms) -> Plan {
    let median = Some(Median { class: u8::MAX, position: u8::MAX });
    let level = |tensor: usize| Size::at_least(USUAL_STEP * terms.tensors[tensor].limit * LIFT);
    let pieces = Cut::new(terms).pieces().iter().map(|piece| level(piece.tensor)).collect();
    Plan {
        clipping: Clipping { median, ..Clipping::default() },
        words: Words::Forecast(Levels { pieces, extra_bits: 0 }),
        ..Plan::default()
    }
}

/// About the length of a compact step, if the model's file has `value_bytes` for each value.
pub fn step_bytes(terms: &Terms, value_bytes: usize) -> usize {
    let error = budget::left_for_download(terms, USUAL_ERROR * budget::in_mean(terms));
    let bytes = |(tensor, is_rounded): (usize, bool)| {
        let whole = terms.tensors[tensor].len * value_bytes;
        if is_rounded { whole.min(compact::likely_bytes(terms.tensors[tensor].len, error)) } else { whole }
    };
    roles(terms).into_iter().map(|role| role == Role::Turned).enumerate().map(bytes).sum()
}
