//! Checks and rearranges a study's first model, which may be far larger than memory.
//!
//! A rearranged file is never written. It is a new header, followed by ranges of the files that it was made from.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use crate::file::file_type;
use crate::header::{Entries, METADATA, header_bytes, pieces};
use crate::layout::{BUFFERS_KEY, STATISTICS_KEY};
use crate::ties::TIES_KEY;
use crate::{Base, BaseError, Header, Model, ModelError, ReadRange, Stored, Tensor, TensorTerms, TreeHasher};

/// Ranges of other files, one after the other.
#[derive(Default)]
struct Spliced {
    /// Each with its offset in this file.
    parts: Vec<(u64, Extract)>,
    len: u64,
}

type Extract = (Arc<dyn Stored>, Range<u64>);

impl Base {
    /// Joins the shards of a checkpoint into one file, with their metadata. Its bytes do not depend on how the tensors were
    /// divided among the shards.
    pub fn join(shards: &[Self]) -> Result<Self, BaseError> {
        let mut metadata = BTreeMap::new();
        for shard in shards {
            let entries = shard.entries()?.0.remove(METADATA).unwrap_or_default();
            for (key, value) in entries.as_object().into_iter().flatten() {
                let kept = metadata.entry(key.clone()).or_insert_with(|| value.clone());
                if kept != value && [TIES_KEY, STATISTICS_KEY, BUFFERS_KEY].contains(&key.as_str()) {
                    return Err(ModelError::ShardsDisagree { key: key.clone() }.into());
                }
            }
        }
        let mut tensors = Vec::from_iter(shards.iter().flat_map(Self::extracts));
        tensors.sort_by_key(|&(tensor, _)| &tensor.name);
        if let Some(pair) = tensors.windows(2).find(|pair| pair[0].0.name == pair[1].0.name) {
            return Err(ModelError::DuplicateName { name: pair[0].0.name.clone() }.into());
        }
        tensors.sort_by_key(|(tensor, _)| Reverse(tensor.dtype.size()));
        let metadata = serde_json::Value::Object(metadata.into_iter().collect());
        file_of(Entries::from([(METADATA.into(), metadata)]), tensors)
    }

    /// Refuses NaN and infinity in the tensors that steps change. It also refuses a tie between tensors that differ, as
    /// release 0.3.0 could note.
    pub fn check_values(&self, terms: &TensorTerms) -> Result<(), BaseError> {
        let file = &mut &**self.file();
        let header = Header::read(file, self.file().size() as usize)?;
        terms.stepped_header(header.clone()).check_finite(file)?;
        for (copy, source) in header.layout().ties() {
            for (ours, theirs) in
                pieces(header.bytes_of_tensor(copy)).zip(pieces(header.bytes_of_tensor(source)))
            {
                if file.read(ours)? != file.read(theirs)? {
                    let [copy, original] =
                        [copy, source].map(|it| header.layout().tensors()[it].name.clone());
                    return Err(ModelError::FalseTie { copy, original }.into());
                }
            }
        }
        Ok(())
    }

    /// The same file with these ties noted too, as a source for each copy. `None` if they do not fit its tensors.
    pub fn with_ties(&self, ties: &BTreeMap<String, String>) -> Result<Option<Self>, BaseError> {
        let noted = self.layout().tensors().iter().filter_map(|it| Some((&it.name, it.copy_of.as_ref()?)));
        let text = serde_json::to_string(&BTreeMap::from_iter(noted.chain(ties))).expect("the keys are text");
        match self.with_metadata(TIES_KEY, text) {
            Err(BaseError::Malformed(ModelError::Ties)) => Ok(None),
            noted => noted.map(Some),
        }
    }

    /// Two tensors of this view that hold the same constant equally often, and are not noted as a copy and its source. A
    /// network's own parameters do not count, since `save_model` has seen which of them share their memory.
    pub fn possible_tie_of_constants(&self) -> Result<Option<[String; 2]>, BaseError> {
        let (parameters, mut seen) = (self.noted_parameters()?, BTreeMap::new());
        for (tensor, range) in self.tensors().filter(|(it, _)| it.dtype.is_float() && it.copy_of.is_none()) {
            let (mut first, mut varies) = (None, false);
            self.file().visit(range, &mut |piece| {
                let first = first.get_or_insert_with(|| piece[..tensor.dtype.size()].to_vec());
                varies = varies || piece.chunks(first.len()).any(|value| value != first);
            })?;
            let is_seen =
                |it: &Tensor| it.is_buffer && !parameters.is_empty() || parameters.contains(&it.name);
            if let Some(constant) = first.filter(|_| !varies)
                && let Some(source) = seen.insert((constant, tensor.elements()), tensor)
                && !(is_seen(tensor) && is_seen(source))
            {
                return Ok(Some([tensor.name.clone(), source.name.clone()]));
            }
        }
        Ok(None)
    }

    /// Two tensors of this view that are equal and no constants, but are not noted as a copy and its source. `matters`
    /// compares the two tensors' kinds.
    pub fn possible_tie(
        &self,
        matters: impl Fn(&Tensor, &Tensor) -> bool,
    ) -> Result<Option<[String; 2]>, BaseError> {
        let mut alike = BTreeMap::<_, Vec<_>>::new();
        for (tensor, range) in self.tensors().filter(|(it, _)| it.dtype.is_float() && it.copy_of.is_none()) {
            alike.entry((&tensor.shape, tensor.dtype.size())).or_default().push((tensor, range));
        }
        for group in alike.into_values().filter(|group| group.len() > 1) {
            let mut by_hash = BTreeMap::new();
            for (tensor, range) in group {
                let (mut hasher, mut first, mut varies) = (blake3::Hasher::new(), None, false);
                self.file().visit(range, &mut |piece| {
                    hasher.update(piece);
                    let first = first.get_or_insert_with(|| piece[..tensor.dtype.size()].to_vec());
                    varies = varies || piece.chunks(first.len()).any(|value| value != first);
                })?;
                if varies
                    && let Some(source) = by_hash.insert(*hasher.finalize().as_bytes(), tensor)
                    && matters(tensor, source)
                {
                    return Ok(Some([tensor.name.clone(), source.name.clone()]));
                }
            }
        }
        Ok(None)
    }

    /// The plain hashes of the file's first `start` bytes, and of all of it.
    pub fn hashes(&self, start: u64) -> io::Result<[blake3::Hash; 2]> {
        let (mut hasher, len) = (TreeHasher::default(), self.file().size());
        let mut up_to =
            |end| hasher.read_up_to(end, |at, it| self.file().read_at(at, it)).map(|()| hasher.finalize());
        Ok([up_to(start.min(len))?, up_to(len)?])
    }

    /// Reads the whole file into memory, as it is.
    pub fn in_memory(&self) -> Result<Model, BaseError> {
        Ok(Model::parse((&**self.file()).read(0..self.file().size() as usize)?)?)
    }

    /// The length of all that comes before the tensors.
    pub fn header_len(&self) -> io::Result<u64> {
        let mut length = [0; size_of::<u64>()];
        self.file().read_at(0, &mut length)?;
        Ok(u64::from_le_bytes(length).saturating_add(length.len() as u64).min(self.file().size()))
    }

    /// The same tensors and metadata, in a file that ends with the tensors that `is_last` picks.
    pub(crate) fn with_last(&self, is_last: impl Fn(&Tensor) -> bool) -> Result<Self, BaseError> {
        let mut tensors = Vec::from_iter(self.extracts());
        // Within each part the widest types go first, as is usual, since that keeps them aligned.
        tensors.sort_by_key(|(tensor, _)| (is_last(tensor), Reverse(tensor.dtype.size())));
        file_of(self.entries()?.0, tensors)
    }

    /// A file with these further tensors, which hold zeros, and then the tensors of this view.
    pub(crate) fn with_zeros(&self, added: &[Tensor]) -> Result<Self, BaseError> {
        let longest = added.iter().map(Tensor::byte_len).max().unwrap_or(0);
        let zeros: Arc<dyn Stored> = Arc::new(Bytes::from(vec![0; longest]));
        let mut own = Vec::from_iter(self.extracts());
        own.sort_by_key(|(_, (_, range))| range.start);
        let added = added.iter().map(|tensor| (tensor, (zeros.clone(), 0..tensor.byte_len() as u64)));
        file_of(
            self.entries()?.0.into_iter().filter(|(key, _)| key == METADATA).collect(),
            added.chain(own).collect(),
        )
    }

    /// This entry of the file's metadata.
    pub fn metadata(&self, key: &str) -> Result<Option<String>, BaseError> {
        Ok(self.entries()?.0.get(METADATA).and_then(|entries| Some(entries.get(key)?.as_str()?.into())))
    }

    /// The same file with this entry in its metadata.
    pub fn with_metadata(&self, key: &str, value: String) -> Result<Self, BaseError> {
        let (mut header, data_start) = self.entries()?;
        header.entry(METADATA.into()).or_default()[key] = value.into();
        splice(&header, [(self.file().clone(), data_start..self.file().size())])
    }

    /// The header, and where it ends.
    fn entries(&self) -> Result<(Entries, u64), BaseError> {
        let end = self.header_len()?;
        let text = (&**self.file()).read(size_of::<u64>()..end as usize)?;
        Ok((serde_json::from_slice(&text).map_err(io::Error::from)?, end))
    }

    fn extracts(&self) -> impl Iterator<Item = (&Tensor, Extract)> {
        self.tensors().map(|(tensor, range)| (tensor, (self.file().clone(), range)))
    }
}

/// A file with the metadata of `header`, and with these tensors in this order.
fn file_of(mut header: Entries, tensors: Vec<(&Tensor, Extract)>) -> Result<Base, BaseError> {
    let mut end = 0;
    for (tensor, (_, range)) in &tensors {
        let (dtype, start) = (file_type(tensor.dtype), end);
        end += range.end - range.start;
        let entry =
            serde_json::json!({ "data_offsets": [start, end], "dtype": dtype, "shape": tensor.shape });
        header.insert(tensor.name.clone(), entry);
    }
    splice(&header, tensors.into_iter().map(|(_, extract)| extract))
}

fn splice(header: &Entries, data: impl IntoIterator<Item = Extract>) -> Result<Base, BaseError> {
    let (header, mut whole) = (Bytes::from(header_bytes(header)), Spliced::default());
    let header: Extract = (Arc::new(header.clone()), 0..header.size());
    for (file, range) in [header].into_iter().chain(data) {
        whole.parts.push((whole.len, (file, range.clone())));
        whole.len += range.end - range.start;
    }
    Base::open(Arc::new(whole))
}

impl Stored for Spliced {
    fn size(&self) -> u64 {
        self.len
    }

    fn read_at(&self, mut offset: u64, mut buffer: &mut [u8]) -> io::Result<()> {
        if offset.saturating_add(buffer.len() as u64) > self.len {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        while !buffer.is_empty() {
            let (start, (file, range)) =
                &self.parts[self.parts.partition_point(|(start, _)| *start <= offset) - 1];
            let from = range.start + offset - start;
            let (piece, rest) = buffer.split_at_mut(buffer.len().min((range.end - from) as usize));
            file.read_at(from, piece)?;
            (offset, buffer) = (offset + piece.len() as u64, rest);
        }
        Ok(())
    }
}
