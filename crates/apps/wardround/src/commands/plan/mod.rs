//! `wardround plan`: what a study's numbers imply, before anyone runs it.

mod forecast;
mod machines;
mod noise;
mod sites;
mod sizes;

use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use wardround_disclosure::{Form, Rule};
use wardround_model::{DType, Layout, Optimizer, OptimizerSettings, Tensor};
use wardround_plan::{ClipNorm, DEFAULT_PRECISION, PRECISIONS};
use wardround_program::output::Output;
use wardround_protocol::privacy::StudySize;
use wardround_protocol::{
    DEFAULT_INCLUSION, MAX_COLLUDERS, MAX_INVITED, check_file_sizes, read_clip_norm, usual_colluders,
};

use self::forecast::Forecast;
use self::machines::Machines;
use self::noise::{NoiseArgs, NoisePlan};
use self::sizes::Sizes;
use crate::plain_words::weight_cap::{HeaviestSite, TypicalSite};

#[derive(Clone, clap::Args)]
pub struct Args {
    /// Sites on the roster [default: a third more than are invited]
    #[arg(long)]
    sites: Option<u32>,
    /// Sites invited to each round
    #[arg(long, default_value_t = 300)]
    invite: u32,
    /// The fewest updates that make a version
    #[arg(long, default_value_t = 200)]
    quorum: u32,
    /// Sites that may side with a lying coordinator [default: as in study.toml]
    #[arg(long)]
    colluders: Option<u32>,
    /// The cap on a site's weight, as in study.toml
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    max_samples: Option<u32>,
    #[command(flatten)]
    typical_site: TypicalSite,
    /// How much the sites' samples differ: the standard deviation of their logarithm
    #[arg(long, default_value_t = 1.1)]
    samples_sigma: f64,
    /// From 0 to 1: how strongly the sites with more samples are the slower ones
    #[arg(long, default_value_t = 0.3)]
    samples_correlation: f64,
    /// The model's size
    #[arg(long, default_value_t = 20_000_000)]
    parameters: u64,
    /// The bytes of one parameter in the model's file, such as 2 for bfloat16
    #[arg(long, default_value_t = 4, value_name = "N", value_parser = clap::value_parser!(u64).range(1..=8))]
    parameter_bytes: u64,
    /// The server's optimizer, as in study.toml: FedAvg, FedAvgM, FedAdam or FedYogi
    #[arg(long, default_value = "FedAvg", value_name = "NAME", value_parser = parse_optimizer)]
    optimizer: Optimizer,
    /// As in study.toml: outliers, median, none or a number
    #[arg(long, default_value = "outliers", value_parser = parse_clip_norm)]
    clip_norm: ClipNorm,
    /// As in study.toml: the relative error of each tensor's step. A larger one makes uploads and downloads smaller
    #[arg(long, default_value_t = DEFAULT_PRECISION)]
    precision: f64,
    /// The median site's training time
    #[arg(long, default_value_t = 600.0)]
    training_s: f64,
    /// How many times longer the 99th percentile takes
    #[arg(long, default_value_t = 20.0)]
    p99_over_median: f64,
    /// Trainers stop when `task.should_stop` says so
    #[arg(long)]
    time_boxed: bool,
    /// As in study.toml: how many percent longer a round may take for 1% more records; 0 closes at the quorum
    #[arg(long, default_value_t = DEFAULT_INCLUSION)]
    inclusion: f64,
    /// A kind of link, and how many sites have it for each that has another kind; repeat it for each kind
    #[arg(long = "link", value_name = "SITES:UP_MBIT:DOWN_MBIT:RTT_MS", default_value = "1:100:100:40")]
    links: Vec<Link>,
    /// The share of invited sites that vanish between dealing and uploading
    #[arg(long, default_value_t = 0.1)]
    dropouts: f64,
    /// Count whoever delivers and not whole teams, as with accepted_risks = ["changing_sites"]
    #[arg(long)]
    changing_sites: bool,
    /// The coordinator's replicas. The estimate leaves aggregators out
    #[arg(long, default_value_t = 3)]
    nodes: u32,
    /// Each node's link
    #[arg(long, default_value_t = 10_000.0)]
    node_mbit: f64,
    /// Each node's cores
    #[arg(long, default_value_t = 8)]
    node_cores: u32,
    #[command(flatten)]
    noise: NoiseArgs,
}

#[derive(Clone, Copy)]
struct Link {
    sites: f64,
    up_mbit: f64,
    down_mbit: f64,
    rtt_ms: f64,
}

#[derive(Serialize)]
struct Plan {
    #[serde(flatten)]
    forecast: Forecast,
    #[serde(flatten)]
    machines: Machines,
    #[serde(flatten)]
    heaviest: Option<HeaviestSite>,
    #[serde(flatten)]
    noise: NoisePlan,
}

pub fn run(args: &Args, output: Output) -> Result<()> {
    args.check()?;
    let heaviest = args.max_samples.map(|cap| args.typical_site.beside_the_heaviest(cap, args.quorum));
    heaviest.iter().for_each(HeaviestSite::warn_if_it_carries_most);
    let sizes = Sizes::of(args)?;
    let (forecast, machines) = (Forecast::of(args, &sizes), Machines::of(args, &sizes));
    let size = StudySize {
        values: args.parameters,
        versions: 0,
        invite: args.invite,
        honest_sites: args.quorum - args.colluders(),
        max_samples: args.max_samples.unwrap_or(0),
    };
    let noise = args.noise.plan(size, args.sites(), (forecast.counted.round() as u32).max(args.quorum))?;
    let plan = Plan { forecast, machines, heaviest, noise };
    output.print(&plan, describe(&plan))
}

impl Args {
    fn colluders(&self) -> u32 {
        self.colluders.unwrap_or(usual_colluders(self.invite, self.quorum))
    }

    fn sites(&self) -> u32 {
        self.sites.unwrap_or(self.invite + self.invite / 3)
    }

    /// Without `--sites`, a study that needs all whom it invites, or invites at most five, is taken to have no others.
    fn form(&self) -> Form {
        let rule = Rule { least_quorum: self.quorum, ..Rule::default() };
        let has_teams = !self.changing_sites && !self.noise.is_asked_for();
        Form::of(has_teams.then_some(&rule), self.sites.unwrap_or(self.invite) as usize)
    }

    fn model_bytes(&self) -> u64 {
        self.parameters.saturating_mul(self.parameter_bytes)
    }

    /// The model as one tensor. Only a float64 one differs from the others in its uploads and its optimizer's state.
    fn layout(&self) -> Layout {
        let dtype = if self.parameter_bytes == 8 { DType::F64 } else { DType::F32 };
        Layout::new(vec![Tensor::new("all", [self.parameters as usize], dtype)])
    }

    /// The share of a round's invited sites that were invited to the round before, since invitations go by turns.
    fn invited_twice_running(&self) -> f64 {
        let sites_per_place = self.sites.map_or(4.0 / 3.0, |sites| f64::from(sites) / f64::from(self.invite));
        (2.0 - sites_per_place).max(0.0)
    }

    fn check(&self) -> Result<()> {
        let colluders = self.colluders();
        ensure!(
            self.invite <= MAX_INVITED,
            "--invite is above {MAX_INVITED}; invite fewer sites to each round"
        );
        ensure!(
            self.sites.is_none_or(|sites| sites >= self.invite),
            "--invite is more than --sites; invite fewer"
        );
        ensure!(self.quorum <= self.invite, "--quorum is more than --invite; invite more sites");
        ensure!((1..=MAX_COLLUDERS).contains(&colluders), "--colluders must be from 1 to {MAX_COLLUDERS}");
        ensure!(self.quorum >= colluders + 2, "--quorum must be at least --colluders + 2");
        ensure!((0.0..=1.0).contains(&self.dropouts), "--dropouts is a share, from 0 to 1");
        ensure!((0.0..=1e7).contains(&self.training_s), "--training-s must be from 0 to 10,000,000");
        ensure!((0.0..=1000.0).contains(&self.inclusion), "--inclusion must be from 0 to 1000");
        ensure!((0.0..=10.0).contains(&self.samples_sigma), "--samples-sigma must be from 0 to 10");
        ensure!((0.0..=1.0).contains(&self.samples_correlation), "--samples-correlation must be from 0 to 1");
        ensure!(PRECISIONS.contains(&self.precision), "--precision must be from 0.00001 to 0.3");
        ensure!(self.p99_over_median >= 1.0, "--p99-over-median must be at least 1");
        ensure!(self.nodes > 0 && self.node_cores > 0 && self.node_mbit > 0.0, "nodes need cores and a link");
        check_file_sizes(self.model_bytes(), &self.layout()).with_context(|| {
            format!("such a study cannot be signed, with --parameter-bytes {}", self.parameter_bytes)
        })
    }
}

impl FromStr for Link {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let numbers: Option<Vec<f64>> = text.split(':').map(|part| part.parse().ok()).collect();
        let link = match numbers.as_deref() {
            Some(&[sites, up_mbit, down_mbit, rtt_ms]) => Some(Self { sites, up_mbit, down_mbit, rtt_ms }),
            _ => None,
        };
        let is_sound = |link: &Self| {
            link.sites > 0.0 && link.up_mbit > 0.0 && link.down_mbit > 0.0 && link.rtt_ms >= 0.0
        };
        link.filter(is_sound).context("give four positive numbers, such as 100:2:10:120")
    }
}

fn parse_optimizer(name: &str) -> Result<Optimizer> {
    Ok(OptimizerSettings { name: Some(name.into()), ..OptimizerSettings::default() }.validate()?)
}

fn parse_clip_norm(text: &str) -> Result<ClipNorm> {
    Ok(read_clip_norm(&text.parse::<f64>().map_or_else(|_| text.into(), Into::into))?)
}

fn describe(Plan { forecast, machines, heaviest, noise }: &Plan) -> String {
    let Forecast { colluders, neighbours, holders, threshold, counted, round_s, versions_per_hour, .. } =
        forecast;
    let Forecast { site_up_mb, site_down_mb, coordinator_in_gb, coordinator_out_gb, abort_chance, .. } =
        forecast;
    let (records, training) = (100.0 * forecast.records_counted, 100.0 * forecast.training_kept);
    let aborts = match abort_chance {
        0.0 => format!("none in {} trials", forecast::TRIALS),
        chance => format!("{:.1}% of rounds", 100.0 * chance),
    };
    let outage_loss = match forecast.outage_loss_chance {
        ..1e-6 => "under 1 such round in a million".into(),
        chance @ ..0.1 => format!("1 such round in {:.0}", 1.0 / chance),
        chance => format!("{:.0}% of such rounds", 100.0 * chance),
    };
    let teams = match (forecast.teams, 100.0 * forecast.missed_quorum_chance) {
        (None, percent) => {
            format!("of one site each; the dropouts leave {percent:.1}% of rounds short of the quorum")
        }
        (Some(1), percent) => {
            format!("one, of all sites; {percent:.1}% of rounds wait for a dropout or are repeated")
        }
        (Some(teams), percent) => format!(
            "{teams} in a round, each counted whole; the dropouts leave {percent:.1}% of rounds short of the quorum"
        ),
    };
    let share =
        heaviest.as_ref().map_or("unknown; give --max-samples".into(), HeaviestSite::describe_with_cap);
    format!(
        "privacy      holds against the coordinator and any {colluders} site(s)\n\
         one site     {share}\n\
         teams        {teams}\n\
         masks        {neighbours} neighbours for each site\n\
         shares       {holders} holders, of which {threshold} must answer\n\
         a round      {round_s:.1} s, with {counted:.0} sites counted\n\
         records      {records:.0}% of those at the sites that do not drop out are counted\n\
         training     {training:.0}% of what those sites could do within the time box is kept\n\
         versions     {versions_per_hour:.1} an hour\n\
         aborts       {aborts}\n\
         an outage    of a third of the sites, beside the dropouts, leaves too few holders in {outage_loss}\n\
         a site       {site_up_mb:.1} MB up and {site_down_mb:.1} MB down for each round\n\
         uploads      a version whose step has changed much in size is sent twice, which adds about a twentieth on average\n\
         coordinator  {coordinator_in_gb:.2} GB in and {coordinator_out_gb:.2} GB out for each round\n\
         {}\n{}",
        machines.describe(),
        noise.describe()
    )
}
