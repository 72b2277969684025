//! What events and dropouts do to one site, and how the site recovers.

use std::time::Duration;

use tokio::task::JoinSet;

use super::sites::Sites;
use crate::control::SiteOrder;
use crate::record::{Fact, Recorder};
use crate::scenario::{DiskOnReturn, Until};
use crate::world::site_name;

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
}

pub struct Strikes {
    recorder: Recorder,
    timed: JoinSet<Strike>,
    until_attempt_ends: Vec<Strike>,
    /// Site, round, and the version whose invitation releases the upload.
    until_invited: Vec<(usize, u64, u64)>,
}

impl Strikes {
    pub fn new(recorder: Recorder) -> Self {
        Self { recorder, timed: JoinSet::new(), until_attempt_ends: Vec::new(), until_invited: Vec::new() }
    }

    pub async fn strike(
        &mut self,
        sites: &mut Sites,
        strike: Strike,
        round: u64,
        version: u64,
    ) -> anyhow::Result<()> {
        let (site, event, blow) = (strike.site, strike.event.clone(), strike.blow.name().into());
        self.recorder.note(Fact::Struck { site: site_name(site), round, event, blow });
        match strike.blow {
            Blow::Silence => {
                sites.set_silent(site, true);
                match strike.duration {
                    Some(duration) => self.recover_after(duration, strike),
                    None => self.until_attempt_ends.push(strike),
                }
            }
            Blow::Reboot(_) => {
                sites.power_off(site).await?;
                self.recover_after(strike.duration.unwrap_or_default(), strike);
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
        self.recorder.note(Fact::Recovered { site: site_name(strike.site) });
        match strike.blow {
            Blow::Reboot(disk) => sites.power_on(strike.site, disk)?,
            _ => sites.set_silent(strike.site, false),
        }
        Ok(())
    }

    pub fn attempt_ended(&mut self, sites: &mut Sites) -> anyhow::Result<()> {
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

impl Blow {
    fn name(self) -> &'static str {
        match self {
            Self::Silence => "silence",
            Self::Reboot(DiskOnReturn::Kept) => "reboot",
            Self::Reboot(DiskOnReturn::Wiped) => "reboot_wiped",
            Self::Reboot(DiskOnReturn::Old(_)) => "reboot_old",
            Self::DelayUpload(_) => "delay_upload",
        }
    }
}
