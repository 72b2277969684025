//! Plays many rounds on paper, with the protocol's real ring, threshold and closing rule. `journal/earlier-figures.md` compares
//! it with the simulator.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use serde::Serialize;
use wardround_disclosure::{Form, Turnout};
use wardround_ledger::{AtWork, ClosingRule, Tally};

use wardround_protocol::{Work, wanted_holders};
use wardround_secagg::{Ring, chance_of_too_few_holders, threshold};

use super::Args;
use super::sites::{Site, seconds, transfer_s};
use super::sizes::Sizes;

pub const TRIALS: usize = 2_000;

/// One core, with room to spare on the processors that we have measured.
const MASKING_BYTES_PER_S: f64 = 10e9;
/// Checking a sum against its commitments, on one core.
const SUM_CHECK_S_PER_VALUE: f64 = 8e-9;
const DISK_BYTES_PER_S: f64 = 0.4e9;
/// Checking signatures and shares between the seal and the save.
const CHECKING_S_PER_SITE: f64 = 1e-3;
/// The seal, the confirmation, the endorsement and the release.
const FINISHING_ROUND_TRIPS: f64 = 2.0;

#[derive(Serialize)]
pub struct Forecast {
    pub colluders: u32,
    pub neighbours: u32,
    pub holders: u32,
    pub threshold: u32,
    /// How many a round invites, unless they are teams of one.
    pub teams: Option<usize>,
    pub missed_quorum_chance: f64,
    /// Means over the rounds that save.
    pub counted: f64,
    pub round_s: f64,
    /// The counted sites' share of the records at the invited sites that do not drop out.
    pub records_counted: f64,
    /// What the counted sites trained, over what those sites could have trained. Both count only up to the time box.
    pub training_kept: f64,
    /// An aborted round counts as taking as long as one that saves.
    pub versions_per_hour: f64,
    pub abort_chance: f64,
    /// The chance that too few holders are left if a third of the sites vanish, on top of the dropouts.
    pub outage_loss_chance: f64,
    pub site_first_up_mb: f64,
    /// From the third version on, if the steps keep their size.
    pub site_up_mb: f64,
    pub site_down_mb: f64,
    pub coordinator_in_gb: f64,
    pub coordinator_out_gb: f64,
}

struct Model<'a> {
    args: &'a Args,
    ring: Ring,
    team_sizes: Vec<usize>,
    holders: u32,
    threshold: u32,
    up_bytes: f64,
    down_bytes: f64,
}

struct Saved {
    counted: usize,
    seconds: f64,
    records_counted: f64,
    training_kept: f64,
}

impl Forecast {
    pub fn of(args: &Args, sizes: &Sizes) -> Self {
        let (model, mut rng) = (Model::new(args, sizes), StdRng::seed_from_u64(0));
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
            teams: (args.form() != Form::TeamsOfOne).then_some(model.team_sizes.len()),
            missed_quorum_chance: Turnout::of(
                model.team_sizes.iter().copied(),
                args.invite as usize,
                args.dropouts,
            )
            .chance_below(args.quorum as usize),
            counted,
            round_s,
            records_counted: mean(|round| round.records_counted),
            training_kept: mean(|round| round.training_kept),
            versions_per_hour: if saved.is_empty() { 0.0 } else { 3600.0 * (1.0 - abort_chance) / round_s },
            abort_chance,
            outage_loss_chance: chance_of_too_few_holders(
                args.invite,
                model.holders,
                args.colluders(),
                args.dropouts,
            ),
            site_first_up_mb: sizes.upload / 1e6,
            site_up_mb: model.up_bytes / 1e6,
            site_down_mb: model.down_bytes / 1e6,
            coordinator_in_gb: counted * model.up_bytes / 1e9,
            coordinator_out_gb: f64::from(args.invite) * model.down_bytes / 1e9,
        }
    }
}

impl<'a> Model<'a> {
    fn new(args: &'a Args, sizes: &Sizes) -> Self {
        let (colluders, holders) = (args.colluders(), wanted_holders(args.invite, args.colluders()));
        let model_bytes = args.model_bytes() as f64;
        let ring = Ring::for_cohort(args.invite, args.quorum, colluders);
        Self {
            args,
            ring,
            team_sizes: args.form().sizes(args.invite as usize),
            holders,
            threshold: threshold(holders, colluders),
            up_bytes: sizes.upload,
            down_bytes: model_bytes - (model_bytes - sizes.step) * args.invited_twice_running(),
        }
    }

    /// `None` if it aborts. Places on the ring are in the order of the draws, which is random.
    fn round(&self, rng: &mut StdRng) -> Option<Saved> {
        let Args { invite, dropouts, training_s, .. } = *self.args;
        let live: Vec<_> = (0..invite as usize).filter(|_| !rng.random_bool(dropouts)).collect();
        let mut holder_indices: Vec<_> = (0..invite as usize).map(|site| site < live.len()).collect();
        holder_indices.shuffle(rng);
        if holder_indices[..self.holders as usize].iter().filter(|&&answers| answers).count()
            < self.threshold as usize
        {
            return None;
        }
        let (sites, rule) = Site::draw_all(self.args, &live, (self.down_bytes, self.up_bytes), rng);
        let sum = |sites: &[Site], figure: &dyn Fn(&Site) -> f64| sites.iter().map(figure).sum::<f64>();
        let records = |site: &Site| f64::from(site.records);
        let (all_records, possible) =
            (sum(&sites, &records), sum(&sites, &|it| it.whole_training_s.min(training_s)));
        let sites = self.in_whole_teams(sites, rng);
        let (counted, closed_s) = Self::close(&rule, &sites, self.fewest_to_seal(&sites)?);
        let kept = sum(&sites[..counted], &|site| site.training_s.min(training_s));
        Some(Saved {
            counted,
            seconds: closed_s + self.finishing_s(counted),
            records_counted: sum(&sites[..counted], &records) / all_records,
            training_kept: if possible > 0.0 { kept / possible } else { 1.0 },
        })
    }

    /// The sites whose mates are all there, each as late as the slowest of its team, in order of arrival.
    fn in_whole_teams(&self, mut sites: Vec<Site>, rng: &mut StdRng) -> Vec<Site> {
        if self.args.form() == Form::TeamsOfOne {
            return sites;
        }
        // Teams are cut in order of weight, and a dropout may have any place in that order.
        let mut is_there = Vec::from_iter((0..self.args.invite as usize).map(|place| place < sites.len()));
        is_there.shuffle(rng);
        sites.sort_by_key(|site| site.records);
        let (mut sites, mut is_there, mut whole) = (sites.into_iter(), is_there.into_iter(), Vec::new());
        for &size in &self.team_sizes {
            let team =
                Vec::from_iter(sites.by_ref().take(is_there.by_ref().take(size).filter(|&it| it).count()));
            let latest = |time: fn(&Site) -> f64| team.iter().map(time).fold(0.0, f64::max);
            let (trained_s, arrives_s) = (latest(|site| site.trained_s), latest(|site| site.arrives_s));
            if team.len() == size {
                whole.extend(team.into_iter().map(|site| Site { trained_s, arrives_s, ..site }));
            }
        }
        whole.sort_by(|a, b| a.arrives_s.total_cmp(&b.arrives_s));
        whole
    }

    /// How many of the first arrivals make a quorum that meets the window rule.
    fn fewest_to_seal(&self, sites: &[Site]) -> Option<usize> {
        let mut counted = vec![false; self.args.invite as usize];
        (1..=sites.len()).find(|&count| {
            counted[sites[count - 1].ring_index] = true;
            count >= self.args.quorum as usize && self.ring.window_rule_holds(&counted, self.args.colluders())
        })
    }

    /// How many of the first arrivals the round counts, and the second at which it closes.
    fn close(rule: &ClosingRule, sites: &[Site], fewest: usize) -> (usize, f64) {
        let mut counted = fewest;
        loop {
            let (accepted, owing) = sites.split_at(counted);
            let last_upload_s = accepted[counted - 1].arrives_s;
            let closes_at = |now_s: f64| {
                let at_work = |site: &Site| AtWork {
                    records: site.records,
                    work: if site.trained_s <= now_s { Work::Uploading } else { Work::Training },
                };
                let tally = Tally {
                    quorum_at: seconds(sites[fewest - 1].arrives_s),
                    last_upload_at: seconds(last_upload_s),
                    led_since: Duration::ZERO,
                    records: accepted.iter().map(|site| u64::from(site.records)).sum(),
                    at_work: &Vec::from_iter(owing.iter().map(at_work)),
                };
                rule.closes_at(&tally).as_secs_f64().max(now_s)
            };
            // Sites that finish training during the wait may lengthen it, so the rule is asked again at its end.
            let closes_s = closes_at(closes_at(last_upload_s));
            match owing.partition_point(|site| site.arrives_s <= closes_s) {
                0 => return (counted, closes_s),
                // Each arrival renews the wait. Taking them together keeps the forecast quick for 10,000 sites.
                more => counted += more,
            }
        }
    }

    fn finishing_s(&self, counted: usize) -> f64 {
        let Args { invite, ref links, node_mbit, node_cores, .. } = *self.args;
        let (counted, invited) = (counted as f64, f64::from(invite));
        let masks = counted + (invited - counted) * f64::from(self.ring.degree()) * counted / invited;
        let slowest_rtt_s = links.iter().map(|link| link.rtt_ms / 1e3).fold(0.0, f64::max);
        FINISHING_ROUND_TRIPS * slowest_rtt_s
            + CHECKING_S_PER_SITE * invited
            + masks * self.up_bytes / (MASKING_BYTES_PER_S * f64::from(node_cores))
            + SUM_CHECK_S_PER_VALUE * self.args.parameters as f64 / f64::from(node_cores)
            + 2.0 * transfer_s(self.up_bytes, node_mbit)
            + self.up_bytes / DISK_BYTES_PER_S
    }
}

#[cfg(test)]
mod tests {
    use clap::{Args as _, FromArgMatches};

    use super::*;

    fn forecast(flags: &str) -> Forecast {
        in_teams(&format!("--changing-sites {flags}"))
    }

    fn in_teams(flags: &str) -> Forecast {
        let command = Args::augment_args(clap::Command::new("plan").no_binary_name(true));
        let args = Args::from_arg_matches(&command.get_matches_from(flags.split_whitespace())).unwrap();
        Forecast::of(&args, &Sizes::of(&args).unwrap())
    }

    /// The 200th of 270 lognormal draws is the 0.74 quantile: 10 min x 20^(0.64 / 2.33) = 23 min.
    #[test]
    fn the_long_tail_sets_the_round_unless_training_is_boxed() {
        let plain = forecast("");
        assert_eq!((plain.colluders, plain.neighbours, plain.holders, plain.threshold), (15, 48, 232, 124));
        assert!((1e-4..1e-3).contains(&plain.outage_loss_chance));
        assert!((22.0..24.5).contains(&(plain.round_s / 60.0)), "{}", plain.round_s);
        let boxed = forecast("--time-boxed");
        assert!(boxed.round_s < 700.0 && boxed.counted > 265.0, "{} {}", boxed.round_s, boxed.counted);
    }

    #[test]
    fn a_small_model_is_uploaded_with_64_bits_for_each_parameter() {
        let [small, large] = [100_000, 100_001].map(|it| forecast(&format!("--parameters {it}")).site_up_mb);
        assert!((0.8..1.05).contains(&small) && large < 0.55, "{small} {large}");
    }

    /// The example `turning_bits` of the encoding measures these widths.
    #[test]
    fn a_large_model_takes_the_bits_that_its_precision_needs_however_it_is_clipped() {
        for clip_norm in ["outliers", "none", "median", "0.5"] {
            for (precision, up, down) in [(0.001, 17.5, 12.0), (0.1, 11.5, 5.0)] {
                let flags = "--sites 12 --invite 12 --quorum 9 --parameters 8000000";
                let it = forecast(&format!("{flags} --clip-norm {clip_norm} --precision {precision}"));
                let bits = [it.site_first_up_mb, it.site_up_mb, it.site_down_mb];
                let is_near =
                    bits.iter().zip([up, up, down]).all(|(bits, wanted)| (bits - wanted).abs() < 1.0);
                assert!(is_near, "{bits:?} under {clip_norm} at {precision}");
            }
        }
    }

    #[test]
    fn a_few_large_and_slow_hospitals_are_counted_unless_the_round_closes_at_its_quorum() {
        let few = "--invite 16 --quorum 12 --dropouts 0 --p99-over-median 2.5 --samples-correlation 0.9";
        let (waits, closes) = (forecast(few), forecast(&format!("{few} --inclusion 0")));
        assert!(waits.records_counted > 0.9 && closes.records_counted < 0.5 && closes.counted == 12.0);
        assert!(waits.round_s > closes.round_s && waits.training_kept > closes.training_kept);
    }

    /// A team of three is whole with a chance of 0.729, and is as slow as the slowest of three.
    #[test]
    fn teams_leave_a_fifth_of_the_updates_out_and_need_the_time_box() {
        let boxed = in_teams("--quorum 180 --time-boxed");
        assert!((215.0..222.0).contains(&boxed.counted) && boxed.round_s < 700.0, "{}", boxed.counted);
        assert!(in_teams("--quorum 180").round_s > 2.0 * forecast("--quorum 180").round_s);
        let five = in_teams("--invite 5 --quorum 3");
        assert_eq!(
            (five.teams, (100.0 * five.missed_quorum_chance).round(), five.counted),
            (Some(1), 41.0, 5.0)
        );
    }

    /// With a tenth dropping, fewer than 270 of 300 are left 45% of the time.
    #[test]
    fn a_quorum_with_nothing_to_spare_aborts_about_half_the_rounds() {
        assert!((0.4..0.5).contains(&forecast("--quorum 270").abort_chance));
        assert_eq!(forecast("--dropouts 1").versions_per_hour, 0.0);
    }
}
