//! Plays many rounds on paper, with the protocol's real ring and threshold. `docs/long-tail.md` holds it against the
//! simulator.

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_distr::StandardNormal;
use serde::Serialize;
use wardround_secagg::encoding::SMALL_MODEL;
use wardround_secagg::{MAX_HOLDERS, Ring, threshold};

use super::{Args, Link};

pub const TRIALS: usize = 2_000;

/// Of a download, for a site that has the version before.
const COMPACT_SAVING: f64 = 0.525;
/// One core, with room to spare on the processors that we have measured.
const MASKING_BYTES_PER_S: f64 = 10e9;
const DISK_BYTES_PER_S: f64 = 0.4e9;
/// Checking signatures and shares between the seal and the save.
const CHECKING_S_PER_SITE: f64 = 1e-3;
/// Beside the transfers: invitation, download, offer and upload; then seal, confirmation, endorsement and release.
const ROUND_TRIPS: (f64, f64) = (3.5, 2.0);
/// When a round closes whose trainers keep to the time box, as a share of the box.
const TIME_BOX_CLOSES: f64 = 1.1;

#[derive(Serialize)]
pub struct Forecast {
    pub colluders: u32,
    pub neighbours: u32,
    pub holders: u32,
    pub threshold: u32,
    /// Means over the rounds that save.
    pub counted: f64,
    pub round_s: f64,
    /// An aborted round counts as taking as long as one that saves.
    pub versions_per_hour: f64,
    pub abort_chance: f64,
    pub site_up_mb: f64,
    pub site_down_mb: f64,
    pub coordinator_in_gb: f64,
    pub coordinator_out_gb: f64,
}

struct Model<'a> {
    args: &'a Args,
    ring: Ring,
    holders: u32,
    threshold: u32,
    up_bytes: f64,
    down_bytes: f64,
}

struct Saved {
    counted: usize,
    seconds: f64,
}

impl Forecast {
    pub fn of(args: &Args) -> Self {
        let (model, mut rng) = (Model::new(args), StdRng::seed_from_u64(0));
        let saved: Vec<_> = (0..TRIALS).filter_map(|_| model.round(&mut rng)).collect();
        let mean =
            |figure: fn(&Saved) -> f64| saved.iter().map(figure).sum::<f64>() / saved.len().max(1) as f64;
        let (counted, round_s) = (mean(|round| round.counted as f64), mean(|round| round.seconds));
        let abort_chance = 1.0 - saved.len() as f64 / TRIALS as f64;
        Self {
            colluders: args.colluders(),
            neighbours: model.ring.degree(),
            holders: model.holders,
            threshold: model.threshold,
            counted,
            round_s,
            versions_per_hour: if saved.is_empty() { 0.0 } else { 3600.0 * (1.0 - abort_chance) / round_s },
            abort_chance,
            site_up_mb: model.up_bytes / 1e6,
            site_down_mb: model.down_bytes / 1e6,
            coordinator_in_gb: counted * model.up_bytes / 1e9,
            coordinator_out_gb: f64::from(args.invite) * model.down_bytes / 1e9,
        }
    }
}

impl<'a> Model<'a> {
    fn new(args: &'a Args) -> Self {
        let (colluders, holders) = (args.colluders(), args.invite.min(MAX_HOLDERS));
        let bytes = 4.0 * args.parameters as f64;
        let ring = Ring::for_cohort(args.invite, args.quorum, colluders);
        Self {
            args,
            ring,
            holders,
            threshold: threshold(holders, colluders),
            up_bytes: if args.parameters as usize > SMALL_MODEL { bytes } else { 2.0 * bytes },
            down_bytes: bytes * (1.0 - COMPACT_SAVING * args.invited_twice_running()),
        }
    }

    /// `None` if it aborts. Places on the ring are in the order of the draws, which is random.
    fn round(&self, rng: &mut StdRng) -> Option<Saved> {
        let Args { invite, quorum, dropouts, time_boxed, training_s, .. } = *self.args;
        let live: Vec<_> = (0..invite as usize).filter(|_| !rng.random_bool(dropouts)).collect();
        let mut holder_indices: Vec<_> = (0..invite as usize).map(|site| site < live.len()).collect();
        holder_indices.shuffle(rng);
        if holder_indices[..self.holders as usize].iter().filter(|&&answers| answers).count()
            < self.threshold as usize
        {
            return None;
        }
        let earliest_close = if time_boxed { TIME_BOX_CLOSES * training_s } else { 0.0 };
        let (arrivals, mut counted) = (self.arrivals(&live, rng), vec![false; invite as usize]);
        for (count, &(at, place)) in (1..).zip(&arrivals) {
            counted[place] = true;
            let waits = arrivals.get(count).is_some_and(|&(next, _)| next <= earliest_close);
            if count >= quorum as usize
                && !waits
                && self.ring.window_rule_holds(&counted, self.args.colluders())
            {
                return Some(Saved {
                    counted: count,
                    seconds: at.max(earliest_close) + self.finishing_s(count),
                });
            }
        }
        None
    }

    /// Each live site's time and place, in order of time. Downloads and uploads queue for the nodes' links.
    fn arrivals(&self, live: &[usize], rng: &mut StdRng) -> Vec<(f64, usize)> {
        let through_nodes = |bytes| transfer_s(bytes, self.args.node_mbit * f64::from(self.args.nodes));
        let all_downloads = through_nodes(self.down_bytes * f64::from(self.args.invite));
        let mut arrivals: Vec<_> =
            live.iter().map(|&place| (self.site_s(all_downloads, rng), place)).collect();
        arrivals.sort_by(|a, b| a.0.total_cmp(&b.0));
        let mut last = 0.0;
        for (at, _) in &mut arrivals {
            last = at.max(last + through_nodes(self.up_bytes));
            *at = last;
        }
        arrivals
    }

    fn site_s(&self, all_downloads: f64, rng: &mut StdRng) -> f64 {
        let Args { links, training_s, p99_over_median, time_boxed, .. } = self.args;
        let Link { up_mbit, down_mbit, rtt_ms, .. } = *links
            .choose_weighted(rng, |link| link.sites)
            .expect("there is a link, and its weight is positive");
        let download = transfer_s(self.down_bytes, down_mbit).max(all_downloads);
        let transfers = download + transfer_s(self.up_bytes, up_mbit) + ROUND_TRIPS.0 * rtt_ms / 1e3;
        let whole = lognormal_training_s(*training_s, *p99_over_median, rng.sample(StandardNormal));
        transfers
            + if *time_boxed { whole.min((training_s - transfers).max(training_s / 4.0)) } else { whole }
    }

    fn finishing_s(&self, counted: usize) -> f64 {
        let Args { invite, ref links, node_mbit, node_cores, .. } = *self.args;
        let (counted, invited) = (counted as f64, f64::from(invite));
        let masks = counted + (invited - counted) * f64::from(self.ring.degree()) * counted / invited;
        let slowest_rtt_s = links.iter().map(|link| link.rtt_ms / 1e3).fold(0.0, f64::max);
        ROUND_TRIPS.1 * slowest_rtt_s
            + CHECKING_S_PER_SITE * invited
            + masks * self.up_bytes / (MASKING_BYTES_PER_S * f64::from(node_cores))
            + 2.0 * transfer_s(self.up_bytes, node_mbit)
            + self.up_bytes / DISK_BYTES_PER_S
    }
}

/// The training time of a site that is `deviations` standard deviations slower than the median.
fn lognormal_training_s(median_s: f64, p99_over_median: f64, deviations: f64) -> f64 {
    /// The 99th percentile of the standard normal distribution.
    const Z_99: f64 = 2.326_347_874;
    median_s * (p99_over_median.ln() / Z_99 * deviations).exp()
}

fn transfer_s(bytes: f64, mbit: f64) -> f64 {
    bytes * 8.0 / (mbit * 1e6)
}

#[cfg(test)]
mod tests {
    use clap::{Args as _, FromArgMatches};

    use super::*;

    fn forecast(flags: &str) -> Forecast {
        let command = Args::augment_args(clap::Command::new("plan").no_binary_name(true));
        Forecast::of(&Args::from_arg_matches(&command.get_matches_from(flags.split_whitespace())).unwrap())
    }

    /// The 200th of 270 lognormal draws is the 0.74 quantile: 10 min x 20^(0.64 / 2.33) = 23 min.
    #[test]
    fn the_long_tail_sets_the_round_unless_training_is_boxed() {
        let plain = forecast("");
        assert_eq!((plain.colluders, plain.neighbours, plain.holders, plain.threshold), (15, 48, 128, 72));
        assert!((22.0..24.5).contains(&(plain.round_s / 60.0)), "{}", plain.round_s);
        let boxed = forecast("--time-boxed");
        assert!(boxed.round_s < 700.0 && boxed.counted > 265.0, "{} {}", boxed.round_s, boxed.counted);
    }

    #[test]
    fn a_small_model_is_uploaded_with_two_words_for_each_parameter() {
        assert_eq!(forecast("--parameters 1000000").site_up_mb, 8.0);
        assert_eq!(forecast("--parameters 3000000").site_up_mb, 12.0);
    }

    /// With a tenth dropping, fewer than 270 of 300 are left 45% of the time.
    #[test]
    fn a_quorum_with_nothing_to_spare_aborts_about_half_the_rounds() {
        assert!((0.4..0.5).contains(&forecast("--quorum 270").abort_chance));
        assert_eq!(forecast("--dropouts 1").versions_per_hour, 0.0);
    }
}
