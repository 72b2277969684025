//! Charges a hospital's privacy budget for the uploads that the audit log shows and its kit has forgotten.
//!
//! A kit that was restored from an old copy, alone or with its whole machine, has no file that could tell. The log has a
//! line for each accepted upload. Only lines with the site's own signature count, so a coordinator can hide spending but
//! cannot invent any.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::path::Path;

use crate::budget::Budget;
use anyhow::{Result, bail};
use tokio::time::sleep;
use tracing::warn;
use wardround_audit::Logged;
use wardround_client::Client;
use wardround_identity::{Digest, Kit, Name, PublicKey, Signed};
use wardround_protocol::privacy::Privacy;
use wardround_protocol::{AllianceEvent, AuditQuery, Event, Line, Upload};

/// Raises each study's count to the log's. It waits for as long as the log cannot be read.
pub async fn charge_forgotten_uploads(kit_dir: &Path) -> Result<()> {
    for (study, Spent { charter, terms, uploads }) in read_log(kit_dir).await?.studies {
        // Any uploads beyond the charter's number held only noise.
        let made = (uploads.len() as u64).min(terms.uploads.into());
        if made == 0 {
            continue;
        }
        let budget = match (Budget::charged_for(kit_dir, charter)?, &Budget::all(kit_dir)?[..]) {
            (Some(budget), _) => budget,
            (None, [only]) => only.clone(),
            (None, _) => bail!(
                "the audit log shows {made} uploads of this site in the study {study}, of which the kit has no record. \
                 Run `wardround approve CHARTER --data-set NAME` for that study, with the data set that it used"
            ),
        };
        let recorded = budget.account()?.and_then(|it| Some(it.study(charter)?.uploads)).unwrap_or(0);
        if recorded < made {
            warn!(%study, recorded, made, "the audit log shows more uploads than the kit; charging them to the budget");
            budget.add_study(&study, charter, terms, made)?;
        }
    }
    Ok(())
}

async fn read_log(kit_dir: &Path) -> Result<OwnUploads> {
    loop {
        // The agent may have renewed the kit's certificate since the last try.
        let kit = Kit::load(kit_dir)?;
        let (client, mut found) = (Client::new(&kit), OwnUploads::of(&kit));
        let read = |line: &[u8]| {
            Logged::line(line).into_iter().for_each(|line| found.note(line));
            ControlFlow::<()>::Continue(())
        };
        // This needs no new checkpoint. A site gets the unsigned log only if a majority finds it current.
        match client.each_audit_line(AuditQuery { from: 0, unsigned: true }, read).await {
            Ok(_) => return Ok(found),
            Err(error) => {
                warn!("the site uploads nothing until it has read its spending in the audit log: {error}")
            }
        }
        sleep(client.timing().retry_pause()).await;
    }
}

/// One site's accepted uploads in the studies with differential privacy.
struct OwnUploads {
    site: Name,
    root: PublicKey,
    /// Every key that the root has certified for the site.
    keys: Vec<PublicKey>,
    studies: BTreeMap<Name, Spent>,
}

struct Spent {
    charter: Digest,
    terms: Privacy,
    /// Their hashes. An upload whose batch was lost is accepted twice, and paid for once.
    uploads: BTreeSet<Digest>,
}

impl OwnUploads {
    fn of(kit: &Kit) -> Self {
        Self { site: kit.name(), root: kit.root, keys: vec![kit.key.public()], studies: BTreeMap::new() }
    }

    fn note(&mut self, Line { study, event, .. }: Line) {
        match event {
            Event::Alliance(AllianceEvent::Enrolled { membership, .. }) => {
                let own = membership.verify(&self.root).ok().filter(|member| member.name == self.site);
                self.keys.extend(own.map(|member| member.key).filter(|key| !self.keys.contains(key)));
            }
            Event::StudyStarted { charter, .. } => {
                if let Ok(charter) = charter.verify(&self.root)
                    && let Some(terms) = charter.privacy
                {
                    let spent = Spent { charter: charter.digest(), terms, uploads: BTreeSet::new() };
                    self.studies.insert(charter.name.clone(), spent);
                }
            }
            Event::Accepted { round, site, context, hash, signature, .. } if site == self.site => {
                let Some(spent) = study.and_then(|study| self.studies.get_mut(&study)) else { return };
                let upload =
                    Signed { body: Upload { study: spent.charter, round, site, context, hash }, signature };
                if self.keys.iter().any(|key| upload.verify(key).is_ok()) {
                    spent.uploads.insert(hash);
                }
            }
            _ => {}
        }
    }
}
