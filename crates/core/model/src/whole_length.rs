//! Scales an update that the time box cut short to the length of the site's last whole one.
//!
//! Two steps that differ only in how far one site came would otherwise differ by a multiple of its update.
//! `journal/cut-short.md` has the measurements, and what this does not hide.

use crate::{Change, Layout, Update, UpdateLimits};

/// The length of a site's last whole update, and the step that it was trained at. It has no `Debug`, so it cannot end up
/// in a log.
#[derive(Clone, Copy, Default)]
pub struct WholeLength(Option<(u64, f64)>);

/// Scaling takes no value beyond this share of its limit, so that the update can still be [blurred](crate::Blur).
const SHARE_OF_LIMIT: f64 = 0.5;

impl WholeLength {
    /// Notes an update for which the trainer had all the time that it wanted.
    pub fn note(&mut self, step: u64, layout: &Layout, update: &Update) {
        self.0 = Some((step, length(layout, update)));
    }

    /// Lengthens the trained tensors of an update that was cut short, and returns the factor if it did.
    ///
    /// Only a whole update of this step or the one before is a measure. Under a falling learning rate, an older one would
    /// make the site dwarf the others.
    pub fn lengthen(
        self,
        step: u64,
        layout: &Layout,
        limits: &UpdateLimits,
        update: &mut Update,
    ) -> Option<f64> {
        let (_, whole) = self.0.filter(|(then, _)| (*then..=then + 1).contains(&step))?;
        let trained = layout.tensors().iter().zip(update.changes()).filter(|(it, _)| it.is_trained());
        let room = trained.map(|(it, change)| SHARE_OF_LIMIT * f64::from(limits.of(it)) / change.peak());
        let factor = room.fold(whole / length(layout, update), f64::min);
        if !(factor.is_finite() && factor > 1.0) {
            return None;
        }
        for (_, change) in layout.tensors().iter().zip(update.changes_mut()).filter(|(it, _)| it.is_trained())
        {
            match change {
                Change::Float32(values) => {
                    values.iter_mut().for_each(|it| *it = (f64::from(*it) * factor) as f32)
                }
                Change::Float64(values) => values.iter_mut().for_each(|it| *it *= factor),
            }
        }
        Some(factor)
    }
}

/// The length of the trained tensors. Buffers are measured, and do not grow with the work.
fn length(layout: &Layout, update: &Update) -> f64 {
    let trained = layout.tensors().iter().zip(update.changes()).filter(|(it, _)| it.is_trained());
    let squares = trained.map(|(_, change)| match change {
        Change::Float32(values) => sum_of_squares(values),
        Change::Float64(values) => sum_of_squares(values),
    });
    squares.sum::<f64>().sqrt()
}

/// Separate sums let the compiler use vector instructions.
fn sum_of_squares<T: Copy + Into<f64>>(values: &[T]) -> f64 {
    let square = |&value: &T| value.into().powi(2);
    let (rows, rest) = values.as_chunks::<16>();
    let mut sums = [0.0; 16];
    for row in rows {
        sums.iter_mut().zip(row).for_each(|(sum, value)| *sum += square(value));
    }
    sums.into_iter().chain(rest.iter().map(square)).sum()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{DType, Tensor};

    /// What becomes of an update at `step`, after a whole one of length 5 at step 7. The first value is a running mean's.
    fn sent(step: u64, limit: f32, values: [f32; 3]) -> Vec<f32> {
        let tensors = [("a.running_mean", 1), ("b.weight", 2)];
        let layout = Layout::from(Vec::from(tensors.map(|(name, len)| Tensor::new(name, [len], DType::F32))));
        let (mut whole, mut update) = (WholeLength::default(), Update::from_flat(&layout, &values));
        whole.note(7, &layout, &Update::from_flat(&layout, &[100.0, 3.0, 4.0]));
        whole.lengthen(step, &layout, &UpdateLimits::uniform(limit), &mut update);
        update.to_flat()
    }

    #[test]
    fn trained_tensors_get_the_whole_length_and_buffers_stay() {
        assert_eq!(sent(7, 200.0, [9.0, 0.0, -1.0]), [9.0, 0.0, -5.0]);
        assert_eq!(sent(8, 200.0, [9.0, 1.0, 0.75]), [9.0, 4.0, 3.0]);
    }

    #[test]
    fn the_update_of_another_step_is_no_measure() {
        assert_eq!([6, 9].map(|step| sent(step, 200.0, [9.0, 0.0, -1.0])), [[9.0, 0.0, -1.0]; 2]);
    }

    #[test]
    fn an_update_is_not_shortened_or_taken_past_half_its_limit_and_zeros_stay() {
        assert_eq!(sent(8, 200.0, [0.0, 6.0, 8.0]), [0.0, 6.0, 8.0]);
        assert_eq!(sent(8, 4.0, [0.0, 0.0, -1.0]), [0.0, 0.0, -2.0]);
        assert_eq!(sent(8, 4.0, [0.0, 0.0, -3.0]), [0.0, 0.0, -3.0]);
        assert_eq!(sent(8, 200.0, [1.0, 0.0, 0.0]), [1.0, 0.0, 0.0]);
    }
}
