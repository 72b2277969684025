//! The kit's record of the models that this hospital has trained on, in all its studies and clusters.
//!
//! The sums of two studies on one model can be subtracted, which gives the update of a hospital that is in only one. The
//! hospitals that are in both are the ones that can see it coming, and without them no update cancels.

use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use serde::{Deserialize, Serialize};
use tracing::warn;
use wardround_identity::{Digest, Name};
use wardround_model::Base;
use wardround_protocol::{Charter, ModelUse, Risk};

use super::line_index::LineIndex;

/// One study's use of one model, and a line of the record.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct UsedModel {
    values: Digest,
    study: Name,
    charter: Digest,
    has_noise: bool,
    accepts_sharing: bool,
    /// Such a line takes back the same use before it, which was in no opened sum. Only releases up to 0.5.0 wrote one.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_freed: bool,
}

#[derive(Clone)]
pub(crate) struct UsedModels {
    kit: PathBuf,
    index: Arc<Mutex<LineIndex>>,
}

const FILE: &str = "used-models.jsonl";

impl UsedModel {
    pub fn new(charter: &Charter, model: &Base) -> io::Result<Self> {
        Ok(Self {
            values: Digest::of(&model.hash_of_values()?),
            study: charter.name.clone(),
            charter: charter.digest(),
            has_noise: charter.privacy.is_some(),
            accepts_sharing: charter.accepts(Risk::SameModel),
            is_freed: false,
        })
    }

    fn clashes_with(&self, other: &Self) -> bool {
        let terms = |it: &Self| ModelUse {
            trains: true,
            has_noise: it.has_noise,
            accepts_sharing: it.accepts_sharing,
        };
        self.values == other.values
            && self.charter != other.charter
            && !terms(self).may_share_with(terms(other))
    }
}

impl UsedModels {
    pub fn in_kit(kit: &Path) -> Self {
        Self { kit: kit.into(), index: Arc::default() }
    }

    /// The study that forbids this use, if any. Of two that clash, the one that was recorded first may go on.
    pub fn earlier_study(&self, wanted: &UsedModel) -> io::Result<Option<Name>> {
        Ok(self.earlier_use(wanted)?.map(|used| used.study))
    }

    fn earlier_use(&self, wanted: &UsedModel) -> io::Result<Option<UsedModel>> {
        let mut earlier = self.uses_of(wanted.values)?.into_iter().take_while(|used| used != wanted);
        Ok(earlier.find(|used| used.clashes_with(wanted)))
    }

    /// Records a use before its update leaves the site. Another study's agent may be doing the same at this moment, so
    /// this then asks [`Self::earlier_study`] again.
    pub fn claim(&self, wanted: &UsedModel) -> io::Result<Option<Name>> {
        if self.earlier_study(wanted)?.is_none() && !self.uses_of(wanted.values)?.contains(wanted) {
            match self.append(wanted) {
                Err(error)
                    if matches!(
                        error.kind(),
                        ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem
                    ) =>
                {
                    warn!(%error, "the kit's folder cannot be written, so only the coordinator keeps other studies off this model")
                }
                Err(error) => return Err(error),
                Ok(()) => {}
            }
        }
        self.earlier_study(wanted)
    }

    /// A long study leaves thousands of lines, so only those about this model are read. One that a power cut has torn is
    /// passed over. Its update never left.
    fn uses_of(&self, values: Digest) -> io::Result<Vec<UsedModel>> {
        let file = match File::open(self.kit.join(FILE)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            opened => opened?,
        };
        let mut uses = Vec::<UsedModel>::new();
        for line in self.index.lock().unwrap().find(file, values)? {
            match serde_json::from_slice(&line) {
                Ok(UsedModel { is_freed: true, charter, .. }) => uses.retain(|used| used.charter != charter),
                Ok(used) => uses.push(used),
                Err(_) => {}
            }
        }
        Ok(uses)
    }

    /// The line goes in one write, and begins with its own line break in case the last one is torn.
    fn append(&self, used: &UsedModel) -> io::Result<()> {
        let mut file = wardround_identity::open_in_kit(&self.kit.join(FILE), File::options().append(true))?;
        let is_new = file.metadata()?.len() == 0;
        if is_new {
            File::open(&self.kit)?.sync_all()?;
        }
        file.write_all(format!("\n{}", serde_json::to_string(used)?).as_bytes())?;
        file.sync_data()
    }
}
