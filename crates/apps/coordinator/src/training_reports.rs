//! What the sites say of how much of their training was kept. It is only shown to operators, so it lives in memory.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use wardround_identity::Digest;
use wardround_protocol::TrainingKept;

/// A site repeats its report in every poll, so an older one is that of a site that has gone.
const LIFETIME: Duration = Duration::from_secs(60);

/// The latest report of each site that polls this node, by study and enrolment number.
#[derive(Default)]
pub struct TrainingReports(Mutex<BTreeMap<(Digest, u32), (Instant, TrainingKept)>>);

/// The sum of some sites' reports. Nodes tell each other these.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct TrainingSum {
    kept: u32,
    possible: u32,
}

impl TrainingReports {
    pub fn note(&self, study: Digest, site: u32, report: TrainingKept) {
        self.0.lock().insert((study, site), (Instant::now(), report));
    }

    /// The reports' sums, by study. A site that overstates its figures counts as one that used the whole time box.
    pub fn sums(&self) -> BTreeMap<Digest, TrainingSum> {
        let (mut reports, mut sums) = (self.0.lock(), BTreeMap::<_, TrainingSum>::new());
        reports.retain(|_, (heard, _)| heard.elapsed() < LIFETIME);
        for (&(study, _), (_, report)) in reports.iter() {
            let (sum, possible) = (sums.entry(study).or_default(), report.possible_percent.min(100));
            sum.kept += u32::from(report.kept_percent.min(possible));
            sum.possible += u32::from(possible);
        }
        sums
    }
}

impl TrainingSum {
    /// The share that was kept, over all of these sums, unless no site has reported.
    pub fn share_kept(sums: &[Self]) -> Option<f64> {
        let total = |figure: fn(&Self) -> u32| sums.iter().map(|sum| f64::from(figure(sum))).sum::<f64>();
        let possible = total(|sum| sum.possible);
        (possible > 0.0).then(|| total(|sum| sum.kept) / possible)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn each_site_counts_once_for_at_most_one_time_box_and_only_while_it_polls() {
        let (reports, study) = (TrainingReports::default(), Digest::of(b"study"));
        let note = |site, kept_percent, possible_percent| {
            reports.note(study, site, TrainingKept { kept_percent, possible_percent });
        };
        note(0, 0, 100);
        tokio::time::advance(LIFETIME).await;
        note(1, 100, 100);
        note(1, 50, 100);
        note(2, 255, 255);
        assert_eq!(TrainingSum::share_kept(&[reports.sums()[&study]]), Some(0.75));
    }
}
