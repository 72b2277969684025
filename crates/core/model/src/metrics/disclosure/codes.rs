//! Recognizes a feature that has about one possible value in each bin, such as a stage or a score.
//!
//! Its mean and variance are then two more equations in the bins' counts, which often give the hidden ones.

use super::super::MetricKind;
use super::super::tally::Tally;

/// A column of zeros and ones leaves the bins between them empty. It is judged as a rate, and its bins hold no secret.
pub(super) fn is_a_rate_with_empty_bins(tally: &Tally) -> bool {
    tally.cells.len() > 2 && !super::hits_and_misses(tally).is_empty()
}

pub(super) fn moments_count_the_bins(tally: &Tally) -> bool {
    let (&MetricKind::Feature { range: [low, high], bins }, Some(records), Some(total)) =
        (&tally.kind, tally.records, tally.total)
    else {
        return false;
    };
    if is_a_rate_with_empty_bins(tally) {
        return false;
    }
    let (records, width) = (records as f64, (high - low) / f64::from(bins));

    // This finds whole numbers even if some lie outside the range.
    let is_whole = |value: f64| (value - value.round()).abs() <= 1e-13 * value.abs();
    let squares = tally.variance * records + total.value.powi(2) / records;
    if width < 2.0 && is_whole(total.value) && is_whole(squares) {
        return true;
    }

    let has_the_variance = |value_of: &dyn Fn(f64) -> f64| {
        let bins =
            || (0..).zip(&tally.cells).map(|(bin, cell)| (value_of(f64::from(bin)), cell.value as f64));
        let mean = bins().map(|(value, count)| value * count).sum::<f64>() / records;
        let variance = bins().map(|(value, count)| (value - mean).powi(2) * count).sum::<f64>() / records;
        (variance - tally.variance).abs() <= 1e-6 * variance
    };
    let decade = 10f64.powf(width.log10().floor());
    let mut round_steps =
        (0..5).flat_map(|power| [1.0, 2.0, 2.5, 5.0].map(|it| it * decade * 10f64.powi(power)));
    has_the_variance(&|bin| bin * width)
        || has_the_variance(&|bin| bin * (high - low) / f64::from(bins - 1))
        || round_steps.any(|step| has_the_variance(&|bin| ((low + bin * width) / step - 1e-9).ceil() * step))
}
