//! A site's first step: add the format noise to an update, and turn it in its own memory.
//!
//! Clipping and weighting only scale an update, so they wait for the rounding. One turning then serves every attempt, whatever
//! its bound and its cohort. The work does not depend on the values, since the coordinator can time it.

use std::fmt;

use multiversion::multiversion;
use rayon::prelude::*;
use wardround_encoding::noise::Noise;
use wardround_encoding::rounding::{Random, stream_of};
use wardround_plan::Tensors;
use wardround_words::Stream;
use zeroize::Zeroizing;

use crate::cut::{Cut, Piece, SHORTEST};
use crate::hadamard::{BLOCK, Hadamard};
use crate::rotation::{Rotation, SIGNS, Signs, normalizer, signed};

/// The values of one tensor's update. Those of a float64 tensor must be `Double`.
#[derive(Clone)]
pub enum Floats {
    Single(Vec<f32>),
    Double(Vec<f64>),
}

/// The large tensors of one site's update, with their noise, turned. It is as secret as the update.
pub struct Turned {
    pub(crate) rotation: Rotation,
    /// It has taken in the secret key and the seed.
    pub(crate) hasher: Zeroizing<blake3::Hasher>,
    /// For each tensor of the model. One without pieces has no values.
    pub(crate) tensors: Vec<Floats>,
    squares: Vec<f64>,
    /// For each piece, whether any of its values is not zero.
    pub(crate) has_moved: Vec<bool>,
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
    noise_words: Stream,
}

#[derive(Default)]
struct Scratch {
    hadamard: Hadamard,
    rooms: [Vec<u8>; 2],
}

impl Turned {
    /// Turns an update on all cores. It calls `take` for the values of each tensor that has pieces, which must be finite.
    ///
    /// `base` is the model that it was trained on, and `noises` has each tensor's format noise. `key` is secret, and differs
    /// between sites. It should be a hash of the update, so that an equal training draws no second sample of the noise.
    ///
    /// # Panics
    /// If a tensor's values are not as many as the terms say.
    pub fn new(
        cut: &Cut,
        rotation: &Rotation,
        key: &[u8; 32],
        base: &dyn Tensors,
        noises: &[Noise],
        mut take: impl FnMut(usize) -> Floats,
    ) -> Self {
        let mut hasher = Zeroizing::new(blake3::Hasher::new_derive_key("wardround turning v1 dither"));
        let job = Job { cut, rotation, base, noises, noise_words: stream_of(hasher.update(key)) };
        hasher.update(&rotation.seed);

        let mut tensors = vec![Floats::Single(Vec::new()); cut.terms.tensors.len()];
        cut.tensors().for_each(|(tensor, _)| tensors[tensor] = take(tensor));
        let (mut places, mut rest) = (Vec::new(), tensors.iter_mut().enumerate());
        for (tensor, own) in cut.tensors() {
            let (len, own) = (cut.terms.tensors[tensor].len, &cut.pieces()[own]);
            match rest.find(|it| it.0 == tensor).expect("the tensors are in order").1 {
                Floats::Single(values) => places.extend(split(values, len, own).map(Place::Single)),
                Floats::Double(values) => places.extend(split(values, len, own).map(Place::Double)),
            }
        }
        let turn = |scratch: &mut Scratch, (index, place)| match place {
            Place::Single(values) => job.turn(index, values, scratch),
            Place::Double(values) => job.turn(index, values, scratch),
        };
        let of_pieces: Vec<f64> =
            places.into_par_iter().enumerate().map_init(Scratch::default, turn).collect();

        let mut squares = vec![0.0; tensors.len()];
        cut.tensors().for_each(|(tensor, own)| squares[tensor] = of_pieces[own].iter().sum());
        let has_moved = of_pieces.iter().map(|&squares| squares > 0.0).collect();
        Self { rotation: rotation.clone(), hasher, tensors, squares, has_moved }
    }

    /// The sum of the squares of a tensor's values as they are kept, or 0 if it has no pieces. These are the values that are
    /// rounded and proven, so the size report and the clipping must go by this.
    pub fn squares(&self, tensor: usize) -> f64 {
        self.squares[tensor]
    }
}

impl fmt::Debug for Turned {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Turned(redacted)")
    }
}

impl Job<'_> {
    /// Turns one piece while it is in the cache, and returns the sum of its squares.
    fn turn<T: Float>(&self, index: usize, values: &mut [T], scratch: &mut Scratch) -> f64 {
        let Scratch { hadamard, rooms: [for_signs, for_noise] } = scratch;
        let (piece, mut old) = (self.cut.pieces()[index], [0.0; BLOCK]);
        let (signs, elements) = (self.rotation.signs(index, piece, for_signs), self.cut.elements(piece));
        let turned = hadamard.transform(piece.len, |start, block| {
            // The filling's update is zero, so it gets no noise, whatever is left in `old`.
            let first = piece.first + start;
            if start < elements {
                self.base.read(piece.tensor, first, &mut old[..BLOCK.min(elements - start)]);
            }
            let random = self.noise_words.words(piece.tensor, first, BLOCK, for_noise);
            let (noise, signs) = (self.noises[piece.tensor], &signs[start / SIGNS..]);
            noise_and_flip(&values[start..], &old, random, noise, signs, normalizer(piece), block);
        });
        keep(turned, values)
    }
}

/// Fills a tensor up to whole pieces, and cuts it into them.
fn split<'a, T: Float>(
    values: &'a mut Vec<T>,
    len: usize,
    pieces: &[Piece],
) -> impl Iterator<Item = &'a mut [T]> {
    assert_eq!(values.len(), len, "an update has the shapes of the model");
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
fn noise_and_flip<T: Float>(
    update: &[T],
    old: &[f64],
    random: &[Random],
    noise: Noise,
    signs: &[Signs],
    factor: f64,
    block: &mut [f64],
) {
    let (update, old) = (update.as_chunks::<SIGNS>().0, old.as_chunks::<SIGNS>().0);
    let inputs = update.iter().zip(old).zip(random.as_chunks::<SIGNS>().0).zip(signs);
    for (values, (((update, old), random), &signs)) in block.as_chunks_mut::<SIGNS>().0.iter_mut().zip(inputs)
    {
        for (bit, value) in values.iter_mut().enumerate() {
            let noised = noise.add(update[bit].into(), old[bit], u32::from_le_bytes(random[bit]));
            *value = noised * signed(factor, signs, bit);
        }
    }
}

/// Stores turned values, and returns the sum of their squares as they are stored.
#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn keep<T: Float>(turned: &[f64], kept: &mut [T]) -> f64 {
    let mut sums = [0.0; 32];
    for (turned, kept) in turned.as_chunks::<32>().0.iter().zip(kept.as_chunks_mut::<32>().0) {
        for ((sum, &turned), kept) in sums.iter_mut().zip(turned).zip(kept) {
            *kept = T::nearest_to(turned);
            *sum += (*kept).into() * (*kept).into();
        }
    }
    sums.iter().sum()
}
