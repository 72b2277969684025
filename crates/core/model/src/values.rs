//! Compares models by their values, so that a file which was only saved again is still recognized.

use std::io;
use std::ops::Range;

use multiversion::multiversion;

use crate::header::pieces;
use crate::{Base, DType, Header, Model, ReadRange, Stored, Tensor, TreeHasher, is_pooled};

/// The values that are converted at a time.
const BLOCK: usize = 1024;

impl Base {
    /// A hash of the values as 32-bit floats, in the order of their tensors' names. It does not depend on the file's
    /// metadata or order, on the number formats, or on the sign of a zero. An opaque tensor counts by its bytes.
    pub fn hash_of_values(&self) -> io::Result<[u8; 32]> {
        // Each tensor, with its start in the file and its place among the hashed bytes.
        let mut end = 0;
        let tensors = Vec::from_iter(self.tensors().map(|(tensor, range)| {
            let len = if tensor.dtype.is_opaque() { tensor.byte_len() } else { 4 * tensor.elements() };
            end += len as u64;
            (tensor.dtype, range.start, end - len as u64..end)
        }));
        let mut hasher = TreeHasher::new_derive_key("wardround model values v1");
        hasher.read_up_to(end, |mut offset, mut bytes| {
            for (dtype, start, place) in &tensors[tensors.partition_point(|it| it.2.end <= offset)..] {
                if bytes.is_empty() {
                    break;
                }
                let len = (place.end - offset).min(bytes.len() as u64);
                let own = bytes.split_off_mut(..len as usize).unwrap_or_default();
                self.read_as_float32(*dtype, *start, offset - place.start, own)?;
                offset += len;
            }
            Ok(())
        })?;
        Ok(hasher.finalize().into())
    }

    /// Fills `bytes` from an `offset` in the float32 form of the tensor that begins at `start` in the file.
    fn read_as_float32(&self, dtype: DType, start: u64, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        let skipped = (offset % 4) as usize;
        if dtype.is_opaque() {
            return self.read_at(start + offset, bytes);
        } else if skipped > 0 || !bytes.len().is_multiple_of(4) {
            // After an opaque tensor of an odd length, a block can begin or end within a float.
            let mut whole = vec![0; (skipped + bytes.len()).next_multiple_of(4)];
            self.read_as_float32(dtype, start, offset - skipped as u64, &mut whole)?;
            bytes.copy_from_slice(&whole[skipped..][..bytes.len()]);
            return Ok(());
        } else if dtype == DType::F32 {
            return self
                .read_at(start + offset, bytes)
                .map(|()| drop_signs_of_zeros(bytes.as_chunks_mut().0));
        }
        let floats = bytes.as_chunks_mut().0;
        let (mut stored, mut values) = (vec![0; floats.len() * dtype.size()], [0.0; BLOCK]);
        self.read_at(start + offset / 4 * dtype.size() as u64, &mut stored)?;
        for (stored, floats) in stored.chunks(BLOCK * dtype.size()).zip(floats.chunks_mut(BLOCK)) {
            dtype.read(stored, &mut values[..floats.len()]);
            narrow(&values, floats);
        }
        Ok(())
    }
}

/// A model's values are those of all its tensors but the pooled ones, in the order of their names. The names themselves and
/// the number formats do not count.
impl Header {
    /// The plain hash that this `file` would have with the values of another, and with named sums of zero, as a first model
    /// has. It is `None` unless their tensors have the same lengths.
    pub fn hash_with_values_of<R: ReadRange>(
        &self,
        file: &mut R,
        other: &Self,
        other_file: &mut R,
    ) -> Result<Option<blake3::Hash>, R::Error> {
        let Some(partners) = self.partners_in(other) else { return Ok(None) };
        let mut hasher = blake3::Hasher::new();
        hasher.update(&file.read(0..self.data_start)?);
        // The format allows no gaps between the tensors.
        for tensor in self.file_order() {
            for piece in pieces(self.bytes_of_tensor(tensor)) {
                hasher.update(&match partners[tensor] {
                    Some(partner) => self.piece_from(tensor, piece, other, partner, other_file)?,
                    None => vec![0; piece.len()],
                });
            }
        }
        Ok(Some(hasher.finalize()))
    }

    /// Whether this `file` has the values of another. It reads only up to the first difference.
    pub fn has_values_of<R: ReadRange>(
        &self,
        file: &mut R,
        other: &Self,
        other_file: &mut R,
    ) -> Result<bool, R::Error> {
        let Some(partners) = self.partners_in(other) else { return Ok(false) };
        // The tensors that differ between a study's versions come last.
        for (tensor, partner) in
            self.file_order().into_iter().rev().filter_map(|it| Some((it, partners[it]?)))
        {
            for piece in pieces(self.bytes_of_tensor(tensor)) {
                if file.read(piece.clone())? != self.piece_from(tensor, piece, other, partner, other_file)? {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    /// For each tensor that is not pooled, the index of the one that has its place in `other`.
    fn partners_in(&self, other: &Self) -> Option<Vec<Option<usize>>> {
        let mut theirs = other.layout.tensors().iter().enumerate().filter(|(_, it)| !is_pooled(&it.name));
        let partner = |ours: &Tensor| {
            if is_pooled(&ours.name) {
                return Some(None);
            }
            let (index, it) = theirs.next()?;
            let can_convert = ours.dtype == it.dtype || !(ours.dtype.is_opaque() || it.dtype.is_opaque());
            (can_convert && ours.elements() == it.elements()).then_some(Some(index))
        };
        let partners = self.layout.tensors().iter().map(partner).collect::<Option<_>>()?;
        theirs.next().is_none().then_some(partners)
    }

    /// The bytes that a piece of one of this file's tensors would have with the values of its partner.
    fn piece_from<R: ReadRange>(
        &self,
        tensor: usize,
        piece: Range<usize>,
        other: &Self,
        partner: usize,
        other_file: &mut R,
    ) -> Result<Vec<u8>, R::Error> {
        let (ours, theirs) = (self.layout.tensors()[tensor].dtype, other.layout.tensors()[partner].dtype);
        let [first, end] = [piece.start, piece.end].map(|at| at - self.ranges[tensor].start);
        if ours == theirs {
            let start = other.ranges[partner].start;
            return other_file.read(start + first..start + end);
        }
        let bytes = other_file.read(other.bytes_of(partner, first / ours.size()..end / ours.size()))?;
        Ok(ours.bytes_of(&theirs.values(&bytes)))
    }
}

impl Model {
    /// See [`Base::hash_of_values`].
    pub fn hash_of_values(&self) -> [u8; 32] {
        Base::from(self.clone()).hash_of_values().expect("memory can be read")
    }
}

#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn narrow(values: &[f64], floats: &mut [[u8; 4]]) {
    // Adding zero turns -0 into 0.
    floats.iter_mut().zip(values).for_each(|(float, &value)| *float = (value as f32 + 0.0).to_le_bytes());
}

#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn drop_signs_of_zeros(floats: &mut [[u8; 4]]) {
    floats.iter_mut().for_each(|float| *float = (f32::from_le_bytes(*float) + 0.0).to_le_bytes());
}

#[cfg(test)]
mod tests {
    use crate::{Base, DType, Model, Opaque, Tensor};

    /// A model with a long tensor that ends in `last`, and with a named sum if one is given.
    fn model(dtype: DType, len: usize, last: f64, sum: Option<f64>) -> Model {
        let values = Vec::from_iter((1..len).map(|at| at as f64).chain([last]));
        let sum = sum.map(|it| (Tensor::new("wardround.sums.n", [], DType::F64), it.to_le_bytes().to_vec()));
        let tensors = [
            (Tensor::new("a", [3], DType::U8), vec![1, 2, 3]),
            (Tensor::new("x", [len], dtype), dtype.bytes_of(&values)),
        ];
        Model::from_tensors(tensors.into_iter().chain(sum)).unwrap()
    }

    #[test]
    fn values_are_recognized_in_another_order_or_format_and_beside_any_named_sums() {
        const LEN: usize = 1 << 19;
        let compare = |ours: &Model, theirs: &Model| {
            let (file, other_file) = (&mut &ours.bytes()[..], &mut &theirs.bytes()[..]);
            let hash = ours.header().hash_with_values_of(file, theirs.header(), other_file).unwrap();
            (hash, ours.header().has_values_of(file, theirs.header(), other_file).unwrap())
        };
        for (our_sum, their_sum) in
            [(None, None), (Some(7.0), None), (None, Some(0.0)), (Some(7.0), Some(0.0))]
        {
            let first = model(DType::F32, LEN, 1.0, our_sum.and(Some(0.0)));
            let [same, later] = [1.0, 2.0].map(|last| model(DType::F32, LEN, last, our_sum));
            for dtype in [DType::F32, DType::F64] {
                let reordered = Base::from(model(dtype, LEN, 1.0, their_sum)).with_last(|it| it.name == "x");
                let (reordered, hash) =
                    (reordered.unwrap().in_memory().unwrap(), Some(blake3::hash(first.bytes())));
                assert_eq!([&same, &later].map(|it| compare(it, &reordered)), [(hash, true), (hash, false)]);
            }
            assert_eq!(compare(&later, &model(DType::F32, 2, 1.0, their_sum)), (None, false));
        }
    }

    #[test]
    fn an_opaque_tensor_of_an_odd_length_is_hashed_by_its_bytes_and_a_zero_without_its_sign() {
        let values = Vec::from_iter((0..100_000).map(|index| -f64::from(index % 251)));
        let tensor =
            |name: &str, dtype: DType| (Tensor::new(name, [values.len()], dtype), dtype.bytes_of(&values));
        let mut narrow = tensor("b", DType::F32);
        let hashed = [vec![1, 2, 3], narrow.1.repeat(2)].concat();
        narrow.1[..4].copy_from_slice(&(-0f32).to_le_bytes());
        let opaque = (Tensor::new("a", [3], DType::Opaque(Opaque::F8E4M3)), vec![1, 2, 3]);
        let empty = (Tensor::new("bb", [0], DType::F32), Vec::new());
        let model = Model::from_tensors([opaque, narrow, empty, tensor("c", DType::F16)]).unwrap();
        assert_eq!(model.hash_of_values(), blake3::derive_key("wardround model values v1", &hashed));
    }

    #[test]
    fn long_tensors_are_hashed_as_their_values_in_float32() {
        let values = Vec::from_iter((0..2_500_001).map(|index| index as f32));
        let narrow = Vec::from_iter(values.iter().flat_map(|it| it.to_le_bytes()));
        let wide = Vec::from_iter(values.iter().flat_map(|&it| f64::from(it).to_le_bytes()));
        let tensor = |name: &str, dtype| Tensor::new(name, [values.len()], dtype);
        let model =
            Model::from_tensors([(tensor("a", DType::F32), &narrow), (tensor("b", DType::F64), &wide)]);
        let expected = blake3::derive_key("wardround model values v1", &narrow.repeat(2));
        assert_eq!(model.unwrap().hash_of_values(), expected);
    }
}
