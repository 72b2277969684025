//! Follows the files of one study, at a cost that does not grow with its versions.

use std::collections::BTreeSet;

use wardround_identity::{Digest, Time};
use wardround_protocol::Version;

use super::Versions;

/// What an observer remembers of a study's versions from its last look at them.
#[derive(Default)]
pub(crate) struct Watch {
    /// The first bytes of each version's hash, with its index in the list. One model can be several versions.
    by_hash: BTreeSet<(u32, u32)>,
    /// How far archiving had got, and when the rule for deleting was signed. A change in these can affect any version.
    orders: (u64, Option<Time>),
    /// Without such a change, only the versions from this number on are added or deleted, and only these other files go.
    unsettled_from: u64,
    unsettled: Vec<Digest>,
}

impl Watch {
    /// Adds to `changed` at least every file that has joined or left [`Versions::files`] since the last look.
    pub fn look(&mut self, versions: &Versions, changed: &mut BTreeSet<Digest>) {
        let new = self.by_hash.len()..versions.len();
        self.by_hash.extend(new.map(|index| (prefix(versions[index].hash), index as u32)));

        let orders = (versions.archived_before(), versions.rule_signed_at());
        let from = if orders == self.orders { self.unsettled_from } else { 0 };
        changed.extend(versions.since(from).iter().map(|version| version.hash));
        changed.extend(&self.unsettled);

        (self.orders, self.unsettled_from) = (orders, versions.first_unjudged());
        self.unsettled =
            versions.working_files().chain(versions.spared().map(|version| version.hash)).collect();
        changed.extend(&self.unsettled);
    }

    /// Whether [`Versions::files`] has this file. The versions must be as they were at the last look.
    pub fn is_kept(&self, versions: &Versions, hash: Digest) -> bool {
        let alike = self.by_hash.range((prefix(hash), 0)..=(prefix(hash), u32::MAX));
        let keeps_it = |version: Version| version.hash == hash && versions.is_on_nodes(version.number);
        versions.working_files().any(|file| file == hash)
            || alike.map(|&(_, index)| versions[index as usize]).any(keeps_it)
    }
}

fn prefix(hash: Digest) -> u32 {
    let [a, b, c, d, ..] = *hash.as_bytes();
    u32::from_le_bytes([a, b, c, d])
}
