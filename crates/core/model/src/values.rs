//! Compares models by their values, so that a file which was only saved again is still recognized.

use std::io;

use multiversion::multiversion;

use crate::{Base, Model, Stored, hash_range};

/// The values that are converted at a time.
const BLOCK: usize = 1024;

impl Base {
    /// A hash of the values as 32-bit floats, in the order of their tensors' names. It does not depend on the file's
    /// metadata or order, on the number formats, or on the sign of a zero. An opaque tensor counts by its bytes.
    pub fn hash_of_values(&self) -> io::Result<[u8; 32]> {
        let mut hasher = blake3::Hasher::new_derive_key("wardround model values v1");
        for (tensor, range) in self.tensors() {
            let dtype = tensor.dtype;
            if dtype.is_opaque() {
                hash_range(&mut hasher, range, |offset, bytes| self.read_at(offset, bytes))?;
                continue;
            }
            hash_range(&mut hasher, 0..4 * tensor.elements() as u64, |offset, floats| {
                let floats = floats.as_chunks_mut().0;
                let (mut stored, mut values) = (vec![0; floats.len() * dtype.size()], [0.0; BLOCK]);
                self.read_at(range.start + offset / 4 * dtype.size() as u64, &mut stored)?;
                for (stored, floats) in stored.chunks(BLOCK * dtype.size()).zip(floats.chunks_mut(BLOCK)) {
                    dtype.read(stored, &mut values[..floats.len()]);
                    narrow(&values, floats);
                }
                Ok(())
            })?;
        }
        Ok(hasher.finalize().into())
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

#[cfg(test)]
mod tests {
    use crate::{DType, Model, Tensor};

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
