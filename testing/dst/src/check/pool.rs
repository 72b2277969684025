//! All the shares that were ever released in a round.

use std::collections::{BTreeMap, BTreeSet};

use wardround_secagg::{HolderIndex, RingIndex, Secret};

use crate::history::Transcript;

/// The holder indices that gave a share of each dealer's secret.
#[derive(Default)]
pub struct Pool(BTreeMap<(RingIndex, Secret), BTreeSet<HolderIndex>>);

impl Pool {
    /// Tells which secret a share is of by its dealer's commitments, and not by what the holder was asked for.
    pub fn of(round: &Transcript) -> Self {
        let mut pool = Self::default();
        let (Some(committee), Some(holding)) = (&round.committee, &round.holding) else { return pool };
        for (dealer, member) in holding.cohort.members.indexed() {
            let deal =
                round.deals.iter().find(|deal| deal.dealing == member.dealing).expect("each member dealt");
            let binding = member.dealing.body.binding();
            for (holder, release) in &round.releases {
                let holder_index = committee.holder_index_of(holder).expect("only holders release");
                let Some(share) = &release.shares[dealer] else { continue };
                let is_of = |&secret: &Secret| {
                    deal.encrypted_shares[holder_index].commits_to(
                        binding.as_bytes(),
                        holder_index,
                        secret,
                        share,
                    )
                };
                for secret in Secret::ALL.into_iter().filter(is_of) {
                    pool.0.entry((dealer, secret)).or_default().insert(holder_index);
                }
            }
        }
        pool
    }

    /// Whether any holder gave a share of this secret of any site.
    pub fn has_any(&self, wanted: Secret) -> bool {
        self.0.keys().any(|&(_, secret)| secret == wanted)
    }

    pub fn holder_indices(&self, dealer: RingIndex, secret: Secret) -> BTreeSet<HolderIndex> {
        self.0.get(&(dealer, secret)).cloned().unwrap_or_default()
    }
}
