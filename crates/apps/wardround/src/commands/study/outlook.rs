//! Whether a study really goes on after an order that should let it, and what it waits for if not.

use anyhow::{Context, Result};
use serde_json::{Value, json};
use wardround_protocol::Status;

use crate::commands::status;
use crate::session::StudySession;

pub struct Outlook(Status);

impl Outlook {
    /// Asks through a majority, since a node that lags would tell of the study as it was before the order.
    pub async fn ask(session: &StudySession) -> Result<Self> {
        let ask = async { anyhow::Ok(session.open().await?.1.through_a_majority().status().await?) };
        let unknown =
            "that was done, but no node could say whether the study goes on; see `wardround status`";
        ask.await.map(Self).context(unknown)
    }

    /// What keeps the study from going on, as the end of a sentence that has got as far as "but".
    pub fn obstacle(&self) -> Option<String> {
        if self.0.finished {
            return Some(
                "the study has finished. It goes on only after `wardround study amend` or `study revise`."
                    .into(),
            );
        }
        Some(format!("no round starts yet. The study is {}", status::standstill(&self.0)?))
    }

    /// Adds the same to a command's JSON object.
    pub fn beside(&self, mut result: Value) -> Value {
        result["finished"] = json!(self.0.finished);
        result["waits"] = json!(status::standstill(&self.0).filter(|_| !self.0.finished));
        if self.0.spoiled_wait().is_some() {
            result["spoiled"] = json!(self.0.spoiled);
        }
        result
    }
}
