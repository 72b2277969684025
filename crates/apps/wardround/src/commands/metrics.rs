//! `wardround metrics`: a study's history, with the pooled metrics of each saved version.

use std::collections::BTreeMap;
use std::fmt;

use anyhow::{Result, ensure};
use serde::Serialize;
use serde_json::{Value, json};
use wardround_audit::Logged;
use wardround_identity::Name;
use wardround_model::{Figure, Provenance, SiteMetrics, short_figure};
use wardround_program::output::Output;
use wardround_protocol::Event;

use crate::commands::audit;
use crate::session::StudySession;

#[derive(clap::Args)]
#[command(
    after_help = "With --json it prints a line for each version, which `python -m wardround.export` turns into CSV, TensorBoard or MLflow."
)]
pub struct Args {
    #[command(flatten)]
    session: StudySession,
}

pub async fn run(Args { session }: Args, output: Output) -> Result<()> {
    let (study, client) = session.open().await?;
    audit::settle(&client).await?;
    let (mut started, mut rows) = (None, Vec::new());
    let mut read = |line: &[u8]| {
        let Logged::Line(line) = Logged::read(line)? else { return Ok(()) };
        if line.study.as_ref() == Some(&study) {
            let started = *started.get_or_insert(line.at);
            rows.extend(Row::of(&study, line.at.since(started).as_secs_f64(), &line.event));
        }
        Ok(())
    };
    audit::each_line(&client, true, &mut read).await?;
    ensure!(
        started.is_some(),
        "this kit belongs to no study called {study}; `wardround study list` shows its studies"
    );
    if let Some(newest) = rows.iter().rev().find_map(|row| row.version) {
        session.session.remember_version(&study, newest)?;
    }
    rows.iter().try_for_each(|row| output.print(row, row))
}

/// One saved version, or the round that scored the last. It is a line of this command's output, and of the history that
/// `dev` writes.
#[derive(Serialize)]
pub struct Row {
    study: Name,
    /// The version that the round saved. A scoring round saves none.
    version: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    scored_version: Option<u64>,
    round: u64,
    /// The time from the study's start to the end of this round.
    seconds: f64,
    /// How many sites' updates were counted, and how many of those were scaled down.
    sites: usize,
    clipped_sites: u32,
    /// How many of them blurred a tensor, if any did.
    #[serde(skip_serializing_if = "Option::is_none")]
    blurred_sites: Option<u32>,
    /// This and `by_site` are about the model that the round started from, which is the version before the row's.
    #[serde(flatten)]
    pooled: Figures,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    by_site: BTreeMap<String, Figures>,
}

/// The pooled figures of a round, or one site's own. As text, each begins with two spaces.
#[derive(Serialize)]
pub struct Figures {
    loss: Option<f64>,
    auroc: Option<f64>,
    auprc: Option<f64>,
    records: Option<u64>,
    provenance: Option<Provenance>,
    #[serde(flatten)]
    named: Named,
}

impl Row {
    /// `None` unless the event is the saving or the scoring of a version.
    pub fn of(study: &Name, seconds: f64, event: &Event) -> Option<Self> {
        let (round, version, scored_version, sites, clipped_sites, metrics) = match *event {
            Event::Saved { round, version, ref sites, clipped_sites, ref metrics, .. } => {
                (round, Some(version), None, sites.len(), clipped_sites, metrics)
            }
            Event::Scored { round, version, ref sites, ref metrics } => {
                (round, None, Some(version), sites.len(), 0, metrics)
            }
            _ => return None,
        };
        let mut metrics = metrics.clone().unwrap_or_default();
        let by_site =
            std::mem::take(&mut metrics.by_site).into_iter().map(|(site, own)| (site, own.into())).collect();
        let (study, pooled) = (study.clone(), SiteMetrics::from(metrics).into());
        let blurred_sites =
            if let Event::Saved { blurred_sites, .. } = *event { blurred_sites } else { None };
        Some(Self {
            study,
            version,
            scored_version,
            round,
            seconds,
            sites,
            clipped_sites,
            blurred_sites,
            pooled,
            by_site,
        })
    }
}

impl From<SiteMetrics> for Figures {
    fn from(SiteMetrics { records, loss, auroc, auprc, named, provenance }: SiteMetrics) -> Self {
        Self {
            loss,
            auroc,
            auprc,
            records: (records > 0).then_some(records),
            provenance,
            named: Named(named),
        }
    }
}

impl fmt::Display for Row {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { study, seconds, sites, clipped_sites, pooled, .. } = self;
        let what = if self.version.is_some() { "version" } else { "scored version" };
        let version = self.version.or(self.scored_version).unwrap_or_default();
        write!(f, "{study}: {what} {version:<3} {seconds:>6.1} s  {sites} sites")?;
        if *clipped_sites > 0 {
            write!(f, "  ({clipped_sites} clipped)")?;
        }
        if let Some(blurred_sites) = self.blurred_sites {
            write!(f, "  ({blurred_sites} blurred)")?;
        }
        if self.version.is_some() && !(pooled.to_string().is_empty() && self.by_site.is_empty()) {
            write!(f, "  version {} had:", version.saturating_sub(1))?;
        }
        pooled.write_numbers(f)?;
        pooled.write_features(f)?;
        self.by_site.iter().try_for_each(|(site, own)| write!(f, "\n  {site} alone:{own}"))
    }
}

impl Figures {
    fn write_numbers(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let provenance = self.provenance.as_ref();
        let scores = [("loss", self.loss), ("AUROC", self.auroc), ("AUPRC", self.auprc)];
        let scores = scores.into_iter().filter_map(|(name, score)| {
            // A loss is printed with four decimals, which its rounding at the sites does not reach.
            let error = provenance.and_then(|it| it.errors.get("loss")).filter(|&&it| it > 1e-6);
            let error = score.and(error).filter(|_| name == "loss").map(|_| margin("loss", "", provenance));
            Some(describe_score(name, score, provenance)? + &error.unwrap_or_default())
        });
        scores.chain(self.describe_named(false)).try_for_each(|text| write!(f, "  {text}"))
    }

    /// A feature is long, so each has a line of its own.
    fn write_features(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.describe_named(true).try_for_each(|text| write!(f, "\n  {text}"))
    }

    fn describe_named(&self, features: bool) -> impl Iterator<Item = String> {
        let chosen =
            self.named.0.iter().filter(move |(_, it)| matches!(it, Some(Figure::Feature { .. })) == features);
        chosen.map(|(name, figure)| describe(name, figure.as_ref(), self.provenance.as_ref()))
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.write_numbers(f)?;
        self.write_features(f)
    }
}

/// A named metric and its figure, for people.
pub fn describe(name: &str, figure: Option<&Figure>, provenance: Option<&Provenance>) -> String {
    match figure {
        Some(figure) => {
            let error = match figure {
                Figure::Histogram { counts, .. } if counts.len() > Figure::MOST_COUNTS_SHOWN => {
                    margin(&format!("{name}:records"), " records", provenance)
                }
                Figure::Histogram { .. } => margin(name, " each", provenance),
                _ => margin(name, "", provenance),
            };
            format!("{name} {figure}{error}{}", missing_sites(name, provenance))
        }
        None if is_hidden(name, provenance) => format!("{name} {HIDDEN}"),
        None => format!("{name} withheld (too few sites reported it)"),
    }
}

/// The loss, the AUROC or the AUPRC, for people. `None` if the sites' sum has nothing about it.
pub fn describe_score(label: &str, score: Option<f64>, provenance: Option<&Provenance>) -> Option<String> {
    let name = label.to_lowercase();
    let Some(score) = score else {
        if is_hidden(&name, provenance) {
            return Some(format!("{label} {HIDDEN}"));
        }
        let is_too_coarse = provenance?.errors.contains_key(&name);
        return is_too_coarse.then(|| format!("{label} withheld (the scores lie too close together)"));
    };
    let is_plain = score == 0.0 || (0.01..1e6).contains(&score.abs());
    let number = if is_plain { format!("{score:.4}") } else { short_figure(score) };
    Some(format!("{label} {number}{}", missing_sites(&name, provenance)))
}

/// The most by which a figure is off, or nothing if it is exact.
pub fn margin(name: &str, unit: &str, provenance: Option<&Provenance>) -> String {
    let error = provenance.and_then(|it| it.errors.get(name));
    // `short_figure` has four decimals from 0.01 on, and rounds to the nearest.
    let rounded_up = |error: f64| if error < 0.01 { error * 1.0005 } else { (error * 1e4).ceil() / 1e4 };
    error.map_or(String::new(), |&error| format!(" ± {}{unit}", short_figure(rounded_up(error))))
}

const HIDDEN: &str = "withheld (it could reveal a few records or one site)";

fn is_hidden(name: &str, provenance: Option<&Provenance>) -> bool {
    provenance.is_some_and(|it| it.hidden.contains(name))
}

/// Nothing for a figure that has every counted site.
fn missing_sites(name: &str, provenance: Option<&Provenance>) -> String {
    let words = provenance.and_then(|Provenance { sites, counted_sites, .. }| {
        let sites = sites.get(name).filter(|&sites| sites < counted_sites)?;
        Some(format!(" (only {sites} of {counted_sites} sites)"))
    });
    words.unwrap_or_default()
}

/// A row's named metrics. In JSON a sum or a mean is a plain number, and a histogram is an array of its shape.
struct Named(BTreeMap<String, Option<Figure>>);

impl Serialize for Named {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.0.iter().map(|(name, figure)| (name, figure.as_ref().map(plain))))
    }
}

fn plain(figure: &Figure) -> Value {
    match figure {
        Figure::Sum { value } | Figure::Mean { value, .. } => json!(value),
        Figure::Histogram { shape, counts } => {
            let cells = Vec::from_iter(counts.iter().map(|count| json!(count)));
            let nest = |cells: Vec<Value>, &side: &u32| {
                cells.chunks(side.max(1) as usize).map(Value::from).collect()
            };
            shape.iter().skip(1).rev().fold(cells, nest).into()
        }
        Figure::Feature { count, mean, variance, histogram } => {
            json!({ "count": count, "mean": mean, "variance": variance, "histogram": histogram })
        }
    }
}
