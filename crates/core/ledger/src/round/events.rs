//! What a round has to tell an invited site.

use wardround_identity::Name;
use wardround_protocol::{SiteEvent, Stage};
use wardround_secagg::{Pass, Secret};

use super::{Phase, Round};

impl Round {
    /// `heard` is the last stage of this round that the site has heard of.
    pub(crate) fn events(&self, site: &Name, heard: Option<Stage>) -> Vec<SiteEvent> {
        let is_new = |stage| Some(stage) > heard;
        let holder_index = self.holders().and_then(|holders| holders.committee.holder_index_of(site));
        let mut events = Vec::new();
        if is_new(Stage::Keys) {
            events.push(SiteEvent::Invited(self.invitation.clone()));
        }
        if let Some(holders) = self.holders().filter(|_| is_new(Stage::Deal)) {
            events.push(SiteEvent::Committee(holders.committee.clone()));
        }
        if let Some(dealt) = self.intake().map(|intake| &intake.dealt).filter(|_| is_new(Stage::Upload)) {
            let ring_index = dealt.ring_indices.get(site);
            events.push(
                ring_index.map_or(SiteEvent::Closed, |&ring_index| {
                    SiteEvent::Placement(dealt.placement(ring_index))
                }),
            );
            events.extend(holder_index.map(|_| SiteEvent::Holding(dealt.holding())));
        }
        if let Some(sealed) = self.sealed().filter(|_| is_new(Stage::Confirm)) {
            events.extend(self.has_dealt(site).then_some(SiteEvent::Closed));
            events.extend(holder_index.map(|_| SiteEvent::Sealed(sealed.seal.clone())));
        }
        if let (Phase::Unmask(releasing), Some(_)) = (&self.phase, holder_index)
            && is_new(self.stage())
        {
            let endorsement = releasing.endorsement.clone();
            match releasing.pass {
                // With no site absent there is nothing to ask, and the holder's poll stays held for the second pass.
                Pass::Reports if releasing.sealed.has_enough(Secret::MaskKey) => {}
                Pass::Reports => events.push(SiteEvent::Endorsed(endorsement)),
                Pass::Updates => events.push(SiteEvent::Opened(endorsement)),
            }
        }
        events
    }
}
