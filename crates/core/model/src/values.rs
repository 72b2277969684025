//! Compares models by their values, so that a file which was only saved again is still recognized.

use std::io;

use multiversion::multiversion;

use crate::{Base, Model};

impl Base {
    /// A hash of the values as 32-bit floats, in the order of their tensors' names. It does not depend on the file's
    /// metadata or order, on the number formats, or on the sign of a zero. An opaque tensor counts by its bytes.
    pub fn hash_of_values(&self) -> io::Result<[u8; 32]> {
        let mut hasher = blake3::Hasher::new_derive_key("wardround model values v1");
        let (mut values, mut floats) = (Vec::new(), Vec::new());
        for (tensor, range) in self.tensors() {
            self.file().visit(range, &mut |bytes| {
                if tensor.dtype.is_opaque() {
                    hasher.update(bytes);
                    return;
                }
                values.resize(bytes.len() / tensor.dtype.size(), 0.0);
                floats.resize(values.len(), [0; 4]);
                tensor.dtype.read(bytes, &mut values);
                narrow(&values, &mut floats);
                hasher.update(floats.as_flattened());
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
