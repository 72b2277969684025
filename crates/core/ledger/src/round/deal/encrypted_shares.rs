//! One dealer's encrypted shares, which each holder gets with the proof that they are the dealer's.

use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};
use wardround_merkle::Tree;
use wardround_protocol::{Committee, Exhibit};
use wardround_secagg::{DealTerms, Delivery, EncryptedShares, shares_tree};

use super::{Dealt, SeatedHolder};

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
        seated: &SeatedHolder,
    ) -> Option<Self> {
        let encrypted_shares = Self { by_holder_index, tree: OnceLock::new() };
        let fits = encrypted_shares.by_holder_index.len() == seated.committee.holders.len()
            && terms.threshold() == seated.threshold
            && terms.covers(encrypted_shares.tree(&seated.committee));
        fits.then_some(encrypted_shares)
    }

    pub fn of(&self, holder_index: u32) -> &EncryptedShares {
        &self.by_holder_index[holder_index as usize]
    }

    fn tree(&self, committee: &Committee) -> &Tree {
        self.tree.get_or_init(|| Arc::new(shares_tree(&committee.share_keys(), &self.by_holder_index)))
    }
}

impl Dealt {
    pub fn delivery(&self, ring_index: u32, holder_index: u32) -> Delivery {
        let encrypted_shares = &self.encrypted_shares[ring_index as usize];
        Delivery {
            ciphertext: *encrypted_shares.of(holder_index),
            proof: encrypted_shares.tree(&self.seated.committee).prove(holder_index.into()),
        }
    }

    pub(in crate::round) fn exhibit(&self, ring_index: u32, holder_index: u32) -> Exhibit {
        Exhibit {
            context: self.context.clone(),
            dealer: self.placed(ring_index),
            holder: self.seated.committee.share_key(holder_index),
            delivery: self.delivery(ring_index, holder_index),
        }
    }
}
