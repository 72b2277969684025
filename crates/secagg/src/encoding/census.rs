//! The control words: what each site says about its update, and what their sum says about the round.

use super::calibration::{Class, TOP_CLASS};

/// The sum of the counted sites' control words. A part is `None` unless well-formed entries could add up to it.
pub(super) struct Census<'a> {
    pub tensors: Vec<Option<Sizes<'a>>>,
    pub clipped_sites: Option<u32>,
}

/// The census of one tensor.
#[derive(Clone, Copy)]
pub(super) struct Sizes<'a> {
    /// How many sites fell in each class, before clipping to the norm bound.
    sites: &'a [u32],
    /// The sum over sites of the fraction of elements that are not zero, in units of 1 / [`FULL`].
    density: u32,
}

const CLASSES: usize = TOP_CLASS as usize + 1;
pub(crate) const TENSOR_WORDS: usize = CLASSES + 1;
const FULL: u32 = 1 << 15;

impl<'a> Census<'a> {
    pub fn words(tensors: usize) -> usize {
        tensors * TENSOR_WORDS + 1
    }

    /// One site's words for a tensor of `len` elements. After the last tensor's comes the clipping flag.
    pub fn entry(class: Class, nonzero: usize, len: usize) -> [u32; TENSOR_WORDS] {
        let mut words = [0; TENSOR_WORDS];
        words[usize::from(class)] = 1;
        words[CLASSES] = (nonzero as u64 * u64::from(FULL)).div_ceil(len.max(1) as u64) as u32;
        words
    }

    pub fn read(words: &'a [u32], counted: u32) -> Self {
        let (entries, clipping) = words.as_chunks::<TENSOR_WORDS>();
        let tensors = entries.iter().map(|[sites @ .., density]| {
            let total: u64 = sites.iter().copied().map(u64::from).sum();
            (total == u64::from(counted) && *density <= counted * FULL)
                .then_some(Sizes { sites, density: *density })
        });
        Self {
            tensors: tensors.collect(),
            clipped_sites: clipping.first().copied().filter(|&sites| sites <= counted),
        }
    }
}

impl Sizes<'_> {
    /// The class of each site whose tensor is not zero, largest first.
    pub fn descending(self) -> impl Iterator<Item = Class> {
        let sites = move |class: Class| std::iter::repeat_n(class, self.sites[usize::from(class)] as usize);
        (1..=TOP_CLASS).rev().flat_map(sites)
    }

    /// The number of sites in classes above `class`.
    pub fn above(self, class: Class) -> u32 {
        self.sites[usize::from(class) + 1..].iter().sum()
    }

    /// The largest class once `outliers` sites are set aside, though never as many as half of those that moved
    /// the tensor. Liars can only choose among the honest sites' classes. `None` if every site was zero.
    pub fn largest_without(self, outliers: u32) -> Option<Class> {
        self.descending().nth(outliers.min(self.above(0).saturating_sub(1) / 2) as usize)
    }

    /// The largest class that a site fell in without exceeding `ceiling`, or 0.
    pub fn largest_up_to(self, ceiling: Class) -> Class {
        (1..=ceiling).rev().find(|&class| self.sites[usize::from(class)] > 0).unwrap_or(0)
    }

    /// How many sites had something to round, at an average element.
    pub fn sites_per_element(self) -> f64 {
        f64::from(self.density) / f64::from(FULL)
    }
}
