//! The share key that a site offers for the next round, before it is invited.
//!
//! Only that key goes ahead. The secrets that mask an update are drawn with the invitation, so one deal serves one context.
//! The key stays in memory until then, so a disk that is restored from before the round cannot make its site a holder twice.

use rand::CryptoRng;
use wardround_identity::Digest;
use wardround_protocol::{Keys, NextKey};
use wardround_secagg::Secrets;

use crate::Identity;
use crate::memory::draw_secrets;

#[derive(Default)]
pub(crate) struct KeyAhead(Option<(NextKey, Secrets)>);

impl KeyAhead {
    /// Draws a key for this round, unless there is one.
    pub fn draw_for(&mut self, round: u64, study: Digest, me: &Identity, rng: &mut impl CryptoRng) {
        if self.offer().is_none_or(|key| key.round < round) {
            let secrets = draw_secrets(rng);
            let share_key = secrets.share_key();
            let signature = me.key.sign(Keys { study, round, site: me.name.clone(), share_key }).signature;
            self.0 = Some((NextKey { round, share_key, signature }, secrets));
        }
    }

    pub fn offer(&self) -> Option<NextKey> {
        self.0.as_ref().map(|(key, _)| *key)
    }

    /// The secrets of the key that was offered for this round.
    pub fn take(&mut self, round: u64) -> Option<Secrets> {
        self.0.take_if(|(key, _)| key.round == round).map(|(_, secrets)| secrets)
    }
}
