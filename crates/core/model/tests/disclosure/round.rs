//! A round's metrics, from each site's measurements to the figures that are logged.

use wardround_model::{
    Disclosure, Evaluation, Measurement, MetricKind, MetricTerms, Metrics, Pooling, Reporter,
};

/// A metric's kind, and what each site measured.
pub type Reports = (MetricKind, Vec<Measurement>);

#[derive(Clone, Copy)]
pub struct Round {
    pub least_cell: u32,
    pub exact: bool,
    pub weight: u64,
}

pub const CENSUS: Round = Round { least_cell: 5, exact: true, weight: 0 };

impl Round {
    /// The metrics are named by their indices.
    pub fn pool(self, reports: &[Reports]) -> Metrics {
        let named = reports.iter().enumerate().map(|(index, (kind, _))| (index.to_string(), kind.clone()));
        let terms = MetricTerms { named: named.collect(), exact: self.exact };
        let mut sites = vec![Evaluation::default(); reports[0].1.len()];
        for (index, (_, measurements)) in reports.iter().enumerate() {
            for (site, measurement) in sites.iter_mut().zip(measurements) {
                site.report(&terms, index.to_string(), measurement.clone()).unwrap();
            }
        }
        self.pool_sites(&terms, &sites)
    }

    pub fn pool_sites(self, terms: &MetricTerms, sites: &[Evaluation]) -> Metrics {
        let mut sum = vec![0u32; Evaluation::WORDS + terms.named_words()];
        for (site, evaluation) in sites.iter().enumerate() {
            let secret = || [site as u8; 32].into();
            let reporter = Reporter {
                terms: terms.clone(),
                honest_sites: 2,
                weight: 0,
                site_secret: secret(),
                round_secret: secret(),
            };
            sum.iter_mut()
                .zip(reporter.words(Some(evaluation)))
                .for_each(|(sum, word)| *sum = sum.wrapping_add(word));
        }
        let (disclosure, counted_sites) = (Disclosure { least_cell: self.least_cell }, sites.len() as u32);
        Pooling { terms, disclosure, counted_sites, weight: self.weight, evaluated_version: 0 }
            .read(&sum)
            .unwrap()
    }
}

pub fn sum(by_site: &[f64]) -> Reports {
    (MetricKind::Sum, by_site.iter().map(|&value| Measurement { value, ..Default::default() }).collect())
}

pub fn histogram(shape: &[u32], by_site: &[Vec<u64>]) -> Reports {
    let measure = |counts: &Vec<u64>| Measurement { counts: counts.clone(), ..Default::default() };
    (MetricKind::Histogram { shape: shape.into() }, by_site.iter().map(measure).collect())
}

/// A mean or a feature, from each site's values.
pub fn column(kind: MetricKind, by_site: &[Vec<f64>]) -> Reports {
    let measure = |values: &Vec<f64>| {
        let records = values.len().max(1) as f64;
        let value = values.iter().sum::<f64>() / records;
        let variance = values.iter().map(|it| (it - value).powi(2)).sum::<f64>() / records;
        let mut counts = vec![0; kind.cells()];
        if let MetricKind::Feature { range: [low, high], bins: bins @ 1.. } = kind {
            let bin = |value: f64| (((value - low) / (high - low) * f64::from(bins)) as u32).min(bins - 1);
            values.iter().for_each(|&value| counts[bin(value) as usize] += 1);
        }
        Measurement { records: values.len() as u64, value, variance, counts, ..Default::default() }
    };
    let measurements = by_site.iter().map(measure).collect();
    (kind, measurements)
}

/// The same as a trainer sends it that has the records' values, of which there are at most two.
pub fn with_modes((kind, mut measurements): Reports, by_site: &[Vec<f64>]) -> Reports {
    for (measurement, values) in measurements.iter_mut().zip(by_site) {
        let mut values = values.clone();
        values.sort_by(f64::total_cmp);
        measurement.modes = Some(values.chunk_by(|a, b| a == b).map(|it| (it[0], it.len() as u64)).collect());
    }
    (kind, measurements)
}
