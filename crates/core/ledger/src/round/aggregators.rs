//! What the leader takes from an aggregator.
//!
//! The replicas trust each other not to lie, as Raft must. An aggregator has no vote, so nothing obliges them to take
//! its word. It may say that it has started, and pass on what a site has signed. It proposes no batch, since a replica
//! must check its sum first, and no refusal, which none could check.

use wardround_identity::{Name, PublicKey, Signed};
use wardround_protocol::{Authorship, SiteMessage};

use crate::{Command, Entry, NodeId, ShareCheck, is_signed_by};

impl Entry {
    /// This entry as the leader logs it if the aggregator `node` proposes it, or `None` if it must not be logged.
    /// `key_of` gives a site's present key.
    ///
    /// The caller must still compare a deal with its file of shares, and a holder's message with the shares that were dealt.
    #[deny(clippy::wildcard_enum_match_arm)]
    pub fn heard_from_aggregator(
        self,
        node: NodeId,
        key_of: impl Fn(&Name) -> Option<PublicKey>,
    ) -> Option<Self> {
        let is_allowed = match &self.command {
            Command::Join { boot_id, .. } => boot_id.node == node,
            Command::Site { sender, message: SiteMessage::Withdraw(withdrawal), .. } => {
                let Some(Authorship::Withdrawal(signature)) = self.authorship else { return None };
                Signed { body: withdrawal.clone(), signature }.verify(&key_of(sender)?).is_ok()
            }
            // Nothing else that an aggregator may propose has a signature, so one could only pad the log.
            _ if self.authorship.is_some() => false,
            Command::Site { sender, message, shares, .. } => {
                let key = key_of(sender)?;

                may_pass_through_aggregator(message, shares, key)
            }
            // A lie only keeps that site's team out. No replica adds a mate's upload on an aggregator's word.
            Command::Park(upload) => upload.verify(&key_of(&upload.body.site)?).is_ok(),
            Command::Checkpoint => true,
            Command::StartStudy { .. }
            | Command::Operate { .. }
            | Command::Examined { .. }
            | Command::FalseProof { .. }
            | Command::Batch(_)
            | Command::Stored { .. }
            | Command::Refuse { .. }
            | Command::Decide { .. }
            | Command::Found { .. }
            | Command::AdvanceChange { .. }
            | Command::FinishMove { .. }
            | Command::Archive { .. }
            | Command::RequireValidation
            | Command::Upgrade { .. }
            | Command::Compared { .. }
            | Command::RevokedInKit { .. }
            | Command::Hold(_)
            | Command::KeepCode { .. }
            | Command::Recall { .. } => false,
        };
        is_allowed.then_some(self)
    }
}

/// Whether the site with this key has signed all of the message, and the entry says nothing against that site.
#[deny(clippy::wildcard_enum_match_arm)]
pub fn may_pass_through_aggregator(message: &SiteMessage, shares: &ShareCheck, key: PublicKey) -> bool {
    match message {
        SiteMessage::Keys(_)
        | SiteMessage::Confirm(_)
        | SiteMessage::Release(_)
        | SiteMessage::LockedRelease(_) => is_signed_by(message, key),
        SiteMessage::Deal(_) => matches!(shares, ShareCheck::Stored { .. }) && is_signed_by(message, key),
        SiteMessage::Complain(complaint) => complaint.verify(&key).is_ok(),
        // A withdrawal passes only with a signature beside it.
        SiteMessage::Withdraw(_) | SiteMessage::Reply(_) | SiteMessage::Consent(_) => false,
    }
}
