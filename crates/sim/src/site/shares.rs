//! Hostile dealers and holders. The agent stays honest, and what it sends is changed and signed again.

use std::sync::Arc;

use wardround_protocol::{Committee, Deal, Dealing, Release, SiteMessage};
use wardround_secagg::{Secrets, Share};

use super::actor::{Actor, State};
use crate::scenario::GarbageKind;

/// Only a hostile dealer pays for the memory.
pub fn note_committee(actor: &Actor, committee: &Arc<Committee>) {
    actor.state.send_if_modified(|state| {
        let deals_again = state.part.garbage == Some(GarbageKind::InconsistentKeySharesThenDrop);
        state.newest.committee = deals_again.then(|| committee.clone());
        false
    });
}

/// What a hostile site sends in place of `message`. It is the same each time, as an agent's messages are.
pub fn spoil(state: &State, message: &SiteMessage) -> Option<SiteMessage> {
    let key = &state.kit.as_ref()?.key;
    match (state.part.garbage?, message) {
        // Every parcel opens and matches its commitments, so nothing shows until the mask key is needed.
        (GarbageKind::InconsistentKeySharesThenDrop, SiteMessage::Deal(deal)) => {
            let (honest, holders) = (&deal.dealing.body, state.newest.committee.as_ref()?.share_keys());
            let binding = *honest.binding().as_bytes();
            let (terms, parcels) =
                Secrets::from_seed(binding).deal(&binding, &holders, honest.terms.threshold()).ok()?;
            Some(SiteMessage::Deal(Deal { dealing: key.sign(Dealing { terms, ..honest.clone() }), parcels }))
        }
        (GarbageKind::WrongUnmaskingHelp, SiteMessage::Release(release)) => {
            let wrong = |share: &Share| Share::from_bytes(share.as_bytes().map(|byte| !byte));
            let shares = release.body.shares.iter().map(|share| share.as_ref().map(wrong)).collect();
            Some(SiteMessage::Release(key.sign(Release { shares, ..release.body.clone() })))
        }
        _ => None,
    }
}
