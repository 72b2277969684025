//! OpenDP's exact sampler of the discrete Gaussian (Canonne, Kamath and Steinke, 2020).
//!
//! It has a crate of its own because OpenDP brings some forty packages, which nothing but a site's agent needs.

use opendp::traits::samplers::sample_discrete_gaussian;

/// One sample with this standard deviation. It takes a few microseconds.
pub fn sample(deviation: u32) -> i64 {
    let sample = sample_discrete_gaussian(deviation.into()).expect("the operating system gives random bytes");
    i64::try_from(sample).expect("no sample is two billion deviations from zero")
}
