//! Holders release one share for each place, until every place has a threshold of good ones.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, Membership, Name, Signed};
use wardround_protocol::{
    Conviction, DealtShare, Endorsement, Offence, Refusal, Release, WrongSecret, WrongShare,
};
use wardround_secagg::{Dealer, Secret, Share, wrong_dealers};

use super::{Phase, Round, Sealed, require};
use crate::audit::Audit;
use crate::{Outcome, Roster};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Releasing {
    pub sealed: Sealed,
    pub endorsement: Arc<Endorsement>,
    /// The seats that have answered.
    pub released: BTreeSet<u32>,
    /// By place.
    pub openings: Vec<Opening>,
}

/// The shares of one dealer's secret that match its commitments, each with its seat.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Opening {
    pub binding: Digest,
    pub counted: bool,
    pub shares: Vec<(u32, Share)>,
}

impl Round {
    pub(super) fn take_release(
        &mut self,
        sender: &Signed<Membership>,
        release: Signed<Release>,
        roster: &mut Roster,
        audit: &mut Audit,
    ) -> Result<Outcome, Refusal> {
        let Phase::Unmask(releasing) = &mut self.phase else { return Ok(Outcome::Moot) };
        let dealt = &releasing.sealed.intake.dealt;
        let seat = dealt.seated.seat_of(&sender.body)?;
        if releasing.released.contains(&seat) || releasing.is_complete() {
            return Ok(Outcome::Moot);
        }
        let body = release.verify(&sender.body.key).map_err(|_| Refusal::BadSignature)?;
        require((body.context, body.seat) == (dealt.context_digest, seat), Refusal::WrongContext)?;
        require(body.shares.len() == releasing.openings.len(), Refusal::Malformed)?;
        if let Some(place) = releasing.add(seat, &body.shares) {
            let (round, exhibit) = (body.round, releasing.sealed.intake.dealt.exhibit(place, seat));
            let offence = Offence::WrongShare(WrongShare { release, exhibit }.into());
            roster.convict(Conviction { round, membership: sender.clone(), offence }, audit);
        }
        Ok(Outcome::Done)
    }

    /// The leader says only that unmasking failed. Who made it fail is exact arithmetic, so each node works it out.
    pub(crate) fn convict_wrong_dealers(&self, roster: &mut Roster, audit: &mut Audit) {
        let Phase::Unmask(releasing) = &self.phase else { return };
        let dealt = &releasing.sealed.intake.dealt;
        for place in wrong_dealers(dealt.seated.threshold, &releasing.dealers()) {
            let membership = dealt.cohort.members[place as usize].membership.clone();
            let offence = Offence::WrongSecret(releasing.wrong_secret(place).into());
            roster.convict(Conviction { round: self.number(), membership, offence }, audit);
        }
    }

    /// The counted sites, once there are enough shares to strip all masks from their sum.
    pub(crate) fn unmaskable_sites(&self) -> Option<Vec<Name>> {
        self.unmaskable().map(|releasing| releasing.sealed.sites())
    }

    pub(crate) fn unmaskable(&self) -> Option<&Releasing> {
        match &self.phase {
            Phase::Unmask(releasing) if releasing.is_complete() => Some(releasing),
            _ => None,
        }
    }
}

impl Releasing {
    pub(super) fn new(sealed: Sealed, endorsement: Arc<Endorsement>) -> Self {
        let dealers = sealed.intake.dealt.cohort.members.iter().zip(sealed.seal.counted());
        let openings = dealers
            .map(|(member, counted)| Opening {
                binding: member.dealing.body.binding(),
                counted,
                shares: Vec::new(),
            })
            .collect();
        Self { sealed, endorsement, released: BTreeSet::new(), openings }
    }

    /// By place.
    pub fn dealers(&self) -> Vec<Dealer> {
        let places = self.sealed.intake.dealt.cohort.members.iter().zip(&self.openings);
        let dealers = places.map(|(member, opening)| Dealer {
            mask_key: member.dealing.body.mask_key,
            terms: member.dealing.body.terms,
            binding: *opening.binding.as_bytes(),
            counted: opening.counted,
            shares: opening.shares.clone(),
        });
        dealers.collect()
    }

    fn is_complete(&self) -> bool {
        let threshold = self.sealed.intake.dealt.seated.threshold as usize;
        self.openings.iter().all(|opening| opening.shares.len() >= threshold)
    }

    /// Keeps the good shares, and returns the first place whose share was never dealt.
    fn add(&mut self, seat: u32, shares: &[Option<Share>]) -> Option<u32> {
        self.released.insert(seat);
        let dealt = self.openings.iter_mut().zip(&self.sealed.intake.dealt.parcels);
        let mut forged = None;
        for ((place, (opening, parcels)), share) in (0..).zip(dealt).zip(shares) {
            let Some(share) = share else { continue };
            let is_of = |secret| parcels.of(seat).commits_to(opening.binding.as_bytes(), seat, secret, share);
            if is_of(Secret::to_release(opening.counted)) {
                opening.shares.push((seat, share.clone()));
            } else if !is_of(Secret::to_release(!opening.counted)) {
                forged.get_or_insert(place);
            }
        }
        forged
    }

    fn wrong_secret(&self, place: u32) -> WrongSecret {
        let (dealt, opening) = (&self.sealed.intake.dealt, &self.openings[place as usize]);
        let traced = |(seat, share): (u32, Share)| DealtShare {
            seat,
            share,
            holder: dealt.seated.committee.share_key(seat),
            delivery: dealt.delivery(place, seat),
        };
        WrongSecret {
            dealing: dealt.cohort.members[place as usize].dealing.clone(),
            secret: Secret::to_release(opening.counted),
            shares: opening.shares.iter().cloned().map(traced).collect(),
        }
    }
}
