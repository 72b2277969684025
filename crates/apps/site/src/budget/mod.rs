//! A hospital's privacy budget: the limit that it has set for one data set, and all that its agents have spent of it.
//!
//! The record is a file in the kit, because it must outlast any one study's state folder. The agents of all studies on
//! that data set share it. An agent writes each charge to the disk before it signs the upload, and nothing is refunded.

mod account;
pub(crate) mod record;

use std::io;
use std::path::{Path, PathBuf};

use wardround_identity::{Digest, Name};
use wardround_protocol::privacy::{Privacy, Unit};

pub use self::account::{Account, Allowance, StudyAccount};
pub use self::record::Limit;
use self::record::{Entry, Record};
use crate::machine::Charge;

/// The budget of one data set in one kit. It need not exist yet.
#[derive(Clone, Debug)]
pub struct Budget {
    pub data_set: Name,
    path: PathBuf,
}

/// Why a hospital's budget allows no upload, or no change.
#[derive(Debug, thiserror::Error)]
pub enum BudgetError {
    #[error(
        "the next upload would exceed this hospital's limit of epsilon {epsilon} for the data set {data_set}. \
         To go on, the hospital must raise it with `wardround budget --epsilon`"
    )]
    LimitReached { data_set: Name, epsilon: f64 },
    #[error(
        "this hospital's budget for the data set {0} protects the whole hospital, and this study's noise hides only \
         single patients. To take part, change the limit with `wardround budget --unit patient --epsilon`"
    )]
    WrongUnit(Name),
    #[error(
        "the kit has no record of what this study has spent of the privacy budget. Copy the file budget-*.jsonl from \
         the earlier kit, or run `wardround approve CHARTER --uploads-made N` with the number made so far"
    )]
    Unknown,
    #[error(
        "the kit's budget counts {recorded} uploads in this study, but the state folder has seen {seen}, so the kit \
         is new or was restored from an old copy. Put the newest budget-*.jsonl back, or run \
         `wardround approve CHARTER --uploads-made {seen}`, and the same for each other study on these records"
    )]
    RolledBack { recorded: u64, seen: u64 },
    #[error("this study is already charged to the data set {0}; approve it with `--data-set {0}`")]
    OtherDataSet(Name),
    #[error(
        "the budgets of the data sets {0} and {1} both hold this study, so one file is a copy of the other. Keep the \
         one that has spent more, and move the other out of the kit"
    )]
    ChargedTwice(Name, Name),
    #[error(
        "line {line} of {} is damaged, so nobody can tell what was spent. Move the file away, set the limit again, \
         and run `wardround approve CHARTER --uploads-made N` for each study in it",
        path.display()
    )]
    Damaged { path: PathBuf, line: usize },
    #[error("cannot use the privacy budget in {}: {cause}; the agent must be able to write it", path.display())]
    Disk { path: PathBuf, cause: io::Error },
}

/// The masks were used for an earlier upload, so the state folder was restored or the site rebooted while masking.
/// Two uploads under the same masks would show their difference, with only this site's share of the noise.
#[derive(Debug, PartialEq)]
pub struct MasksUsedBefore;

const FILE_PREFIX: &str = "budget-";
const FILE_SUFFIX: &str = ".jsonl";

impl Budget {
    /// The data set of a hospital that names none.
    pub const USUAL_DATA_SET: &str = "records";

    pub fn of(kit: &Path, data_set: Name) -> Self {
        Self { path: kit.join(format!("{FILE_PREFIX}{data_set}{FILE_SUFFIX}")), data_set }
    }

    /// Every budget that the kit has a record of, by the name of its data set.
    pub fn all(kit: &Path) -> Result<Vec<Self>, BudgetError> {
        let files = std::fs::read_dir(kit).and_then(Iterator::collect::<io::Result<Vec<_>>>);
        let files = files.map_err(|cause| BudgetError::Disk { path: kit.into(), cause })?;
        let data_set = |file: &std::fs::DirEntry| {
            file.file_name().to_str()?.strip_prefix(FILE_PREFIX)?.strip_suffix(FILE_SUFFIX)?.parse().ok()
        };
        let mut data_sets: Vec<Name> = files.iter().filter_map(data_set).collect();
        data_sets.sort();
        Ok(data_sets.into_iter().map(|data_set| Self::of(kit, data_set)).collect())
    }

    /// The budget to which the study with this charter is charged, if any.
    pub fn charged_for(kit: &Path, charter: Digest) -> Result<Option<Self>, BudgetError> {
        let mut found: Option<Self> = None;
        for budget in Self::all(kit)? {
            if budget.account()?.is_some_and(|account| account.study(charter).is_some()) {
                if let Some(first) = found {
                    return Err(BudgetError::ChargedTwice(first.data_set, budget.data_set));
                }
                found = Some(budget);
            }
        }
        Ok(found)
    }

    /// `None` until a limit is set.
    pub fn account(&self) -> Result<Option<Account>, BudgetError> {
        Ok(Account::of(&self.data_set, &Record::read(&self.path)?))
    }

    /// Replaces the limit. What was spent stays spent.
    pub fn set_limit(&self, limit: Limit) -> Result<(), BudgetError> {
        Record::lock(&self.path)?.append(Entry::Limit(limit))
    }

    /// Has a study charged to this budget, with at least `uploads_made` uploads already spent. If there is no limit yet,
    /// the study's own epsilon becomes the limit.
    pub fn add_study(
        &self,
        study: &Name,
        charter: Digest,
        terms: Privacy,
        uploads_made: u64,
    ) -> Result<Account, BudgetError> {
        let mut record = Record::lock(&self.path)?;
        match Account::of(&self.data_set, record.entries()) {
            None => record.append(Entry::Limit(Limit::of_study(&terms)))?,
            Some(account) if account.limit.unit == Unit::Hospital && terms.unit == Unit::Patient => {
                return Err(BudgetError::WrongUnit(self.data_set.clone()));
            }
            Some(_) => {}
        }
        record.append(Entry::Study { study: study.clone(), charter, terms, uploads_made })?;
        Account::of(&self.data_set, record.entries()).ok_or(BudgetError::Unknown)
    }

    /// Records an upload that is about to be masked and signed, and returns how many the study has now paid for.
    ///
    /// The check and the charge are one step, even among several agents. It returns once the charge is on the disk.
    pub fn charge(&self, charge: &Charge) -> Result<Result<u64, MasksUsedBefore>, BudgetError> {
        let &Charge { charter, round, masks, holds_update, ref terms } = charge;
        let mut record = Record::lock(&self.path)?;
        let used_before =
            |entry: &Entry| matches!(entry, Entry::Upload { masks: used, .. } if *used == masks);
        if record.entries().iter().any(used_before) {
            return Ok(Err(MasksUsedBefore));
        }
        let account = Account::of(&self.data_set, record.entries()).ok_or(BudgetError::Unknown)?;
        let paid = account.study(charter).ok_or(BudgetError::Unknown)?.uploads;
        if holds_update && account.allowance(charter, terms)? != Allowance::Update {
            // A second agent for this study has spent the last upload since this one began to train.
            return Err(BudgetError::LimitReached {
                data_set: self.data_set.clone(),
                epsilon: terms.epsilon,
            });
        }
        record.append(Entry::Upload { charter, round, masks, holds_update })?;
        Ok(Ok(paid + u64::from(holds_update)))
    }
}
