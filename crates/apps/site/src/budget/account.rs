//! What a budget's record adds up to.

use serde::Serialize;
use wardround_identity::{Digest, Name};
use wardround_planted::{Bug, is_planted};
use wardround_protocol::privacy::{Privacy, Rho};

use super::BudgetError;
use super::record::{Entry, Limit};

/// A data set's limit, and what each study has spent of it.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Account {
    pub data_set: Name,
    pub limit: Limit,
    /// The studies, in the order in which they were approved.
    pub studies: Vec<StudyAccount>,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct StudyAccount {
    pub study: Name,
    pub charter: Digest,
    pub terms: Privacy,
    /// The uploads that were paid for, whether or not they arrived.
    pub uploads: u64,
    /// The uploads of noise alone, which cost nothing.
    pub noise_only_uploads: u64,
}

/// What a site's next upload may hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Allowance {
    Update,
    /// The study has had all the uploads that its charter allows.
    NoiseAlone,
}

impl Account {
    /// `None` if the entries set no limit.
    pub(super) fn of(data_set: &Name, entries: &[Entry]) -> Option<Self> {
        let (mut limit, mut studies) = (None, Vec::<StudyAccount>::new());
        for entry in entries {
            match *entry {
                Entry::Limit(newer) => limit = Some(newer),
                Entry::Study { ref study, charter, terms, uploads_made: uploads } => {
                    match studies.iter_mut().find(|known| known.charter == charter) {
                        Some(known) => known.uploads = known.uploads.max(uploads),
                        None => {
                            let study = study.clone();
                            studies.push(StudyAccount {
                                study,
                                charter,
                                terms,
                                uploads,
                                noise_only_uploads: 0,
                            });
                        }
                    }
                }
                Entry::Upload { charter, holds_update, .. } => {
                    let study = studies.iter_mut().find(|known| known.charter == charter)?;
                    if is_planted(Bug::ChargesRefunded) {
                        study.uploads = 0;
                    }
                    *if holds_update { &mut study.uploads } else { &mut study.noise_only_uploads } += 1;
                }
            }
        }
        Some(Self { data_set: data_set.clone(), limit: limit?, studies })
    }

    pub fn study(&self, charter: Digest) -> Option<&StudyAccount> {
        self.studies.iter().find(|study| study.charter == charter)
    }

    /// The epsilon of all studies together, at the limit's delta and for its unit.
    pub fn epsilon_spent(&self) -> f64 {
        self.spent().epsilon(self.limit.delta)
    }

    /// How many more uploads under these terms the limit allows, if no other study spends any of it.
    pub fn uploads_affordable(&self, terms: &Privacy) -> u64 {
        let left = Rho::within(self.limit.epsilon, self.limit.delta).0 - self.spent().0;
        terms.cost(self.limit.unit).map_or(0, |cost| (left / cost.0) as u64)
    }

    /// `terms` are those of the charter that the site was invited under.
    pub fn allowance(&self, charter: Digest, terms: &Privacy) -> Result<Allowance, BudgetError> {
        let study = self.study(charter).filter(|study| study.terms == *terms).ok_or(BudgetError::Unknown)?;
        let data_set = self.data_set.clone();
        if study.uploads >= terms.uploads.into() {
            Ok(Allowance::NoiseAlone)
        } else if terms.cost(self.limit.unit).is_none() {
            Err(BudgetError::WrongUnit(data_set))
        } else if self.uploads_affordable(terms) == 0 && !is_planted(Bug::HospitalsLimitIgnored) {
            Err(BudgetError::LimitReached { data_set, epsilon: self.limit.epsilon })
        } else {
            Ok(Allowance::Update)
        }
    }

    /// The privacy spent so far. It is infinite if the limit is for the hospital, and a study that hides only patients
    /// has had an upload.
    fn spent(&self) -> Rho {
        let of_study = |study: &StudyAccount| {
            study.terms.cost(self.limit.unit).unwrap_or(Rho(f64::INFINITY)) * study.uploads
        };
        self.studies.iter().filter(|study| study.uploads > 0).map(of_study).sum()
    }
}
