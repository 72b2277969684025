//! Phase 3, for a member of the cohort: check its ring index and its neighbours, and agree on masks with them.

use wardround_protocol::{Placement, UploadFormat};
use wardround_secagg::Masks;

use super::body::{Body, masks_of};
use super::memory::WriteAheadRecord;
use super::misbehaviour::{SitOut, require};
use super::peers::{Peers, check_members, distinct};
use super::{Identity, Misbehaviour};

/// The masks that a site has agreed with its real neighbours, and its own. Nothing else may cover an update.
pub(super) struct CheckedPlacement(Masks);

impl CheckedPlacement {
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

        let masks = masks_of(placement, secrets)
            .map_err(|invalid| Misbehaviour::InvalidMaskKey { ring_index: invalid.ring_index })?;
        Ok(Self(masks))
    }

    pub fn body(self, format: UploadFormat) -> Body {
        Body { format, masks: self.0 }
    }
}
