//! A team's uploads wait for each other at the nodes, which is called *parking*.
//!
//! An upload cannot be taken out of a sum. So a node first tells the log that it has a proven upload, and adds it to a sum
//! only once the same is true of all its mates. Parking promises nothing: if the node fails, the site sends the same bytes
//! again. No rule of safety depends on it, since the seal takes only whole teams in any case.

use wardround_identity::{Digest, Name};
use wardround_protocol::{Event, Upload};

use super::{Intake, ParkedAt, Phase, Round};
use crate::Outcome;
use crate::alliance::audit::Audit;

impl Round {
    /// Whether the round could be sealed without one of its teams. Otherwise a failed mate ends it, and waiting spares nothing.
    pub fn parks_uploads(&self) -> bool {
        let teams = self.invitation.teams.whole(|site| self.invited.contains(site));
        teams.filter(|team| team.sites().count() > 1).nth(1).is_some()
    }

    /// Whether a node has parked an upload of this site, which has not been accepted since.
    pub fn has_parked(&self, site: &Name) -> bool {
        self.intake().is_some_and(|intake| intake.parked.contains_key(site))
    }

    /// Whether a node has verified that upload, and not only heard its offer.
    pub fn has_parked_at_a_node(&self, site: &Name) -> bool {
        self.intake().and_then(|intake| intake.parked.get(site)).is_some_and(|it| it.1 == ParkedAt::Node)
    }

    /// Whether the site's upload is parked, and one of its mates has not delivered.
    pub fn waits_for_a_mate(&self, site: &Name) -> bool {
        self.has_parked(site) && !self.counting().mates_of(site).all(|mate| self.has_delivered(mate))
    }

    /// Whether the site's upload may go into a sum. `is_held` says if a working node still has this mate's upload of this hash.
    ///
    /// Nodes may disagree about that. So once one of them has had a part of the team accepted, the others follow.
    pub fn may_add(&self, site: &Name, is_held: impl Fn(&Name, &Digest) -> bool) -> bool {
        let Some(Intake { parked, .. }) = self.intake() else { return false };
        let mates = || self.counting().mates_of(site);
        mates().all(|mate| self.has_delivered(mate))
            && (self.has_accepted_a_mate_of(site)
                || mates().all(|mate| parked.get(mate).is_some_and(|(hash, _)| is_held(mate, hash))))
    }

    /// Whether the site's upload is accepted, or is parked and can still count.
    pub(crate) fn has_delivered(&self, site: &Name) -> bool {
        let is_parked = |intake: &Intake| {
            intake.parked.contains_key(site)
                && !intake.left_out.contains(site)
                && !self.withdrawn.contains(site)
        };
        self.has_accepted(site) || self.intake().is_some_and(is_parked)
    }

    pub(crate) fn has_accepted_a_mate_of(&self, site: &Name) -> bool {
        self.counting().mates_of(site).any(|mate| self.has_accepted(mate))
    }

    /// Notes an upload that the round would accept.
    pub(crate) fn park(&mut self, upload: Upload, place: ParkedAt) -> Outcome {
        match &mut self.phase {
            Phase::Upload(intake)
                if !intake.closed && intake.parked.get(&upload.site).is_none_or(|it| it.1 < place) =>
            {
                intake.parked.insert(upload.site, (upload.hash, place));
                Outcome::Done
            }
            _ => Outcome::NoOp,
        }
    }

    /// Called just before the seal. These uploads stay masked, like those that come too late.
    ///
    /// A team whose uploads are all parked is late, and not left out. So its sites can tell that their node has held them up.
    pub(super) fn leave_out_parked(&mut self, audit: &mut Audit) {
        let parked = self.intake().into_iter().flat_map(|intake| intake.parked.keys());
        let sites = Vec::from_iter(
            parked.filter(|site| self.has_delivered(site) && self.waits_for_a_mate(site)).cloned(),
        );
        if let Phase::Upload(intake) = &mut self.phase
            && !sites.is_empty()
        {
            intake.left_out.extend(sites.iter().cloned());
            audit.record(Event::LeftOut { round: self.invitation.round, sites });
        }
    }

    /// Whether the site's upload was parked, and the round has done without it.
    pub(crate) fn has_left_parked(&self, site: &Name) -> bool {
        self.has_parked(site) && self.intake().is_some_and(|intake| intake.left_out.contains(site))
    }
}
