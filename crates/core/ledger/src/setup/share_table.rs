//! One dealer's encrypted shares, which each holder gets with the proof that they are the dealer's.

use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};
use wardround_merkle::Tree;
use wardround_protocol::Committee;
use wardround_secagg::{DealTerms, Delivery, EncryptedShares, shares_tree};

use super::Holders;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ShareTable {
    by_holder_index: Vec<EncryptedShares>,
    #[serde(skip)]
    tree: OnceLock<Arc<Tree>>,
}

impl ShareTable {
    /// `None` unless the terms are for these encrypted shares, and for this committee and its threshold.
    pub fn under(
        terms: &DealTerms,
        by_holder_index: Vec<EncryptedShares>,
        holders: &Holders,
    ) -> Option<Self> {
        let encrypted_shares = Self { by_holder_index, tree: OnceLock::new() };
        let fits = encrypted_shares.by_holder_index.len() == holders.committee.holders.len()
            && terms.threshold() == holders.threshold
            && terms.covers(encrypted_shares.tree(&holders.committee));
        fits.then_some(encrypted_shares)
    }

    pub fn of(&self, holder_index: u32) -> &EncryptedShares {
        &self.by_holder_index[holder_index as usize]
    }

    pub fn delivery(&self, committee: &Committee, holder_index: u32) -> Delivery {
        Delivery {
            ciphertext: *self.of(holder_index),
            proof: self.tree(committee).prove(holder_index.into()),
        }
    }

    fn tree(&self, committee: &Committee) -> &Tree {
        self.tree.get_or_init(|| Arc::new(shares_tree(&committee.share_keys(), &self.by_holder_index)))
    }
}
