//! A model as a safetensors file.

use std::fmt;

use bytes::Bytes;
use safetensors::tensor::TensorView;
use safetensors::{Dtype, SafeTensors};

use crate::header::TYPES;
use crate::{DType, Header, Layout, ModelError, Tensor};

/// A parsed safetensors file. It shares the file's bytes, so parsing and cloning copy no weights.
///
/// It may be a *view* of the file, which lists [only](Self::only) some of its tensors.
#[derive(Clone)]
pub struct Model {
    bytes: Bytes,
    header: Header,
}

impl Model {
    /// Reads the header and checks it against the file's length. It does not look at the values.
    pub fn parse(bytes: impl Into<Bytes>) -> Result<Self, ModelError> {
        let bytes = bytes.into();
        let (header_len, metadata) = SafeTensors::read_metadata(&bytes)?;
        let header = Header::of(&metadata, size_of::<u64>() + header_len)?;
        Ok(Self { bytes, header })
    }

    /// Writes a file from tensors and their little-endian bytes. Their order does not affect its bytes.
    pub fn from_tensors<B: AsRef<[u8]>>(
        tensors: impl IntoIterator<Item = (Tensor, B)>,
    ) -> Result<Self, ModelError> {
        let mut tensors: Vec<_> = tensors.into_iter().collect();
        tensors.sort_by(|(a, _), (b, _)| a.name.cmp(&b.name));
        if let Some(pair) = tensors.windows(2).find(|pair| pair[0].0.name == pair[1].0.name) {
            return Err(ModelError::DuplicateName { name: pair[0].0.name.clone() });
        }
        let views = tensors.iter().map(|(tensor, data)| Ok((&tensor.name, view(tensor, data.as_ref())?)));
        Self::parse(safetensors::serialize(views.collect::<Result<Vec<_>, ModelError>>()?, None)?)
    }

    /// See [`Header::check_finite`].
    pub fn check_finite(&self) -> Result<(), ModelError> {
        self.header.check_finite(&&self.bytes[..])
    }

    pub fn layout(&self) -> &Layout {
        &self.header.layout
    }

    /// The header, in this view.
    pub fn header(&self) -> &Header {
        &self.header
    }

    /// The whole file.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// Each tensor with its little-endian bytes, in layout order.
    pub fn tensors(&self) -> impl ExactSizeIterator<Item = (&Tensor, &[u8])> {
        self.header
            .layout
            .tensors()
            .iter()
            .zip(self.header.ranges.iter().map(|range| &self.bytes[range.clone()]))
    }

    /// The tensor called `name`, with its little-endian bytes.
    pub fn tensor(&self, name: &str) -> Option<(&Tensor, &[u8])> {
        let index = self.header.layout.position(name)?;
        Some((&self.header.layout.tensors()[index], self.tensor_bytes(index)))
    }

    /// A view of the same file with only the tensors that are `wanted`. A step from it leaves the others as they are.
    pub fn only(self, wanted: impl Fn(&Tensor) -> bool) -> Self {
        Self { bytes: self.bytes, header: self.header.only(wanted) }
    }

    pub(crate) fn tensor_bytes(&self, index: usize) -> &[u8] {
        &self.bytes[self.header.ranges[index].clone()]
    }

    pub(crate) fn into_parts(self) -> (Bytes, Header) {
        (self.bytes, self.header)
    }
}

impl fmt::Debug for Model {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Model").field("layout", &self.header.layout).finish_non_exhaustive()
    }
}

fn view<'a>(tensor: &Tensor, data: &'a [u8]) -> Result<TensorView<'a>, ModelError> {
    let (expected, found) = (tensor.byte_len(), data.len());
    if expected != found {
        return Err(ModelError::WrongSize { name: tensor.name.clone(), expected, found });
    }
    Ok(TensorView::new(file_type(tensor.dtype), tensor.shape.clone(), data)?)
}

pub(crate) fn file_type(dtype: DType) -> Dtype {
    TYPES.iter().find(|(ours, _)| *ours == dtype).expect("every type is listed").1
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{DType, OptimizerSettings};

    /// Release 0.2.0 wrote no note of the statistics into a first model.
    #[test]
    fn a_numbered_variance_of_a_study_that_began_without_notes_stays_above_zero() {
        let layer = [("0", 1_f32), ("1", 0.0), ("2", 0.0), ("3", 1.0)]
            .map(|(name, value)| (Tensor::new(name, [1], DType::F32), value.to_le_bytes().to_vec()));
        let counter = (Tensor::new("4", [], DType::I64), vec![0; 8]);
        let (mut model, mut state) = (Model::from_tensors(layer.into_iter().chain([counter])).unwrap(), None);
        let optimizer =
            OptimizerSettings { name: Some("FedAvgM".into()), ..Default::default() }.validate().unwrap();
        for shrunk in [-0.9, -0.09] {
            model.header = model.header.with_numbered_variances();
            let next = optimizer.step(&model, state.as_deref(), &[0.0, 0.0, 0.0, shrunk, 0.0]).unwrap();
            (model, state) = (Model::parse(next.model).unwrap(), next.state);
        }
        let (tensor, bytes) = model.tensors().nth(3).unwrap();
        let variance = Vec::from_iter(tensor.dtype.values(bytes))[0];
        assert!((variance - 0.01).abs() < 1e-6, "momentum took the variance to {variance}");
    }
}
