//! Whether `max_samples` lets one site carry most of a round.
//!
//! A site may claim any weight up to the cap. One that outweighs the rest of a round can steer the model, and the sum
//! hides little of its update.

use std::iter::repeat_n;

use serde::Serialize;
use wardround_plan::is_lopsided;
use wardround_protocol::MAX_INVITED;

/// A study file does not say how large its sites are, so the command line does.
#[derive(Clone, Copy, clap::Args)]
pub struct TypicalSite {
    /// A typical site's samples, to warn if max_samples lets one site carry most of a round
    #[arg(long, default_value_t = 5000, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    pub typical_samples: u32,
}

/// A round that counts just its quorum: one site that claims the cap, and typical sites otherwise.
#[derive(Serialize)]
pub struct HeaviestSite {
    /// That site's share of the round's weight.
    heaviest_share: f64,
    max_samples: u32,
    typical_samples: u32,
    /// Whether the sum of that round would stay closed, unless the charter accepts a dominant site.
    is_lopsided: bool,
}

impl TypicalSite {
    pub fn beside_the_heaviest(self, max_samples: u32, quorum: u32) -> HeaviestSite {
        let typical = self.typical_samples.min(max_samples);
        let is_lopsided =
            is_lopsided(repeat_n(typical, quorum.min(MAX_INVITED) as usize - 1).chain([max_samples]));
        let others = f64::from(quorum - 1) * f64::from(typical);
        let heaviest_share = f64::from(max_samples) / (f64::from(max_samples) + others);
        HeaviestSite { heaviest_share, max_samples, typical_samples: self.typical_samples, is_lopsided }
    }
}

impl HeaviestSite {
    pub fn describe(&self) -> String {
        let (percent, typical) = (100.0 * self.heaviest_share, self.typical_samples);
        format!("up to {percent:.1}% of a round's weight, if the others have {typical} samples each")
    }

    /// The same, and what a study does about it by default.
    pub fn describe_with_cap(&self) -> String {
        self.describe() + if self.is_lopsided { "; such a round would need a lower max_samples" } else { "" }
    }

    pub fn warn_if_it_carries_most(&self) {
        if self.heaviest_share > 0.5 {
            eprintln!(
                "warning: with max_samples = {}, one site could carry most of a round: {}. It could then steer the \
                 model, and the sum would hide little of its update. Lower max_samples to about a typical site's \
                 samples, or give the true figure with --typical-samples.",
                self.max_samples,
                self.describe()
            );
        }
    }
}
