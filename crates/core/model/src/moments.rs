//! The arithmetic of the server optimizers, and the state that they keep.
//!
//! The state holds each parameter's *moments* as little-endian floats, in layout order: none for FedAvg, the velocity for
//! FedAvgM, and the first and second moment for FedAdam and FedYogi. They are float64 for a float64 tensor, and float32 for
//! any other. Releases up to 0.3.0 kept all in float32, which the state's length shows.

use std::borrow::Cow;

use crate::{Adaptive, DType, Layout, Optimizer, Real, Tensor};

/// The sums of squares from which a tensor's sensitivity follows.
#[derive(Clone, Copy, Default)]
pub(crate) struct Spread {
    /// Of the errors in the step, if those in every round's mean have a root mean square of 1.
    errors: f64,
    /// Of the step.
    steps: f64,
}

impl Optimizer {
    /// The bytes of state for the averaged tensors of a model.
    pub fn state_len(&self, layout: &Layout) -> usize {
        let of_tensor = |tensor: &Tensor| tensor.elements().saturating_mul(self.state_size(tensor));
        layout.tensors().iter().map(of_tensor).fold(0, usize::saturating_add)
    }

    /// The bytes of state for each element of this tensor.
    pub(crate) fn state_size(&self, tensor: &Tensor) -> usize {
        self.moments() * moment_type(tensor).size()
    }

    /// A saved state in today's form, or `None` if its length fits no release.
    pub(crate) fn read_state<'a>(&self, layout: &Layout, mut saved: &'a [u8]) -> Option<Cow<'a, [u8]>> {
        if saved.len() == self.state_len(layout) {
            return Some(saved.into());
        }
        let mut state = Vec::new();
        for tensor in layout.tensors() {
            let narrow = saved.split_off(..tensor.elements() * self.moments() * DType::F32.size())?;
            match moment_type(tensor) {
                DType::F64 => state.extend(DType::F32.values(narrow).into_iter().flat_map(f64::to_le_bytes)),
                _ => state.extend(narrow),
            }
        }
        saved.is_empty().then_some(state.into())
    }

    /// The moments of a run of one tensor's elements, from their part of the state or else at rest.
    pub(crate) fn load(&self, tensor: &Tensor, elements: usize, state: Option<&[u8]>) -> Vec<f64> {
        match (state, self) {
            (Some(state), _) => moment_type(tensor).values(state),
            // Algorithm 2 of Reddi et al. (2021) starts the second moment at the square of tau.
            (None, Self::FedAdam(it) | Self::FedYogi(it)) => [0.0, it.tau.0 * it.tau.0].repeat(elements),
            (None, _) => vec![0.0; elements * self.moments()],
        }
    }

    /// Turns the mean update in `change` into the change of the weights, and advances the `moments`.
    pub(crate) fn advance(&self, change: &mut [f64], moments: &mut [f64]) {
        match *self {
            Self::FedAvg { learning_rate: Real(rate) } => change.iter_mut().for_each(|mean| *mean *= rate),
            Self::FedAvgM { learning_rate: Real(rate), momentum: Real(momentum) } => {
                for (mean, velocity) in change.iter_mut().zip(moments) {
                    *velocity = momentum * *velocity + *mean;
                    *mean = rate * *velocity;
                }
            }
            Self::FedAdam(adaptive) => adaptive.advance(change, moments, |second, square| second - square),
            Self::FedYogi(adaptive) => adaptive.advance(change, moments, |second, square| {
                if second == square { 0.0 } else { square.copysign(second - square) }
            }),
        }
    }

    /// How errors in `mean` show in the step that has led to these `moments`. Momentum can cancel a mean but not its errors,
    /// and an adaptive optimizer divides each element by its own size, which magnifies the errors of the small ones.
    pub(crate) fn spread(&self, mean: &[f64], moments: &[f64]) -> Spread {
        // An element that no site moved was not rounded.
        let of_element = |mean: f64, error: f64, step: f64| Spread {
            errors: if mean == 0.0 { 0.0 } else { error * error },
            steps: step * step,
        };
        match *self {
            Self::FedAvg { .. } => Spread::default(),
            Self::FedAvgM { momentum: Real(momentum), .. } => {
                let error = (1.0 - momentum * momentum).sqrt().recip();
                let elements = mean.iter().zip(moments);
                elements.map(|(&mean, &velocity)| of_element(mean, error, velocity)).sum()
            }
            Self::FedAdam(adaptive) | Self::FedYogi(adaptive) => {
                let Adaptive { beta1: Real(beta1), tau: Real(tau), .. } = adaptive;
                let error = ((1.0 - beta1) / (1.0 + beta1)).sqrt();
                let of_adaptive = |(&mean, &[first, second]): (&f64, &[f64; 2])| {
                    let divisor = second.sqrt() + tau;
                    of_element(mean, error / divisor, first / divisor)
                };
                mean.iter().zip(moments.as_chunks().0).map(of_adaptive).sum()
            }
        }
    }

    fn moments(&self) -> usize {
        match self {
            Self::FedAvg { .. } => 0,
            Self::FedAvgM { .. } => 1,
            Self::FedAdam(_) | Self::FedYogi(_) => 2,
        }
    }
}

/// Writes the moments of a run of one tensor's elements, held within the finite range of their type.
pub(crate) fn store(tensor: &Tensor, moments: &[f64], state: &mut [u8]) {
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
