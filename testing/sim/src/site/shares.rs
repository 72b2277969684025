//! Hostile dealers and holders. The agent stays honest, and what it sends is changed and signed again.

use std::sync::Arc;

use wardround_protocol::{Committee, Confirm, Deal, Dealing, LockedRelease, Release, SiteMessage};
use wardround_secagg::{ListIndex, Secret, Secrets, Share};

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
        // Every ciphertext opens and matches its commitments, so nothing shows until the mask key is needed.
        (GarbageKind::InconsistentKeySharesThenDrop, SiteMessage::Deal(deal)) => {
            let (honest, holders) = (&deal.dealing.body, state.newest.committee.as_ref()?.share_keys());
            let binding = *honest.binding().as_bytes();
            let (terms, encrypted_shares) =
                Secrets::from_seed(binding).deal(&binding, &holders, honest.terms.threshold()).ok()?;
            Some(SiteMessage::Deal(Deal {
                dealing: key.sign(Dealing { terms, ..honest.clone() }),
                encrypted_shares,
            }))
        }
        (GarbageKind::WrongUnmaskingHelp, SiteMessage::Confirm(confirm)) => {
            let report_seeds = key.sign(wrong_release(&confirm.report_seeds.body)?);
            Some(SiteMessage::Confirm(Confirm { report_seeds, ..confirm.clone() }))
        }
        (GarbageKind::WrongUnmaskingHelp, SiteMessage::Release(release)) => {
            Some(SiteMessage::Release(key.sign(wrong_release(&release.body)?)))
        }
        (GarbageKind::WrongUnmaskingHelp, SiteMessage::LockedRelease(release)) => {
            let shares = release.body.shares.iter().map(|both| Some(both.as_ref()?.each_ref().map(wrong)));
            let release = LockedRelease { shares: shares.collect(), ..release.body.clone() };
            Some(SiteMessage::LockedRelease(key.sign(release)))
        }
        _ => None,
    }
}

/// The release with every share wrong. A holder's first lie convicts it, so its holder index chooses the secret at which it
/// begins to lie, and each of the three gets tried.
fn wrong_release(honest: &Release) -> Option<Release> {
    let in_order = [Secret::ReportSeed, Secret::MaskKey, Secret::SelfSeed];
    let lies = in_order[honest.holder_index.position() % in_order.len()..].contains(&honest.secret);
    let shares = honest.shares.iter().map(|share| share.as_ref().map(wrong)).collect();
    lies.then(|| Release { shares, ..honest.clone() })
}

fn wrong(share: &Share) -> Share {
    Share::from_bytes(share.as_bytes().map(|byte| !byte))
}
