//! Phase 3, for a member of the cohort: check its place and its neighbours, and agree on masks with them.

use wardround_protocol::{Context, Placed, Placement};
use wardround_secagg::encoding::Encoding;
use wardround_secagg::{Masks, Secrets};

use super::memory::Pledges;
use super::misbehaviour::{SitOut, require};
use super::peers::{Peers, check_member, distinct};
use super::{Identity, Misbehaviour};

/// A site's place, with the masks that it has agreed with its real neighbours.
pub(super) struct CheckedPlace {
    place: u32,
    pairwise: Masks,
}

/// All the masks of a site with a [`CheckedPlace`]. Nothing else may cover an update.
pub(super) struct CheckedMasks(Masks);

impl CheckedPlace {
    /// The round must have adopted the placement's context first.
    pub fn check(
        placement: &Placement,
        me: &Identity,
        peers: &mut Peers,
        pledges: &Pledges,
    ) -> Result<Self, SitOut> {
        let Placement { context, own, neighbours } = placement;
        require(*own.member.site() == me.name, Misbehaviour::WrongPlace { site: own.member.site().clone() })?;
        let places = neighbours.iter().map(|neighbour| neighbour.place);
        require(places.eq(context.ring.neighbours(own.place)), Misbehaviour::WrongNeighbours)?;

        let everyone = || std::iter::once(own).chain(neighbours);
        distinct(everyone().map(|placed| &placed.member.membership))?;
        for placed in everyone() {
            let is_in = placed.is_in(&context.cohort, context.ring.size());
            require(is_in, Misbehaviour::NotInCohort { place: placed.place })?;
            check_member(peers, context, &placed.member)?;
        }
        let (secrets, dealt) = (&pledges.secrets, &own.member.dealing.body);
        let is_own = me.is(&own.member.membership.body)
            && (dealt.mask_key, dealt.weight) == (secrets.mask_key(), pledges.weight);
        if !is_own {
            return Err(SitOut::KeysLost);
        }

        let key = |placed: &Placed| (placed.place, placed.member.dealing.body.mask_key);
        let keys: Vec<_> = neighbours.iter().map(key).collect();
        let pairwise = secrets
            .pairwise_masks(context.digest().as_bytes(), own.place, &keys)
            .map_err(|invalid| Misbehaviour::InvalidMaskKey { place: invalid.place })?;
        Ok(Self { place: own.place, pairwise })
    }

    /// Adds the site's own masks. Where one ends and the other begins is known only with the round's encoding.
    pub fn masks(self, secrets: &Secrets, context: &Context, encoding: &Encoding) -> CheckedMasks {
        let own = secrets.own_masks(context.digest().as_bytes(), self.place, encoding.vote_words().start);
        CheckedMasks(self.pairwise.and(own))
    }
}

impl CheckedMasks {
    pub fn apply(&self, first_word: usize, words: &mut [u32]) {
        self.0.apply(first_word, words);
    }
}
