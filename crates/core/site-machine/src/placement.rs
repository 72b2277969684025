//! Phase 3, for a member of the cohort: check its ring index and its neighbours, and agree on masks with them.

use wardround_protocol::{Context, Placed, Placement};
use wardround_secagg::encoding::UploadFormat;
use wardround_secagg::{Masks, RingIndex, Secrets};

use super::memory::WriteAheadRecord;
use super::misbehaviour::{SitOut, require};
use super::peers::{Peers, check_members, distinct};
use super::{Identity, Misbehaviour};

/// A site's ring index, with the masks that it has agreed with its real neighbours.
pub(super) struct CheckedRingIndex {
    ring_index: RingIndex,
    pairwise: Masks,
}

/// All the masks of a site with a [`CheckedRingIndex`]. Nothing else may cover an update.
pub(super) struct CheckedMasks(Masks);

impl CheckedRingIndex {
    /// The round must have adopted the placement's context first.
    pub fn check(
        placement: &Placement,
        me: &Identity,
        peers: &mut Peers,
        write_ahead: &WriteAheadRecord,
    ) -> Result<Self, SitOut> {
        let Placement { context, own, neighbours } = placement;
        require(
            *own.member.site() == me.name,
            Misbehaviour::WrongRingIndex { site: own.member.site().clone() },
        )?;
        let ring_indices = neighbours.iter().map(|neighbour| neighbour.ring_index);
        require(ring_indices.eq(context.ring.neighbours(own.ring_index)), Misbehaviour::WrongNeighbours)?;

        let everyone = || std::iter::once(own).chain(neighbours);
        distinct(everyone().map(|placed| &placed.member.membership))?;
        for placed in everyone() {
            let is_in = placed.is_in(&context.cohort, context.ring.size());
            require(is_in, Misbehaviour::NotInCohort { ring_index: placed.ring_index })?;
        }
        check_members(peers, context, everyone().map(|placed| &placed.member))?;
        let (secrets, dealt) = (&write_ahead.secrets, &own.member.dealing.body);
        let is_own = me.is(&own.member.membership.body)
            && (dealt.mask_key, dealt.weight) == (secrets.mask_key(), write_ahead.weight);
        if !is_own {
            return Err(SitOut::KeysLost);
        }

        let key = |placed: &Placed| (placed.ring_index, placed.member.dealing.body.mask_key);
        let keys: Vec<_> = neighbours.iter().map(key).collect();
        let pairwise = secrets
            .pairwise_masks(context.digest().as_bytes(), own.ring_index, &keys)
            .map_err(|invalid| Misbehaviour::InvalidMaskKey { ring_index: invalid.ring_index })?;
        Ok(Self { ring_index: own.ring_index, pairwise })
    }

    /// Adds the site's own masks. Where one ends and the other begins is known only with the round's encoding.
    pub fn masks(self, secrets: &Secrets, context: &Context, encoding: &UploadFormat) -> CheckedMasks {
        let own =
            secrets.own_masks(context.digest().as_bytes(), self.ring_index, encoding.histogram_words().start);
        CheckedMasks(self.pairwise.and(own))
    }
}

impl CheckedMasks {
    pub fn apply(&self, first_word: usize, words: &mut [u32]) {
        self.0.apply(first_word, words);
    }
}
