//! `wardround metrics`: a study's history, with the pooled metrics of each saved version.

use std::collections::BTreeMap;
use std::fmt;

use anyhow::{Result, ensure};
use serde::Serialize;
use serde_json::{Value, json};
use wardround_audit::Logged;
use wardround_identity::Name;
use wardround_model::{Figure, Metrics, Provenance, short_figure};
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
    rows.iter().try_for_each(|row| output.print(row, row))
}

/// One saved version. It is a line of this command's output, and of the history that `dev` writes.
#[derive(Serialize)]
pub struct Row {
    study: Name,
    version: u64,
    round: u64,
    /// The time from the study's start to the saving of this version.
    seconds: f64,
    /// How many sites' updates were counted, and how many of those were scaled down.
    sites: usize,
    clipped_sites: u32,
    /// This and all below are about the model that the round started from, which is the version before the row's.
    loss: Option<f64>,
    auroc: Option<f64>,
    auprc: Option<f64>,
    records: Option<u64>,
    provenance: Option<Provenance>,
    #[serde(flatten)]
    named: Named,
}

impl Row {
    /// `None` unless the event is the saving of a version.
    pub fn of(study: &Name, seconds: f64, event: &Event) -> Option<Self> {
        let &Event::Saved { round, version, ref sites, clipped_sites, ref metrics, .. } = event else {
            return None;
        };
        let metrics = metrics.as_ref();
        Some(Self {
            study: study.clone(),
            version,
            round,
            seconds,
            sites: sites.len(),
            clipped_sites,
            loss: metrics.and_then(Metrics::loss),
            auroc: metrics.and_then(Metrics::auroc),
            auprc: metrics.and_then(Metrics::auprc),
            records: metrics.map(|metrics| metrics.records).filter(|&records| records > 0),
            provenance: metrics.and_then(|metrics| metrics.provenance.clone()),
            named: Named(metrics.map(|metrics| metrics.named.clone()).unwrap_or_default()),
        })
    }
}

impl fmt::Display for Row {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { study, version, seconds, sites, clipped_sites, .. } = self;
        write!(f, "{study}: version {version:<3} {seconds:>6.1} s  {sites} sites")?;
        let provenance = self.provenance.as_ref();
        for (name, score) in [("loss", self.loss), ("AUROC", self.auroc), ("AUPRC", self.auprc)] {
            if let Some(text) = describe_score(name, score, provenance) {
                write!(f, "  {text}")?;
            }
        }
        let is_long = |figure: &Option<Figure>| matches!(figure, Some(Figure::Feature { .. }));
        for (name, figure) in self.named.0.iter().filter(|(_, figure)| !is_long(figure)) {
            write!(f, "  {}", describe(name, figure.as_ref(), provenance))?;
        }
        if *clipped_sites > 0 {
            write!(f, "  ({clipped_sites} clipped)")?;
        }
        for (name, figure) in self.named.0.iter().filter(|(_, figure)| is_long(figure)) {
            write!(f, "\n  {}", describe(name, figure.as_ref(), provenance))?;
        }
        Ok(())
    }
}

/// A named metric and its figure, for people.
pub fn describe(name: &str, figure: Option<&Figure>, provenance: Option<&Provenance>) -> String {
    match figure {
        Some(figure) => format!("{name} {figure}{}", missing_sites(name, provenance)),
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
