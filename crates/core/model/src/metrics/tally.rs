//! One metric as the sum of the sites' words has it. Only the node that unmasks sees this, and it is never stored.

use super::blur_errors::Moved;
use super::limbs::{self, SQUARES_WORDS, TOTAL_WORDS, UNIT_BITS};
use super::{MetricKind, Metrics, unusual};

/// All that the sum says of one metric.
pub(super) struct Tally {
    pub kind: MetricKind,
    /// The records behind it, which for a histogram are those in its cells. A sum has none.
    pub records: Option<u64>,
    /// The sum of the records' values, with the sites at which some value is not 0. A histogram has none.
    pub total: Option<Part<f64>>,
    /// The sites at which some value is not 1. In a rate, those are the sites that have misses.
    pub sites_with_misses: u32,
    /// The [`unusual`] records behind a mean or a feature, and the sites that have any.
    pub unusual: Part<u64>,
    /// Whether some site has only a few records, all with one value.
    pub has_small_constant_site: bool,
    /// It is 0 unless this is a feature.
    pub variance: f64,
    pub cells: Vec<Part<u64>>,
    pub moved: Moved,
}

/// A pooled number, and how many sites added anything but 0 to it.
#[derive(Clone, Copy)]
pub(super) struct Part<T> {
    pub value: T,
    pub sites: u32,
}

impl Tally {
    /// Reads the words after the head of a metric that so many `sites` reported. `None` if they are forged, or if a mean has no records.
    pub fn read(kind: &MetricKind, sites: u32, mut words: &[u32]) -> Option<Self> {
        let words = &mut words;
        let mut tally = Self::of_records(kind.clone(), None);
        if let MetricKind::Mean | MetricKind::Feature { .. } = kind {
            tally.records = Some(limbs::read_count(words).filter(|&records| records > 0)?);
        }
        if !matches!(kind, MetricKind::Histogram { .. }) {
            let total = limbs::read(words, TOTAL_WORDS)?;
            let value = limbs::from_units(&total, UNIT_BITS);
            let mut adding_sites = *words.split_off_first()?;
            if let Some(records) = tally.records {
                let (flags, pooled) = unusual::read([adding_sites, *words.split_off_first()?], sites);
                ([adding_sites, tally.sites_with_misses], tally.unusual) =
                    (flags, Part { value: pooled.records, sites: pooled.sites });
                // One value from each site is a figure of that site, and no patient's.
                tally.has_small_constant_site = pooled.has_small_constant_site && records > sites.into();
                if let MetricKind::Feature { .. } = kind {
                    // In whole numbers this difference is exact, however small the spread is beside the mean.
                    let spread = limbs::read(words, SQUARES_WORDS)? * records - &total * &total;
                    tally.variance =
                        limbs::from_units(&spread, 2 * UNIT_BITS).max(0.0) / (records as f64).powi(2);
                }
            }
            tally.total = Some(Part { value, sites: adding_sites });
        }
        if let MetricKind::Sum | MetricKind::Mean = kind {
            tally.moved = Moved::read(words)?;
        }
        tally.cells = (0..kind.cells()).map(|_| Part::read_cell(words)).collect::<Option<_>>()?;
        if let MetricKind::Histogram { .. } = kind {
            tally.records = Some(tally.cells.iter().fold(0, |all, cell| cell.value.saturating_add(all)));
        }
        Some(tally)
    }

    /// The tally of a site that lets its own figures be shown. Nothing in it is then hidden for having too few sites.
    pub fn with_consent(mut self) -> Self {
        self.total = self.total.map(Part::with_consent);
        self.sites_with_misses = self.sites_with_misses.saturating_mul(Metrics::LEAST_SITES);
        self.unusual = self.unusual.with_consent();
        self.has_small_constant_site = false;
        self.cells = self.cells.into_iter().map(Part::with_consent).collect();
        self
    }

    /// A tally that says nothing but its number of records.
    pub fn of_records(kind: MetricKind, records: Option<u64>) -> Self {
        let unusual = Part { value: 0, sites: 0 };
        Self {
            kind,
            records,
            total: None,
            sites_with_misses: 0,
            unusual,
            has_small_constant_site: false,
            variance: 0.0,
            cells: Vec::new(),
            moved: Moved::default(),
        }
    }
}

impl<T> Part<T> {
    /// See [`Tally::with_consent`].
    pub fn with_consent(self) -> Self {
        Self { sites: self.sites.saturating_mul(Metrics::LEAST_SITES), ..self }
    }
}

impl Part<u64> {
    pub fn read_cell(words: &mut &[u32]) -> Option<Self> {
        Some(Self { value: limbs::read_count(words)?, sites: *words.split_off_first()? })
    }
}
