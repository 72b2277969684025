//! The votes: what each site says about the size of its update, and the histograms that their sum makes.
//!
//! A site fills in one *ballot* for each tensor, one for its whole update, and one that says whether it was clipped as
//! an outlier. A ballot has a word for each size class, and an honest site sets exactly one of them to 1. After the
//! ballots comes each tensor's *density*, the share of its elements that are not zero.

use super::calibration::{Class, TOP_CLASS};

pub(crate) const BALLOT_WORDS: usize = TOP_CLASS as usize + 1;

/// The density of a tensor that has no zeros.
const FULL: u32 = 1 << 15;

/// One site's votes.
pub(super) struct Vote {
    /// Each tensor's class and density.
    pub tensors: Vec<(Class, f64)>,
    pub whole: Class,
    pub is_outlier: bool,
}

/// The sum of the counted sites' votes.
pub(super) struct Votes<'a> {
    pub tensors: Vec<Histogram<'a>>,
    pub whole: Histogram<'a>,
    /// How many sites had some tensor clipped to its bound.
    pub outliers: u32,
    densities: &'a [u32],
}

/// How many sites voted for each class.
#[derive(Clone, Copy)]
pub(super) struct Histogram<'a>(&'a [u32; BALLOT_WORDS]);

pub(crate) fn ballots(tensors: usize) -> usize {
    tensors + 2
}

pub(crate) fn words(tensors: usize) -> usize {
    ballots(tensors) * BALLOT_WORDS + tensors
}

impl Vote {
    pub fn append_to(&self, words: &mut Vec<u32>) {
        let classes = self.tensors.iter().map(|&(class, _)| class);
        for class in classes.chain([self.whole, self.is_outlier.into()]) {
            words.extend((0..=TOP_CLASS).map(|word| u32::from(word == class)));
        }
        words.extend(self.tensors.iter().map(|(_, density)| (density * f64::from(FULL)).ceil() as u32));
    }
}

impl<'a> Votes<'a> {
    /// The error lists the ballots that `counted` honest votes cannot add up to.
    pub fn read(words: &'a [u32], tensors: usize, counted: u32) -> Result<Self, Vec<usize>> {
        let (ballots, densities) = words.split_at(ballots(tensors) * BALLOT_WORDS);
        let mut histograms: Vec<_> = ballots.as_chunks().0.iter().map(Histogram).collect();
        let is_malformed = |&index: &usize| histograms[index].total() != u64::from(counted);
        let malformed: Vec<_> = (0..histograms.len()).filter(is_malformed).collect();
        if !malformed.is_empty() {
            return Err(malformed);
        }
        let (whole, outliers) = (histograms[tensors], histograms[tensors + 1].above(0));
        histograms.truncate(tensors);
        Ok(Self { tensors: histograms, whole, outliers, densities })
    }

    pub fn whole_ballot(&self) -> usize {
        self.tensors.len()
    }

    pub fn outlier_ballot(&self) -> usize {
        self.tensors.len() + 1
    }

    /// How many sites had something to round at an average element of this tensor. No inquest proves a density, so a
    /// false one is cut down to what is possible, and never fails a round.
    pub fn sites_per_element(&self, tensor: usize) -> f64 {
        (f64::from(self.densities[tensor]) / f64::from(FULL)).min(self.tensors[tensor].above(0).into())
    }
}

impl Histogram<'_> {
    /// Each site's class, largest first.
    pub fn descending(self) -> impl Iterator<Item = Class> {
        let sites = move |class: Class| std::iter::repeat_n(class, self.0[usize::from(class)] as usize);
        (0..=TOP_CLASS).rev().flat_map(sites)
    }

    /// The number of sites in classes above `class`.
    pub fn above(self, class: Class) -> u32 {
        self.0[usize::from(class) + 1..].iter().sum()
    }

    /// The largest class once the `sites` largest are set aside. That many liars cannot raise it above the class of
    /// the largest honest site.
    pub fn largest_without(self, sites: u32) -> Class {
        self.descending().nth(sites as usize).unwrap_or(0)
    }

    /// The largest class that a site voted for without exceeding `ceiling`.
    pub fn largest_up_to(self, ceiling: Class) -> Class {
        self.descending().find(|&class| class <= ceiling).unwrap_or(0)
    }

    /// The median's class among the sites that are not zero.
    pub fn median_of_movers(self) -> Class {
        self.largest_without(self.above(0).saturating_sub(1) / 2)
    }

    /// The median's class among all sites, and its position there in 255ths if that class's sites are spread evenly.
    pub fn median(self) -> (Class, u8) {
        let sites = self.total();
        let class = self.largest_without(((sites - 1) / 2) as u32);
        let (inside, above) = (u64::from(self.0[usize::from(class)]), u64::from(self.above(class)));
        let below = sites - above - inside;
        (class, (255 * (sites - 2 * below) / (2 * inside)) as u8)
    }

    fn total(self) -> u64 {
        self.0.iter().copied().map(u64::from).sum()
    }
}
