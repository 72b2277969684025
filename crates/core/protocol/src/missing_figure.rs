//! A figure on which a study depends, and which its rounds do not bring.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The table of the study file that waits for a figure.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MissingFigure {
    /// Too few sites had this metric to vote, in so many rounds in a row.
    Best { metric: String, rounds: u32 },
    /// The last round had none of these metrics from all of its sites.
    Target { metrics: Vec<String> },
}

impl fmt::Display for MissingFigure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Best { metric, rounds } => write!(
                f,
                "[best] needs `{}`, and too few sites have had it in the last {rounds} round(s), which therefore chose \
                 no version. Have the trainers send it",
                metric.escape_debug()
            )?,
            Self::Target { metrics } => write!(
                f,
                "[target] needs `{}` from every site, and the last round lacked or withheld it, so its version could not \
                 reach the target. Have the trainers send it",
                metrics.join("` or `")
            )?,
        }
        f.write_str(" with task.evaluate or task.report. An adapter names the metrics that it leaves out in each site's log")
    }
}
