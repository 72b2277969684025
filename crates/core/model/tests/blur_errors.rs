//! The stated errors of blurred figures hold for every draw, and a site's own figures are exact.

use rand::prelude::*;
use wardround_model::{Ballot, Evaluation, Figure, Measurement, MetricKind, MetricTerms, Metrics, Reporter};

mod pooling;

/// Each site has its weight, and draws its secret.
fn pool(terms: &MetricTerms, sites: &[(u32, Evaluation)], rng: &mut StdRng) -> Option<Metrics> {
    let uploads = sites.iter().map(|&(weight, ref evaluation)| {
        let (site_secret, round_secret) = (rng.random::<[u8; 32]>().into(), [0; 32].into());
        Reporter { terms: terms.clone(), honest_sites: 3, weight, site_secret, round_secret }
            .words(Some(evaluation))
    });
    let sum = uploads.reduce(|sum, words| sum.iter().zip(words).map(|(a, b)| b.wrapping_add(*a)).collect());
    pooling::from_sum(&sum?, terms, sites.len() as u32)
}

fn count(rng: &mut StdRng) -> u64 {
    10f64.powf(rng.random_range(0.0..4.0)) as u64
}

/// One site's measurement, in one of the ways in which a trainer can give it.
fn measure(way: u32, rng: &mut StdRng) -> Measurement {
    let (hits, misses, real) = (count(rng) - 1, count(rng), rng.random_range(-1.0..1.0) * count(rng) as f64);
    let (records, counts) = (hits + misses, Vec::new());
    let coded = |high: f64, low: f64| {
        ((high * hits as f64 + low * misses as f64) / records as f64, Some(vec![(high, hits), (low, misses)]))
    };
    let (value, modes) = match way {
        0 => coded(1.0, 0.0),
        1 => (coded(1.0, 0.0).0, None),
        2 => coded(100.0, 0.0),
        3 => coded(9.0, -3.0),
        4 => (real, None),
        5 => (real.round(), None),
        _ => (hits as f64, None),
    };
    Measurement { records, value, modes, counts, variance: 0.0 }
}

#[test]
fn no_blurred_figure_is_further_off_than_its_stated_error() {
    let histogram = MetricKind::Histogram { shape: vec![3] };
    let named = [("sum", MetricKind::Sum), ("mean", MetricKind::Mean), ("cells", histogram)];
    let terms = MetricTerms { named: named.map(|(name, kind)| (name.into(), kind)).into(), exact: false };
    let (mut checked, mut closest) = (0, 0.0f64);
    for seed in 0..600 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (way, has_weights) = (rng.random_range(0..9), rng.random::<bool>());
        let sites = Vec::from_iter((0..rng.random_range(3..7)).map(|_| {
            let own = measure(if way < 7 { way } else { rng.random_range(0..7) }, rng);
            let weight = if rng.random() { own.records } else { count(rng) } * u64::from(has_weights);
            (weight as u32, own, [(); 3].map(|()| count(rng)))
        }));
        let evaluations = Vec::from_iter(sites.iter().map(|(weight, own, cells)| {
            let mut evaluation = Evaluation::new(own.records, Some(own.value)).unwrap();
            let cells = Measurement { counts: cells.into(), ..Measurement::default() };
            for (name, measurement) in [("sum", own), ("mean", own), ("cells", &cells)] {
                evaluation.report(&terms, name.into(), measurement.clone()).unwrap();
            }
            (*weight, evaluation)
        }));
        let metrics = pool(&terms, &evaluations, rng).unwrap();
        let mut check = |name: &str, shown: f64, truth: f64| {
            let (off, error) = ((shown - truth).abs(), metrics.error(name).unwrap_or(0.0));
            assert!(off <= error + 1e-9, "seed {seed}: {name} is {shown} ± {error} for {truth}");
            (checked, closest) = (checked + 1, closest.max(if error >= 1.0 { off / error } else { 0.0 }));
        };
        let total =
            |of: &dyn Fn(u32, &Measurement) -> f64| sites.iter().map(|it| of(it.0, &it.1)).sum::<f64>();
        let records = total(&|_, it| it.records as f64);
        let mean = total(&|_, it| it.value * it.records as f64) / records;
        if let Some(loss) = metrics.loss {
            let weighted =
                total(&|weight, it| it.value * f64::from(weight)) / total(&|weight, _| weight.into());
            check("loss", loss, if has_weights { weighted } else { mean });
            check("records", metrics.records as f64, records);
            assert!(!has_weights || metrics.error("loss") < Some(1e-6));
        }
        for figure in metrics.named.values().flatten() {
            match figure {
                Figure::Sum { value } => check("sum", *value, total(&|_, it| it.value)),
                Figure::Mean { value, records: shown } => {
                    check("mean", *value, mean);
                    check("mean:records", *shown as f64, records);
                }
                Figure::Histogram { counts, .. } => {
                    for (cell, shown) in
                        counts.iter().enumerate().filter_map(|(cell, it)| Some((cell, (*it)?)))
                    {
                        check("cells", shown as f64, sites.iter().map(|it| it.2[cell] as f64).sum());
                    }
                }
                Figure::Feature { .. } => unreachable!(),
            }
        }
    }
    assert!(
        checked > 4000 && closest > 0.6,
        "{checked} figures, and the closest was at {closest} of its error"
    );
}

#[test]
fn a_gain_in_the_auroc_of_few_cases_gets_half_a_vote_and_a_site_without_a_case_has_no_figure() {
    // Two cases lie among a hundred other records, at these ranks.
    let figure = |name: &str, ranks: &[f64]| {
        let others = (0..100).map(|rank| (f64::from(rank) / 100.0, false));
        let scores = others.chain(ranks.iter().map(|rank| (rank / 100.0, true)));
        Evaluation::default().with_scores(scores).unwrap().own_figure(name)
    };
    let lead = |name, new: [f64; 2]| {
        let [new, best] = [new, [50.0, 90.5]].map(|ranks| figure(name, &ranks).unwrap());
        Ballot::comparing(new, best, |new, best| new - best).integers()[0]
    };
    let ranks = [[80.5, 90.5], [50.5, 90.5], [50.0, 90.6], [49.5, 90.5], [0.5, 90.5]];
    assert_eq!(ranks.map(|it| lead("auroc", it)), [2, 1, 0, -1, -2]);
    assert_eq!([[99.5, 0.5], [50.0, 90.6], [60.5, 80.5]].map(|it| lead("auprc", it)), [2, 0, -2]);
    assert!(figure("auroc", &[]).is_none() && figure("loss", &[1.0]).is_none());
}
