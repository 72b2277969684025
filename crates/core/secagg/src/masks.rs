//! Masks: where their seeds come from, which rows each covers, and which way it is applied.

use std::collections::BTreeMap;
use std::fmt;

use curve25519_dalek::Scalar;
use curve25519_dalek::ristretto::CompressedRistretto;
use serde::{Deserialize, Serialize};
use wardround_proofs::{Layout, Row, Seed, Seeds, Side};
use wardround_words::{Sign, Stream, Width, Words};
use zeroize::{Zeroize, ZeroizeOnDrop, Zeroizing};

use crate::kdf::Label;
use crate::proof::Purpose;
use crate::{Disclosure, MaskKey, RingIndex};

/// The masks on one site's upload. The site has them all, and a node has those that unmasking has [opened](crate::Opened).
///
/// The same seeds give the words of the masks and the blindings of the commitments, so both cancel alike in a sum.
#[derive(Clone)]
pub struct Masks {
    context: [u8; 32],
    ring_index: RingIndex,
    seeds: BTreeMap<Mask, MaskSeed>,
}

/// Masks that are ready to be applied to rows of words.
pub struct Masker {
    report_row: Option<usize>,
    on_report: Vec<(Stream, Sign)>,
    on_other_rows: Vec<(Stream, Sign)>,
}

/// One end of an edge of the ring.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct End {
    pub ring_index: RingIndex,
    pub key: MaskKey,
}

/// A site on the ring has a key with which no mask can be agreed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the site at ring index {ring_index} has an invalid mask key; form a cohort without it")]
pub struct InvalidMaskKey {
    /// The site at fault.
    pub ring_index: RingIndex,
}

/// The words that one seed's mask has in a row, before any sign. This is the [`MaskWords`](wardround_proofs::MaskWords)
/// that blame needs.
pub fn mask_words(seed: &Seed, row: &Row, words: &mut [u64]) {
    let width = Width::new(row.word_bits).expect("a layout has only valid widths");
    let mut mask = Zeroizing::new(Words::zeros(width, words.len()));
    mask.mask(&[(Stream::new(seed), Sign::Plus)], row.index, 0);
    mask.read_signed(0, bytemuck::cast_slice_mut(words));
}

impl Masks {
    /// The seeds from which the row commitments get their blindings.
    pub fn seeds(&self) -> Seeds {
        let add = |seeds: Seeds, (mask, seed): (&Mask, &MaskSeed)| match mask {
            Mask::Own => seeds.with_self_mask(seed.0),
            Mask::Report => seeds.with_report_mask(seed.0),
            Mask::Pair(neighbour) => seeds.with_pair_mask(neighbour.0, seed.0),
        };
        self.seeds.iter().fold(Seeds::new(self.context, self.ring_index.0), add)
    }

    /// A site's masks as they cover this side of its upload.
    pub fn on(mut self, side: Option<Side>) -> Self {
        if side == Some(Side::Minus) {
            let seed = self.seeds.remove(&Mask::Report).expect("a site has all its masks");
            self.seeds.insert(Mask::Own, seed);
        }
        self
    }

    /// What puts these masks on the rows of an upload that has this layout.
    pub fn masker(&self, layout: &Layout) -> Masker {
        Masker::new(layout, [self], Sign::Plus)
    }

    pub(crate) fn none(context: [u8; 32], ring_index: RingIndex) -> Self {
        Self { context, ring_index, seeds: BTreeMap::new() }
    }

    pub(crate) fn insert(&mut self, mask: Mask, seed: MaskSeed) {
        self.seeds.insert(mask, seed);
    }

    #[cfg(test)]
    pub(crate) fn only(mut self, is_kept: impl Fn(Mask) -> bool) -> Self {
        self.seeds.retain(|&mask, _| is_kept(mask));
        self
    }

    pub(crate) fn merge(&mut self, others: Self) {
        self.seeds.extend(others.seeds);
    }
}

impl Disclosure {
    /// The seed of the mask between two sites, if this is what [`Secrets::open_edge`](crate::Secrets::open_edge) gave the
    /// first of them.
    pub fn edge_seed(&self, context: &[u8; 32], (opener, other): (End, End)) -> Option<Seed> {
        let agreed =
            self.agreed(Purpose(Label::EdgeOpening, context), opener.key.point()?, other.key.point()?)?;
        Some(MaskSeed::agreed(context, &agreed, opener, other).0)
    }
}

impl Masker {
    /// Applies every mask that covers this row to the whole row. Rows are independent, so callers may split an upload over
    /// threads or machines. Rows after those of the layout are masked as its values are.
    pub fn apply(&self, row: usize, words: &mut Words) {
        self.apply_from(row, 0, words);
    }

    /// The same for the part of a row that begins at its word `first`.
    pub fn apply_from(&self, row: usize, first: usize, words: &mut Words) {
        let masks = if self.report_row == Some(row) { &self.on_report } else { &self.on_other_rows };
        words.mask(masks, row, first);
    }

    /// How many masks [`Self::apply`] expands for a row of values.
    pub fn masks_on_values(&self) -> usize {
        self.on_other_rows.len()
    }

    /// With `Sign::Minus` it takes the masks off.
    pub(crate) fn new<'a>(layout: &Layout, sites: impl IntoIterator<Item = &'a Masks>, way: Sign) -> Self {
        let (mut on_report, mut on_other_rows) = (Vec::new(), Vec::new());
        for site in sites {
            for (&mask, seed) in &site.seeds {
                let site_adds = !matches!(mask, Mask::Pair(neighbour) if neighbour < site.ring_index);
                let sign = if site_adds == (way == Sign::Plus) { Sign::Plus } else { Sign::Minus };
                let stream = (Stream::new(&seed.0), sign);
                if mask != Mask::Own {
                    on_report.push(stream.clone());
                }
                if mask != Mask::Report {
                    on_other_rows.push(stream);
                }
            }
        }
        Self { report_row: layout.report_row(), on_report, on_other_rows }
    }
}

impl fmt::Debug for Masks {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Masks({} redacted)", self.seeds.len())
    }
}

impl fmt::Debug for Masker {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Masker(redacted)")
    }
}

/// One of the masks on a site's upload.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Mask {
    /// The self mask, which the site adds to every row but the size report.
    Own,
    /// The mask that the site adds to the size report alone.
    Report,
    /// The mask with this neighbour, which covers all rows. The lower ring index adds it, and the higher subtracts it.
    Pair(RingIndex),
}

#[derive(Clone, Zeroize, ZeroizeOnDrop)]
pub(crate) struct MaskSeed(pub Seed);

impl MaskSeed {
    pub(crate) fn own(context: &[u8; 32], ring_index: RingIndex, self_seed: &Scalar) -> Self {
        Self(Label::SelfMask.bytes(&[context, &ring_index.to_le_bytes(), self_seed.as_bytes()]))
    }

    pub(crate) fn report(context: &[u8; 32], ring_index: RingIndex, report_seed: &Scalar) -> Self {
        Self(Label::ReportMask.bytes(&[context, &ring_index.to_le_bytes(), report_seed.as_bytes()]))
    }

    /// The seed of an edge, from the point on which its two ends agree.
    pub(crate) fn agreed(context: &[u8; 32], agreed: &CompressedRistretto, one: End, other: End) -> Self {
        let (low, high) = (one.min(other), one.max(other));
        Self(Label::PairMask.bytes(&[
            context,
            &low.ring_index.to_le_bytes(),
            low.key.as_bytes(),
            &high.ring_index.to_le_bytes(),
            high.key.as_bytes(),
            agreed.as_bytes(),
        ]))
    }
}
