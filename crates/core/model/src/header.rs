//! What can be said of a model's file without holding it in memory.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rayon::prelude::*;
use safetensors::tensor::Metadata;
use safetensors::{Dtype, SafeTensorError};

pub(crate) use crate::header_text::METADATA;
use crate::layout::{BUFFERS_KEY, STATISTICS_KEY, Statistic};
use crate::ties::{self, TIES_KEY};
use crate::{DType, Layout, ModelError, Opaque, ReadRange, Tensor, header_text};

/// The parsed start of a safetensors file. It may be a *view*, which lists [only](Self::only) some of the tensors.
#[derive(Clone, Debug)]
pub struct Header {
    pub(crate) layout: Layout,
    /// Where each tensor lies in the file, in layout order.
    pub(crate) ranges: Vec<Range<usize>>,
    pub(crate) data_start: usize,
}

/// The limit of the safetensors library.
const MAX_HEADER_BYTES: u64 = 100_000_000;
/// How much of a tensor is read at a time. Every type's size divides it.
const PIECE_BYTES: usize = 1 << 20;
/// How many threads check one file. Each holds a piece.
const MOST_READERS: usize = 8;

pub(crate) const TYPES: [(DType, Dtype); 22] = [
    (DType::F32, Dtype::F32),
    (DType::F64, Dtype::F64),
    (DType::F16, Dtype::F16),
    (DType::BF16, Dtype::BF16),
    (DType::I8, Dtype::I8),
    (DType::I16, Dtype::I16),
    (DType::I32, Dtype::I32),
    (DType::I64, Dtype::I64),
    (DType::U8, Dtype::U8),
    (DType::U16, Dtype::U16),
    (DType::U32, Dtype::U32),
    (DType::U64, Dtype::U64),
    (DType::Bool, Dtype::BOOL),
    (DType::Opaque(Opaque::C64), Dtype::C64),
    (DType::Opaque(Opaque::F8E4M3), Dtype::F8_E4M3),
    (DType::Opaque(Opaque::F8E4M3Fnuz), Dtype::F8_E4M3FNUZ),
    (DType::Opaque(Opaque::F8E5M2), Dtype::F8_E5M2),
    (DType::Opaque(Opaque::F8E5M2Fnuz), Dtype::F8_E5M2FNUZ),
    (DType::Opaque(Opaque::F8E8M0), Dtype::F8_E8M0),
    (DType::Opaque(Opaque::F6E2M3), Dtype::F6_E2M3),
    (DType::Opaque(Opaque::F6E3M2), Dtype::F6_E3M2),
    (DType::Opaque(Opaque::F4), Dtype::F4),
];

impl Header {
    /// Reads the header of a file of `len` bytes, and checks what [`Model::parse`](crate::Model::parse) checks.
    pub fn read<R: ReadRange>(file: &mut R, len: usize) -> Result<Self, R::Error> {
        let start = file.read(0..len.min(size_of::<u64>()))?;
        let text_len = start.try_into().map_err(|_| ModelError::from(SafeTensorError::HeaderTooSmall))?;
        let data_start = match u64::from_le_bytes(text_len) {
            text_len if text_len > MAX_HEADER_BYTES => Err(SafeTensorError::HeaderTooLarge),
            text_len if size_of::<u64>() + text_len as usize > len => {
                Err(SafeTensorError::InvalidHeaderLength)
            }
            text_len => Ok(size_of::<u64>() + text_len as usize),
        };
        let data_start = data_start.map_err(ModelError::from)?;
        let metadata = match header_text::parse(&file.read(size_of::<u64>()..data_start)?) {
            Ok(metadata) if metadata.data_len() == len - data_start => Ok(metadata),
            Ok(_) => Err(SafeTensorError::MetadataIncompleteBuffer),
            Err(error) => Err(SafeTensorError::InvalidHeaderDeserialization(error)),
        };
        Ok(Self::of(&metadata.map_err(ModelError::from)?, data_start)?)
    }

    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    /// A view of the same file with only the tensors that are `wanted`.
    pub fn only(self, wanted: impl Fn(&Tensor) -> bool) -> Self {
        let tensors = self.layout.tensors().iter().zip(self.ranges);
        let ranges = tensors.filter(|(tensor, _)| wanted(tensor)).map(|(_, range)| range).collect();
        Self { layout: self.layout.only(wanted), ranges, data_start: self.data_start }
    }

    /// Where the tensor with this index in the layout lies in the file.
    pub fn bytes_of_tensor(&self, tensor: usize) -> Range<usize> {
        self.ranges[tensor].clone()
    }

    /// Where some elements of a tensor lie in the file.
    pub fn bytes_of(&self, tensor: usize, elements: Range<usize>) -> Range<usize> {
        let (start, size) = (self.ranges[tensor].start, self.layout.tensors()[tensor].dtype.size());
        start + elements.start * size..start + elements.end * size
    }

    /// Fills `values` with a tensor's elements, from the element `first` on.
    pub fn read_values<R: ReadRange>(
        &self,
        file: &mut R,
        tensor: usize,
        first: usize,
        values: &mut [f64],
    ) -> Result<(), R::Error> {
        let bytes = file.read(self.bytes_of(tensor, first..first + values.len()))?;
        self.layout.tensors()[tensor].dtype.read(&bytes, values);
        Ok(())
    }

    /// Refuses NaN and infinity in the tensors of this view.
    pub fn check_finite<R: ReadRange<Error: Send> + Clone + Sync>(&self, file: &R) -> Result<(), R::Error> {
        let cut = |index: usize| pieces(self.ranges[index].clone()).map(move |piece| (index, piece));
        let all = Vec::from_iter(self.file_order().into_iter().flat_map(cut));
        let check = |share: &[(usize, Range<usize>)]| {
            let (mut file, mut names) = (file.clone(), Vec::new());
            for (index, piece) in share {
                let tensor = &self.layout.tensors()[*index];
                if !tensor.dtype.all_finite(&file.read(piece.clone())?) {
                    names.push(tensor.name.as_str());
                }
            }
            Ok(names)
        };
        let shares = all.par_chunks(all.len().div_ceil(MOST_READERS).max(1));
        let mut names = shares.map(check).collect::<Result<Vec<_>, R::Error>>()?.concat();
        names.dedup();
        if names.is_empty() { Ok(()) } else { Err(ModelError::not_finite(&self.layout, &names).into()) }
    }

    pub(crate) fn of(metadata: &Metadata, data_start: usize) -> Result<Self, ModelError> {
        let mut entries: Vec<_> = metadata.tensors().into_iter().collect();
        entries.sort_by(|(a, _), (b, _)| a.cmp(b));
        let notes = metadata.metadata().as_ref().and_then(|entries| entries.get(STATISTICS_KEY));
        let notes: BTreeMap<String, Statistic> =
            serde_json::from_str(notes.map_or("{}", String::as_str)).map_err(ModelError::Statistics)?;
        let buffers = metadata.metadata().as_ref().and_then(|entries| entries.get(BUFFERS_KEY));
        let buffers: BTreeSet<String> = serde_json::from_str(buffers.map_or("[]", String::as_str))
            .map_err(|_| ModelError::Names { key: BUFFERS_KEY })?;
        let (mut tensors, mut ranges) =
            (Vec::with_capacity(entries.len()), Vec::with_capacity(entries.len()));
        for (name, info) in entries {
            let Some(&(dtype, _)) = TYPES.iter().find(|(_, theirs)| *theirs == info.dtype) else {
                return Err(ModelError::UnsupportedType { name, dtype: info.dtype.to_string() });
            };
            let (noted, is_buffer) = (notes.get(&name).copied(), buffers.contains(&name));
            tensors.push(Tensor { name, shape: info.shape.clone(), dtype, noted, is_buffer, copy_of: None });
            ranges.push(data_start + info.data_offsets.0..data_start + info.data_offsets.1);
        }
        if let Some(text) = metadata.metadata().as_ref().and_then(|entries| entries.get(TIES_KEY)) {
            ties::note(&mut tensors, text).ok_or(ModelError::Ties)?;
        }
        let layout = Layout::new(tensors);
        if layout.parameters() == 0 {
            return Err(ModelError::NoParameters);
        }
        Ok(Self { layout, ranges, data_start })
    }

    pub(crate) fn file_order(&self) -> Vec<usize> {
        let mut order = Vec::from_iter(0..self.ranges.len());
        order.sort_by_key(|&index| self.ranges[index].start);
        order
    }
}

/// The same `start` of a file, with `key` in its metadata. A header that has the key keeps its bytes. It is `None` as long
/// as `start` ends within the header, so a download can be changed as it arrives.
pub fn with_default_metadata(start: &[u8], key: &str, value: &str) -> Result<Option<Vec<u8>>, ModelError> {
    let Some((length, rest)) = start.split_first_chunk() else { return Ok(None) };
    let length = u64::from_le_bytes(*length);
    if length > MAX_HEADER_BYTES {
        return Err(SafeTensorError::HeaderTooLarge.into());
    }
    let Some((text, data)) = rest.split_at_checked(length as usize) else { return Ok(None) };
    let invalid = SafeTensorError::InvalidHeaderDeserialization;
    let metadata: Metadata = serde_json::from_slice(text).map_err(invalid)?;
    if metadata.metadata().as_ref().is_some_and(|entries| entries.contains_key(key)) {
        return Ok(Some(start.to_vec()));
    }
    let mut entries: Entries = serde_json::from_slice(text).map_err(invalid)?;
    entries.entry(METADATA.into()).or_default()[key] = value.into();
    Ok(Some([&header_bytes(&entries), data].concat()))
}

/// A header as JSON: an entry for each tensor, and one called [`METADATA`].
pub(crate) type Entries = BTreeMap<String, serde_json::Value>;

/// All that comes before the tensors in a file.
pub(crate) fn header_bytes(entries: &Entries) -> Vec<u8> {
    let mut text = serde_json::to_vec(entries).expect("it is JSON");
    text.resize(text.len().next_multiple_of(8), b' ');
    [&(text.len() as u64).to_le_bytes()[..], &text].concat()
}

pub(crate) fn pieces(range: Range<usize>) -> impl Iterator<Item = Range<usize>> {
    let end = range.end;
    range.step_by(PIECE_BYTES).map(move |start| start..end.min(start + PIECE_BYTES))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Model;

    fn model(len: usize, last: f32) -> Model {
        let values = Vec::from_iter((1..len).map(|at| at as f32).chain([last]).flat_map(f32::to_le_bytes));
        let tensors = [
            (Tensor::new("a", [3], DType::U8), vec![1, 2, 3]),
            (Tensor::new("b", [len], DType::F32), values),
        ];
        Model::from_tensors(tensors).unwrap()
    }

    fn open(model: &Model) -> (Header, &[u8]) {
        let mut file = &model.bytes()[..];
        (Header::read(&mut file, model.bytes().len()).unwrap(), file)
    }

    #[test]
    fn a_file_that_is_changed_or_cut_anywhere_is_judged_as_it_is_in_memory() {
        let sound = model(3, 1.0).bytes().to_vec();
        for (at, change) in (0..sound.len()).flat_map(|at| [0, 1, 2, 16, 128].map(|change| (at, change))) {
            let mut bytes = sound[..if change == 0 { at } else { sound.len() }].to_vec();
            bytes.get_mut(at).into_iter().for_each(|byte| *byte ^= change);
            let header = Header::read(&mut &bytes[..], bytes.len()).ok().map(|header| header.layout);
            assert!(header == Model::parse(bytes).ok().map(|model| model.layout().clone()), "byte {at}");
        }
    }

    #[test]
    fn an_infinity_is_found_in_the_last_piece() {
        for (last, is_finite) in [(1.0, true), (f32::INFINITY, false)] {
            let model = model(PIECE_BYTES / 2 + 1, last);
            let (header, file) = open(&model);
            assert_eq!(header.check_finite(&file).is_ok(), is_finite);
        }
    }
}
