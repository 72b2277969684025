//! Approves a lead's studies and revisions without a person, as far as [her mandate](crate::mandates) and the policy allow.
//!
//! It takes nothing on the coordinator's word. The signatures, the limits and the code are all checked here.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use tokio::time::sleep;
use tracing::{debug, info, warn};
use wardround_client::Client;
use wardround_identity::{Approvals, Digest, Kit, Name, Signed, Time};
use wardround_net::blocking;
use wardround_protocol::code::Code;
use wardround_protocol::{Charter, Charters};

use crate::approved_code::ApprovedCode;
use crate::budget::Budget;
use crate::mandates::{LeadFile, Record};
use crate::policy::Policy;

/// How often it asks the cluster for new studies, while the kit has a mandate.
const ASK_EVERY: Duration = Duration::from_secs(2);
const LONGEST_ANSWER: Duration = Duration::from_secs(5);
/// Each refusal is a line in the audit log.
const PAUSE_AFTER_TROUBLE: Duration = Duration::from_secs(10);

struct Adoption {
    kit: PathBuf,
    connected: Option<(Kit, Client)>,
    /// What the last look rested on. The charters are long, so they are fetched only if this has changed.
    seen: Option<Grounds>,
    /// Why each charter waits for a person, as the log has said.
    told: BTreeMap<Digest, String>,
}

#[derive(PartialEq)]
struct Grounds {
    /// The latest charter of each unfinished study.
    charters: Vec<Option<Digest>>,
    /// When the policy and each lead's file were written.
    written: Vec<Option<SystemTime>>,
}

pub async fn keep_adopting(kit: &Path) -> ! {
    let mut adoption = Adoption { kit: kit.into(), connected: None, seen: None, told: BTreeMap::new() };
    loop {
        if let Err(error) = adoption.look().await {
            debug!("cannot look for the studies of leads: {error:#}");
            sleep(PAUSE_AFTER_TROUBLE).await;
        }
        sleep(ASK_EVERY).await;
    }
}

impl Adoption {
    async fn look(&mut self) -> Result<()> {
        let leads = Record::leads(&self.kit);
        if leads.is_empty() {
            return Ok(());
        }
        // After any trouble the kit is read again, since it may have a newer certificate or other nodes.
        let (kit, client) = match self.connected.take() {
            Some(connected) => connected,
            None => Kit::load(&self.kit)
                .map(|kit| (kit.clone(), Client::new(&kit).with_timeout(LONGEST_ANSWER)))?,
        };
        let files =
            leads.iter().map(|lead| Record::path(&self.kit, lead)).chain([self.kit.join(Policy::FILE)]);
        let written = files.map(|file| fs::metadata(file).and_then(|it| it.modified()).ok()).collect();
        let running = client.studies().await?.into_iter().filter(|it| !it.finished);
        let charters = running.map(|it| it.revision.map(|it| it.digest).or(it.charter)).collect();
        let grounds = Some(Grounds { charters, written });
        if self.seen != grounds {
            let mut outcome = Ok(());
            for study in client.charters().await?.iter().filter(|it| !it.finished) {
                for charter in
                    study.current().filter(|it| it.body.lead().is_some_and(|it| leads.contains(it)))
                {
                    outcome = outcome.and(self.consider(&kit, &client, study, charter).await);
                }
            }
            outcome?;
            self.seen = grounds;
        }
        self.connected = Some((kit, client));
        Ok(())
    }

    /// It fails only for trouble that may pass.
    async fn consider(
        &mut self,
        kit: &Kit,
        client: &Client,
        study: &Charters,
        signed: &Signed<Charter>,
    ) -> Result<()> {
        let charter = &signed.body;
        let approved = Approvals::in_kit(&self.kit).get(&charter.name).ok().flatten();
        let is_signed =
            |it: &Signed<Charter>| it.body.digest() == charter.digest() && it.verify(&kit.root).is_ok();
        if approved.is_some_and(|it| study.is_approved(charter, &it.terms))
            || !charter.members.has_site(&kit.name())
            || !study.history.iter().chain([signed]).all(is_signed)
        {
            return Ok(());
        }
        let (Some(lead), Some(first)) = (charter.lead().cloned(), study.history.first()) else {
            return Ok(());
        };
        let judged = Record::read(&self.kit, &lead).and_then(|record| {
            check_follows(charter, &first.body)?;
            judge(&self.kit, &kit.name(), &record, charter)
        });
        let code = match judged {
            Ok(code) => code,
            Err(why) => {
                self.tell(charter, format!("{why:#}"));
                return Ok(());
            }
        };
        let archive = client.code(code).await?;
        let (folder, site, own) = (self.kit.clone(), kit.name(), charter.clone());
        let adopted =
            blocking(move || adopt(&folder, &site, &lead, &own, &Code::read_signed(archive, code)?)).await;
        match &adopted {
            Ok(()) => {
                info!(study = %charter.name, revision = charter.revision_number(), "approved under its lead's mandate")
            }
            Err(why) => self.tell(charter, format!("{why:#}")),
        }
        adopted
    }

    fn tell(&mut self, charter: &Charter, why: String) {
        let (study, digest) = (&charter.name, charter.terms_digest());
        if self.told.insert(digest, why.clone()).as_ref() != Some(&why) {
            warn!(
                "{study} waits for this hospital: {why}. `wardround approve --study {study} --digest {digest} --show` shows \
                 its terms"
            );
        }
    }
}

fn check_follows(charter: &Charter, first: &Charter) -> Result<()> {
    ensure!(first.revision.is_none(), "the coordinator has not sent its first charter");
    if charter.revision.is_some() {
        charter.check_revision_of(first)?;
    }
    Ok(())
}

/// Returns the digest of the charter's code, or says why a person must decide.
fn judge(kit: &Path, site: &Name, record: &Record, charter: &Charter) -> Result<Digest> {
    record.claims_with(charter, Time::now())?;
    let policy = Policy::in_kit(kit)?;
    policy.check(charter, site)?;
    match (Approvals::in_kit(kit).get(&charter.name)?, record.terms_of(&charter.name)) {
        (None, None) => {}
        (None, Some(_)) => anyhow::bail!("the hospital has withdrawn from it"),
        (Some(approval), taken) => ensure!(
            approval.charter == charter.digest()
                && taken.is_some_and(|taken| approval.terms.iter().all(|it| taken.contains(it))),
            "the hospital has approved other terms under this name"
        ),
    }
    let code = charter.code().context("it names no code")?;
    let is_trusted = charter.lead().is_some_and(|lead| policy.trusted_leads.contains(lead));
    ensure!(is_trusted || record.has_reviewed(charter), "its code is new");
    Ok(code)
}

/// It judges again, since the hospital may have acted while the code was fetched.
fn adopt(kit: &Path, site: &Name, lead: &Name, charter: &Charter, code: &Code) -> Result<()> {
    let mut file = LeadFile::lock(kit, lead)?;
    judge(kit, site, &file.record, charter)?;
    if let Some(terms) = charter.privacy.filter(|_| file.record.terms_of(&charter.name).is_none()) {
        let budget = Budget::of(kit, file.record.data_set.clone().context("the mandate has no budget")?);
        // Otherwise the study's own epsilon would become the hospital's limit.
        ensure!(budget.account()?.is_some(), "the kit has lost its budget for {}", budget.data_set);
        budget.add_study(&charter.name, charter.digest(), terms, 0)?;
    }
    let _kept = ApprovedCode::in_kit(kit).keep(&[charter], code)?;
    file.take(charter, false)?;
    Ok(Approvals::in_kit(kit).add_terms(&charter.name, charter.digest(), charter.terms_digest(), None)?)
}
