//! A node's note of the members that are shut out. It is in the kit, which outlives the data folder, so that the restore
//! of an earlier backup does not let them in again.
//!
//! A cluster that is begun from nothing has a roster of its own. So the note keeps the revocations of each audit log
//! apart, under the date of its first line, which a restore does not change.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tracing::warn;
use wardround_identity::{Digest, Kit, Name, PublicKey, Time, codec};
use wardround_ledger::Revocations;
use wardround_protocol::{AllianceEvent, Event, Line};

type ByFounding = BTreeMap<Time, Revocations>;

#[derive(Serialize, Deserialize)]
pub struct Checked {
    revocations: ByFounding,
    checksum: Digest,
}

/// What the kit has noted of the cluster that was founded at this time, and of any later one.
pub fn in_kit(kit: &Kit, founded: Time) -> Result<Revocations> {
    let mut all = Revocations::default();
    read(kit)?.split_off(&founded).into_values().for_each(|noted| merge(&mut all, noted));
    Ok(all)
}

/// Adds the ledger's revocations to the kit's. It may block.
///
/// The kit keeps what it has even if the ledger has gone back. It drops only the convictions of the keys in `may_be_pardoned`
/// that the ledger no longer has.
pub fn note(kit: &Kit, founded: Time, revocations: Revocations, may_be_pardoned: &BTreeSet<PublicKey>) {
    let known = read(kit).ok();
    let mut all = known.clone().unwrap_or_default();
    let noted = all.entry(founded).or_default();
    noted.convicted_keys.retain(|key| !may_be_pardoned.contains(key));
    merge(noted, revocations);
    all.retain(|_, noted| *noted != Revocations::default());
    if known.as_ref() == Some(&all) {
        return;
    }
    let checked = Checked { checksum: checksum_of(&all), revocations: all };
    let text = serde_json::to_string(&checked).expect("it has only lists of text");
    if let Err(error) = kit.store_revocations(&text) {
        warn!(%error, "the kit cannot record who is revoked, so a restore with it forgets revocations after the backup");
    }
}

/// The date of an audit line of any release.
pub fn date_of(line: &str) -> Option<Time> {
    Time::deserialize(serde_json::from_str::<serde_json::Value>(line).ok()?.get("at")?).ok()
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

/// A kit without the file has noted nothing.
fn read(kit: &Kit) -> Result<ByFounding> {
    let read = || {
        let Some(text) = kit.revocations()? else { return Ok(ByFounding::new()) };
        let Checked { revocations, checksum } = serde_json::from_str(&text)?;
        ensure!(checksum == checksum_of(&revocations), "it is damaged");
        Ok(revocations)
    };
    read().context(
        "cannot use the kit's revoked.json; copy that of another node's kit, or delete it and repeat every \
         revocation since the backup",
    )
}

fn merge(all: &mut Revocations, Revocations { site_keys, convicted_keys, staff, nodes }: Revocations) {
    all.site_keys.extend(site_keys);
    all.convicted_keys.extend(convicted_keys);
    all.staff.extend(staff);
    all.nodes.extend(nodes);
}

fn checksum_of(revocations: &ByFounding) -> Digest {
    Digest::of(&codec::encode(revocations))
}
