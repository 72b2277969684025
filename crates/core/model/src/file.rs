//! A model as a safetensors file.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt;

use bytes::Bytes;
use safetensors::tensor::TensorView;
use safetensors::{Dtype, SafeTensors};

use crate::header::{Entries, METADATA, TYPES, header_bytes};
use crate::layout::STATISTICS_KEY;
use crate::ties::TIES_KEY;
use crate::{DType, Header, Layout, ModelError, Tensor};

/// A parsed safetensors file. It shares the file's bytes, so parsing and cloning copy no weights.
///
/// It may be a *view* of the file, which lists [only](Self::only) some of its tensors.
#[derive(Clone)]
pub struct Model {
    bytes: Bytes,
    header: Header,
    /// The names of the file's tensors that are not in this view.
    left_out: Vec<String>,
}

impl Model {
    /// Reads the header and checks it against the file's length. It does not look at the values.
    pub fn parse(bytes: impl Into<Bytes>) -> Result<Self, ModelError> {
        let bytes = bytes.into();
        let (header_len, metadata) = SafeTensors::read_metadata(&bytes)?;
        let header = Header::of(&metadata, size_of::<u64>() + header_len)?;
        Ok(Self { bytes, header, left_out: Vec::new() })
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

    /// Joins the shards of a checkpoint into one file, with their metadata. Its bytes do not depend on how the tensors were
    /// divided among the shards.
    pub fn join(shards: &[Self]) -> Result<Self, ModelError> {
        let mut metadata = BTreeMap::new();
        for shard in shards {
            let entries = shard.header_and_data().0.remove(METADATA).unwrap_or_default();
            for (key, value) in entries.as_object().into_iter().flatten() {
                let kept = metadata.entry(key.clone()).or_insert_with(|| value.clone());
                if kept != value && [TIES_KEY, STATISTICS_KEY].contains(&key.as_str()) {
                    return Err(ModelError::ShardsDisagree { key: key.clone() });
                }
            }
        }
        let mut tensors = Vec::from_iter(shards.iter().flat_map(Self::tensors));
        tensors.sort_by_key(|&(tensor, _)| &tensor.name);
        if let Some(pair) = tensors.windows(2).find(|pair| pair[0].0.name == pair[1].0.name) {
            return Err(ModelError::DuplicateName { name: pair[0].0.name.clone() });
        }
        tensors.sort_by_key(|(tensor, _)| Reverse(tensor.dtype.size()));
        let metadata = serde_json::Value::Object(metadata.into_iter().collect());
        Self::parse(file_of(Entries::from([(METADATA.into(), metadata)]), &tensors))
    }

    /// Refuses NaN and infinity. Only a study's first model needs this: a step never makes either.
    pub fn check_finite(&self) -> Result<(), ModelError> {
        match self.tensors().find(|(tensor, data)| !tensor.dtype.all_finite(data)) {
            Some((tensor, _)) => Err(ModelError::NotFinite { name: tensor.name.clone() }),
            None => Ok(()),
        }
    }

    /// Refuses a tie between tensors that differ, as release 0.3.0 could note. Only a new study's first model needs this.
    pub fn check_ties(&self) -> Result<(), ModelError> {
        let name = |tensor: usize| self.layout().tensors()[tensor].name.clone();
        match self
            .layout()
            .ties()
            .find(|&(copy, source)| self.tensor_bytes(copy) != self.tensor_bytes(source))
        {
            Some((copy, source)) => Err(ModelError::FalseTie { copy: name(copy), original: name(source) }),
            None => Ok(()),
        }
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
        let Self { bytes, header, mut left_out } = self;
        left_out.extend(header.layout.tensors().iter().filter(|it| !wanted(it)).map(|it| it.name.clone()));
        Self { bytes, header: header.only(wanted), left_out }
    }

    /// The names of the file's tensors that are not in this view.
    pub fn left_out(&self) -> &[String] {
        &self.left_out
    }

    /// The same tensors and metadata, in a file that ends with the tensors that `is_last` picks.
    pub(crate) fn with_last(&self, is_last: impl Fn(&Tensor) -> bool) -> Self {
        let (header, _) = self.header_and_data();
        let mut tensors: Vec<_> = self.tensors().collect();
        // Within each part the widest types go first, as is usual, since that keeps them aligned.
        tensors.sort_by_key(|(tensor, _)| (is_last(tensor), Reverse(tensor.dtype.size())));
        Self::parse(file_of(header, &tensors)).expect(SAME_TENSORS)
    }

    pub(crate) fn has_metadata(&self, key: &str) -> bool {
        self.header_and_data().0.get(METADATA).is_some_and(|entries| entries.get(key).is_some())
    }

    /// The same file with this entry in its metadata.
    pub(crate) fn with_metadata(&self, key: &str, value: String) -> Self {
        let (mut header, data) = self.header_and_data();
        header.entry(METADATA.into()).or_default()[key] = value.into();
        Self::parse([&header_bytes(&header), data].concat()).expect(SAME_TENSORS)
    }

    fn header_and_data(&self) -> (Entries, &[u8]) {
        const PARSED: &str = "the header was parsed before";
        let (length, rest) = self.bytes.split_first_chunk().expect(PARSED);
        let (header, data) = rest.split_at(u64::from_le_bytes(*length) as usize);
        (serde_json::from_slice(header).expect(PARSED), data)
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

const SAME_TENSORS: &str = "the tensors are those of a file that was parsed before";

/// A file with the metadata of `header`, and with these tensors in this order.
fn file_of(mut header: Entries, tensors: &[(&Tensor, &[u8])]) -> Vec<u8> {
    let mut end = 0;
    for (tensor, values) in tensors {
        let (dtype, start) = (file_type(tensor.dtype), end);
        end += values.len();
        let entry =
            serde_json::json!({ "data_offsets": [start, end], "dtype": dtype, "shape": tensor.shape });
        header.insert(tensor.name.clone(), entry);
    }
    let header = header_bytes(&header);
    Vec::from_iter([&header[..]].into_iter().chain(tensors.iter().map(|&(_, values)| values))).concat()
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
