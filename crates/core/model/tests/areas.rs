//! The pooled AUROC and AUPRC, against those that all the scores in one place give in float64.

mod pooling;

use rand::prelude::*;
use rand_distr::StandardNormal;
use wardround_model::{Evaluation, MetricTerms, Metrics, Reporter};

type Record = (f64, bool);

#[test]
fn each_area_is_within_its_stated_error_or_is_withheld() {
    let (mut rng, mut shown, mut withheld) = (SmallRng::seed_from_u64(1), 0, 0);
    for _ in 0..300 {
        let (centre, spread) = (rng.random_range(-12.0..6.0), 10f64.powf(rng.random_range(-3.0..1.5)));
        let (prevalence, size) = (rng.random_range(0.02..0.6), 1 << rng.random_range(3..11));
        let levels = 2f64.powi(rng.random_range(0..12));
        let mut site = |_| {
            // Some sites round their scores, and so have ties.
            let (shift, rounds) = (rng.random_range(-1.0..1.0), rng.random_bool(0.6));
            let score = |signal: f64| match sigmoid(centre + spread * (signal + shift)) {
                score if rounds => (score * levels).round() / levels,
                score => score,
            };
            records(&mut rng, size, prevalence, score)
        };
        let sites = Vec::from_iter((0..4).map(&mut site));
        let metrics = pool(&sites);
        for (name, area, truth) in compare(&metrics, &sites) {
            let Some(area) = area else {
                withheld += 1;
                continue;
            };
            let error = metrics.error(name).unwrap();
            assert!((area - truth).abs() <= error + 1e-9, "{name} {area} ± {error} for {truth}");
            assert!(error <= if name == "auroc" { 0.01 } else { 0.02 });
            shown += 1;
        }
    }
    assert!(shown > 100 && withheld > 100, "{shown} were shown, and {withheld} withheld");
}

#[test]
fn the_stated_error_covers_the_blur() {
    let (mut rng, mut shares) = (SmallRng::seed_from_u64(3), Vec::new());
    for study in 0..1500 {
        let (prevalence, size) = (rng.random_range(0.02..0.4), 1 << rng.random_range(5..11));
        let (count, difference) = (rng.random_range(3..16), rng.random_range(0.0..3.0f64).powi(2) / 3.0);
        let steepness = rng.random_range(0.3..2.0);
        let mut site = |_| {
            let (shift, size) = (difference * rng.random_range(-1.0..1.0), rng.random_range(size / 8..size));
            records(&mut rng, size, prevalence, |signal| sigmoid(steepness * (signal + shift) - 2.0))
        };
        let sites = Vec::from_iter((0..count).map(&mut site));
        let metrics = pool_blurred(&sites, study, 0);
        for (name, area, truth) in compare(&metrics, &sites) {
            let Some(area) = area else { continue };
            let error = metrics.error(name).unwrap();
            assert!((area - truth).abs() <= error + 1e-9, "{name} {area} ± {error} for {truth}");
            shares.push((area - truth).abs() / error);
        }
    }
    shares.sort_by(f64::total_cmp);
    let [median, most] = [shares[shares.len() / 2], shares[shares.len() - 1]];
    println!(
        "{} areas were off by {median:.2} of their error in the median, and by at most {most:.2}",
        shares.len()
    );
    assert!(shares.len() > 2000 && most > 0.4, "the error is far wider than it need be");
}

#[test]
fn scores_that_stay_the_same_give_the_same_blurred_areas_in_every_round() {
    let mut rng = SmallRng::seed_from_u64(4);
    let sites = Vec::from_iter((0..4).map(|_| records(&mut rng, 100, 0.07, |signal| sigmoid(signal - 2.8))));
    let first = pool_blurred(&sites, 0, 0);
    assert!(first.auroc().is_some() && (1..10).all(|round| pool_blurred(&sites, 0, round) == first));
}

#[test]
fn the_blur_of_a_large_study_leaves_a_small_error() {
    let mut rng = SmallRng::seed_from_u64(5);
    let sites =
        Vec::from_iter((0..100).map(|_| records(&mut rng, 10_000, 0.02, |signal| sigmoid(signal - 3.9))));
    let error = pool_blurred(&sites, 0, 0).error("auroc").unwrap();
    assert!(error < 0.005, "{error}");
}

#[test]
fn ordinary_scores_and_scores_of_a_few_levels_are_shown() {
    let kinds: [fn(f64) -> f64; 7] = [
        |signal| sigmoid(signal - 3.9),
        |signal| sigmoid(0.3 * signal),
        |signal| sigmoid(8.0 * signal - 12.0),
        |_| 0.5,
        |signal| f64::from(signal > 1.5),
        |signal| (signal + 1.0).round().clamp(0.0, 4.0) / 4.0,
        // Half of the patients have no measurements, and so get the same score.
        |signal| sigmoid(signal.max(0.0) - 3.0),
    ];
    let mut rng = SmallRng::seed_from_u64(2);
    for (kind, score) in kinds.into_iter().enumerate() {
        let sites = Vec::from_iter((0..10).map(|_| records(&mut rng, 2000, 0.02, score)));
        let metrics = pool(&sites);
        for (name, area, truth) in compare(&metrics, &sites) {
            println!("kind {kind}: {name} {area:?} ± {:?} for {truth:.6}", metrics.error(name));
            assert!((area.unwrap() - truth).abs() < 0.002);
        }
    }
}

#[test]
fn a_site_with_millions_of_records_counts_in_full() {
    let site = |records: usize, knows: bool| {
        Vec::from_iter((0..records).map(|it| (if knows && it % 2 == 0 { 0.9 } else { 0.1 }, it % 2 == 0)))
    };
    let metrics = pool(&[site(3_000_000, false), site(100_000, true), site(100_000, true)]);
    assert_eq!((metrics.records, metrics.auroc()), (3_200_000, Some(0.53125)));
}

#[test]
fn a_bin_that_overflows_its_word_withholds_the_areas() {
    let words = words(0, &Vec::from_iter((0..2_200_000).map(|it| (0.5, it % 2 == 0))));
    let times = |sites: u32| {
        let sum = Vec::from_iter(words.iter().map(|word| word.wrapping_mul(sites)));
        pooling::from_sum(&sum, &MetricTerms::default(), sites).unwrap().auroc()
    };
    assert_eq!((times(3900), times(4096)), (Some(0.5), None));
}

fn sigmoid(logit: f64) -> f64 {
    1.0 / (1.0 + (-logit).exp())
}

fn records(rng: &mut SmallRng, count: usize, prevalence: f64, score: impl Fn(f64) -> f64) -> Vec<Record> {
    let record = |_| {
        let is_positive = rng.random_bool(prevalence);
        (score(rng.sample::<f64, _>(StandardNormal) + 1.8 * f64::from(is_positive)), is_positive)
    };
    (0..count).map(record).collect()
}

fn words(site: usize, records: &[Record]) -> Vec<u32> {
    let (terms, secret) = (MetricTerms { exact: true, ..MetricTerms::default() }, [site as u8; 32]);
    let reporter = Reporter {
        terms,
        honest_sites: 2,
        weight: 0,
        site_secret: secret.into(),
        round_secret: secret.into(),
    };
    words_of(&reporter, records)
}

fn words_of(reporter: &Reporter, records: &[Record]) -> Vec<u32> {
    let evaluation = Evaluation::new(records.len() as u64, Some(0.5)).unwrap();
    reporter.words(Some(&evaluation.with_scores(records.iter().copied()).unwrap()))
}

fn pool(sites: &[Vec<Record>]) -> Metrics {
    let exact = MetricTerms { exact: true, ..MetricTerms::default() };
    read(&exact, sites.iter().enumerate().map(|(site, records)| words(site, records)).collect())
}

/// Each study has other sites, with other secrets.
fn pool_blurred(sites: &[Vec<Record>], study: usize, round: usize) -> Metrics {
    let (terms, secret) =
        (MetricTerms::default(), |text: String| (*blake3::hash(text.as_bytes()).as_bytes()).into());
    let words = |(site, records): (usize, &Vec<Record>)| {
        let (site_secret, round_secret) =
            (secret(format!("{study} {site}")), secret(format!("{site} in {round}")));
        words_of(
            &Reporter { terms: terms.clone(), honest_sites: 2, weight: 0, site_secret, round_secret },
            records,
        )
    };
    read(&terms, sites.iter().enumerate().map(words).collect())
}

fn read(terms: &MetricTerms, uploads: Vec<Vec<u32>>) -> Metrics {
    let mut sum = vec![0u32; Evaluation::WORDS];
    for words in &uploads {
        sum.iter_mut().zip(words).for_each(|(sum, &word)| *sum = sum.wrapping_add(word));
    }
    pooling::from_sum(&sum, terms, uploads.len() as u32).unwrap()
}

/// Each area's name, its pooled figure, and its true one as scikit-learn defines it.
fn compare(metrics: &Metrics, sites: &[Vec<Record>]) -> [(&'static str, Option<f64>, f64); 2] {
    let mut records = sites.concat();
    records.sort_by(|a, b| b.0.total_cmp(&a.0));
    let (mut hits, mut false_alarms, mut pairs, mut precisions) = (0.0, 0.0, 0.0, 0.0);
    for tie in records.chunk_by(|a, b| a.0 == b.0) {
        let positives = tie.iter().filter(|record| record.1).count() as f64;
        let negatives = tie.len() as f64 - positives;
        pairs += negatives * (hits + positives / 2.0);
        (hits, false_alarms) = (hits + positives, false_alarms + negatives);
        precisions += positives * hits / (hits + false_alarms);
    }
    [("auroc", metrics.auroc(), pairs / (hits * false_alarms)), ("auprc", metrics.auprc(), precisions / hits)]
}
