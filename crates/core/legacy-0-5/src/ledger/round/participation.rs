//! Each site's part in the rounds of one study.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::protocol::Participation;
use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, Name};

use crate::ledger::format::import;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ParticipationBySite(pub BTreeMap<Name, SiteRecord>);

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct SiteRecord {
    pub participation: Participation,
    pub last_acceptance: Option<Acceptance>,
    /// The rounds that ended with an upload of this site accepted, whether they were saved or aborted.
    pub uploads: u64,
    /// The last version that counted the site.
    pub last_version: Option<u64>,
}

/// An accepted upload. It outlives its round, so that a site that missed the answer still gets its receipt.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Acceptance {
    pub round: u64,
    pub hash: Digest,
    pub seq: u64,
}

/// How far an invited site got in a round that has ended.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Part {
    Silent,
    /// The site answered, and then withdrew or the round was aborted.
    Answered,
    /// The site answered, and the round was saved without it.
    LeftOut,
    Counted,
}

impl ParticipationBySite {
    /// The record is empty for a site that the study has never invited.
    pub fn of(&self, site: &Name) -> SiteRecord {
        self.0.get(site).copied().unwrap_or_default()
    }

    pub fn most_uploads(&self) -> u64 {
        self.0.values().map(|record| record.uploads).max().unwrap_or(0)
    }

    pub fn set_acceptance(&mut self, site: &Name, acceptance: Option<Acceptance>) {
        self.0.entry(site.clone()).or_default().last_acceptance = acceptance;
    }

    pub fn note_version(&mut self, counted: &[Name], version: u64) {
        for site in counted {
            self.0.entry(site.clone()).or_default().last_version = Some(version);
        }
    }

    /// Counts the accepted uploads of a round that a backup left out, as the round's end would have.
    pub fn count_uploads_of(&mut self, round: u64) {
        self.0.values_mut().for_each(|record| record.count_upload_of(round));
    }

    pub fn note_round_end(&mut self, site: &Name, round: u64, part: Part, lasted: Duration) {
        let record = self.0.entry(site.clone()).or_default();
        record.count_upload_of(round);
        let participation = &mut record.participation;
        participation.invited += 1;
        participation.last_invited = round;
        match part {
            Part::Silent => {}
            Part::Answered | Part::LeftOut => {
                participation.wasted_ms = participation.wasted_ms.saturating_add(lasted.as_millis() as u64);
                participation.left_out_in_a_row += u32::from(part == Part::LeftOut);
            }
            Part::Counted => {
                participation.counted += 1;
                participation.left_out_in_a_row = 0;
            }
        }
    }
}

impl SiteRecord {
    fn count_upload_of(&mut self, round: u64) {
        self.uploads += u64::from(self.last_acceptance.is_some_and(|acceptance| acceptance.round == round));
    }
}

impl From<BTreeMap<Name, import::SiteRecord>> for ParticipationBySite {
    fn from(old: BTreeMap<Name, import::SiteRecord>) -> Self {
        let record = |import::SiteRecord { participation, uploads, last_acceptance, last_version }| {
            let last_acceptance = last_acceptance.map(|(round, hash, seq)| Acceptance { round, hash, seq });
            SiteRecord { participation, last_acceptance, uploads, last_version }
        };
        Self(old.into_iter().map(|(site, old)| (site, record(old))).collect())
    }
}
