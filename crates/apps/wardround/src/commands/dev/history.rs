//! What a trial prints and records of each saved version.

use std::fmt;

use serde::Serialize;
use wardround_identity::Name;
use wardround_model::Metrics;

/// One line of `NAME.history.jsonl`.
#[derive(Serialize)]
pub struct Row {
    pub study: Name,
    pub version: u64,
    pub round: u64,
    /// Since the study started.
    pub seconds: f64,
    /// How many sites' updates were counted, and how many of those were scaled down.
    pub sites: usize,
    pub clipped_sites: u32,
    #[serde(flatten)]
    pub scores: Scores,
}

/// The sites' evaluation of the model that the round started from, which is the version before the row's.
#[derive(Default, Serialize)]
pub struct Scores {
    loss: Option<f64>,
    auroc: Option<f64>,
    auprc: Option<f64>,
    records: Option<u64>,
}

impl From<Metrics> for Scores {
    fn from(metrics: Metrics) -> Self {
        Self {
            loss: metrics.loss_millionths.map(|loss| loss as f64 / 1e6),
            auroc: metrics.auroc_millionths.map(|auroc| f64::from(auroc) / 1e6),
            auprc: metrics.auprc_millionths.map(|auprc| f64::from(auprc) / 1e6),
            records: Some(metrics.records),
        }
    }
}

impl fmt::Display for Row {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { study, version, seconds, sites, clipped_sites, scores, .. } = self;
        write!(f, "{study}: version {version:<3} {seconds:>6.1} s  {sites} sites")?;
        for (name, score) in [("loss", scores.loss), ("AUROC", scores.auroc), ("AUPRC", scores.auprc)] {
            if let Some(score) = score {
                write!(f, "  {name} {score:.4}")?;
            }
        }
        if *clipped_sites > 0 {
            write!(f, "  ({clipped_sites} clipped)")?;
        }
        Ok(())
    }
}
