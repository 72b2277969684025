//! Whose records a study's versions rest on, and how much of the sites' training, in words for those who watch it.

use serde::{Deserialize, Serialize};
use wardround_identity::Name;

/// A site that has missed this many versions in a row is said to keep being left out. Fewer may be chance.
pub const LEFT_OUT_IN_A_ROW: u32 = 3;
const MOST_NAMES: usize = 5;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Coverage {
    /// The counted sites' share of the records in the last saved round's cohort, to three decimals.
    pub records_counted: f64,
    /// The share of their training that was kept, by the sites' own [reports](TrainingKept) on their last rounds.
    pub training_kept: Option<f64>,
    /// The online sites that keep being left out: they take part, do not withdraw, and are not counted.
    pub left_out: Vec<Name>,
    /// The study's sites that are in no saved version.
    #[serde(default)]
    pub never_counted: Vec<Name>,
}

/// The study cannot go on until sites come online.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SiteWait {
    /// How many more must come.
    pub needed: u32,
    /// The offline sites that would help. Only operators and auditors are told.
    pub sites: Vec<Name>,
    /// How long a round is kept open for them.
    pub max_wait_s: u64,
}

/// One site's report on one round, in percent of the time box. The nodes could time its training from its requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrainingKept {
    /// How long it trained, or 0 if its update is in no saved version.
    pub kept_percent: u8,
    /// How long it could have trained: until its trainer was done, or for the whole box.
    pub possible_percent: u8,
}

impl Coverage {
    /// The last thing to say of a study that has ended, if it has done without some of its sites.
    pub fn describe_never_counted(&self) -> Option<String> {
        let names = Vec::from_iter(self.never_counted.iter().map(Name::as_str)).join(", ");
        (!names.is_empty())
            .then(|| format!("These sites were never counted, so no version has their records: {names}."))
    }

    /// Which sites keep being left out, and what to change.
    pub fn warning(&self) -> Option<String> {
        let names = first_names(&self.left_out);
        (!names.is_empty()).then(|| {
            format!(
                "Online, but too late for {LEFT_OUT_IN_A_ROW} or more versions in a row: {names}. Have trainers stop \
                 at task.should_stop, or raise expected_training_s or inclusion."
            )
        })
    }
}

impl SiteWait {
    /// Whom the study waits for, as the object of a sentence.
    pub fn whom(&self) -> String {
        match self.sites.len() {
            0 => format!("{} more site(s)", self.needed),
            all if all == self.needed as usize => first_names(&self.sites),
            _ => format!("{} of {}", self.needed, first_names(&self.sites)),
        }
    }
}

pub(crate) fn first_names(sites: &[Name]) -> String {
    let names = Vec::from_iter(sites.iter().take(MOST_NAMES).map(Name::as_str)).join(", ");
    match sites.len().saturating_sub(MOST_NAMES) {
        0 => names,
        more => format!("{names} and {more} more"),
    }
}
