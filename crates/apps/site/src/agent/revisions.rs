//! Follows a study's revisions. The state machine takes any charter of its study that the root has signed, so this keeps
//! from it those that the hospital has not approved, and those before the latest under which the site has worked.
//! It also stops the agent before a round whose charter names another trainer than the one that runs.

use std::io::{self, ErrorKind};
use std::time::Duration;

use tokio::time::sleep;
use tracing::{info, warn};
use wardround_disk::Disk;
use wardround_identity::{Approval, Digest, PublicKey, Signed};
use wardround_net::blocking;
use wardround_protocol::{Charter, CharterMark, Charters, SiteEvent, SiteEvents};

use super::stopped::Stopped;

/// It holds the number and the digest of the latest revision under which the site was invited.
const FILE: &str = "revision.json";
/// How often the kit is read while a revision waits for the hospital.
const LOOK_INTERVAL: Duration = Duration::from_millis(500);

pub(super) struct Revisions {
    approval: Approval,
    root: PublicKey,
    disk: Disk,
    /// What a node last said. The root has signed each charter in it.
    charters: Option<Charters>,
    latest: Option<(u32, Digest)>,
    /// Whether the site may work under the charter in force.
    may_work: bool,
    /// The charter whose signed code the trainer is, if it is not the hospital's own.
    trainer_of: Option<Charter>,
}

impl Revisions {
    pub fn open(
        approval: Approval,
        root: PublicKey,
        disk: Disk,
        trainer_of: Option<Charter>,
    ) -> io::Result<Self> {
        let latest = match disk.read(FILE) {
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            bytes => Some(serde_json::from_slice(&bytes?).map_err(|_| {
                io::Error::other(format!("{} is damaged; delete it", disk.path().join(FILE).display()))
            })?),
        };
        Ok(Self { approval, root, disk, charters: None, latest, may_work: false, trainer_of })
    }

    pub fn mark(&self) -> Option<CharterMark> {
        self.charters.as_ref().map(|charters| charters.mark)
    }

    /// The charter in force, if the site may work under it.
    pub fn charter(&self) -> Option<&Charter> {
        self.charters.as_ref()?.in_force().map(|it| &it.body).filter(|_| self.may_work)
    }

    /// Whether the site knows the charter in force, and may not work under it.
    pub fn sits_out(&self) -> bool {
        self.charters.is_some() && !self.may_work
    }

    /// The revisions for which the log lacks this site's consent.
    pub fn lacking_consent(&self) -> impl Iterator<Item = &Charter> {
        self.charters.iter().flat_map(|it| {
            let lacking = it.current().zip(it.mark.lacks_consent).filter(|(_, is_lacking)| *is_lacking);
            lacking.map(|(charter, _)| &charter.body)
        })
    }

    /// Resolves once the kit has an approval that covers this charter.
    pub fn until_approved(&self, charter: Charter) -> impl Future<Output = ()> + use<> {
        let (approval, charters) = (self.approval.clone(), self.charters.clone());
        async move {
            loop {
                let approval = approval.clone();
                let approved = blocking(move || approval.terms_now()).await.unwrap_or_default();
                if charters.as_ref().is_some_and(|it| it.is_approved(&charter, &approved)) {
                    return;
                }
                sleep(LOOK_INTERVAL).await;
            }
        }
    }

    /// Takes the charters in this answer, and drops an invitation under one that the site may not work under.
    pub async fn hear(&mut self, news: &mut SiteEvents) -> Result<(), Stopped> {
        let study = self.approval.charter;
        let is_signed = |it: &Signed<Charter>| it.body.digest() == study && it.verify(&self.root).is_ok();
        let told = news.charters_of(study).filter(|it| it.history.iter().chain(&it.proposed).all(is_signed));
        // The state machine deals with a forged charter, and with another study's.
        let invited_under = news.events.iter().filter_map(|event| match event {
            SiteEvent::Invited(it) if it.charter.body.revision.is_some() => {
                Some(&it.charter).filter(|it| is_signed(it))
            }
            SiteEvent::Invited(it) => Some(&it.charter).filter(|it| it.body.digest() == study),
            _ => None,
        });
        let invited_under = Vec::from_iter(invited_under.map(|it| it.body.clone()));
        if told.is_some() || self.sits_out() {
            let approval = self.approval.clone();
            self.approval.terms =
                blocking(move || approval.terms_now()).await.map_err(Stopped::ApprovalUnreadable)?;
            let before = self.mark().map(|it| (it.revision, it.proposed));
            self.charters = told.or(self.charters.take());
            self.may_work =
                self.charters.as_ref().and_then(Charters::in_force).is_some_and(|it| self.allows(&it.body));
            if self.mark().map(|it| (it.revision, it.proposed)) != before {
                self.tell_the_hospital();
            }
        }
        for charter in invited_under {
            if !self.allows(&charter) {
                news.events.clear();
                break;
            }
            self.check_trainer(&charter)?;
            self.note_invited_under(&charter).await?;
        }
        // A trainer that was started for the proposed revision must stay, since only a ready one lets the site consent.
        let proposed = self.charters.as_ref().and_then(|it| it.proposed.as_ref()).map(|it| &it.body);
        let is_ahead = proposed.is_some_and(|it| self.is_approved(it) && self.check_trainer(it).is_ok());
        self.charter().filter(|_| !is_ahead).map_or(Ok(()), |charter| self.check_trainer(charter))
    }

    fn check_trainer(&self, charter: &Charter) -> Result<(), Stopped> {
        match Charter::have_one_trainer(Some(charter), self.trainer_of.as_ref()) {
            true => Ok(()),
            false => Err(Stopped::OtherTrainer(Some(charter.clone().into()))),
        }
    }

    fn allows(&self, charter: &Charter) -> bool {
        self.is_approved(charter) && !self.is_outdated(charter)
    }

    fn is_approved(&self, charter: &Charter) -> bool {
        match &self.charters {
            Some(charters) => charters.is_approved(charter, &self.approval.terms),
            None => self.approval.terms.contains(&charter.terms_digest()),
        }
    }

    fn is_outdated(&self, charter: &Charter) -> bool {
        self.latest.is_some_and(|(number, terms)| {
            charter.revision_number() <= number && charter.terms_digest() != terms
        })
    }

    async fn note_invited_under(&mut self, charter: &Charter) -> io::Result<()> {
        let number = charter.revision_number();
        if number > self.latest.map_or(0, |(latest, _)| latest) {
            let (disk, latest) = (self.disk.clone(), (number, charter.terms_digest()));
            blocking(move || disk.write_atomically(FILE, &serde_json::to_vec(&latest)?)).await?;
            self.latest = Some(latest);
            info!("working under revision {number} of the study's charter");
        }
        Ok(())
    }

    fn tell_the_hospital(&self) {
        for charter in self.charters.iter().flat_map(Charters::current).map(|it| &it.body) {
            let (study, number, digest) = (&charter.name, charter.revision_number(), charter.terms_digest());
            if self.is_outdated(charter) {
                warn!(
                    "the coordinator has revision {number} of {study}, but this site has worked under a later one, and sits \
                     out. After a restore from a backup, the operator must run `wardround study revise` again"
                );
            } else if !self.is_approved(charter) && number > 0 {
                warn!(
                    "{study} has a revision that this hospital has not approved, and the site does not work under it. Read \
                     it with `wardround approve --study {study} --digest {digest} --show`, and approve it without --show"
                );
            }
        }
    }
}
