//! The encoding of a study with differential privacy. It has no plan, no size report and no marks.
//!
//! Epsilon assumes that the coordinator cannot choose the unit, and a repeated round would cost budget. So the charter fixes
//! the unit, every site has the same weight, and the width holds all the proven bounds, noise included.

use wardround_plan::{Extent, NoiseScale, Tensors, Terms};
use wardround_proofs::{
    Layout, Limits, Rotation, Rows, Run, Statement, Stopped, Unrotated, Values, noise_limit,
};
use wardround_words::Width;
use zeroize::Zeroizing;

use crate::budget::left_for_download;
use crate::error::EncodingError;
use crate::floats::{nearest, squares};
use crate::mean::Mean;
use crate::role::{Role, roles};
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
        let error = |role: Role| if role == Role::Turned { left_for_download(terms, 0.0) } else { 0.0 };
        let download_errors = roles(terms).into_iter().map(error).collect();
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

    /// The mean of so many sites' noised updates, from their checked sum after its rotation has been undone. It has a strip
    /// for each row. Each element is held within its limit, and integer tensors stay as they are.
    pub fn mean<'a>(&'a self, sites: u32, sum: &'a dyn Values) -> impl Mean + use<'a> {
        let unit = self.scale.clip / self.scale.update_units as f64 / f64::from(sites.max(1));
        move |strip: usize, take: &mut dyn FnMut(usize, usize, &[f64])| {
            let row = self.layout().row(strip);
            let (mut values, mut skipped) = (vec![0.0; row.len], row.first_value as usize);
            sum.read(skipped, &mut values)?;
            let mut rest = &mut values[..];
            for (tensor, extent) in self.tensors.iter().enumerate() {
                let (first, limit) =
                    (skipped.min(extent.len), if extent.is_real() { extent.limit } else { 0.0 });
                let run = rest.split_off_mut(..rest.len().min(extent.len - first)).unwrap_or_default();
                run.iter_mut().for_each(|value| *value = (*value * unit).clamp(-limit, limit));
                if !run.is_empty() {
                    take(tensor, first, run);
                }
                skipped -= first;
            }
            Ok(Vec::new())
        }
    }

    /// Undoes the rotation of a checked sum. `keep` is given it in blocks, as [`Rotation::undo_in_blocks`] says.
    pub fn unrotate<B: Values>(
        &self,
        sum: &dyn Rows,
        rotation: &Rotation,
        keep: &(dyn Fn(Vec<f64>) -> Result<B, Stopped> + Sync),
    ) -> Result<Unrotated<B>, Stopped> {
        rotation.undo_in_blocks(self.layout().values() as usize, &Flat(self.layout(), sum), keep)
    }

    /// The whole [mean](Self::mean) in memory, tensor after tensor.
    pub fn decode(&self, sum: &dyn Rows, sites: u32, rotation: &Rotation) -> Result<Vec<f64>, Stopped> {
        let (sum, mut whole) = (self.unrotate(sum, rotation, &Ok)?, Vec::new());
        for strip in self.layout().value_rows() {
            self.mean(sites, &sum).read(strip, &mut |_, _, values| whole.extend(values))?;
        }
        Ok(whole)
    }

    fn split<'a>(&self, mut values: &'a mut [f64]) -> impl Iterator<Item = (&Extent, &'a mut [f64])> {
        self.tensors
            .iter()
            .map(move |extent| (extent, values.split_off_mut(..extent.len).unwrap_or_default()))
    }
}

/// The rows of a sum as one vector.
struct Flat<'a>(&'a Layout, &'a dyn Rows);

impl Values for Flat<'_> {
    fn read(&self, first: usize, values: &mut [f64]) -> Result<(), Stopped> {
        let (columns, mut done, mut integers) = (self.0.columns(), 0, Vec::new());
        while done < values.len() {
            let (row, skipped) = (self.0.row((first + done) / columns), (first + done) % columns);
            integers.resize(row.len, 0);
            self.1.read(&row, &mut integers)?;
            values[done..].iter_mut().zip(&integers[skipped..]).for_each(|(value, &it)| *value = it as f64);
            done += row.len - skipped;
        }
        Ok(())
    }
}
