//! A node's note of the members that are shut out. It is in the kit, which outlives the data folder, so that the restore
//! of an earlier backup does not let them in again.
//!
//! A ledger can still lack a revocation, after a restore with another kit, a forced start or a start from nothing. The
//! replicas tell each other of those, refuse such a member at once, and have the log [keep it](KitRevocation).

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tracing::warn;
use wardround_identity::{Digest, Kit, Name, PublicKey, codec};
use wardround_ledger::{KitRevocation, Revocations};
use wardround_protocol::{AllianceEvent, Event, Line};

/// The members that a kit shows as revoked, and its node's ledger does not. Convictions are left out, since a node that
/// lags cannot know whether one was lifted. It may block.
pub fn only_in_kit(kit: &Kit, in_ledger: &Revocations) -> BTreeSet<KitRevocation> {
    let noted = in_kit(kit).unwrap_or_default();
    let sites = noted.site_keys.difference(&in_ledger.site_keys).copied().map(KitRevocation::SiteKey);
    let staff = noted.staff.difference(&in_ledger.staff);
    let staff = staff.map(|(role, name)| KitRevocation::Staff(*role, name.clone()));
    let nodes = noted.nodes.difference(&in_ledger.nodes).copied().map(KitRevocation::Node);
    sites.chain(staff).chain(nodes).collect()
}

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
/// A revocation is for good, so the kit keeps it even if the ledger has gone back. Only a conviction can be lifted,
/// and only that of a key in `may_be_pardoned`.
pub fn note(kit: &Kit, mut revocations: Revocations, may_be_pardoned: &BTreeSet<PublicKey>) {
    let known = in_kit(kit).ok();
    if let Some(known) = known.clone() {
        revocations.site_keys.extend(known.site_keys);
        revocations.convicted_keys.extend(&known.convicted_keys - may_be_pardoned);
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

/// The site that this audit line reinstates, if any.
pub fn reinstated_by(line: &str) -> Option<Name> {
    if !line.contains("reinstated") {
        return None;
    }
    match serde_json::from_str::<Line>(line).ok()?.event {
        Event::Alliance(AllianceEvent::Reinstated { site, .. }) => Some(site),
        _ => None,
    }
}

fn checksum_of(revocations: &Revocations) -> Digest {
    Digest::of(&codec::encode(revocations))
}
