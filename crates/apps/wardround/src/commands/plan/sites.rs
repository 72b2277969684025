//! The sites of one round on paper: how many records each has, how long it trains, and when its update arrives.

use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand_distr::StandardNormal;
use wardround_ledger::{ClosingRule, Deadline, SiteLink};
use wardround_protocol::{RoundLimits, Timing};

use super::{Args, Link};

/// Beside the transfers: the invitation, the download, the offer and the upload.
const ROUND_TRIPS: f64 = 3.5;
/// The 99th percentile of the standard normal distribution.
const Z_99: f64 = 2.326_347_874;

/// An invited site that does not drop out.
pub struct Site {
    pub ring_index: usize,
    pub records: u32,
    /// How long it would train if nothing stopped it, and how long it does.
    pub whole_training_s: f64,
    pub training_s: f64,
    /// The round's age when its training ends, and when its update has arrived.
    pub trained_s: f64,
    pub arrives_s: f64,
}

impl Site {
    /// One site for each ring index, in order of arrival, and the rule that closes their round. `bytes` are a download's
    /// and an upload's, and both queue for the nodes' links.
    pub fn draw_all(
        args: &Args,
        ring_indices: &[usize],
        bytes: (f64, f64),
        rng: &mut StdRng,
    ) -> (Vec<Self>, ClosingRule) {
        let mut sites: Vec<_> =
            ring_indices.iter().map(|&index| Self::draw(args, index, bytes, rng)).collect();
        let time_box = seconds(args.training_s);
        let mut rule = ClosingRule {
            time_box,
            deadline: Deadline::default(),
            inclusion: args.inclusion,
            timing: Timing::default(),
        };
        let links = sites
            .iter()
            .map(|site| SiteLink { records: site.records, transfers: seconds(site.transfers_s()) });
        rule.deadline = rule.deadline_for(
            links.collect(),
            args.quorum as usize,
            time_box / 4,
            time_box.mul_f64(RoundLimits::default().max_deadline_boxes - 1.0),
        );
        for site in sites.iter_mut().filter(|_| args.time_boxed) {
            site.stop_after((rule.due_at().as_secs_f64() - site.transfers_s()).max(args.training_s / 4.0));
        }
        sites.sort_by(|a, b| a.arrives_s.total_cmp(&b.arrives_s));
        let mut last_s = 0.0;
        for site in &mut sites {
            last_s = site.arrives_s.max(last_s + through_nodes_s(args, bytes.1));
            site.arrives_s = last_s;
        }
        (sites, rule)
    }

    fn transfers_s(&self) -> f64 {
        self.arrives_s - self.training_s
    }

    fn stop_after(&mut self, allowed_s: f64) {
        let cut_s = (self.training_s - allowed_s).max(0.0);
        for time in [&mut self.training_s, &mut self.trained_s, &mut self.arrives_s] {
            *time -= cut_s;
        }
    }

    fn draw(args: &Args, ring_index: usize, (down_bytes, up_bytes): (f64, f64), rng: &mut StdRng) -> Self {
        let link = args.links.choose_weighted(rng, |link| link.sites);
        let Link { up_mbit, down_mbit, rtt_ms, .. } = *link.expect("there is a link with a positive weight");
        let all_downloads_s = through_nodes_s(args, down_bytes * f64::from(args.invite));
        let download_s = transfer_s(down_bytes, down_mbit).max(all_downloads_s);
        let upload_s = transfer_s(up_bytes, up_mbit) + ROUND_TRIPS * rtt_ms / 1e3;

        // Both are lognormal. `size` and `slowness` are in standard deviations.
        let (size, own): (f64, f64) = (rng.sample(StandardNormal), rng.sample(StandardNormal));
        let correlation = args.samples_correlation;
        let slowness = correlation * size + (1.0 - correlation * correlation).sqrt() * own;
        let samples = f64::from(args.typical_site.typical_samples) * (args.samples_sigma * size).exp();
        let whole_training_s = args.training_s * (args.p99_over_median.ln() / Z_99 * slowness).exp();

        Self {
            ring_index,
            records: (samples as u32).clamp(1, args.max_samples.unwrap_or(u32::MAX)),
            whole_training_s,
            training_s: whole_training_s,
            trained_s: download_s + whole_training_s,
            arrives_s: download_s + whole_training_s + upload_s,
        }
    }
}

pub fn transfer_s(bytes: f64, mbit: f64) -> f64 {
    bytes * 8.0 / (mbit * 1e6)
}

fn through_nodes_s(args: &Args, bytes: f64) -> f64 {
    transfer_s(bytes, args.node_mbit * f64::from(args.nodes))
}

/// A drawn time can be absurdly long, which must not overflow a clock.
pub fn seconds(seconds: f64) -> Duration {
    Duration::from_secs_f64(seconds.min(1e12))
}
