//! A site's first step: add the format noise to an update, and turn it in its own memory.
//!
//! Clipping and weighting only scale an update, so they wait for the rounding. One turning then serves every attempt, whatever
//! its bound and its cohort. The work does not depend on the values, since the coordinator can time it.

use std::ops::Range;
use std::sync::Mutex;

use multiversion::multiversion;
use rayon::prelude::*;
use wardround_plan::{Format, LIFT, Tensors};
use wardround_words::Stream;

use super::cut::{Cut, Piece, SHORTEST};
use super::hadamard::{BLOCK, Hadamard};
use super::rotation::{Rotation, SIGNS, Signs, normalizer, signed};
use crate::floats::peak;
use crate::measure::Measure;
use crate::noise::{Noise, Sizes};
use crate::rounding::Random;

/// Each read of the model may be a system call.
const OLD_AT_ONCE: usize = 1 << 14;

/// The values of one tensor's update.
#[derive(Clone)]
pub enum Floats {
    Single(Vec<f32>),
    Double(Vec<f64>),
}

/// The large tensors of one site's update, with their noise, turned. It is as secret as the update.
pub(crate) struct Turned {
    /// For each tensor of the model. One without pieces has no values.
    pub tensors: Vec<Floats>,
    /// For each piece. Its squares are those of the values as they are kept, which are the ones that are rounded and proven.
    pub measures: Vec<Measure>,
}

/// Where one piece is read and written.
enum Place<'a> {
    Single(&'a mut [f32]),
    Double(&'a mut [f64]),
}

/// What the turning of all pieces has in common.
struct Job<'a> {
    cut: &'a Cut,
    rotation: &'a Rotation,
    base: &'a dyn Tensors,
    noises: &'a [Noise],
    /// The words of the format noise, with a row for each tensor.
    noise_words: &'a Stream,
}

#[derive(Default)]
struct Scratch {
    hadamard: Hadamard,
    rooms: [Vec<u8>; 2],
    old: Vec<f64>,
    spare: Vec<f64>,
}

impl Turned {
    /// Turns an update on all cores. `tensors` has the values of each tensor that has pieces, which must be finite.
    /// `base` is the model that it was trained on, and `noises` has each tensor's format noise.
    pub fn new(
        cut: &Cut,
        rotation: &Rotation,
        noise_words: &Stream,
        base: &dyn Tensors,
        noises: &[Noise],
        mut tensors: Vec<Floats>,
    ) -> Self {
        let job = Job { cut, rotation, base, noises, noise_words };
        let (mut places, mut rest) = (Vec::new(), tensors.iter_mut().enumerate());
        for (tensor, own) in cut.tensors() {
            let own = &cut.pieces()[own];
            match rest.find(|it| it.0 == tensor).expect("the tensors are in order").1 {
                Floats::Single(values) => places.extend(split(values, own).map(Place::Single)),
                Floats::Double(values) => places.extend(split(values, own).map(Place::Double)),
            }
        }
        // New room for each piece would take twice as much fresh memory as the update has.
        let spares = Mutex::new(Vec::<Scratch>::new());
        let spares = || spares.lock().expect("nothing panics under this lock");
        let turn = |(index, place)| {
            let mut scratch = spares().pop().unwrap_or_default();
            let measure = match place {
                Place::Single(values) => job.turn(index, values, &mut scratch),
                Place::Double(values) => job.turn(index, values, &mut scratch),
            };
            spares().push(scratch);
            measure
        };
        let measures = match places.len() {
            0 => Vec::new(),
            _ => places.into_par_iter().enumerate().map(turn).collect(),
        };
        Self { tensors, measures }
    }

    /// Reads the values in these places of a piece. Returns the noise that hides the gaps between such floats.
    pub fn read(&self, piece: Piece, places: Range<usize>, values: &mut [f64]) -> Noise {
        match &self.tensors[piece.tensor] {
            Floats::Single(all) => {
                widen(&all[piece.first..][places], values);
                Noise::of_format(Format::Float32)
            }
            Floats::Double(all) => {
                values.copy_from_slice(&all[piece.first..][places]);
                Noise::of_format(Format::Float64)
            }
        }
    }
}

impl Job<'_> {
    /// Turns and measures one piece while it is in the cache.
    fn turn<T: Float>(&self, index: usize, values: &mut [T], scratch: &mut Scratch) -> Measure {
        let Scratch { hadamard, rooms: [for_signs, for_noise], old, spare } = scratch;
        let piece = self.cut.pieces()[index];
        old.resize(OLD_AT_ONCE, 0.0);
        let (signs, noise) = (self.rotation.signs(index, piece, for_signs), self.noises[piece.tensor]);
        let (mut sizes, mut largest) = (Sizes::default(), 0f64);
        // The values are lifted while they are turned, so that the least float64 ones keep their digits.
        let factor = normalizer(piece) * LIFT;
        let turned = hadamard.transform(piece.len, |start, block| {
            // The filling's update is zero, so it gets no noise, whatever is left in `old`.
            let first = piece.first + start;
            if start % OLD_AT_ONCE == 0 && start < piece.elements {
                self.base.read(piece.tensor, first, &mut old[..OLD_AT_ONCE.min(piece.elements - start)]);
            }
            let old = &old[start % OLD_AT_ONCE..][..BLOCK];
            widen(&values[start..][..BLOCK], block);
            (sizes, largest) = (sizes.and(noise.sizes(block, old, spare)), largest.max(peak(block)));
            let random = self.noise_words.words(piece.tensor, first, BLOCK, for_noise);
            noise_and_flip(block, old, random, noise, &signs[start / SIGNS..], factor);
        });
        Measure { sizes, squares: keep(turned, values), peak: largest }
    }
}

/// Fills a tensor up to whole pieces, and cuts it into them.
fn split<'a, T: Float>(values: &'a mut Vec<T>, pieces: &[Piece]) -> impl Iterator<Item = &'a mut [T]> {
    let len = values.len();
    assert_eq!(len, pieces.iter().map(|it| it.elements).sum(), "an update has the shapes of the model");
    values.reserve_exact(len.next_multiple_of(SHORTEST) - len);
    values.resize(len.next_multiple_of(SHORTEST), T::nearest_to(0.0));
    let mut rest = &mut values[..];
    pieces.iter().map(move |piece| rest.split_off_mut(..piece.len).expect("a tensor holds its pieces"))
}

pub(crate) trait Float: Copy + Into<f64> {
    /// At least the relative gap between neighbouring values, once they have been scaled in float64.
    const GRAIN: f64;

    fn nearest_to(value: f64) -> Self;
}

impl Float for f32 {
    const GRAIN: f64 = f32::EPSILON as f64;

    #[inline(always)]
    fn nearest_to(value: f64) -> Self {
        value as f32
    }
}

impl Float for f64 {
    const GRAIN: f64 = 4.0 * f64::EPSILON;

    #[inline(always)]
    fn nearest_to(value: f64) -> Self {
        value
    }
}

#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn widen<T: Float>(kept: &[T], values: &mut [f64]) {
    values.iter_mut().zip(kept).for_each(|(value, &kept)| *value = kept.into());
}

#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn noise_and_flip(
    block: &mut [f64],
    old: &[f64],
    random: &[Random],
    noise: Noise,
    signs: &[Signs],
    factor: f64,
) {
    let inputs = old.as_chunks::<SIGNS>().0.iter().zip(random.as_chunks::<SIGNS>().0).zip(signs);
    for (values, ((old, random), &signs)) in block.as_chunks_mut::<SIGNS>().0.iter_mut().zip(inputs) {
        for (bit, value) in values.iter_mut().enumerate() {
            *value =
                noise.add(*value, old[bit], u32::from_le_bytes(random[bit])) * signed(factor, signs, bit);
        }
    }
}

/// Stores lifted turned values, and returns the sum of their squares as they are stored.
#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn keep<T: Float>(turned: &[f64], kept: &mut [T]) -> f64 {
    let mut sums = [0.0; 32];
    for (turned, kept) in turned.as_chunks::<32>().0.iter().zip(kept.as_chunks_mut::<32>().0) {
        for ((sum, &turned), kept) in sums.iter_mut().zip(turned).zip(kept) {
            *kept = T::nearest_to(turned * (1.0 / LIFT));
            *sum += (*kept).into() * (*kept).into();
        }
    }
    sums.iter().sum()
}
