//! A sum is opened only if three sites have moved in it, whatever kind of tensor they moved.

use wardround_encoding::{Encoding, Exposure, Review};
use wardround_plan::{Extent, Forecast, Format, Terms, Weights};

use crate::alliance::encode;

const STILL: (f64, f64) = (0.0, 0.0);
const COUNTS: (f64, f64) = (0.0, 7.0);
const TRAINS: (f64, f64) = (1e-3, 7.0);

#[test]
fn a_site_that_moves_only_integers_has_moved() {
    assert_eq!(review(&[COUNTS, STILL, STILL, STILL]), Err(Exposure::TooFewMoved));
    assert_eq!(review(&[COUNTS, COUNTS, COUNTS, STILL]), Ok(1));
}

#[test]
fn a_site_that_has_only_counted_its_batches_hides_no_site_that_trained() {
    assert_eq!(review(&[TRAINS, COUNTS, COUNTS, COUNTS]), Err(Exposure::TooFewMoved));
    assert_eq!(review(&[TRAINS, TRAINS, TRAINS, COUNTS]), Ok(1));
}

/// Each site moves a floating-point tensor and an integer one by so much. Returns how many count as idle, if the sum opens.
fn review(steps: &[(f64, f64)]) -> Result<u32, Exposure> {
    let mut terms = Terms::uniform([50, 50], 1.0);
    terms.tensors[1] = Extent { limit: 100.0, format: Format::Integer, ..terms.tensors[1] };
    let (weights, forecast) = (vec![10; steps.len()], Forecast::default());
    let encoding = Encoding::new(&terms, &forecast.plan, Weights::of(weights.clone())).unwrap();
    let mut reports = vec![0; 96];
    for &(real, integer) in steps {
        let sent = encode(&encoding, &vec![vec![real; 50], vec![integer; 50]], 10, 0);
        let report = &sent[encoding.layout().values() as usize..];
        reports.iter_mut().zip(report).for_each(|(sum, count)| *sum += count);
    }
    match encoding.review(&forecast, &reports, &weights, 1) {
        Review::Open(opening) => Ok(opening.idle_sites()),
        Review::KeepClosed(exposure) => Err(exposure),
        other => panic!("{other:?}"),
    }
}
