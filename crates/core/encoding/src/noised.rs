//! The encoding of a study with differential privacy. It has no plan, no size report and no marks.
//!
//! Epsilon assumes that the coordinator cannot choose the unit, and a repeated round would cost budget. So the charter fixes
//! the unit, every site has the same weight, and the width holds all the proven bounds, noise included.

use wardround_plan::{Extent, NoiseScale, Tensors, Terms};
use wardround_proofs::{Layout, Limits, Rotation, Rows, Run, Statement, Stopped, noise_limit};
use wardround_words::Width;
use zeroize::Zeroizing;

use crate::budget::left_for_download;
use crate::error::EncodingError;
use crate::floats::{nearest, squares};
use crate::grid::roles;
use crate::room::Room;
use crate::rounding::{offset_of, stream_of};
use crate::scan::chunks;

/// How noised updates become integers, and their sum a mean. It is the same in every round, so a site can commit to its noise
/// before the cohort is known.
#[derive(Clone, Debug)]
pub struct NoisedEncoding {
    scale: NoiseScale,
    tensors: Vec<Extent>,
    statement: Statement,
    download_errors: Vec<f64>,
}

/// Up to this many units, a float64 has enough fractional digits for unbiased rounding.
const MOST_UPDATE_UNITS: u64 = 1 << 40;

impl NoisedEncoding {
    pub fn new(scale: NoiseScale, terms: &Terms) -> Result<Self, EncodingError> {
        let tensors = terms.tensors.clone();
        let has_unit = scale.clip.is_normal() && scale.clip > 0.0;
        if !has_unit || !(1..=MOST_UPDATE_UNITS).contains(&scale.update_units) {
            return Err(EncodingError::NoiseScale);
        }
        let values: usize = tensors.iter().map(|tensor| tensor.len).sum();
        let update = Room::of([(1, values)]).limit(scale.update_units as f64);
        let noise = noise_limit(scale.noise_units, values as u64);
        let of_site = update.isqrt() + noise.isqrt();
        let bits = |sites: u32| match i64::try_from(u128::from(sites) * of_site) {
            Ok(magnitude) => Ok(Width::holding(magnitude.cast_unsigned()).bits() as u8),
            Err(_) => Err(EncodingError::NoiseScale),
        };
        let run = Run {
            values: values as u64,
            word_bits: bits(scale.most_sites)?,
            value_bits: bits(1)?,
            weight: 1,
        };
        let statement = Statement::new(&Layout::new(&[vec![run]], 0)?, Limits::Noised { update, noise });
        let statement = statement.map_err(|_| EncodingError::NoiseScale)?;
        let error = |is_forecast: bool| if is_forecast { left_for_download(terms, 0.0) } else { 0.0 };
        let download_errors = roles(terms).into_iter().map(|role| error(role.is_forecast())).collect();
        Ok(Self { scale, tensors, statement, download_errors })
    }

    /// For each tensor, the share of its step's norm by which [`compact::round`](crate::compact::round) may move it.
    pub fn download_errors(&self) -> &[f64] {
        &self.download_errors
    }

    pub fn layout(&self) -> &Layout {
        self.statement.layout()
    }

    /// What every site must prove.
    pub fn statement(&self) -> &Statement {
        &self.statement
    }

    /// Clips, rotates and rounds an update, ready for its committed noise. `key` is secret, and new for each upload.
    ///
    /// Any update is safe to pass. A value that is not finite counts as zero, and so do integer tensors. Every step before
    /// the rounding is a rotation or a projection onto a convex set, so none moves two updates further apart.
    pub fn encode(&self, update: &dyn Tensors, rotation: &Rotation, key: &[u8; 32]) -> Vec<i64> {
        let mut values = vec![0.0; self.layout().values() as usize];
        for (tensor, (extent, values)) in self.split(&mut values).enumerate() {
            if extent.is_real() {
                update.read(tensor, 0, values);
            }
        }
        // Larger values would overflow the sum of the squares.
        let largest = f64::from(f32::MAX);
        values.iter_mut().for_each(|it| *it = if it.is_finite() { it.clamp(-largest, largest) } else { 0.0 });
        let scale = self.scale.update_units as f64 / squares(&values, 1.0).sqrt().max(self.scale.clip);
        rotation.apply(&mut values);

        let mut hasher =
            Zeroizing::new(blake3::Hasher::new_derive_key("wardround encoding v1 noised rounding"));
        let (stream, mut room) = (stream_of(hasher.update(key)), Zeroizing::new(Vec::new()));
        for elements in chunks(0..values.len()) {
            let offsets = stream.words(0, elements.start, elements.len(), &mut room);
            values[elements]
                .iter_mut()
                .zip(offsets)
                .for_each(|(it, &offset)| *it = *it * scale + offset_of(offset));
        }
        values.into_iter().map(|value| nearest(value).0).collect()
    }

    /// The mean of so many sites' noised updates, tensor after tensor, from their checked sum. Each element is held within its
    /// limit, and integer tensors stay as they are.
    pub fn decode(&self, sum: &dyn Rows, sites: u32, rotation: &Rotation) -> Result<Vec<f64>, Stopped> {
        let (mut mean, mut integers) = (Vec::with_capacity(self.layout().values() as usize), Vec::new());
        for row in self.layout().rows() {
            integers.resize(row.len, 0);
            sum.read(&row, &mut integers)?;
            mean.extend(integers.iter().map(|&integer| integer as f64));
        }
        rotation.undo(&mut mean);
        let unit = self.scale.clip / self.scale.update_units as f64 / f64::from(sites.max(1));
        for (extent, values) in self.split(&mut mean) {
            let limit = if extent.is_real() { extent.limit } else { 0.0 };
            values.iter_mut().for_each(|value| *value = (*value * unit).clamp(-limit, limit));
        }
        Ok(mean)
    }

    fn split<'a>(&self, mut values: &'a mut [f64]) -> impl Iterator<Item = (&Extent, &'a mut [f64])> {
        self.tensors
            .iter()
            .map(move |extent| (extent, values.split_off_mut(..extent.len).unwrap_or_default()))
    }
}
