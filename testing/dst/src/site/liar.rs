//! The lies that a script can have site 0 tell. Its agent stays honest, and what that sends is changed and signed again.

use futures::TryStreamExt;
use wardround_identity::{Digest, Name, Signed};
use wardround_protocol::{Confirm, Release, SiteMessage, Upload};
use wardround_secagg::Share;
use wardround_site::UploadPieces;

use crate::env::Env;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lie {
    /// Every share that it releases as a holder is wrong.
    ForgedShares,
    /// Each upload has garbage under its masks. The agent does not know those bytes, so it answers no inquest.
    Garbage,
}

const LIAR: usize = 0;

impl Env {
    pub fn lie_of(&self, site: usize) -> Option<Lie> {
        self.plan.lie.filter(|_| site == LIAR)
    }

    pub fn is_liar(&self, site: &Name) -> bool {
        self.cast.number_of(site).is_some_and(|site| self.lie_of(site).is_some())
    }

    /// What a site sends in place of this message, if that is anything else.
    pub fn forged(&self, site: usize, message: &SiteMessage) -> Option<SiteMessage> {
        self.lie_of(site).filter(|&lie| lie == Lie::ForgedShares)?;
        let forge = |honest: &Signed<Release>| {
            let wrong = |share: &Share| Share::from_bytes(share.as_bytes().map(|byte| !byte));
            let shares = honest.body.shares.iter().map(|share| share.as_ref().map(wrong)).collect();
            self.cast.site_kit(site).key.sign(Release { shares, ..honest.body.clone() })
        };
        match message {
            SiteMessage::Confirm(confirm) => Some(SiteMessage::Confirm(Confirm {
                histogram_seeds: forge(&confirm.histogram_seeds),
                ..confirm.clone()
            })),
            SiteMessage::Release(release) => Some(SiteMessage::Release(forge(release))),
            _ => None,
        }
    }
}

/// The upload with the top bit of its first word flipped, and its bytes. It has yet to be signed.
pub async fn spoiled(honest: &Upload, pieces: UploadPieces) -> (Upload, Vec<u8>) {
    let pieces: Vec<_> = pieces.try_collect().await.expect("an agent's pieces come from memory");
    let mut bytes = pieces.concat();
    bytes[3] ^= 0x80;
    (Upload { hash: Digest::of(&bytes), ..honest.clone() }, bytes)
}
