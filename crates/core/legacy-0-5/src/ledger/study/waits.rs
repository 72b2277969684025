//! Why a study stands still: for missing sites, for the retry rule, or for the sites' weights.

use wardround_identity::Name;

use super::Study;

impl Study {
    pub fn model_taken_by(&self) -> Option<&Name> {
        self.opened_sums.model_taken_by.as_ref()
    }

    pub fn note_model_taken_by(&mut self, study: Option<Name>) {
        *self.opened_sums.model_taken_by = study;
    }
}
