//! Where the encoder reads a model or an update, a piece at a time.

/// The values of a model or of an update. They are read several times, from many threads and in any order.
pub trait Tensors: Sync {
    /// Fills `values` with those of the tensor that has this index, from its element `first` on.
    fn read(&self, tensor: usize, first: usize, values: &mut [f64]);
}

/// A list of values for each tensor.
impl<T: Copy + Into<f64> + Sync> Tensors for Vec<Vec<T>> {
    fn read(&self, tensor: usize, first: usize, values: &mut [f64]) {
        let own = &self[tensor][first..][..values.len()];
        values.iter_mut().zip(own).for_each(|(value, &own)| *value = own.into());
    }
}

impl<F: Fn(usize, usize, &mut [f64]) + Sync> Tensors for F {
    fn read(&self, tensor: usize, first: usize, values: &mut [f64]) {
        self(tensor, first, values);
    }
}
