//! What events and dropouts do to one site, and how the site recovers.

use std::sync::Arc;
use std::time::Duration;

use tokio::task::JoinSet;

use super::credentials::Credentials;
use super::senders::Mischiefs;
use crate::control::SiteOrder;
use crate::record::Fact;
use crate::runner::processes::sites::Sites;
use crate::runner::stage::Stage;
use crate::scenario::{CredentialAction, DiskOnReturn, Until};
use crate::world::site_name;

/// What the record has as the event of a dropout.
pub const DROPOUT: &str = "dropouts";

#[derive(Clone, Debug)]
pub struct Strike {
    pub site: usize,
    pub event: String,
    pub blow: Blow,
    /// Without one, silence lasts until the attempt ends, and a reboot takes no time.
    pub duration: Option<Duration>,
}

#[derive(Clone, Copy, Debug)]
pub enum Blow {
    Silence,
    Reboot(DiskOnReturn),
    DelayUpload(Until),
    Credential(CredentialAction),
}

pub struct Strikes {
    stage: Arc<Stage>,
    pub mischiefs: Mischiefs,
    credentials: Credentials,
    timed: JoinSet<Strike>,
    until_attempt_ends: Vec<Strike>,
    /// Site, round, and the version whose invitation releases the upload.
    until_invited: Vec<(usize, u64, u64)>,
}

impl Strikes {
    pub fn new(stage: Arc<Stage>) -> Self {
        let (mischiefs, credentials, timed, until_attempt_ends, until_invited) = Default::default();
        Self { stage, mischiefs, credentials, timed, until_attempt_ends, until_invited }
    }

    pub async fn strike(
        &mut self,
        sites: &mut Sites,
        strike: Strike,
        round: u64,
        version: u64,
    ) -> anyhow::Result<()> {
        let (site, event, blow) = (strike.site, strike.event.clone(), strike.blow.name().into());
        self.stage.recorder.note(Fact::Struck { site: site_name(site), round, event, blow });
        match strike.blow {
            Blow::Silence => {
                strike.set_silent(sites, true);
                match strike.duration {
                    Some(duration) => self.recover_after(duration, strike),
                    None => self.until_attempt_ends.push(strike),
                }
            }
            Blow::Reboot(_) => {
                sites.power_off(site).await?;
                self.recover_after(strike.duration.unwrap_or_default(), strike);
            }
            Blow::Credential(action) => {
                self.credentials.change(&self.stage, sites, &mut self.mischiefs, site, round, action).await?;
            }
            Blow::DelayUpload(until) => {
                sites.order(site, SiteOrder::DelayUpload { round });
                if until == Until::NextVersionInvited {
                    self.until_invited.push((site, round, version + 1));
                }
            }
        }
        Ok(())
    }

    /// The next strike whose time is up, for [`Self::recover`].
    pub async fn expired(&mut self) -> Option<Strike> {
        self.timed.join_next().await?.ok()
    }

    pub fn recover(&self, sites: &mut Sites, strike: &Strike) -> anyhow::Result<()> {
        let recovered = Fact::Recovered { site: site_name(strike.site) };
        match strike.blow {
            Blow::Reboot(disk) => {
                self.stage.all().for_each(|stage| stage.recorder.note(recovered.clone()));
                sites.power_on(strike.site, disk)?;
            }
            _ => {
                self.stage.recorder.note(recovered);
                strike.set_silent(sites, false);
            }
        }
        Ok(())
    }

    pub fn attempt_began(&mut self, sites: &Sites, round: u64) {
        self.credentials.round_began(sites, &mut self.mischiefs, round);
    }

    pub fn attempt_ended(&mut self, sites: &mut Sites, round: u64) -> anyhow::Result<()> {
        self.mischiefs.attempt_ended(sites, round);
        std::mem::take(&mut self.until_attempt_ends).iter().try_for_each(|strike| self.recover(sites, strike))
    }

    pub fn version_invited(&mut self, sites: &Sites, version: u64) {
        for (site, round, _) in self.until_invited.extract_if(.., |(.., awaited)| *awaited <= version) {
            sites.order(site, SiteOrder::DeliverUpload { round });
        }
    }

    fn recover_after(&mut self, duration: Duration, strike: Strike) {
        self.timed.spawn(async move {
            tokio::time::sleep(duration).await;
            strike
        });
    }
}

impl Strike {
    /// A dropout belongs to one study's round. Any other event cuts the whole hospital off.
    fn set_silent(&self, sites: &Sites, silent: bool) {
        if self.event == DROPOUT {
            sites.agents.set_silent(0, self.site, silent);
        } else {
            sites.set_silent(self.site, silent);
        }
    }
}

impl Blow {
    fn name(self) -> &'static str {
        match self {
            Self::Silence => "silence",
            Self::Reboot(DiskOnReturn::Kept) => "reboot",
            Self::Reboot(DiskOnReturn::Wiped) => "reboot_wiped",
            Self::Reboot(DiskOnReturn::Old(_)) => "reboot_old",
            Self::DelayUpload(_) => "delay_upload",
            Self::Credential(CredentialAction::Expire { .. }) => "expire",
            Self::Credential(CredentialAction::Revoke) => "revoke",
            Self::Credential(CredentialAction::RotateAndUseBoth) => "rotate_and_use_both",
            Self::Credential(CredentialAction::RevokeAndEnrolNewSite) => "revoke_and_enrol_new_site",
        }
    }
}
