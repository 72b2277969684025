//! The open round: each acceptance must reach the seal and the version, once, unless it is voided.

use std::collections::{BTreeMap, BTreeSet};

use wardround_identity::{Digest, Name};
use wardround_legacy_0_5::audit::round as old;
use wardround_protocol::{AbortReason, Upload};

use super::flaw::{Flaw, ensure};

pub(super) struct Round {
    pub number: u64,
    pub quorum: u32,
    invited: BTreeSet<Name>,
    phase: Phase,
    /// Accepted and not voided.
    standing: BTreeSet<Name>,
    /// Accepted sites that have lost their keys since, and so can answer no inquest.
    excused: BTreeSet<Name>,
    /// Accepted sites that have been revoked, convicted or given a new key since.
    shut_out: BTreeSet<Name>,
    /// The declared weights that its lines have given.
    weights: BTreeMap<Name, u32>,
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Forming,
    Uploading {
        context: Digest,
    },
    Sealed,
    /// The size reports may be opened.
    Confirmed,
    /// The updates may be opened.
    Opened,
    /// It began in an old format, and can only be aborted.
    Imported,
}

impl Round {
    pub fn new(number: u64, quorum: u32, invited: Vec<Name>) -> Self {
        let invited = invited.into_iter().collect();
        Self {
            number,
            quorum,
            invited,
            phase: Phase::Forming,
            standing: BTreeSet::new(),
            excused: BTreeSet::new(),
            shut_out: BTreeSet::new(),
            weights: BTreeMap::new(),
        }
    }

    pub fn standing(&self) -> &BTreeSet<Name> {
        &self.standing
    }

    /// The declared weights of the sites whose acceptances stand.
    pub fn standing_weights(&self) -> BTreeMap<Name, u32> {
        let mut weights = self.weights.clone();
        weights.retain(|site, _| self.standing.contains(site));
        weights
    }

    /// A site has one weight in a round.
    pub fn weigh(&mut self, site: &Name, weight: u32) -> Result<(), Flaw> {
        ensure(self.invited.contains(site), Flaw::NotInvited(site.clone()))?;
        ensure(*self.weights.entry(site.clone()).or_insert(weight) == weight, Flaw::TwoWeights(site.clone()))
    }

    pub fn excuse(&mut self, site: &Name) {
        self.excused.extend(self.standing.get(site).cloned());
    }

    pub fn shut_out(&mut self, site: &Name) {
        self.shut_out.extend(self.standing.get(site).cloned());
    }

    /// A sum may be neither sealed nor opened with a site that was shut out.
    pub fn check_none_is_shut_out(&self) -> Result<(), Flaw> {
        self.standing
            .intersection(&self.shut_out)
            .next()
            .map_or(Ok(()), |site| Err(Flaw::ShutOut(site.clone())))
    }

    /// The counted sites that can answer an inquest.
    pub fn respondents(&self) -> BTreeSet<Name> {
        &self.standing - &self.excused
    }

    pub fn form(&mut self, context: Digest) -> Result<(), Flaw> {
        self.require(Phase::Forming)?;
        self.phase = Phase::Uploading { context };
        Ok(())
    }

    pub fn accept(&mut self, Upload { site, context, .. }: &Upload) -> Result<(), Flaw> {
        ensure(self.context()? == *context, Flaw::WrongContext(site.clone()))?;
        ensure(self.invited.contains(site), Flaw::NotInvited(site.clone()))?;
        ensure(self.standing.insert(site.clone()), Flaw::AcceptedTwice(site.clone()))
    }

    pub fn void(&mut self, sites: &[Name]) -> Result<(), Flaw> {
        self.context()?;
        sites.iter().try_for_each(|site| ensure(self.standing.remove(site), Flaw::NotAccepted(site.clone())))
    }

    pub fn seal(&mut self, sites: &[Name]) -> Result<(), Flaw> {
        self.context()?;
        self.phase = Phase::Sealed;
        self.check_counted(sites)
    }

    pub fn confirm(&mut self) -> Result<(), Flaw> {
        self.require(Phase::Sealed)?;
        self.phase = Phase::Confirmed;
        Ok(())
    }

    pub fn open(&mut self) -> Result<(), Flaw> {
        self.require(Phase::Confirmed)?;
        self.phase = Phase::Opened;
        Ok(())
    }

    pub fn save(&self, sites: &[Name]) -> Result<(), Flaw> {
        self.require(Phase::Opened)?;
        self.check_counted(sites)
    }

    /// The samples are under the same masks as the updates, so the line that records the opening must be there.
    pub fn measure(&self) -> Result<(), Flaw> {
        self.require(Phase::Opened)
    }

    /// Checks the reason for an abort. Some reasons can be known only from what was opened, so the line that records
    /// the opening must be there.
    #[deny(clippy::wildcard_enum_match_arm)]
    pub fn abort(&self, reason: AbortReason) -> Result<(), Flaw> {
        match reason {
            AbortReason::RejectedByValidation | AbortReason::SitesDisagree => self.require(Phase::Opened),
            AbortReason::TooFewMoved | AbortReason::SomeIdle => self.require(Phase::Confirmed),
            // The size reports alone can show these.
            AbortReason::Garbage | AbortReason::Recalibrate => {
                self.require(Phase::Confirmed).or(self.require(Phase::Opened))
            }
            AbortReason::TooFewKeys
            | AbortReason::TooFewDeals
            | AbortReason::TooFewUploads
            | AbortReason::WindowRule
            | AbortReason::OneSiteOutweighs
            | AbortReason::TooFewConfirmations
            | AbortReason::TooFewShares
            | AbortReason::BadShares
            | AbortReason::BatchLost
            | AbortReason::SharesLost
            | AbortReason::SiteShutOut
            | AbortReason::Revised
            | AbortReason::SiteReturned
            | AbortReason::Operator => Ok(()),
        }
    }

    fn check_counted(&self, sites: &[Name]) -> Result<(), Flaw> {
        let mut counted = BTreeSet::new();
        for site in sites {
            ensure(self.standing.contains(site), Flaw::NotAccepted(site.clone()))?;
            ensure(counted.insert(site), Flaw::CountedTwice(site.clone()))?;
        }
        if let Some(site) = self.standing.iter().find(|site| !counted.contains(site)) {
            return Err(Flaw::Dropped(site.clone()));
        }
        ensure(
            sites.len() >= self.quorum as usize,
            Flaw::BelowQuorum { sites: sites.len(), quorum: self.quorum },
        )
    }

    /// The digest of the round's context, which only a round that is taking uploads has.
    fn context(&self) -> Result<Digest, Flaw> {
        match self.phase {
            Phase::Uploading { context } => Ok(context),
            _ => Err(self.out_of_phase()),
        }
    }

    fn require(&self, phase: Phase) -> Result<(), Flaw> {
        ensure(self.phase == phase, self.out_of_phase())
    }

    fn out_of_phase(&self) -> Flaw {
        Flaw::OutOfPhase(match self.phase {
            Phase::Forming => "forming its cohort",
            Phase::Uploading { .. } => "taking uploads",
            Phase::Sealed => "sealed",
            Phase::Confirmed => "confirmed",
            Phase::Opened => "opened",
            Phase::Imported => "from before the upgrade",
        })
    }
}

impl From<old::Round> for Round {
    fn from(old::Round { number, standing, .. }: old::Round) -> Self {
        Self { phase: Phase::Imported, standing, ..Self::new(number, 0, Vec::new()) }
    }
}
