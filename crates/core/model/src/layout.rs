//! The names, shapes and types of a model's tensors, which stay fixed for a whole study.

use serde::{Deserialize, Serialize};

use crate::DType;

/// A model's tensors, sorted by name. Updates follow this order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<Tensor>", into = "Vec<Tensor>")]
pub struct Layout {
    tensors: Vec<Tensor>,
}

/// One tensor, without its values. A scalar has an empty shape.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tensor {
    pub name: String,
    pub shape: Vec<usize>,
    pub dtype: DType,
}

impl Layout {
    pub fn new(mut tensors: Vec<Tensor>) -> Self {
        tensors.sort_by(|a, b| a.name.cmp(&b.name));
        Self { tensors }
    }

    pub fn tensors(&self) -> &[Tensor] {
        &self.tensors
    }

    /// The index of the tensor called `name`.
    pub fn position(&self, name: &str) -> Option<usize> {
        self.tensors.binary_search_by(|tensor| tensor.name.as_str().cmp(name)).ok()
    }

    /// The number of elements in each tensor.
    pub fn lengths(&self) -> Vec<usize> {
        self.tensors.iter().map(Tensor::elements).collect()
    }

    /// The length of an update.
    pub fn parameters(&self) -> usize {
        self.tensors.iter().map(Tensor::elements).fold(0, usize::saturating_add)
    }
}

impl Tensor {
    pub fn new(name: impl Into<String>, shape: impl Into<Vec<usize>>, dtype: DType) -> Self {
        Self { name: name.into(), shape: shape.into(), dtype }
    }

    pub fn elements(&self) -> usize {
        self.shape.iter().copied().fold(1, usize::saturating_mul)
    }

    pub fn byte_len(&self) -> usize {
        self.elements().saturating_mul(self.dtype.size())
    }

    /// Whether gradients move this tensor. Counters and batch normalization's running statistics are
    /// measured instead, and momentum could carry a variance below zero.
    pub fn is_trained(&self) -> bool {
        self.dtype.is_float() && self.statistic().is_none()
    }

    /// Which of batch normalization's running statistics this is, as PyTorch or Keras names it.
    pub(crate) fn statistic(&self) -> Option<&'static str> {
        const STATISTICS: [&str; 4] = ["running_mean", "running_var", "moving_mean", "moving_variance"];
        STATISTICS.into_iter().find(|statistic| self.name.contains(statistic))
    }
}

impl From<Vec<Tensor>> for Layout {
    fn from(tensors: Vec<Tensor>) -> Self {
        Self::new(tensors)
    }
}

impl From<Layout> for Vec<Tensor> {
    fn from(layout: Layout) -> Self {
        layout.tensors
    }
}
