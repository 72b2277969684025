//! A compact set of sites, for keeping the opened sets of a whole study.

use serde::{Deserialize, Serialize};

/// One bit for each site, by its number.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SiteSet(#[serde(with = "serde_bytes")] Vec<u8>);

impl SiteSet {
    pub fn len(&self) -> usize {
        self.0.iter().map(|bits| bits.count_ones() as usize).sum()
    }

    pub fn contains(&self, site: u32) -> bool {
        self.0.get(site as usize / 8).is_some_and(|byte| byte & (1 << (site % 8)) != 0)
    }

    /// Whether it has every site of the `other`.
    pub fn includes(&self, other: &Self) -> bool {
        other.0.iter().enumerate().all(|(at, bits)| bits & !self.0.get(at).unwrap_or(&0) == 0)
    }
}

impl Extend<u32> for SiteSet {
    fn extend<I: IntoIterator<Item = u32>>(&mut self, sites: I) {
        for site in sites {
            let byte = site as usize / 8;
            self.0.resize(self.0.len().max(byte + 1), 0);
            self.0[byte] |= 1 << (site % 8);
        }
    }
}

impl FromIterator<u32> for SiteSet {
    fn from_iter<I: IntoIterator<Item = u32>>(sites: I) -> Self {
        let mut set = Self::default();
        set.extend(sites);
        set
    }
}
