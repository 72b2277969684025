//! Compares models by their values, so that a file which was only saved again is still recognized.

use crate::Model;

/// The bytes of a tensor that are converted at a time. Every type's size divides it.
const CHUNK_BYTES: usize = 1 << 14;

impl Model {
    /// A hash of the values as 32-bit floats, in the order of their tensors' names. It does not depend on the file's
    /// metadata or order, on the number formats, or on the sign of a zero. An opaque tensor counts by its bytes.
    pub fn hash_of_values(&self) -> [u8; 32] {
        let (mut hasher, mut bytes) =
            (blake3::Hasher::new_derive_key("wardround model values v1"), Vec::new());
        for (tensor, data) in self.tensors() {
            if tensor.dtype.is_opaque() {
                hasher.update(data);
                continue;
            }
            for chunk in data.chunks(CHUNK_BYTES) {
                bytes.clear();
                // Adding zero turns -0 into 0.
                bytes.extend(
                    tensor
                        .dtype
                        .values(chunk)
                        .into_iter()
                        .flat_map(|value| (value as f32 + 0.0).to_le_bytes()),
                );
                hasher.update(&bytes);
            }
        }
        hasher.finalize().into()
    }
}
