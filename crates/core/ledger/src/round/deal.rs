//! Sites deal their shares to the committee. Those that do so in time are the cohort.

mod encrypted_shares;

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, Membership, Name, Signed, Statement};
use wardround_merkle::Tree;
use wardround_protocol::{
    Cohort, Committee, Context, Conviction, Deal, Event, Graph, Holding, Invitation, Member, Offence, Placed,
    Placement, Refusal,
};
use wardround_secagg::Ring;
use wardround_secagg::encoding::Calibration;
use wardround_secagg::inquest::Challenge;

use self::encrypted_shares::ShareTable;
use super::{Phase, Round, require};
use crate::audit::Audit;
use crate::{Authority, Outcome, Roster};

/// The committee, with what follows from it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SeatedHolder {
    pub committee: Arc<Committee>,
    pub digest: Digest,
    pub threshold: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Taking {
    pub seated: SeatedHolder,
    pub deals: BTreeMap<Name, (Member, ShareTable)>,
}

/// All that is fixed before anyone uploads.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Dealt {
    pub seated: SeatedHolder,
    pub cohort: Arc<Cohort>,
    pub ring_indices: BTreeMap<Name, u32>,
    /// By place.
    pub encrypted_shares: Vec<ShareTable>,
    pub context: Context,
    pub context_digest: Digest,
    pub challenge: Challenge,
    #[serde(skip)]
    tree: OnceLock<Arc<Tree>>,
}

impl Round {
    pub(super) fn take_deal(
        &mut self,
        sender: &Signed<Membership>,
        deal: Deal,
        roster: &mut Roster,
        audit: &mut Audit,
    ) -> Result<Outcome, Refusal> {
        let Phase::Deal(Taking { seated, deals }) = &mut self.phase else { return Ok(Outcome::NoOp) };
        let (site, charter) = (&sender.body.name, &self.invitation.charter.body);
        require(deal.dealing.body.site == *site, Refusal::WrongSender)?;
        if let Some((before, _)) = deals.get(site) {
            return require(before.dealing == deal.dealing, Refusal::Duplicate).map(|()| Outcome::Done);
        }
        let dealing = deal.dealing.verify(&sender.body.key).map_err(|_| Refusal::BadSignature)?;
        require(dealing.is_by(&sender.body), Refusal::WrongSender)?;
        require(
            dealing.study == charter.digest() && dealing.committee == seated.digest,
            Refusal::WrongContext,
        )?;
        let well_formed = (1..=charter.max_weight).contains(&dealing.weight) && dealing.mask_key.is_valid();
        require(well_formed, Refusal::Malformed)?;
        let encrypted_shares =
            ShareTable::under(&dealing.terms, deal.encrypted_shares, seated).ok_or(Refusal::Malformed)?;
        // Sites refuse a cohort in which a key occurs twice, so a copied key would let one site stall the study.
        let copied = deals.values().any(|(other, _)| other.dealing.body.mask_key == dealing.mask_key);
        require(!copied, Refusal::Duplicate)?;
        if !dealing.owns_mask_key() {
            let (round, offence) = (dealing.round, Offence::UnownedKey(deal.dealing.into()));
            roster.convict(Conviction { round, membership: sender.clone(), offence }, audit);
            return Err(Refusal::Convicted);
        }
        deals.insert(
            site.clone(),
            (Member { membership: sender.clone(), dealing: deal.dealing }, encrypted_shares),
        );
        Ok(Outcome::Done)
    }

    pub(crate) fn form_cohort(
        &mut self,
        graph: Graph,
        calibration: Calibration,
        authority: &Authority,
        audit: &mut Audit,
    ) -> Outcome {
        let quorum = self.quorum();
        let Phase::Deal(taking) = &mut self.phase else { return Outcome::NoOp };
        // One that has withdrawn already would only cost the recovery of its masks.
        let staying = taking.deals.iter().filter(|(site, _)| !self.withdrawn.contains(*site));
        let members: Vec<_> = staying.map(|(_, (member, _))| member.clone()).collect();
        if members.len() < quorum {
            return Outcome::NoOp;
        }
        let dealt =
            Dealt::new(Cohort::arrange(members), taking, &self.invitation, graph, calibration, authority);
        audit.record(Event::CohortFormed {
            round: self.invitation.round,
            context: dealt.context_digest,
            sites: dealt.context.ring.size(),
            holders: dealt.seated.committee.size(),
            threshold: dealt.seated.threshold,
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

    fn new(
        cohort: Cohort,
        taking: &mut Taking,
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
            committee: taking.seated.digest,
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
            seated: taking.seated.clone(),
            ring_indices: sites().cloned().zip(0..).collect(),
            encrypted_shares: sites()
                .filter_map(|site| taking.deals.remove(site))
                .map(|(_, encrypted_shares)| encrypted_shares)
                .collect(),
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
