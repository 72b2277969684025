//! Turns the sum of the sites' words into the figures that may be logged and shown.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use super::blur::LOSS_GRID;
use super::blur_errors::{most_shift, of_mean};
use super::pooled::MILLION;
use super::scores::{Areas, Estimate};
use super::tally::{Part, Tally};
use super::terms::HEAD_WORDS;
use super::{
    Disclosure, Evaluation, Figure, MetricKind, MetricTerms, Metrics, Provenance, SiteMetrics, disclosure,
};

/// One round, as far as its metrics go.
#[derive(Clone, Copy)]
pub struct Pooling<'a> {
    pub terms: &'a MetricTerms,
    pub disclosure: Disclosure,
    pub counted_sites: u32,
    /// The sum of those sites' weights. The audit log shows it, and it is often their number of records.
    pub weight: u64,
    pub evaluated_version: u64,
}

impl Pooling<'_> {
    /// Reads the sum of the counted sites' words. `None` if there is nothing to show. Metrics never fail a round.
    pub fn read(self, words: &[u32]) -> Option<Metrics> {
        self.read_words(words, false)
    }

    /// Reads the words of one site that lets its own figures be shown. Its counts of few records are still hidden.
    pub fn read_with_consent(self, words: &[u32]) -> Option<SiteMetrics> {
        self.read_words(words, true).map(SiteMetrics::from)
    }

    fn read_words(self, mut words: &[u32], has_consent: bool) -> Option<Metrics> {
        let least_sites = if has_consent { 1 } else { Metrics::LEAST_SITES };
        let mut next = |length: usize| open(words.split_off(..length)?, least_sites..=self.counted_sites);
        let tally = |kind: &MetricKind, (sites, words)| {
            Tally::read(kind, sites, words)
                .map(|it| (sites, if has_consent { it.with_consent() } else { it }))
        };
        let loss = next(MetricKind::Mean.words()).and_then(|it| tally(&MetricKind::Mean, it));
        let mut scores = next(Evaluation::SCORE_WORDS)
            .and_then(|(sites, words)| Some((sites, Areas::read(words, sites)?)));
        if has_consent && let Some((_, areas)) = &mut scores {
            areas.classes = areas.classes.map(Part::with_consent);
        }
        if loss.is_none() && scores.is_none() && self.terms.named.is_empty() {
            return None;
        }
        let loss = loss.filter(|(_, loss)| weight_of_loss(loss) >= 1.0);
        let mean_loss = loss.as_ref().and_then(|(_, loss)| Some(loss.total?.value / weight_of_loss(loss)));
        let moved_loss = loss.as_ref().map(|(_, loss)| loss.moved).unwrap_or_default();

        let mut tallies = Vec::new();
        tallies.extend(
            loss.map(|(sites, loss)| (("loss", sites), as_a_loss(loss, sites.max(Metrics::LEAST_SITES)))),
        );
        if let Some((sites, areas)) = &scores {
            tallies.push((("auroc", *sites), Tally::of_records(MetricKind::Mean, Some(areas.records))));
        }
        for (name, kind) in &self.terms.named {
            let read = next(kind.words()).and_then(|it| tally(kind, it));
            tallies.extend(read.map(|(sites, tally)| ((name.as_str(), sites), tally)));
        }
        let (sources, tallies): (Vec<_>, Vec<_>) = tallies.into_iter().unzip();

        let mut provenance = Provenance {
            evaluated_version: self.evaluated_version,
            counted_sites: self.counted_sites,
            sites: BTreeMap::new(),
            errors: BTreeMap::new(),
            blurred: !self.terms.exact,
            hidden: BTreeSet::new(),
        };
        let mut named: BTreeMap<_, Option<Figure>> =
            self.terms.named.keys().map(|name| (name.clone(), None)).collect();
        let mut extent = None;
        let line = disclosure::review(&tallies, self.disclosure, self.terms.exact, self.weight);
        for ((name, sites), draft) in sources.into_iter().zip(line) {
            if draft.is_hidden() {
                provenance.hidden.insert(name.into());
                continue;
            }
            provenance.sites.insert(name.into(), sites);
            match named.get_mut(name) {
                Some(figure) => {
                    *figure = draft.figure();
                    if let Some(figure) = figure.as_ref().filter(|_| provenance.blurred) {
                        draft.tally.moved.note_errors(name, figure, sites, &mut provenance.errors);
                    }
                }
                None => extent = extent.or(Some((sites, draft.tally.records?))),
            }
        }
        let [auroc_millionths, auprc_millionths] =
            scores.map_or([None; 2], |(_, areas)| self.areas(&areas, &mut provenance));
        let (sites, records) = extent.unwrap_or_default();
        let loss = mean_loss.filter(|_| provenance.sites.contains_key("loss"));
        if let Some(loss) = loss.filter(|_| provenance.blurred) {
            let mut error = if moved_loss.others > 0 { LOSS_GRID / 2.0 } else { 0.0 };
            if moved_loss.counts > 0 && !has_consent {
                error += of_mean(loss, records as f64, sites.into(), moved_loss.size, false);
            }
            provenance.errors.extend((error > 0.0).then(|| ("loss".into(), error)));
        }
        if provenance.blurred && sites > 0 {
            // Without a loss, they are those of the two classes.
            let counts = if loss.is_some() { sites } else { 2 * sites };
            provenance.errors.insert("records".into(), most_shift(records as f64, counts.into()));
        }
        let loss_millionths =
            loss.filter(|loss| (0.0..1e13).contains(loss)).map(|loss| (loss * MILLION).round() as u64);
        let provenance = Some(provenance);
        Some(Metrics {
            sites,
            records,
            loss_millionths,
            auroc_millionths,
            auprc_millionths,
            named,
            loss,
            provenance,
            by_site: BTreeMap::new(),
        })
    }

    /// The AUROC and the AUPRC in millionths. So far, `provenance` has `auroc` if the number of scores may be shown.
    fn areas(self, areas: &Areas, provenance: &mut Provenance) -> [Option<u32>; 2] {
        let rule = self.disclosure;
        let shows_a_cell =
            self.terms.exact && areas.confusion.iter().any(|&cell| cell > 0 && rule.is_few(cell));
        let has_few = shows_a_cell || areas.classes.iter().any(|class| rule.is_few(class.value));
        let sites = provenance.sites.remove("auroc").filter(|_| !has_few);
        // The AUPRC of a model that knows nothing is the share of positive records.
        let hides_classes = areas.classes.iter().any(|&class| rule.is_small(class));
        [
            ("auroc", sites, areas.auroc, Metrics::MOST_AUROC_ERROR),
            ("auprc", sites.filter(|_| !hides_classes), areas.auprc, Metrics::MOST_AUPRC_ERROR),
        ]
        .map(|(name, sites, estimate, most_error)| {
            provenance.hidden.extend(sites.is_none().then(|| name.into()));
            let blur = match estimate?.blur {
                _ if self.terms.exact => 0.0,
                // It follows from the number of records in each class, so it must not say much about those.
                blur if hides_classes => 4f64.powf(blur.log(4.0).ceil()),
                blur => blur,
            };
            provenance.area(name, sites?, Estimate { blur, ..estimate? }, most_error)
        })
    }
}

impl Provenance {
    /// Notes an area, and returns it in millionths unless its bins are too coarse for it.
    fn area(&mut self, name: &str, sites: u32, estimate: Estimate, most_error: f64) -> Option<u32> {
        let Estimate { value, error, blur } = estimate;
        let millionths = (value * MILLION).round();
        // The rounding counts too. The slack keeps the last bits of a float from making an exact figure look inexact.
        let error = (error * MILLION + (millionths - value * MILLION).abs() - 1e-6).max(0.0).ceil();
        self.errors.insert(name.into(), ((error + (blur * MILLION).ceil()) / MILLION).min(1.0));
        (error / MILLION <= most_error).then(|| {
            self.sites.insert(name.into(), sites);
            millionths as u32
        })
    }
}

/// What the total of the sites' losses is to be divided by.
fn weight_of_loss(loss: &Tally) -> f64 {
    if loss.moved.counts > 0 { loss.records.unwrap_or(0) as f64 } else { loss.moved.size }
}

/// A loss may be a rate of errors, so it is judged as a mean is. But a model can be perfect at some sites or at all, and
/// must then still reach its target. So a loss needs to be above 0 at only two sites, and exactly 0 or 1 is no empty cell.
fn as_a_loss(loss: Tally, sites: u32) -> Tally {
    // The total is by the sites' weights, which need not be their records.
    let share = loss.records.unwrap_or(0) as f64 / weight_of_loss(&loss);
    let total = match loss.total.map(|it| Part { value: it.value * share, ..it }) {
        total @ (Some(Part { sites: 1, .. }) | None) => total,
        Some(Part { value, .. }) if value == 0.0 || Some(value) == loss.records.map(|it| it as f64) => None,
        Some(Part { value, .. }) => Some(Part { value, sites }),
    };
    Tally { total, sites_with_misses: sites, unusual: Part { value: u64::MAX, sites: 0 }, ..loss }
}

/// How many sites have records for a metric, and its words after the head. `None` if they are too few, or if a site
/// has covered the words with random ones, whose two first are almost never equal and small.
fn open(words: &[u32], expected: RangeInclusive<u32>) -> Option<(u32, &[u32])> {
    let (&[sites, again], rest) = words.split_first_chunk::<HEAD_WORDS>()?;
    (sites == again && expected.contains(&sites)).then_some((sites, rest))
}
