//! How a new charter stands to the studies that the cluster has already.

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::time::timeout;
use wardround_client::Client;
use wardround_identity::{Approvals, Kit, Name};
use wardround_protocol::{Charter, Charters, Status};

/// Approving a file needs no network, so the cluster gets only this long to answer.
const LONGEST_WAIT: Duration = Duration::from_secs(3);

/// The hospital's studies. There are none if the cluster does not answer.
#[derive(Default)]
pub struct Earlier(Vec<(Charter, Status)>);

impl Earlier {
    pub async fn ask(kit: &Kit) -> Self {
        let client = Client::new(kit).with_timeout(Duration::ZERO);
        let asking = async { tokio::try_join!(client.charters(), client.studies()) };
        let Ok(Ok((charters, statuses))) = timeout(LONGEST_WAIT, asking).await else {
            return Self::default();
        };
        let with_status = |charters: &Charters| {
            let charter = charters.in_force()?.verify(&kit.root).ok()?;
            let status = statuses.iter().find(|it| it.charter == Some(charter.digest()))?;
            Some((charter.clone(), status.clone()))
        };
        Self(charters.iter().filter_map(with_status).collect())
    }

    /// Fails if the cluster would never start this charter. Approving it could only take the place of a running study's approval.
    pub fn check_can_start(&self, new: &Charter) -> Result<()> {
        if self.0.iter().any(|(other, _)| other.digest() == new.digest()) {
            return Ok(());
        }
        for (other, status) in &self.0 {
            ensure!(
                other.name != new.name,
                "nothing was approved: the cluster has another study called {}, and takes each name once. Ask the alliance \
                 for a charter with a new name, or for a revision",
                new.name
            );
            let is_trained_on = other.first_model == new.first_model && status.version > 0;
            ensure!(
                !is_trained_on || new.model_use().may_follow(other.model_use()),
                "nothing was approved: {} has trained on the same first model, so the cluster would refuse this study. Ask \
                 the alliance for a charter that starts from new weights",
                other.name
            );
        }
        Ok(())
    }

    /// Ends the approvals of the studies that have used up their signed rounds, apart from `kept`, and returns them. Only a
    /// revision lets such a study go on, and that needs an approval of its own. The runs of a series end together.
    pub fn end_used_up_approvals(&self, kit: &Path, kept: &[&Charter]) -> Result<Vec<Name>> {
        let is_used_up = |study: &Name| {
            let is_over = |(charter, status): &(Charter, Status)| {
                let has_all = status.version >= status.rounds && status.rounds >= charter.max_rounds;
                // An agent takes the end of an approval for a withdrawal, and would not follow a lead's revision.
                charter.name == *study
                    && charter.lead().is_none()
                    && status.finished
                    && has_all
                    && status.revision.as_ref().is_none_or(|it| it.in_force)
            };
            kept.iter().all(|it| it.name != *study) && self.0.iter().any(is_over)
        };
        let (approvals, mut ended) = (Approvals::in_kit(kit), Vec::new());
        for (charter, _) in self.0.iter().filter(|(charter, _)| is_used_up(&charter.name)) {
            let runs = charter.series.as_ref().map(|series| approvals.runs_of(&series.name)).transpose()?;
            let approval =
                approvals.get(&charter.name).ok().flatten().filter(|it| it.charter == charter.digest());
            if let Some(approval) = approval.filter(|_| runs.iter().flatten().all(is_used_up)) {
                approval.end()?;
                ended.push(approval.study);
            }
        }
        Ok(ended)
    }
}
