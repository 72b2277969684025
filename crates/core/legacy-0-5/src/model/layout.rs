//! The names, shapes and types of a model's tensors, which stay fixed for a whole study.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::model::DType;

/// A model's tensors, sorted by name. Updates follow this order. Its clones share one list, which can be long.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<Tensor>", into = "Vec<Tensor>")]
pub struct Layout {
    tensors: Arc<Vec<Tensor>>,
}

/// One tensor, without its values. A scalar has an empty shape.
#[derive(Clone, Debug, Eq, Serialize, Deserialize)]
pub struct Tensor {
    pub name: String,
    pub shape: Vec<usize>,
    pub dtype: DType,
    /// What the header of its file notes about it. That belongs to the file, so it is neither compared nor serialized.
    #[serde(skip)]
    pub noted: Option<Statistic>,
    /// The name of the tensor to which the header ties this one.
    #[serde(skip)]
    pub copy_of: Option<String>,
}

/// What a model's header says about one tensor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Statistic {
    Mean,
    Variance,
    /// A vector without negative values. It is treated so that either a variance or a trained scale comes out right.
    PossibleVariance,
}

impl Layout {
    pub fn new(mut tensors: Vec<Tensor>) -> Self {
        tensors.sort_by(|a, b| a.name.cmp(&b.name));
        Self { tensors: Arc::new(tensors) }
    }
}

impl PartialEq for Tensor {
    fn eq(&self, other: &Self) -> bool {
        (&self.name, &self.shape, self.dtype) == (&other.name, &other.shape, other.dtype)
    }
}

impl From<Vec<Tensor>> for Layout {
    fn from(tensors: Vec<Tensor>) -> Self {
        Self::new(tensors)
    }
}

impl From<Layout> for Vec<Tensor> {
    fn from(layout: Layout) -> Self {
        Arc::unwrap_or_clone(layout.tensors)
    }
}
