//! The cohort: the sites that had dealt their shares when the round's set-up ended. Only they can upload.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, Name, Statement};
use wardround_merkle::Tree;
use wardround_protocol::{
    Cohort, Context, Event, Exhibit, Graph, Holding, Invitation, Member, Placed, Placement,
};
use wardround_secagg::encoding::Calibration;
use wardround_secagg::inquest::Challenge;
use wardround_secagg::{Delivery, Ring};

use super::{Phase, Round};
use crate::audit::Audit;
use crate::setup::{Holders, Setup, ShareTable};
use crate::{Authority, Outcome};

/// All that is fixed before anyone uploads.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Dealt {
    pub holders: Holders,
    pub cohort: Arc<Cohort>,
    pub ring_indices: BTreeMap<Name, u32>,
    /// By ring index.
    pub encrypted_shares: Vec<ShareTable>,
    pub context: Context,
    pub context_digest: Digest,
    pub challenge: Challenge,
    #[serde(skip)]
    tree: OnceLock<Arc<Tree>>,
}

impl Round {
    pub(crate) fn form_cohort(
        &mut self,
        graph: Graph,
        calibration: Calibration,
        authority: &Authority,
        audit: &mut Audit,
    ) -> Outcome {
        let quorum = self.quorum();
        let Phase::Setup(setup) = &mut self.phase else { return Outcome::NoOp };
        let Some(holders) = setup.holders().cloned() else { return Outcome::NoOp };
        // A dealer that has withdrawn already would only cost the recovery of its masks.
        let staying = setup.dealers().filter(|member| !self.withdrawn.contains(member.site()));
        let members: Vec<_> = staying.cloned().collect();
        if members.len() < quorum {
            return Outcome::NoOp;
        }
        let dealt = Dealt::new(
            Cohort::arrange(members),
            holders,
            setup,
            &self.invitation,
            graph,
            calibration,
            authority,
        );
        audit.record(Event::CohortFormed {
            round: self.invitation.round,
            context: dealt.context_digest,
            sites: dealt.context.ring.size(),
            holders: dealt.holders.committee.size(),
            threshold: dealt.holders.threshold,
            neighbours: dealt.context.ring.neighbours(0).count() as u32,
        });
        self.phase = Phase::uploading(dealt);
        Outcome::Done
    }
}

impl Dealt {
    pub fn member(&self, site: &Name) -> Option<&Member> {
        self.ring_indices.get(site).map(|&ring_index| &self.cohort.members[ring_index as usize])
    }

    /// The weight in the site's dealing, or 0 if it is not in the cohort.
    pub fn weight_of(&self, site: &Name) -> u32 {
        self.member(site).map_or(0, |member| member.dealing.body.weight)
    }

    pub fn placement(&self, ring_index: u32) -> Placement {
        let neighbours =
            self.context.ring.neighbours(ring_index).map(|neighbour| self.placed(neighbour)).collect();
        Placement { context: self.context.clone(), own: self.placed(ring_index), neighbours }
    }

    pub fn holding(&self, holder_index: u32) -> Holding {
        let encrypted_shares =
            (0..self.context.ring.size()).map(|ring_index| self.delivery(ring_index, holder_index)).collect();
        Holding { context: self.context.clone(), cohort: self.cohort.clone(), encrypted_shares }
    }

    pub fn placed(&self, ring_index: u32) -> Placed {
        let tree = self.tree.get_or_init(|| Arc::new(self.cohort.tree()));
        Placed {
            ring_index,
            member: self.cohort.members[ring_index as usize].clone(),
            proof: tree.prove(ring_index.into()),
        }
    }

    /// The shares that this member dealt to this holder, with the proof that they are the dealer's.
    pub fn delivery(&self, ring_index: u32, holder_index: u32) -> Delivery {
        self.encrypted_shares[ring_index as usize].delivery(&self.holders.committee, holder_index)
    }

    pub(super) fn exhibit(&self, ring_index: u32, holder_index: u32) -> Exhibit {
        Exhibit {
            context: self.context.clone(),
            dealer: self.placed(ring_index),
            holder: self.holders.committee.share_key(holder_index),
            delivery: self.delivery(ring_index, holder_index),
        }
    }

    fn new(
        cohort: Cohort,
        holders: Holders,
        setup: &mut Setup,
        invitation: &Invitation,
        graph: Graph,
        calibration: Calibration,
        authority: &Authority,
    ) -> Self {
        let (size, quorum, charter) =
            (cohort.members.len() as u32, invitation.quorum, &invitation.charter.body);
        let tree = cohort.tree();
        let context = Context {
            study: charter.digest(),
            round: invitation.round,
            invitation: invitation.digest(),
            committee: holders.digest,
            cohort: tree.root(),
            ring: match graph {
                Graph::Ring => Ring::for_cohort(size, quorum, charter.colluders),
                Graph::Complete => Ring::complete(size),
            },
            quorum,
            weights: cohort.weights(),
            calibration,
        };
        let sites = || cohort.members.iter().map(Member::site);
        Self {
            holders,
            ring_indices: sites().cloned().zip(0..).collect(),
            encrypted_shares: sites().filter_map(|site| setup.take_shares(site)).collect(),
            context_digest: context.digest(),
            challenge: draw_challenge(context.digest(), authority),
            context,
            cohort: Arc::new(cohort),
            tree: Arc::new(tree).into(),
        }
    }
}

/// Applying an entry has no randomness. But every node makes the same signature, and no site can.
fn draw_challenge(context: Digest, authority: &Authority) -> Challenge {
    #[derive(Serialize)]
    struct Draw(Digest);
    impl Statement for Draw {
        const DOMAIN: &'static str = "wardround draw v1";
    }
    let unguessable = authority.cluster_key.sign(Draw(context)).signature;
    Challenge(*Digest::of_value("wardround challenge v1", &unguessable).as_bytes())
}
