//! The root's revisions, and the hospitals' approvals of them.

use std::time::Duration;

use wardround_fixtures::CurrentStudy;
use wardround_protocol::{Consent, Exposed, Revision};

use super::*;

impl Rig {
    /// The next revision. Until it is edited, it is the root's, names every site and changes nothing.
    pub fn revision(&mut self, edit: impl FnOnce(&mut Charter, &mut Revision)) -> Signed<Charter> {
        self.now = self.now + Duration::from_secs(1);
        let study = self.ledger.study().unwrap();
        let old = &study.charter.body;
        let mut charter = Charter { signed_at: self.now, delegation: None, ..old.clone() };
        let mut revision = Revision {
            study: old.digest(),
            number: old.revision_number() + 1,
            predecessor: old.terms_digest(),
            settings: study.settings().clone(),
            exposes: Exposed::EverySite,
            renews_teams: false,
            began_as_v1: false,
        };
        edit(&mut charter, &mut revision);
        wardround_fixtures::sign_charter(Charter { revision: Some(revision.into()), ..charter })
    }

    pub fn propose(&mut self, revision: &Signed<Charter>) -> Outcome {
        self.steer(Steering::Revise(revision.clone().into()))
    }

    /// A site without `samples` declares no weight.
    pub fn approve(&mut self, revision: &Signed<Charter>, site: usize, samples: u32) -> Outcome {
        let (terms, weight) = (revision.body.terms_digest(), Some(revision.body.weight_of(samples.into())));
        let weight = weight.filter(|_| samples > 0);
        let consent = Consent { study: self.study(), terms, site: name(site), weight };
        self.send(site, SiteMessage::Consent(self.key(site).sign(consent)))
    }

    /// Proposes a revision, which the sites with these samples all approve.
    pub fn revise(&mut self, samples: &[u32], edit: impl FnOnce(&mut Charter, &mut Revision)) -> Outcome {
        let revision = self.revision(edit);
        let outcome = self.propose(&revision);
        samples.iter().enumerate().for_each(|(site, &samples)| _ = self.approve(&revision, site, samples));
        outcome
    }

    pub fn revision_in_force(&self) -> u32 {
        self.ledger.study().unwrap().charter.body.revision_number()
    }
}
