//! Phase 3, for a member of the cohort: check its place and its neighbours, and agree on masks with them.

use wardround_protocol::{Context, Placed, Placement};
use wardround_secagg::encoding::Encoding;
use wardround_secagg::{Masks, Secrets};

use super::Misbehaviour;
use super::context::check_member;
use super::misbehaviour::require;
use super::peers::distinct;
use super::round::{Round, SitOut, Turn};

/// A site's place, with the masks that it has agreed with its real neighbours.
pub(super) struct CheckedPlace {
    place: u32,
    pairwise: Masks,
}

/// All the masks of a site with a [`CheckedPlace`]. Nothing else may cover an update.
pub(super) struct CheckedMasks(Masks);

impl Round {
    pub fn placement(&mut self, turn: &mut Turn, placement: &Placement) -> Result<(), SitOut> {
        let Placement { context, own, neighbours } = placement;
        self.adopt(turn, context)?;
        require(
            *own.member.site() == turn.me.name,
            Misbehaviour::WrongPlace { site: own.member.site().clone() },
        )?;
        let places = neighbours.iter().map(|neighbour| neighbour.place);
        require(places.eq(context.ring.neighbours(own.place)), Misbehaviour::WrongNeighbours)?;

        let everyone = || std::iter::once(own).chain(neighbours);
        distinct(everyone().map(|placed| &placed.member.membership))?;
        for placed in everyone() {
            let is_in = placed.is_in(&context.cohort, context.ring.size());
            require(is_in, Misbehaviour::NotInCohort { place: placed.place })?;
            check_member(turn, context, &placed.member)?;
        }
        let (secrets, dealt) = (&turn.pledges.secrets, &own.member.dealing.body);
        let is_own = turn.me.is(&own.member.membership.body)
            && (dealt.mask_key, dealt.weight) == (secrets.mask_key(), turn.pledges.weight);
        if !is_own {
            return Err(SitOut::KeysLost);
        }

        let key = |placed: &Placed| (placed.place, placed.member.dealing.body.mask_key);
        let keys: Vec<_> = neighbours.iter().map(key).collect();
        let pairwise = secrets
            .pairwise_masks(context.digest().as_bytes(), own.place, &keys)
            .map_err(|invalid| Misbehaviour::InvalidMaskKey { place: invalid.place })?;
        self.placed(CheckedPlace { place: own.place, pairwise });
        Ok(())
    }
}

impl CheckedPlace {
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
