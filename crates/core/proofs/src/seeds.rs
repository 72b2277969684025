//! Row blindings, which come from the masks' seeds. They cancel in a sum as the masks do, so unmasking yields their sum
//! and nothing else.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use zeroize::Zeroizing;

use crate::group::Scalar;
use crate::hash::Label;
use crate::layout::Layout;
use crate::side::Side;

/// The secret from which one mask's words are expanded.
pub type Seed = [u8; 16];

/// The seeds of masks on one site's upload. The site has them all. A node has those that unmasking opened: the seed of
/// each pass, and those that the site shares with absent neighbours.
#[derive(Clone)]
pub struct Seeds {
    pub(crate) context: [u8; 32],
    pub(crate) ring_index: u32,
    own: Option<Zeroizing<Seed>>,
    report: Option<Zeroizing<Seed>>,
    pairs: BTreeMap<u32, Zeroizing<Seed>>,
}

/// A mask as a site applies it.
#[derive(Clone, Copy)]
pub(crate) struct Mask<'a> {
    pub seed: &'a Seed,
    pub is_added: bool,
}

impl Seeds {
    /// No seeds yet. `context` is the digest to which the round's masks are bound, which names the study and the round.
    pub fn new(context: [u8; 32], ring_index: u32) -> Self {
        Self { context, ring_index, own: None, report: None, pairs: BTreeMap::new() }
    }

    /// The self mask, which the site adds to every row but the size report.
    pub fn with_self_mask(mut self, seed: Seed) -> Self {
        self.own = Some(seed.into());
        self
    }

    /// The mask that the site adds to the size report alone, and that the first pass opens.
    pub fn with_report_mask(mut self, seed: Seed) -> Self {
        self.report = Some(seed.into());
        self
    }

    /// The mask with one neighbour, which covers all rows. The lower ring index adds it, and the higher subtracts it.
    ///
    /// # Panics
    /// If the neighbour is the site itself.
    pub fn with_pair_mask(mut self, neighbour: u32, seed: Seed) -> Self {
        assert_ne!(neighbour, self.ring_index, "a site is not its own neighbour");
        self.pairs.insert(neighbour, seed.into());
        self
    }

    /// A site's seeds with the self mask of this side, as a node has them once that side is opened.
    pub fn on(mut self, side: Option<Side>) -> Self {
        if side == Some(Side::Minus) {
            self.own = self.report.take();
        }
        self
    }

    pub fn context(&self) -> &[u8; 32] {
        &self.context
    }

    pub fn ring_index(&self) -> u32 {
        self.ring_index
    }

    /// The blinding of each of some ring rows, added up over the masks of all `sites`. Each site needs its self mask.
    pub fn ring_blindings(sites: &[Self], rows: Range<usize>) -> Option<Zeroizing<Vec<Scalar>>> {
        let own = sites.iter().map(|site| site.own.as_deref().map(|seed| Mask { seed, is_added: true }));
        let masks =
            own.collect::<Option<Vec<_>>>()?.into_iter().chain(sites.iter().flat_map(Self::pair_masks));
        Some(signed_sums(Label::RingBlinding, masks, rows))
    }

    /// Whether each of `rows` has its self mask or its report mask here.
    pub(crate) fn cover(&self, layout: &Layout, rows: &Range<usize>) -> bool {
        rows.is_empty() || [rows.start, rows.end - 1].iter().all(|&row| self.single(layout, row).is_some())
    }

    pub fn has_neighbours(&self) -> bool {
        !self.pairs.is_empty()
    }

    pub(crate) fn pair(&self, neighbour: u32) -> Option<Mask<'_>> {
        self.pairs.get(&neighbour).map(|seed| Mask { seed, is_added: self.ring_index < neighbour })
    }

    pub(crate) fn without_pairs(&self, is_dropped: impl Fn(&u32) -> bool) -> Self {
        let mut rest = self.clone();
        rest.pairs.retain(|neighbour, _| !is_dropped(neighbour));
        rest
    }

    /// The masks on one row.
    pub(crate) fn masks(&self, layout: &Layout, row: usize) -> impl Iterator<Item = Mask<'_>> {
        self.single(layout, row).into_iter().chain(self.pair_masks())
    }

    fn pair_masks(&self) -> impl Iterator<Item = Mask<'_>> {
        self.pairs.keys().filter_map(|&neighbour| self.pair(neighbour))
    }

    /// The blinding of each of `rows`, added up over the masks of all `sites`.
    pub(crate) fn blindings(sites: &[Self], layout: &Layout, rows: Range<usize>) -> Zeroizing<Vec<Scalar>> {
        let report = layout.value_rows().end.clamp(rows.start, rows.end);
        let mut blindings = Zeroizing::new(Vec::with_capacity(rows.len()));
        for rows in [rows.start..report, report..rows.end].into_iter().filter(|rows| !rows.is_empty()) {
            let masks = sites.iter().flat_map(|site| site.masks(layout, rows.start));
            blindings.extend(signed_sums(Label::RowBlinding, masks, rows.clone()).iter());
        }
        blindings
    }

    fn single(&self, layout: &Layout, row: usize) -> Option<Mask<'_>> {
        let seed = if layout.report_row() == Some(row) { &self.report } else { &self.own };
        seed.as_deref().map(|seed| Mask { seed, is_added: true })
    }
}

impl fmt::Debug for Seeds {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Seeds(ring index {}, redacted)", self.ring_index)
    }
}

/// The scalar that one seed gives one row.
pub(crate) fn derived(label: Label, seed: &Seed, row: usize) -> Scalar {
    signed_sums(label, [Mask { seed, is_added: true }].into_iter(), row..row + 1)[0]
}

/// A seed's stream has a number of six 64-bit limbs for each row, which is within 2^-131 of a uniform scalar. Such
/// numbers are added as integers, and reduced once.
const LIMBS: usize = 6;

fn signed_sums<'a>(
    label: Label,
    masks: impl Iterator<Item = Mask<'a>>,
    rows: Range<usize>,
) -> Zeroizing<Vec<Scalar>> {
    let mut limbs = Zeroizing::new(vec![[0; 8]; LIMBS * rows.len()]);
    let [mut added, mut subtracted] = [(); 2].map(|()| Zeroizing::new(vec![0u128; limbs.len()]));
    for mask in masks {
        let mut stream = Zeroizing::new(Zeroizing::new(label.hasher(&[mask.seed])).finalize_xof());
        stream.set_position((8 * LIMBS * rows.start) as u64);
        stream.fill(limbs.as_flattened_mut());
        let sums = if mask.is_added { &mut added } else { &mut subtracted };
        sums.iter_mut()
            .zip(limbs.iter())
            .for_each(|(sum, &limb)| *sum += u128::from(u64::from_le_bytes(limb)));
    }
    let rows = added.chunks(LIMBS).zip(subtracted.chunks(LIMBS));
    Zeroizing::new(rows.map(|(added, subtracted)| reduced(added) - reduced(subtracted)).collect())
}

fn reduced(sums: &[u128]) -> Scalar {
    let (mut bytes, mut carry) = ([0; 64], 0);
    for (limb, sum) in bytes.as_chunks_mut().0.iter_mut().zip(sums.iter().chain(&[0])) {
        carry += sum;
        *limb = (carry as u64).to_le_bytes();
        carry >>= 64;
    }
    Scalar::from_bytes_mod_order_wide(&bytes)
}
