//! The pauses between the tries of one request.

use std::time::Duration;

use backon::{BackoffBuilder, ExponentialBackoff, ExponentialBuilder};
use wardround_protocol::Timing;

/// Exponential backoff with jitter. Make a new one for each request.
#[derive(Debug)]
pub struct Backoff {
    trouble: ExponentialBackoff,
    refusal: ExponentialBackoff,
}

impl Backoff {
    pub fn new(timing: Timing) -> Self {
        let pauses = |first, factor| {
            let growing = ExponentialBuilder::new().with_min_delay(first).with_factor(factor);
            growing.with_max_delay(timing.outage()).without_max_times().build()
        };
        Self { trouble: pauses(timing.round_trip() / 5, 1.03), refusal: pauses(timing.suspicion(), 1.25) }
    }

    /// The pause after a try that got no verdict.
    ///
    /// It grows by only 3% a try, so a caller is late by about 3% of an outage's length. With the usual doubling it
    /// could be late by the whole length, and a site would miss the next round too.
    pub fn after_trouble(&mut self) -> Duration {
        jittered(self.trouble.next().expect("the pauses have no end"))
    }

    /// The pause after a refusal. It is longer, because each refusal costs the cluster a line in its audit log.
    pub fn after_refusal(&mut self) -> Duration {
        jittered(self.refusal.next().expect("the pauses have no end"))
    }
}

/// A random time from half of `span` to one and a half, so that callers which failed together do not return together.
pub fn jittered(span: Duration) -> Duration {
    span.mul_f64(rand::random_range(0.5..1.5))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pause_is_a_small_part_of_the_outage_so_far_and_is_bounded() {
        let (mut backoff, mut outage) = (Backoff::new(Timing::default()), Duration::ZERO);
        let mut tries = 0;
        while outage < Duration::from_secs(3600) {
            let pause = backoff.after_trouble();
            assert!(
                pause
                    <= (Timing::default().round_trip() + outage / 10).min(Timing::default().outage() * 3 / 2)
            );
            outage += pause;
            tries += 1;
        }
        assert!(tries < 1000, "{tries}");
    }
}
