//! A node's note of the members that are shut out. It is in the kit, which outlives the data folder, so that the restore
//! of an earlier backup does not let them in again.

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tracing::warn;
use wardround_identity::{Digest, Kit, codec};
use wardround_ledger::Revocations;

#[derive(Serialize, Deserialize)]
pub struct Checked {
    revocations: Revocations,
    checksum: Digest,
}

/// What the kit has noted, which is nothing if it has no such file.
pub fn in_kit(kit: &Kit) -> Result<Revocations> {
    let read = || {
        let Some(text) = kit.revocations()? else { return Ok(Revocations::default()) };
        let Checked { revocations, checksum } = serde_json::from_str(&text)?;
        ensure!(checksum == checksum_of(&revocations), "it is damaged");
        Ok(revocations)
    };
    read().context(
        "cannot use the kit's revoked.json; copy that of another node's kit, or delete it and repeat every \
         revocation since the backup",
    )
}

/// Adds the ledger's revocations to the kit's. It may block.
///
/// A revocation is for good, so the kit keeps it even if the ledger has gone back. Only a conviction can be lifted.
pub fn note(kit: &Kit, mut revocations: Revocations) {
    let known = in_kit(kit).ok();
    if let Some(known) = known.clone() {
        revocations.site_keys.extend(known.site_keys);
        revocations.staff.extend(known.staff);
        revocations.nodes.extend(known.nodes);
    }
    if known.as_ref() == Some(&revocations) {
        return;
    }
    let checked = Checked { checksum: checksum_of(&revocations), revocations };
    let text = serde_json::to_string(&checked).expect("it has only lists of text");
    if let Err(error) = kit.store_revocations(&text) {
        warn!(%error, "the kit cannot record who is revoked, so a restore with it forgets revocations after the backup");
    }
}

fn checksum_of(revocations: &Revocations) -> Digest {
    Digest::of(&codec::encode(revocations))
}
