//! Which sites are online. It only guides waiting, so it lives in memory and may be wrong.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use wardround_protocol::Timing;

use crate::open_rounds::OpenRounds;

/// Sites are known by their enrolment numbers.
pub struct Presence {
    pub rounds: Arc<OpenRounds>,
    sites: Mutex<Vec<Seen>>,
    /// How long a site counts as online after its last poll.
    linger: Duration,
}

/// A site is online for as long as one of its polls is open.
pub struct Polling<'a> {
    presence: &'a Presence,
    site: u32,
}

#[derive(Clone, Copy, Default)]
struct Seen {
    open_polls: u32,
    here: Option<Instant>,
    elsewhere: Option<Instant>,
}

impl Presence {
    pub fn new(timing: Timing) -> Self {
        Self { rounds: Arc::default(), sites: Mutex::default(), linger: timing.online_after_poll() }
    }

    pub fn polling(&self, site: u32) -> Polling<'_> {
        self.covering(site)[site as usize].open_polls += 1;
        Polling { presence: self, site }
    }

    /// The sites that poll this node, for telling the others.
    pub fn here(&self) -> Vec<u32> {
        let (sites, now) = (self.sites.lock(), Instant::now());
        let just_now =
            |seen: &Seen| seen.open_polls > 0 || seen.here.is_some_and(|at| now - at < self.linger / 4);
        (0..).zip(sites.iter()).filter(|(_, seen)| just_now(seen)).map(|(site, _)| site).collect()
    }

    pub fn seen_elsewhere(&self, sites: &[u32]) {
        let Some(&last) = sites.iter().max() else { return };
        let (mut all, now) = (self.covering(last), Instant::now());
        sites.iter().for_each(|&site| all[site as usize].elsewhere = Some(now));
    }

    /// By enrolment number, for the whole cluster.
    pub fn online(&self) -> Vec<bool> {
        let (sites, now) = (self.sites.lock(), Instant::now());
        let lately = |seen: &Seen| seen.here.max(seen.elsewhere).is_some_and(|at| now - at < self.linger);
        sites.iter().map(|seen| seen.open_polls > 0 || lately(seen)).collect()
    }

    fn covering(&self, site: u32) -> MutexGuard<'_, Vec<Seen>> {
        let mut sites = self.sites.lock();
        let len = sites.len().max(site as usize + 1);
        sites.resize(len, Seen::default());
        sites
    }
}

impl Drop for Polling<'_> {
    fn drop(&mut self) {
        let seen = &mut self.presence.sites.lock()[self.site as usize];
        seen.open_polls -= 1;
        seen.here = Some(Instant::now());
    }
}
