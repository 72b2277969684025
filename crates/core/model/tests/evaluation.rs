//! Metrics from summed words, against the exact figures.

use rand::prelude::*;
use rand_distr::StandardNormal;
use wardround_model::{Evaluation, EvaluationError, Metrics};

fn sum<'a>(sites: impl IntoIterator<Item = Option<&'a Evaluation>>) -> Vec<u32> {
    sites.into_iter().map(Evaluation::to_words).fold(vec![0; Evaluation::WORDS], |sum, words| {
        sum.iter().zip(words).map(|(sum, word)| sum.checked_add(word).expect("the sum wrapped")).collect()
    })
}

/// AUROC and average precision, from the ranks.
fn exact(mut scores: Vec<(f64, bool)>) -> (f64, f64) {
    scores.sort_by(|a, b| b.0.total_cmp(&a.0));
    let (mut hits, mut pairs, mut precisions) = (0.0, 0.0, 0.0);
    for (rank, &(_, positive)) in (1..).zip(&scores) {
        if positive {
            hits += 1.0;
            precisions += hits / f64::from(rank);
        } else {
            pairs += hits;
        }
    }
    (pairs / (hits * (scores.len() as f64 - hits)), precisions / hits)
}

#[test]
fn areas_are_close_to_exact_for_rare_positives_with_low_scores() {
    let mut rng = SmallRng::seed_from_u64(1);
    for (centre, spread) in [(-4.5, 1.0), (-4.0, 0.2), (-9.0, 0.5), (0.0, 0.1), (-10.0, 5.0)] {
        let mut record = |_| {
            let positive = rng.random_bool(0.02);
            let logit = centre + spread * (rng.sample::<f64, _>(StandardNormal) + 1.3 * f64::from(positive));
            (1.0 / (1.0 + (-logit).exp()), positive)
        };
        let scores: Vec<_> = (0..100_000).map(&mut record).collect();
        let site = |scores: &[_]| Evaluation::new(1000, None).unwrap().with_scores(scores.to_vec()).unwrap();
        let sites: Vec<_> = scores.chunks(1000).map(site).collect();
        let metrics = Metrics::from_sum(&sum(sites.iter().map(Some))).unwrap();
        let (auroc, auprc) = exact(scores);
        let errors = (metrics.auroc().unwrap() - auroc, metrics.auprc().unwrap() - auprc);
        println!("logits {centre} ± {spread}: AUROC off by {:.4}, AUPRC by {:.4}", errors.0, errors.1);
        assert!(errors.0.abs() < 0.002 && errors.1.abs() < 0.01);
        assert_eq!((metrics.sites, metrics.records, metrics.loss()), (100, 100_000, None));
    }
}

#[test]
fn four_thousand_enormous_sites_do_not_wrap() {
    let huge = vec![1 << 50; Evaluation::BINS];
    let site = Evaluation::new(1 << 60, Some(1e6 * 2f64.powi(60))).unwrap();
    let site = site.with_histograms(huge.clone(), huge).unwrap();
    let metrics = Metrics::from_sum(&sum([Some(&site); 4096])).unwrap();
    assert_eq!((metrics.sites, metrics.loss(), metrics.auroc()), (4096, Some(1e6), Some(0.5)));
}

#[test]
fn a_figure_from_fewer_than_three_sites_is_withheld() {
    let bare = Evaluation::new(2, None).unwrap();
    let full = Evaluation::new(2, Some(0.5)).unwrap().with_scores([(1.0, true), (0.0, false)]).unwrap();
    assert_eq!(Metrics::from_sum(&sum([None; 9])), None);
    assert_eq!(Metrics::from_sum(&sum([Some(&full), Some(&full), None, None])), None);
    let partly = Metrics::from_sum(&sum([Some(&full), Some(&full), Some(&bare)])).unwrap();
    assert_eq!((partly.records, partly.loss(), partly.auroc(), partly.auprc()), (6, None, None, None));
    let wholly = Metrics::from_sum(&sum([Some(&full), Some(&full), Some(&full), Some(&bare)])).unwrap();
    assert_eq!((wholly.loss(), wholly.auroc(), wholly.auprc()), (Some(0.25), Some(1.0), Some(1.0)));
    assert_eq!(serde_json::from_str::<Metrics>(&serde_json::to_string(&wholly).unwrap()).unwrap(), wholly);
    assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&partly).unwrap()), Ok(partly));
}

#[test]
fn nonsense_gives_no_metrics() {
    let mut words = sum([Some(&Evaluation::new(2, Some(0.5)).unwrap()); 3]);
    assert_eq!(Metrics::from_sum(&words[..100]), None);
    words[500] = u32::MAX;
    assert_eq!(Metrics::from_sum(&words), None);
    SmallRng::seed_from_u64(2).fill(&mut words[..]);
    assert_eq!(Metrics::from_sum(&words), None);
}

#[test]
fn impossible_measurements_are_refused() {
    assert_eq!(Evaluation::new(1, Some(f64::NAN)), Err(EvaluationError::Loss));
    assert_eq!(Evaluation::new(1, None).unwrap().with_scores([(1.5, true)]), Err(EvaluationError::Score));
    assert_eq!(Evaluation::new(1, None).unwrap().with_histograms(vec![], vec![]), Err(EvaluationError::Bins));
}
