//! Which sites are online for each study. It only guides waiting, so it lives in memory and may be wrong.
//!
//! A hospital runs one agent for each study, so it can be online for one study and not for another.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use wardround_identity::Digest;
use wardround_protocol::Timing;

use crate::open_rounds::OpenRounds;
use crate::training_reports::TrainingReports;

/// Sites are known by their enrolment numbers.
pub struct Presence {
    pub rounds: Arc<OpenRounds>,
    pub training: TrainingReports,
    studies: Mutex<BTreeMap<PolledFor, Vec<Seen>>>,
    /// How many sites have a poll open at this node. A site counts once for each of its studies.
    polling_here: AtomicU32,
    /// How long a site counts as online after its last poll.
    linger: Duration,
}

/// The digest of a study's charter, or `None` for all studies that have not been started. Those share one entry, since
/// a site could name any number of them.
pub type PolledFor = Option<Digest>;

/// A site is online for as long as one of its polls is open.
pub struct Polling<'a> {
    presence: &'a Presence,
    pub study: PolledFor,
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
        let (rounds, training, studies, polling_here) = Default::default();
        Self { rounds, training, studies, polling_here, linger: timing.online_after_poll() }
    }

    pub fn polling(&self, study: PolledFor, site: u32) -> Polling<'_> {
        let seen = &mut self.covering(study, site)[site as usize];
        seen.open_polls += 1;
        self.polling_here.fetch_add(u32::from(seen.open_polls == 1), Relaxed);
        Polling { presence: self, study, site }
    }

    pub fn sites_polling_here(&self) -> u32 {
        self.polling_here.load(Relaxed)
    }

    /// The sites that poll this node, for telling the others.
    pub fn here(&self) -> Vec<(PolledFor, Vec<u32>)> {
        let (studies, now) = (self.studies.lock(), Instant::now());
        let just_now =
            |seen: &Seen| seen.open_polls > 0 || seen.here.is_some_and(|at| now - at < self.linger / 4);
        let polling = |sites: &[Seen]| {
            Vec::from_iter((0..).zip(sites).filter(|(_, seen)| just_now(seen)).map(|(site, _)| site))
        };
        let all = studies.iter().map(|(&study, sites)| (study, polling(sites)));
        all.filter(|(_, sites)| !sites.is_empty()).collect()
    }

    pub fn seen_elsewhere(&self, studies: &[(PolledFor, Vec<u32>)]) {
        for (study, sites) in studies {
            let Some(&last) = sites.iter().max() else { continue };
            let (mut all, now) = (self.covering(*study, last), Instant::now());
            sites.iter().for_each(|&site| all[site as usize].elsewhere = Some(now));
        }
    }

    /// Whether each site is online at any node, by enrolment number.
    pub fn online(&self, study: PolledFor) -> Vec<bool> {
        let (studies, now) = (self.studies.lock(), Instant::now());
        let lately = |seen: &Seen| seen.here.max(seen.elsewhere).is_some_and(|at| now - at < self.linger);
        studies.get(&study).into_iter().flatten().map(|seen| seen.open_polls > 0 || lately(seen)).collect()
    }

    fn covering(&self, study: PolledFor, site: u32) -> MappedMutexGuard<'_, Vec<Seen>> {
        let mut sites = MutexGuard::map(self.studies.lock(), |studies| studies.entry(study).or_default());
        let len = sites.len().max(site as usize + 1);
        sites.resize(len, Seen::default());
        sites
    }
}

impl Drop for Polling<'_> {
    fn drop(&mut self) {
        let seen = &mut self.presence.covering(self.study, self.site)[self.site as usize];
        seen.open_polls -= 1;
        self.presence.polling_here.fetch_sub(u32::from(seen.open_polls == 0), Relaxed);
        seen.here = Some(Instant::now());
    }
}
