//! What the sites say of their training and their transfers. It guides deadlines and is shown to operators, so it lives
//! in memory and may be wrong.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use wardround_identity::Digest;
use wardround_protocol::{SiteTimes, TrainingKept};

/// A site repeats its report in every poll, so an older one is that of a site that has gone.
const LIFETIME: Duration = Duration::from_secs(60);

/// The latest report of each site that polls this node, by study and enrolment number.
#[derive(Default)]
pub struct TrainingReports(Mutex<BTreeMap<(Digest, u32), (Instant, SiteReport)>>);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct SiteReport {
    pub kept: Option<TrainingKept>,
    pub times: Option<SiteTimes>,
}

/// One study's reports, by enrolment number. Nodes tell each other these.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct StudyReports(Vec<(u32, SiteReport)>);

impl TrainingReports {
    pub fn note(&self, study: Digest, site: u32, report: SiteReport) {
        self.0.lock().insert((study, site), (Instant::now(), report));
    }

    pub fn by_study(&self) -> BTreeMap<Digest, StudyReports> {
        let (mut reports, mut studies) = (self.0.lock(), BTreeMap::<_, StudyReports>::new());
        reports.retain(|_, (heard, _)| heard.elapsed() < LIFETIME);
        for (&(study, site), &(_, report)) in reports.iter() {
            studies.entry(study).or_default().0.push((site, report));
        }
        studies
    }

    /// The latest report of each of the study's sites, at this node or at its peers.
    pub fn with_those_of_peers(&self, study: Digest, peers: Vec<StudyReports>) -> StudyReports {
        let nodes = self.by_study().remove(&study).into_iter().chain(peers);
        let mut all = Vec::from_iter(nodes.flat_map(|reports| reports.0));
        all.sort_by_key(|(site, report)| (*site, std::cmp::Reverse(report.times.map(|it| it.recency()))));
        all.dedup_by_key(|(site, _)| *site);
        StudyReports(all)
    }
}

impl StudyReports {
    /// The share of the training that was kept, unless no site has reported. A site that overstates its figures counts as
    /// one that used the whole time box.
    pub fn share_kept(&self) -> Option<f64> {
        let (mut kept, mut possible) = (0.0, 0.0);
        for report in self.0.iter().filter_map(|(_, report)| report.kept) {
            let most = report.possible_percent.min(100);
            kept += f64::from(report.kept_percent.min(most));
            possible += f64::from(most);
        }
        (possible > 0.0).then(|| kept / possible)
    }

    pub fn times(&self) -> BTreeMap<u32, SiteTimes> {
        self.0.iter().filter_map(|&(site, report)| Some((site, report.times?))).collect()
    }

    /// Drops the transfers, which could lengthen rounds, and all that is about others than the first `sites`.
    pub fn keep_only_the_training_of(&mut self, sites: usize) {
        self.0.retain(|&(site, _)| (site as usize) < sites);
        self.0.truncate(sites);
        self.0.iter_mut().flat_map(|(_, report)| &mut report.times).for_each(|times| times.transfers_ms = 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn each_site_counts_once_for_at_most_one_time_box_and_only_while_it_polls() {
        let (reports, study) = (TrainingReports::default(), Digest::of(b"study"));
        let note = |site, kept_percent, possible_percent| {
            let kept = Some(TrainingKept { kept_percent, possible_percent });
            reports.note(study, site, SiteReport { kept, times: None });
        };
        note(0, 0, 100);
        tokio::time::advance(LIFETIME).await;
        note(1, 100, 100);
        note(1, 50, 100);
        note(2, 255, 255);
        assert_eq!(reports.with_those_of_peers(study, Vec::new()).share_kept(), Some(0.75));
    }

    #[tokio::test]
    async fn a_site_that_has_moved_counts_with_its_latest_times() {
        let (reports, study) = (TrainingReports::default(), Digest::of(b"study"));
        let of = |round| SiteReport { kept: None, times: Some(SiteTimes { round, ..SiteTimes::default() }) };
        (0..2).for_each(|site| reports.note(study, site, of(5)));
        let all = reports.with_those_of_peers(study, vec![StudyReports(vec![(0, of(4)), (1, of(6))])]);
        assert_eq!(Vec::from_iter(all.times().values().map(|times| times.round)), [5, 6]);
    }
}
