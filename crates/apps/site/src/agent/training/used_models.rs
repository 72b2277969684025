//! The kit's record of the models that this hospital has trained on, in all its studies and clusters.
//!
//! The sums of two studies on one model can be subtracted, which gives the update of a hospital that is in only one. The
//! hospitals that are in both are the ones that can see it coming, and without them no update cancels.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tracing::warn;
use wardround_client::failover::{Link, Nodes};
use wardround_identity::{Digest, Name};
use wardround_model::Model;
use wardround_net::blocking;
use wardround_protocol::{Charter, ModelUse, Risk};

/// One study's use of one model, and a line of the record.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct UsedModel {
    values: Digest,
    file: Digest,
    study: Name,
    charter: Digest,
    has_noise: bool,
    accepts_sharing: bool,
    /// The line takes back an earlier one, since that study ended without opening a sum on the model.
    is_struck: bool,
}

#[derive(Clone)]
pub(crate) struct UsedModels {
    kit: PathBuf,
}

const FILE: &str = "used-models.jsonl";

impl UsedModel {
    pub fn new(charter: &Charter, model: &Model, file: Digest) -> Self {
        Self {
            values: Digest::of(&model.hash_of_values()),
            file,
            study: charter.name.clone(),
            charter: charter.digest(),
            has_noise: charter.privacy.is_some(),
            accepts_sharing: charter.accepts(Risk::SameModel),
            is_struck: false,
        }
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
        Self { kit: kit.into() }
    }

    /// The study that forbids this use, if any. Of two that clash, the one that was recorded first may go on.
    pub fn earlier_study(&self, wanted: &UsedModel) -> io::Result<Option<Name>> {
        Ok(self.rivals(wanted)?.into_iter().next().map(|used| used.study))
    }

    /// Takes back the uses that forbid this one, where their study has ended before it opened a sum on the model. That
    /// rests on the coordinator's word, but one that lies could get the update from two rounds of a single study too.
    pub async fn strike_unused(&self, wanted: &UsedModel, nodes: &Nodes<impl Link>) -> io::Result<()> {
        let (record, wanted) = (self.clone(), wanted.clone());
        for rival in blocking(move || record.rivals(&wanted)).await? {
            if nodes.unused_model_of(rival.charter).await == Some(rival.file) {
                let record = self.clone();
                blocking(move || record.append_if_writable(&UsedModel { is_struck: true, ..rival })).await?;
            }
        }
        Ok(())
    }

    /// Records a use before its update leaves the site. Another study's agent may be doing the same at this moment, so
    /// this then asks [`Self::earlier_study`] again.
    pub fn claim(&self, wanted: &UsedModel) -> io::Result<Option<Name>> {
        if self.earlier_study(wanted)?.is_none() && !self.read()?.contains(wanted) {
            self.append_if_writable(wanted)?;
        }
        self.earlier_study(wanted)
    }

    fn rivals(&self, wanted: &UsedModel) -> io::Result<Vec<UsedModel>> {
        let earlier = self.read()?.into_iter().take_while(|used| used != wanted);
        Ok(earlier.filter(|used| used.clashes_with(wanted)).collect())
    }

    fn append_if_writable(&self, used: &UsedModel) -> io::Result<()> {
        match self.append(used) {
            Err(error)
                if matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem) =>
            {
                warn!(%error, "the kit's folder cannot be written, so only the coordinator keeps other studies off this model");
                Ok(())
            }
            appended => appended,
        }
    }

    /// A line that a power cut has torn is passed over. Its update never left.
    fn read(&self) -> io::Result<Vec<UsedModel>> {
        let bytes = match fs::read(self.kit.join(FILE)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            read => read?,
        };
        let lines = bytes.split(|&byte| byte == b'\n');
        let mut standing = Vec::<UsedModel>::new();
        for line in lines.filter_map(|line| serde_json::from_slice::<UsedModel>(line).ok()) {
            if line.is_struck {
                standing.retain(|used| (used.charter, used.file) != (line.charter, line.file));
            } else {
                standing.push(line);
            }
        }
        Ok(standing)
    }

    /// The line goes in one write, and begins with its own line break in case the last one is torn.
    fn append(&self, used: &UsedModel) -> io::Result<()> {
        let mut file = wardround_identity::open_in_kit(&self.kit.join(FILE), File::options().append(true))?;
        file.write_all(format!("\n{}", serde_json::to_string(used)?).as_bytes())?;
        file.sync_all()?;
        File::open(&self.kit)?.sync_all()
    }
}
