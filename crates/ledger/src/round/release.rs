//! Holders release one share for each place, until every place has a threshold of good ones.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, Membership, Name, Signed};
use wardround_protocol::{Endorsement, Event, Refusal, Release};
use wardround_secagg::{Secret, Share};

use super::{Phase, Round, Sealed, require};
use crate::Outcome;
use crate::audit::Audit;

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
        sender: &Membership,
        release: Signed<Release>,
        audit: &mut Audit,
    ) -> Result<Outcome, Refusal> {
        let Phase::Unmask(releasing) = &mut self.phase else { return Ok(Outcome::Moot) };
        let dealt = &releasing.sealed.intake.dealt;
        let seat = dealt.seated.seat_of(sender)?;
        if releasing.released.contains(&seat) || releasing.is_complete() {
            return Ok(Outcome::Moot);
        }
        release.verify(&sender.key).map_err(|_| Refusal::BadSignature)?;
        let Release { round, context, shares } = release.body;
        require(context == dealt.context_digest, Refusal::WrongContext)?;
        require(shares.len() == releasing.openings.len(), Refusal::Malformed)?;
        if !releasing.add(seat, shares) {
            audit.record(Event::BadShare { round, site: sender.name.clone() });
        }
        Ok(Outcome::Done)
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

    fn is_complete(&self) -> bool {
        let threshold = self.sealed.intake.dealt.seated.threshold as usize;
        self.openings.iter().all(|opening| opening.shares.len() >= threshold)
    }

    /// Keeps the good shares, and says whether all were.
    fn add(&mut self, seat: u32, shares: Vec<Option<Share>>) -> bool {
        self.released.insert(seat);
        let mut all_good = true;
        for ((opening, parcels), share) in
            self.openings.iter_mut().zip(&self.sealed.intake.dealt.parcels).zip(shares)
        {
            let Some(share) = share else { continue };
            let secret = Secret::to_release(opening.counted);
            if parcels[seat as usize].commits_to(opening.binding.as_bytes(), seat, secret, &share) {
                opening.shares.push((seat, share));
            } else {
                all_good = false;
            }
        }
        all_good
    }
}
