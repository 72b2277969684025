//! How long training and transfers take. The forecast of `wardround plan` assumes the same two laws.

/// The 99th percentile of the standard normal distribution.
const Z_99: f64 = 2.326_347_874;

/// The lognormal training time of a site that is `deviations` slower than the median.
pub fn training_s(median_s: f64, p99_over_median: f64, deviations: f64) -> f64 {
    median_s * (p99_over_median.ln() / Z_99 * deviations).exp()
}

pub fn transfer_s(bytes: f64, mbit: f64) -> f64 {
    bytes * 8.0 / (mbit * 1e6)
}
