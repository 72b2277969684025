//! Small integer solutions of one linear equation in the field, by LLL lattice reduction and Babai's rounding.

use crate::parts::{Scalar, dot};

/// Small integers `n` for which `Σ n_j worths_j = target`. With 16 worths they have about 17 bits.
pub fn solve(worths: &[Scalar], target: Scalar) -> Vec<i128> {
    let unit = |index: usize| Vec::from_iter((0..worths.len()).map(|place| i128::from(place == index)));
    let (mut basis, mut solution) = (Vec::from_iter((0..worths.len()).map(unit)), vec![0; worths.len()]);
    // What is left of the equation counts 2^12 times more in each stage, so that floats are precise enough.
    for shift in (-24..=240).rev().step_by(12) {
        let place = |n: &[i128], less: Scalar| {
            let left = signed(dot(n, worths) - less) / 2f64.powi(shift);
            Vec::from_iter(n.iter().map(|&it| it as f64).chain([left]))
        };
        // Takes whole multiples of the vectors off `n`, and returns its part along the last one and its part across all.
        let shorten = |n: &mut Vec<i128>, less: Scalar, vectors: &[Vec<i128>], axes: &[Vec<f64>]| {
            for (vector, axis) in vectors.iter().zip(axes).rev() {
                let times = along(&place(n, less), axis).round() as i128;
                n.iter_mut().zip(vector).for_each(|(entry, other)| *entry -= times * other);
            }
            let (mut across, mut last) = (place(n, less), 0.0);
            for axis in axes {
                last = along(&across, axis);
                across.iter_mut().zip(axis).for_each(|(entry, other)| *entry -= last * other);
            }
            (last, across)
        };
        let mut axes = Vec::<Vec<f64>>::new();
        while axes.len() < basis.len() {
            let (before, rest) = basis.split_at_mut(axes.len());
            let (last, across) = shorten(&mut rest[0], Scalar::ZERO, before, &axes);
            if axes
                .last()
                .is_some_and(|axis| product(&across, &across) < (0.9 - last * last) * product(axis, axis))
            {
                basis.swap(axes.len() - 1, axes.len());
                axes.pop();
            } else {
                axes.push(across);
            }
        }
        shorten(&mut solution, target, &basis, &axes);
    }
    assert_eq!(dot(&solution, worths), target);
    solution
}

/// The integer of least magnitude that a scalar stands for.
fn signed(value: Scalar) -> f64 {
    let float = |it: Scalar| it.as_bytes().iter().rev().fold(0.0, |sum, &byte| 256.0 * sum + f64::from(byte));
    let (up, down) = (float(value), float(-value));
    if up <= down { up } else { -down }
}

fn along(vector: &[f64], axis: &[f64]) -> f64 {
    product(vector, axis) / product(axis, axis)
}

fn product(a: &[f64], b: &[f64]) -> f64 {
    a.iter().zip(b).map(|(a, b)| a * b).sum()
}
