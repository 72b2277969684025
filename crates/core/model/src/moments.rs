//! The arithmetic of the server optimizers, and the state that they keep.
//!
//! The state holds each parameter's *moments* as little-endian floats, in layout order: none for FedAvg, the velocity for
//! FedAvgM, and the first and second moment for FedAdam and FedYogi. They are float64 for a float64 tensor, and float32 for
//! any other. Releases up to 0.3.0 kept all in float32, which the state's length shows.

use std::ops::Range;

use multiversion::multiversion;
use serde::{Deserialize, Serialize};

use crate::{Adaptive, DType, Layout, Optimizer, ReadRange, Real, Tensor, is_pooled};

/// The sums of squares from which a tensor's sensitivity follows.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Spread {
    /// Of the errors in the step, if those in every round's mean have a root mean square of 1.
    errors: f64,
    /// Of the step.
    steps: f64,
}

/// Where each tensor's moments begin in a state, their type, and how many each element has.
pub(crate) struct StateLayout {
    tensors: Vec<(usize, DType, usize)>,
    len: usize,
}

/// The moments of a run of one tensor's elements. Its memory is used again for the next run.
#[derive(Default)]
pub(crate) struct Moments {
    pub values: Vec<f64>,
    stored: Vec<u8>,
}

/// Separate sums for so many lanes let the compiler use vector instructions, and give the same bits on every machine.
const LANES: usize = 16;

impl StateLayout {
    pub fn new(optimizer: &Optimizer, layout: &Layout) -> Self {
        Self::with_types(optimizer, layout, moment_type)
    }

    /// That of a saved state, or `None` if its length fits no release.
    pub fn of_saved(optimizer: &Optimizer, layout: &Layout, len: usize) -> Option<Self> {
        let narrow = Self::with_types(optimizer, layout, |_| DType::F32);
        [Self::new(optimizer, layout), narrow].into_iter().find(|it| it.len == len)
    }

    pub fn dtype(&self, tensor: usize) -> DType {
        self.tensors[tensor].1
    }

    pub fn bytes_of(&self, tensor: usize, elements: Range<usize>) -> Range<usize> {
        let (start, dtype, moments) = self.tensors[tensor];
        let size = moments * dtype.size();
        start + elements.start * size..start + elements.end * size
    }

    fn with_types(optimizer: &Optimizer, layout: &Layout, dtype: fn(&Tensor) -> DType) -> Self {
        let mut state = Self { tensors: Vec::new(), len: 0 };
        for tensor in layout.tensors() {
            let moments = if is_pooled(&tensor.name) { 0 } else { optimizer.moments() };
            state.tensors.push((state.len, dtype(tensor), moments));
            let bytes = tensor.elements().saturating_mul(moments * dtype(tensor).size());
            state.len = state.len.saturating_add(bytes);
        }
        state
    }
}

impl Optimizer {
    /// The bytes of state for the averaged tensors of a model.
    pub fn state_len(&self, layout: &Layout) -> usize {
        StateLayout::new(self, layout).len
    }

    pub fn has_state(&self) -> bool {
        self.moments() > 0
    }

    /// The moments of so many elements before the first step.
    pub(crate) fn at_rest(&self, elements: usize) -> Vec<f64> {
        match self {
            // Algorithm 2 of Reddi et al. (2021) starts the second moment at the square of tau.
            Self::FedAdam(it) | Self::FedYogi(it) => [0.0, it.tau.0 * it.tau.0].repeat(elements),
            _ => vec![0.0; elements * self.moments()],
        }
    }

    /// Turns the mean update in `change` into the change of the weights, and advances the `moments`.
    pub(crate) fn advance(&self, change: &mut [f64], moments: &mut [f64]) {
        advance(*self, change, moments)
    }

    /// How errors in `mean` show in the step that has led to these `moments`. Momentum can cancel a mean but not its errors,
    /// and an adaptive optimizer divides each element by its own size, which magnifies the errors of the small ones.
    pub(crate) fn spread(&self, mean: &[f64], moments: &[f64]) -> Spread {
        spread(*self, mean, moments)
    }

    fn moments(&self) -> usize {
        match self {
            Self::FedAvg { .. } => 0,
            Self::FedAvgM { .. } | Self::Nesterov { .. } => 1,
            Self::FedAdam(_) | Self::FedYogi(_) => 2,
        }
    }
}

impl Moments {
    /// Reads these bytes of a state, whose moments have this type.
    pub fn read<R: ReadRange>(
        &mut self,
        state: &mut R,
        bytes: Range<usize>,
        dtype: DType,
    ) -> Result<(), R::Error> {
        self.stored.resize(bytes.len(), 0);
        state.read_into(bytes.start, &mut self.stored)?;
        self.values.resize(bytes.len() / dtype.size(), 0.0);
        dtype.read(&self.stored, &mut self.values);
        Ok(())
    }

    /// Appends them to `state`, held within the finite range of their type.
    pub fn store(&self, tensor: &Tensor, state: &mut Vec<u8>) {
        store(tensor, &self.values, state)
    }
}

#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
pub(crate) fn all_finite(values: &[f64]) -> bool {
    wardround_encoding::peak(values).is_finite()
}

#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn advance(optimizer: Optimizer, change: &mut [f64], moments: &mut [f64]) {
    match optimizer {
        Optimizer::FedAvg { learning_rate: Real(rate) } => change.iter_mut().for_each(|mean| *mean *= rate),
        Optimizer::FedAvgM { learning_rate: Real(rate), momentum: Real(momentum) } => {
            for (mean, velocity) in change.iter_mut().zip(moments) {
                *velocity = momentum * *velocity + *mean;
                *mean = rate * *velocity;
            }
        }
        Optimizer::Nesterov { learning_rate: Real(rate), momentum: Real(momentum) } => {
            for (mean, velocity) in change.iter_mut().zip(moments) {
                *velocity = momentum * *velocity + *mean;
                *mean = rate * (*mean + momentum * *velocity);
            }
        }
        Optimizer::FedAdam(adaptive) => adaptive.advance(change, moments, |second, square| second - square),
        Optimizer::FedYogi(adaptive) => adaptive.advance(change, moments, |second, square| {
            if second == square { 0.0 } else { square.copysign(second - square) }
        }),
    }
}

#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn spread(optimizer: Optimizer, mean: &[f64], moments: &[f64]) -> Spread {
    // An element that no site moved was not rounded.
    let of_element = |mean: f64, error: f64, step: f64| Spread {
        errors: if mean == 0.0 { 0.0 } else { error * error },
        steps: step * step,
    };
    match optimizer {
        Optimizer::FedAvg { .. } => Spread::default(),
        Optimizer::FedAvgM { momentum: Real(momentum), .. } => {
            let error = (1.0 - momentum * momentum).sqrt().recip();
            sum_in_lanes(mean, moments, |mean, velocity| of_element(mean, error, velocity))
        }
        Optimizer::Nesterov { momentum: Real(momentum), .. } => {
            // This round's error counts 1 + m times, and that of k rounds ago m^(k + 1) times.
            let (newest, square) = (1.0 + momentum, momentum * momentum);
            let error = (newest * newest + square * square / (1.0 - square)).sqrt();
            sum_in_lanes(mean, moments, |mean, velocity| of_element(mean, error, mean + momentum * velocity))
        }
        Optimizer::FedAdam(adaptive) | Optimizer::FedYogi(adaptive) => {
            let Adaptive { beta1: Real(beta1), beta2: Real(beta2), tau: Real(tau), .. } = adaptive;
            let (in_first, least_in_root) = (((1.0 - beta1) / (1.0 + beta1)).sqrt(), (1.0 - beta2).sqrt());
            sum_in_lanes(mean, moments.as_chunks().0, |mean, [first, second]| {
                let (root, divisor) = (second.sqrt(), second.sqrt() + tau);
                // The errors of all rounds move Adam's root by at most the first of these. Yogi subtracts squares,
                // which can leave a root that is far smaller than the mean.
                let in_root = least_in_root.max((1.0 - beta2) * mean.abs() / root.max(tau));
                // This part counts even if the mean is zero, since a mean that was rounded to zero leaves the least
                // divisor. An element that has never moved has no step.
                let (step, own) = (first / divisor, of_element(mean, in_first / divisor, first / divisor));
                Spread { errors: own.errors + (step * in_root / divisor).powi(2), ..own }
            })
        }
    }
}

#[inline(always)]
fn sum_in_lanes<M: Copy>(mean: &[f64], moments: &[M], of_element: impl Fn(f64, M) -> Spread) -> Spread {
    let ((means, last_means), (moments, last_moments)) =
        (mean.as_chunks::<LANES>(), moments.as_chunks::<LANES>());
    let (mut errors, mut steps) = ([0.0; LANES], [0.0; LANES]);
    for (means, moments) in means.iter().zip(moments) {
        for lane in 0..LANES {
            let spread = of_element(means[lane], moments[lane]);
            errors[lane] += spread.errors;
            steps[lane] += spread.steps;
        }
    }
    let lanes = errors.into_iter().zip(steps).map(|(errors, steps)| Spread { errors, steps });
    lanes.chain(last_means.iter().zip(last_moments).map(|(&mean, &moments)| of_element(mean, moments))).sum()
}

#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn store(tensor: &Tensor, moments: &[f64], state: &mut Vec<u8>) {
    let start = state.len();
    state.resize(start + moments.len() * moment_type(tensor).size(), 0);
    let state = &mut state[start..];
    if moment_type(tensor) == DType::F64 {
        let stored = state.as_chunks_mut().0.iter_mut().zip(moments);
        stored.for_each(|(bytes, moment)| *bytes = moment.clamp(f64::MIN, f64::MAX).to_le_bytes());
    } else {
        let stored = state.as_chunks_mut().0.iter_mut().zip(moments);
        stored.for_each(|(bytes, &moment)| *bytes = (moment as f32).clamp(f32::MIN, f32::MAX).to_le_bytes());
    }
}

impl Spread {
    /// The relative error of the step, if the errors in every round's mean have a root mean square of 1.
    pub fn sensitivity(self) -> f64 {
        if self.errors == 0.0 { 0.0 } else { self.errors.sqrt() / self.steps.sqrt() }
    }
}

impl std::iter::Sum for Spread {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), |sum, it| Self {
            errors: sum.errors + it.errors,
            steps: sum.steps + it.steps,
        })
    }
}

impl Adaptive {
    /// `excess` says how far the second moment is above the squared update. Adam and Yogi differ in nothing else.
    #[inline(always)]
    fn advance(self, change: &mut [f64], moments: &mut [f64], excess: impl Fn(f64, f64) -> f64) {
        let Self { learning_rate: Real(rate), beta1: Real(beta1), beta2: Real(beta2), tau: Real(tau) } = self;
        for (mean, [first, second]) in change.iter_mut().zip(moments.as_chunks_mut().0) {
            *first = beta1 * *first + (1.0 - beta1) * *mean;
            *second -= (1.0 - beta2) * excess(*second, *mean * *mean);
            *mean = rate * *first / (second.sqrt() + tau);
        }
    }
}

fn moment_type(tensor: &Tensor) -> DType {
    if tensor.dtype == DType::F64 { DType::F64 } else { DType::F32 }
}
