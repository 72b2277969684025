//! The key `local_from`, and the note in a model's header from which it has its default.
//!
//! A version of a study with local tensors holds only their first values, so it is not the model that the hospitals
//! trained. Every version has the first model's header. So signing notes the study there, and a later study that starts from
//! such a file knows whose local tensors it needs.

use serde::{Deserialize, Serialize};
use wardround_identity::Name;
use wardround_model::{Base, BaseError};

use super::StudyFile;
use super::tensors::BadTensors;
use crate::LocalFrom;

/// The forms of the key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(
    untagged,
    deny_unknown_fields,
    expecting = "expected a study's name, `false`, or a table such as { study = \"sepsis\", version = 20 }"
)]
pub enum LocalFromKey {
    Whether(bool),
    Study(Name),
    Version { study: Name, version: u64 },
}

#[derive(Default, Serialize, Deserialize)]
struct Note {
    /// The study that made the file, then the one whose local tensors that began with, and so on.
    studies: Vec<Name>,
    /// The first of those studies' patterns.
    local: Vec<String>,
}

const NOTE_KEY: &str = "wardround.local";

impl StudyFile {
    /// The charter's term, and the first model with this study's own note.
    pub(super) fn local_from(&self, model: Base) -> Result<(Option<LocalFrom>, Base), BadTensors> {
        if self.is_from_before_local_from {
            return Ok((None, model));
        }
        let text = model.metadata(NOTE_KEY)?;
        let found: Note = text
            .map_or(Ok(Note::default()), |text| serde_json::from_str(&text))
            .or(Err(BadTensors::LocalNote))?;
        let term = self.term_for(&found)?;
        // The only version of a study that trains nothing is still the earlier study's.
        if !self.trains() || self.local.is_empty() && found.studies.is_empty() {
            return Ok((Some(term), model));
        }
        let own = (!self.local.is_empty()).then(|| self.name.clone());
        let studies = own.into_iter().chain(term.studies().iter().cloned()).collect();
        let model = self.with_note(&model, &Note { studies, local: self.local.clone() })?;
        Ok((Some(term), model))
    }

    fn term_for(&self, found: &Note) -> Result<LocalFrom, BadTensors> {
        let (study, version) = match (&self.local_from, found.studies.first()) {
            (Some(LocalFromKey::Whether(false)), _) => return Ok(LocalFrom::FirstModel),
            (Some(LocalFromKey::Whether(true)), None) => return Err(BadTensors::LocalFromWhich),
            (None, None) => return Ok(LocalFrom::Unstated),
            (None | Some(LocalFromKey::Whether(true)), Some(study)) => (study, None),
            (Some(LocalFromKey::Study(study)), _) => (study, None),
            (Some(LocalFromKey::Version { study, version }), _) => (study, Some(*version)),
        };
        if found.studies.first() != Some(study) {
            return Ok(LocalFrom::Studies { studies: vec![study.clone()], version });
        }
        if !found.local.iter().all(|pattern| self.local.contains(pattern)) {
            return Err(BadTensors::LocalLeftOut { study: study.clone(), local: found.local.clone() });
        }
        Ok(LocalFrom::Studies { studies: found.studies.clone(), version })
    }

    fn with_note(&self, model: &Base, note: &Note) -> Result<Base, BaseError> {
        let text = serde_json::to_string(note).expect("it holds only text");
        // The first models of a series must be equally long, and its runs' names are not.
        let room = Name::MAX_LENGTH - self.name.as_str().len();
        model.with_metadata(NOTE_KEY, text + &" ".repeat(room))
    }
}
