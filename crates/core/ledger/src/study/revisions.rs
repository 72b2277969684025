//! A study's earlier charters, its proposed revision, and which hospitals have approved what.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, Name, Signed};
use wardround_protocol::{Charter, Revision};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Revisions {
    /// The charters that are no longer in force, from the first on.
    pub earlier: Vec<Signed<Charter>>,
    /// The sites that have approved the revision in force. It is `None` until a revision has needed that, since the log
    /// does not record the approvals of a first charter.
    approved: Option<BTreeSet<Name>>,
    pub proposal: Option<Proposal>,
    /// No round starts under an earlier revision than this, which the waiver after a restore has named.
    pub least: u32,
}

/// A revision that has not taken effect.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Proposal {
    pub charter: Signed<Charter>,
    pub terms: Digest,
    /// The sites that have approved it, each with the weight that it would have.
    pub consents: BTreeMap<Name, Option<u32>>,
    pub needs_approval: bool,
}

impl Revisions {
    pub fn has_approved(&self, site: &Name) -> bool {
        self.approved.as_ref().is_none_or(|approved| approved.contains(site))
    }

    /// Whether the log lacks this site's consent to the revision in force, and to the proposed one.
    pub fn lacks_consent(&self, site: &Name) -> [bool; 2] {
        let is_asked = |it: &Proposal| it.needs_approval && !it.consents.contains_key(site);
        [!self.has_approved(site), self.proposal.as_ref().is_some_and(is_asked)]
    }

    pub fn note_approved(&mut self, site: Name) {
        self.approved.iter_mut().for_each(|approved| _ = approved.insert(site.clone()));
    }

    /// Puts the proposed charter in the place of the one `in_force`.
    pub fn adopt(&mut self, in_force: &mut Signed<Charter>) {
        let Some(Proposal { charter, consents, needs_approval, .. }) = self.proposal.take() else { return };
        if needs_approval {
            self.approved = Some(consents.into_keys().collect());
        }
        self.earlier.push(std::mem::replace(in_force, charter));
    }

    /// It grows with each consent, so that held polls can be woken.
    pub fn consents(&self) -> usize {
        self.approved.as_ref().map_or(0, BTreeSet::len)
            + self.proposal.as_ref().map_or(0, |it| it.consents.len())
    }
}

impl Proposal {
    pub fn new(charter: Signed<Charter>, in_force: &Charter) -> Self {
        let (terms, needs_approval) = (charter.body.terms_digest(), !charter.body.only_tightens(in_force));
        Self { charter, terms, consents: BTreeMap::new(), needs_approval }
    }

    pub fn revision(&self) -> &Revision {
        self.charter.body.revision.as_deref().expect("only a revision is proposed")
    }
}
