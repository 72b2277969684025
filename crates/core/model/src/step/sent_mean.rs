//! A run of a mean on its way to a replica that steps its own copy of the optimizer's state.
//!
//! A run of zeros has no bytes. Any other begins with a float64 *unit*, which is a power of two. The values follow as
//! float32 multiples of it, or as float64 if the unit is zero. All are little-endian.

use multiversion::multiversion;

use super::StepError;

/// Appends a run. It is rounded to float32 only if all its values are smaller than `narrow_below`.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
pub(super) fn write(mean: &[f64], narrow_below: f64, bytes: &mut Vec<u8>) {
    let peak = wardround_encoding::peak(mean);
    if peak == 0.0 {
        return;
    }
    let is_narrow = peak.is_normal() && peak < narrow_below;
    let unit = if is_narrow { f64::from_bits(peak.to_bits() & f64::INFINITY.to_bits()) } else { 0.0 };
    bytes.extend(unit.to_le_bytes());
    let start = bytes.len();
    if is_narrow {
        bytes.resize(start + size_of::<f32>() * mean.len(), 0);
        let per_unit = 1.0 / unit;
        for (bytes, value) in bytes[start..].as_chunks_mut().0.iter_mut().zip(mean) {
            *bytes = ((value * per_unit) as f32).to_le_bytes();
        }
    } else {
        bytes.extend(mean.iter().flat_map(|value| value.to_le_bytes()));
    }
}

/// Fills `mean` from exactly the bytes of a run of that length.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
pub(super) fn read(bytes: &[u8], mean: &mut [f64]) -> Result<(), StepError> {
    match bytes.split_first_chunk().map(|(unit, values)| (f64::from_le_bytes(*unit), values)) {
        None if bytes.is_empty() => mean.fill(0.0),
        Some((0.0, values)) if values.len() == size_of_val(mean) => {
            for (value, bytes) in mean.iter_mut().zip(values.as_chunks().0) {
                *value = f64::from_le_bytes(*bytes);
            }
        }
        Some((unit, values)) if unit != 0.0 && values.len() == size_of::<f32>() * mean.len() => {
            for (value, bytes) in mean.iter_mut().zip(values.as_chunks().0) {
                *value = f64::from(f32::from_le_bytes(*bytes)) * unit;
            }
        }
        _ => return Err(StepError::Misfit),
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sent(mean: &[f64], narrow_below: f64) -> (usize, Vec<f64>) {
        let (mut bytes, mut arrived) = (Vec::new(), vec![7.0; mean.len()]);
        write(mean, narrow_below, &mut bytes);
        read(&bytes, &mut arrived).unwrap();
        (bytes.len(), arrived)
    }

    #[test]
    fn a_narrow_run_of_any_magnitude_keeps_24_bits_of_each_value_and_a_wide_one_all() {
        for size in [1e-300, 1e-42, 1.0, 1e300] {
            let mean = [0.3, -0.7, 0.0, 1.1e-6].map(|it| it * size);
            let (len, arrived) = sent(&mean, f64::INFINITY);
            assert_eq!(len, 8 + 4 * mean.len());
            assert!(mean.iter().zip(arrived).all(|(it, got)| (it - got).abs() <= it.abs() / 16_777_216.0));
            assert_eq!(sent(&mean, 0.5 * size).1, mean);
        }
        assert_eq!(sent(&[5e-324, 0.0], 1.0).1, [5e-324, 0.0]);
        assert_eq!(sent(&[0.0; 3], 1.0), (0, vec![0.0; 3]));
    }

    #[test]
    fn a_run_of_another_length_is_refused() {
        for narrow_below in [0.0, 9.0] {
            let mut bytes = Vec::new();
            write(&[1.0, 2.0], narrow_below, &mut bytes);
            assert!((1..bytes.len()).all(|len| read(&bytes[..len], &mut [0.0; 2]).is_err()));
            assert!([1, 4].iter().all(|&len| read(&bytes, &mut vec![0.0; len]).is_err()));
        }
    }
}
