//! How large rounding errors are, and how the signed precision is shared between the upload and the download.

use wardround_plan::classes::root;
use wardround_plan::{Extent, Format, LEAST_TAU, LIFT, OptimizerKind, Tensors, Terms, power_of_two};

use crate::floats::lesser;
use crate::scan::chunks;

/// The share of the precision that the encoding may use. The rest is for the arithmetic of the optimizer.
const USED: f64 = 0.98;

/// The most by which FedAdam magnified the relative error of a mean in real training.
const MAGNIFICATION: f64 = 2.2;

/// The relative error that the upload's rounding may cause in the optimizer's step.
pub fn in_step(terms: &Terms) -> f64 {
    match terms.optimizer {
        OptimizerKind::Plain => 0.95 * terms.precision,
        OptimizerKind::Momentum | OptimizerKind::Adaptive => 0.5 * terms.precision,
    }
}

/// The relative error that it may cause in the mean.
pub fn in_mean(terms: &Terms) -> f64 {
    in_step(terms) / if terms.optimizer == OptimizerKind::Adaptive { MAGNIFICATION } else { 1.0 }
}

/// The share of a step's norm by which the download may round it, once the mean has this relative `error`. An optimizer with
/// a state still carries the errors of earlier rounds, so for it the upload's whole share counts as spent.
pub fn left_for_download(terms: &Terms, error: f64) -> f64 {
    let spent =
        if terms.optimizer == OptimizerKind::Plain { error.min(in_step(terms)) } else { in_step(terms) };
    (USED * terms.precision - spent) / (1.0 + spent)
}

/// A bound, in units, on the norm of the rounding errors in a sum of so many sites' tensors.
///
/// Each error has a variance of at most 1/4, and six deviations are added.
pub(crate) fn error_in_units(sites: u32, len: usize) -> f64 {
    let sites = f64::from(sites);
    (sites.sqrt() * (root(len) + 6.0) / 2.0).min(sites * root(len))
}

/// Whether a site keeps this tensor's turned values in float64, and not in float32.
///
/// Turning spreads the rounding of a piece's large values over its small ones. In the mean that is no more than the format
/// noise, but an adaptive optimizer magnifies the errors of the small ones.
pub(crate) fn keeps_doubles(terms: &Terms, tensor: usize) -> bool {
    terms.tensors[tensor].format == Format::Float64 || terms.optimizer == OptimizerKind::Adaptive
}

/// A bound on the relative error from turning a tensor and keeping it in floats.
pub(crate) fn keeping_error(terms: &Terms, tensor: usize) -> f64 {
    power_of_two(if keeps_doubles(terms, tensor) { -48 } else { -23 })
}

/// Whether a tensor's values may be so far above `tau` that the optimizer would magnify even that error beyond the precision.
pub(crate) fn is_spoiled_by_turning(terms: &Terms, tensor: usize) -> bool {
    let most_error = keeping_error(terms, tensor) * terms.largest_value(tensor);
    terms.optimizer == OptimizerKind::Adaptive && 2.0 * most_error / LEAST_TAU > in_step(terms)
}

/// The lifted norm of the error that is accepted in a tensor however small its step and its weights: half of the format's
/// least number in each element. A half-precision tensor is held to float32's.
pub(crate) fn format_floor(extent: &Extent) -> f64 {
    power_of_two(512 - if extent.format == Format::Float64 { 1075 } else { 150 }) * root(extent.len)
}

/// The same for a tensor with these weights. It is at most half a step of the format in each weight, which saving the model
/// rounds away anyway. The error is as large in the smallest weight as in any other, so that weight decides.
pub(crate) fn floor(extent: &Extent, base: &dyn Tensors, tensor: usize) -> f64 {
    let epsilon = if extent.format == Format::Float64 { f64::EPSILON } else { f32::EPSILON.into() };
    let (mut smallest, mut weights) = (f64::INFINITY, Vec::new());
    for elements in chunks(0..extent.len) {
        weights.resize(elements.len(), 0.0);
        base.read(tensor, elements.start, &mut weights);
        smallest = weights.iter().fold(smallest, |least, weight| lesser(least, weight.abs()));
    }
    (smallest * (epsilon / 4.0 * LIFT) * root(extent.len)).max(format_floor(extent))
}
