//! `[[credential_event]]`: what the alliance's root and its operator do to one site's credential.

use std::sync::Arc;
use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::timeout;
use wardround_identity::{Kit, Terms, Time};
use wardround_protocol::Operation;

use super::senders::Mischiefs;
use crate::control::{Deed, Mischief, SiteOrder};
use crate::runner::processes::sites::Sites;
use crate::runner::stage::Stage;
use crate::scenario::{CredentialAction, Manner};
use crate::world::site_name;

#[derive(Default)]
pub struct Credentials {
    revoked: Vec<usize>,
    newcomers: usize,
    operations: JoinSet<anyhow::Result<()>>,
}

/// How long sites wait for the operator. Without a majority, its act takes effect whenever there is one again.
const OPERATING: Duration = Duration::from_secs(5);

impl Credentials {
    pub async fn change(
        &mut self,
        stage: &Arc<Stage>,
        sites: &mut Sites,
        mischiefs: &mut Mischiefs,
        site: usize,
        round: u64,
        action: CredentialAction,
    ) -> anyhow::Result<()> {
        let (now, lifetime) = (Time::now(), Terms::default().certificate_lifetime);
        let membership = Kit::load(stage.folder.kit(&site_name(site)))?.membership();
        let issue = |at| stage.root.issue(&membership, at, lifetime);
        match action {
            CredentialAction::Expire { renew_after } => {
                let certificate = issue(now - lifetime - Duration::from_millis(1));
                sites.order_all(site, &SiteOrder::Certificate { certificate, renew_from: now + renew_after });
            }
            CredentialAction::RotateAndUseBoth => {
                sites.order_all(site, &SiteOrder::Certificate { certificate: issue(now), renew_from: now });
                mischiefs.order(
                    sites,
                    site,
                    Mischief { round, deed: Deed::UseOldCertificate, manner: Manner::default() },
                );
            }
            CredentialAction::Revoke | CredentialAction::RevokeAndEnrolNewSite => {
                self.operate(stage, Operation::Revoke(site_name(site))).await?;
                self.revoked.push(site);
                mischiefs.order(
                    sites,
                    site,
                    Mischief { round, deed: Deed::SendThoughRevoked, manner: Manner::default() },
                );
            }
        }
        if action == CredentialAction::RevokeAndEnrolNewSite {
            let newcomer = stage.world.scenario.study.enrolled + self.newcomers;
            self.newcomers += 1;
            self.operate(stage, Operation::Enrol(vec![stage.admit(newcomer)?])).await?;
            sites.start(newcomer)?;
        }
        Ok(())
    }

    /// A revoked site hears of no round, so it is told of each, and sends an upload all the same.
    pub fn round_began(&self, sites: &Sites, mischiefs: &mut Mischiefs, round: u64) {
        for site in &self.revoked {
            mischiefs.order(
                sites,
                *site,
                Mischief { round, deed: Deed::SendThoughRevoked, manner: Manner::default() },
            );
        }
    }

    async fn operate(&mut self, stage: &Arc<Stage>, operation: Operation) -> anyhow::Result<()> {
        let stage = stage.clone();
        self.operations.spawn(async move { stage.operate(operation).await });
        while let Ok(Some(done)) = timeout(OPERATING, self.operations.join_next()).await {
            done??;
        }
        Ok(())
    }
}
