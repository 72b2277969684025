//! The check that an unmasked sum opens the counted sites' commitments, and the witnesses that it makes.

mod search;
mod source;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;

use rand::CryptoRng;
use serde::{Deserialize, Serialize};

use self::source::{Checksum, Watched};
use crate::group::{Point, Scalar};
use crate::hash::Label;
use crate::layout::{Layout, Row};
use crate::ring::{self, Instructions, Sources};
use crate::rows::{Rows, Stopped};
use crate::seeds::Seeds;
use crate::side::Side;
use crate::verifier::Verified;

/// The sum of the counted sites' commitments.
#[derive(Clone)]
pub struct Total {
    layout: Layout,
    context: [u8; 32],
    /// The digest of each site's verified upload.
    sites: BTreeMap<u32, [u8; 32]>,
    /// The rows whose commitments are added up.
    range: Range<usize>,
    rows: Vec<Point>,
    /// With noise, the side whose sum this checks.
    side: Option<Side>,
    /// For each of those rows, how far its blinding is from that of the masks. Only the minus side has any.
    offsets: Vec<Scalar>,
    /// For each part, the sum of the sites' proven bounds on its norm.
    bounds: Vec<u128>,
    /// If the layout has ring rows, this has all the commitments: those to the bands, and those to the rest.
    ring: Option<Box<(ring::Total, Total)>>,
}

/// Why an upload cannot be added. Each is the caller's mistake.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AddError {
    #[error("the upload was verified for another round, layout or range of rows")]
    OtherRound,
    #[error("the site at ring index {0} is in the total already")]
    Twice(u32),
}

/// Why a sum must not be saved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SumError {
    /// Nobody need be at fault, since the proven bounds let this row overflow its words. In a layout with ring rows every failure
    /// is of this kind, and names the first row that was checked.
    #[error("the sum does not open its commitments, and may have wrapped; repeat the round in 64-bit words")]
    MayHaveWrapped { row: usize },
    /// No wrap can explain it, so a site or a node is at fault.
    #[error("row {row} of the sum does not open its commitments; hold an inquest on that row")]
    Spoiled { row: usize },
    #[error("row {row} of the sum changed between two readings; check this node's memory and disk")]
    Changed { row: usize },
    #[error("the seeds are not those that this round's unmasking opened; pass one set for each counted site")]
    WrongSeeds,
    #[error(transparent)]
    Stopped(#[from] Stopped),
}

/// Rows of a sum that open their commitments. As [`Rows`], it gives the exact sums of the sites' integers.
/// It stops at a row outside its range, or one that is no longer what was checked.
pub struct CheckedRows<R> {
    words: R,
    record: CheckRecord,
}

/// What a check found, without the words.
#[derive(Clone)]
pub struct CheckRecord {
    range: CheckedRange,
    /// The checksum of each row's integers.
    checksums: Vec<Checksum>,
}

/// The fact that some rows of one total were checked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckedRange {
    total: [u8; 32],
    rows: Range<usize>,
}

/// The fact that every row of a sum opens its commitments. Saving a version should take this.
#[derive(Debug, PartialEq, Eq)]
pub struct CheckedSum {
    context: [u8; 32],
    counted: BTreeSet<u32>,
}

impl Total {
    /// The total of no sites.
    pub fn new(layout: &Layout, context: [u8; 32]) -> Self {
        Self::of_rows(layout, context, 0..layout.row_count())
    }

    /// A total that can check only these rows, for a node that unmasks no others. It has the digest of the whole.
    pub fn of_rows(layout: &Layout, context: [u8; 32], range: Range<usize>) -> Self {
        let ring = layout.split().map(|split| {
            let rest = Self::of_rows(&split.rest, context, split.rest_in(layout, &range));
            (ring::Total::of_bands(&split.bands, split.bands_in(layout, &range), context), rest).into()
        });
        let len = if ring.is_some() { 0 } else { range.len() };
        let (rows, bounds) = (vec![Point::default(); len], vec![0; layout.parts().len()]);
        let offsets = vec![Scalar::ZERO; len];
        Self {
            layout: layout.clone(),
            context,
            sites: BTreeMap::new(),
            range,
            rows,
            side: None,
            offsets,
            bounds,
            ring,
        }
    }

    /// Makes a total of no sites one for this side. Noised uploads need a side, so that no sum without noise can be tested.
    pub fn on(self, side: Option<Side>) -> Self {
        assert!(self.sites.is_empty(), "the side is chosen before any upload is added");
        Self { side, ..self }
    }

    pub fn add(&mut self, upload: &Verified) -> Result<(), AddError> {
        if (upload.context, upload.statement.layout()) != (self.context, &self.layout)
            || upload.statement.noise_limit().is_some() != self.side.is_some()
        {
            return Err(AddError::OtherRound);
        }
        if let Some(((bands, rest), of_upload)) = self.ring.as_deref_mut().zip(upload.ring.as_ref()) {
            // An upload that is refused must change nothing.
            let mut new_bands = bands.clone();
            new_bands.add(of_upload).ok_or(AddError::OtherRound)?;
            rest.add(&of_upload.rest)?;
            *bands = new_bands;
            self.sites.insert(upload.ring_index, upload.digest);
            return Ok(());
        }
        let skipped = self.range.start.checked_sub(upload.first_row).ok_or(AddError::OtherRound)?;
        let rows = upload.rows.get(skipped..skipped + self.rows.len()).ok_or(AddError::OtherRound)?;
        if self.sites.contains_key(&upload.ring_index) {
            return Err(AddError::Twice(upload.ring_index));
        }
        self.sites.insert(upload.ring_index, upload.digest);
        self.rows.iter_mut().zip(rows).for_each(|(sum, row)| *sum += row);
        let sums = self.rows.iter_mut().zip(&mut self.offsets);
        for ((sum, offsets), (noise, offset)) in sums.zip(upload.noise.iter().skip(skipped)) {
            if self.side == Some(Side::Minus) {
                *sum -= noise;
                *offsets += offset;
            } else {
                *sum += noise;
            }
        }
        self.bounds.iter_mut().enumerate().for_each(|(part, sum)| *sum += upload.statement.norm_bound(part));
        Ok(())
    }

    /// The total of both totals' sites.
    ///
    /// # Panics
    /// Unless both are of the same rows of one round, and have no site in common.
    pub fn and(mut self, other: Self) -> Self {
        assert!((&self.layout, self.context, &self.range) == (&other.layout, other.context, &other.range));
        assert!(other.sites.keys().all(|site| !self.sites.contains_key(site)), "a site is in both totals");
        self.sites.extend(other.sites);
        self.rows.iter_mut().zip(other.rows).for_each(|(sum, row)| *sum += row);
        self.bounds.iter_mut().zip(other.bounds).for_each(|(sum, bound)| *sum += bound);
        self.ring =
            self.ring.zip(other.ring).map(|(one, other)| (one.0.and(other.0), one.1.and(other.1)).into());
        self
    }

    /// Names the uploads that were added, in whatever order. Replicas can compare it.
    pub fn digest(&self) -> [u8; 32] {
        let sites = Vec::from_iter(self.sites.values().copied());
        Label::Total.digest(&[self.layout.digest(), &self.context, sites.as_flattened()])
    }

    /// Whether sites that all keep within their proven bounds can overflow this row's words.
    pub(crate) fn can_wrap(&self, row: &Row) -> bool {
        !row.holds(self.layout.part_of(row.index).map_or(self.sites.len() as u128, |part| self.bounds[part]))
    }

    /// Checks some rows of the unmasked sum. Only the low `word_bits` of what `words` gives count. `opened` has, for each
    /// counted site, the seeds that unmasking has opened. The size report can be checked alone, after the first pass.
    ///
    /// A call costs about as much as verifying an upload, however few its rows. It names a spoiled row before one that may
    /// have wrapped.
    ///
    /// # Panics
    /// If this total has no such rows, or if they are not [whole bands](Layout::whole_bands).
    pub fn check<R: Rows>(
        &self,
        rows: Range<usize>,
        words: R,
        opened: &[Seeds],
        rng: &mut dyn CryptoRng,
    ) -> Result<CheckedRows<R>, SumError> {
        assert!(
            self.range.start <= rows.start && rows.start <= rows.end && rows.end <= self.range.end,
            "the total has no rows {rows:?}"
        );
        assert_eq!(self.layout.whole_bands(rows.clone()), rows, "ring rows are checked in whole bands");
        if !self.is_opened_by(opened) || !opened.iter().all(|seeds| seeds.cover(&self.layout, &rows)) {
            return Err(SumError::WrongSeeds);
        }
        let watched = Watched::new(&words, rows.clone());
        let outcome = match &self.ring {
            Some(ring) => self.check_with_ring_rows(ring, &rows, &watched, opened, rng),
            None => search::check(self, rows.clone(), &watched, opened, rng),
        };
        let checksums = watched.checksums_after(outcome)?;
        let record = CheckRecord { range: CheckedRange { total: self.digest(), rows }, checksums };
        Ok(CheckedRows { words, record })
    }

    /// Whether these are seeds of this round, one set for each counted site.
    fn is_opened_by(&self, opened: &[Seeds]) -> bool {
        let mut sites = Vec::from_iter(opened.iter().map(|seeds| seeds.ring_index));
        sites.sort_unstable();
        sites.iter().eq(self.sites.keys()) && opened.iter().all(|seeds| seeds.context == self.context)
    }

    fn check_with_ring_rows(
        &self,
        (ring, of_rest): &(ring::Total, Total),
        rows: &Range<usize>,
        words: &Watched,
        opened: &[Seeds],
        rng: &mut dyn CryptoRng,
    ) -> Result<(), SumError> {
        let split = self.layout.split().expect("the total was made for its layout");
        let (sources, failed) =
            (Sources::new(&self.layout, words), SumError::MayHaveWrapped { row: rows.start });
        let bands = split.bands_in(&self.layout, rows);
        ring.check(Instructions::fastest(), bands, &sources, opened, rng).map_err(|error| match error {
            ring::SumError::DoesNotOpen => failed,
            ring::SumError::WrongSeeds => SumError::WrongSeeds,
            ring::SumError::Stopped(stopped) => stopped.into(),
        })?;
        let rest = split.rest_in(&self.layout, rows);
        if rest.is_empty() || search::all_open(of_rest, rest, &sources, opened, rng)? {
            Ok(())
        } else {
            Err(failed)
        }
    }

    /// The witness for the whole sum, if `ranges` of this total cover every row, the size report included.
    pub fn checked_sum<'a>(&self, ranges: impl IntoIterator<Item = &'a CheckedRange>) -> Option<CheckedSum> {
        let (digest, mut is_checked) = (self.digest(), vec![false; self.layout.row_count()]);
        for range in ranges.into_iter().filter(|range| range.total == digest) {
            is_checked.get_mut(range.rows.clone())?.fill(true);
        }
        let counted = self.sites.keys().copied().collect();
        (!is_checked.contains(&false)).then_some(CheckedSum { context: self.context, counted })
    }
}

impl<R> CheckedRows<R> {
    /// Joins the record of a check to its words again. Reading stops at a row that has changed since.
    pub fn of_record(record: CheckRecord, words: R) -> Self {
        Self { words, record }
    }

    pub fn into_record(self) -> CheckRecord {
        self.record
    }

    pub fn range(&self) -> &CheckedRange {
        &self.record.range
    }
}

impl<R: Rows> Rows for CheckedRows<R> {
    fn read(&self, row: &Row, values: &mut [i64]) -> Result<(), Stopped> {
        self.record.compare(row, || source::read_signed(&self.words, row, values))
    }

    fn read_narrow(&self, row: &Row, values: &mut [i32]) -> Result<(), Stopped> {
        self.record.compare(row, || source::read_narrow_signed(&self.words, row, values))
    }
}

impl CheckRecord {
    pub fn range(&self) -> &CheckedRange {
        &self.range
    }

    /// Has a row read, and stops unless it is one that was checked and has the same checksum as then.
    fn compare(&self, row: &Row, read: impl FnOnce() -> Result<Checksum, Stopped>) -> Result<(), Stopped> {
        let first = row.index.checked_sub(self.range.rows.start).and_then(|index| self.checksums.get(index));
        if *first.ok_or(Stopped)? == read()? { Ok(()) } else { Err(Stopped) }
    }
}

impl CheckedRange {
    pub fn rows(&self) -> Range<usize> {
        self.rows.clone()
    }
}

impl CheckedSum {
    pub fn context(&self) -> &[u8; 32] {
        &self.context
    }

    /// The ring indices of the sites in the sum. They must be those of the seal.
    pub fn counted(&self) -> &BTreeSet<u32> {
        &self.counted
    }
}

impl fmt::Debug for Total {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Total({} sites, {} rows)", self.sites.len(), self.rows.len())
    }
}

impl<R> fmt::Debug for CheckedRows<R> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "CheckedRows({:?}, redacted)", self.record.range.rows)
    }
}
