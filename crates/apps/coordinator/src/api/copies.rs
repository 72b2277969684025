//! Puts a model on a majority of the replicas before an operator's act makes it a version again.
//!
//! The ledger lists a version even if every copy of it is damaged, or if a restore has skipped it. A study whose newest
//! version were such a model could not go on.

use wardround_identity::{Digest, Name};
use wardround_ledger::{Command, Ledger};
use wardround_protocol::{Steering, Version};

use super::call::Call;
use super::cluster::{keep_model, unreadable};
use super::failure::{Failure, Reply};
use super::heartbeats::Heartbeats;
use crate::peers::FileLabel;
use crate::peers::gossip::Gossip;
use crate::store::files::Files;
use crate::upkeep::archive::Archive;

/// The version that an act would copy.
struct Original {
    study: Digest,
    version: Version,
    is_archived: bool,
    /// The least number that the copy can have.
    next: u64,
}

/// Does nothing if the act makes no version.
pub async fn prepare(
    call: &Call,
    heartbeats: &Heartbeats,
    gossip: &Gossip,
    files: &Files,
    archive: &Archive,
    study: &Name,
    act: &Steering,
) -> Reply<()> {
    if !act.may_copy_a_version() {
        return Ok(());
    }
    call.log.barrier().await?;
    let Some(Original { study, version, is_archived, next }) = original(&call.log.ledger(), study, act)
    else {
        return Ok(());
    };
    let Version { number, hash, bytes } = version;
    let label = FileLabel::of_version(hash, study, next);
    files.promise(label);
    let content = if is_archived {
        let fetching = async { files.create_from(hash, bytes, archive.stream(hash, 0).await?).await };
        heartbeats.during(heartbeats.during(fetching).await.map_err(unreadable)?.finish()).await?
    } else {
        heartbeats.during(files.sound_content(hash)).await.map_err(|error| {
            Failure::unavailable(format_args!(
                "no node gives version {number} ({error}), so the study cannot go on from it. Put the file {hash} from \
                 a backup into one node's folder `models` and restart that node, or choose another version"
            ))
        })?
    };
    let storing_nodes = heartbeats.during(keep_model(call, gossip, files, label, content)).await?;
    if is_archived {
        call.propose(Command::Recall { study, version: number, storing_nodes, until: next }).await?;
    }
    Ok(())
}

fn original(ledger: &Ledger, study: &Name, act: &Steering) -> Option<Original> {
    let study = ledger.studies().named(study)?;
    let version = study.version_copied_by(act)?;
    let is_archived = study.versions().is_archived(version);
    Some(Original { study: study.digest, version, is_archived, next: study.newest().number + 1 })
}
