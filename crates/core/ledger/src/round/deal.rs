//! Sites deal their shares to the committee. Those that do so in time are the cohort.

mod parcels;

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

use self::parcels::Parcels;
use super::{Phase, Round, require};
use crate::audit::Audit;
use crate::{Authority, Outcome, Roster};

/// The committee, with what follows from it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Seated {
    pub committee: Arc<Committee>,
    pub digest: Digest,
    pub threshold: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Taking {
    pub seated: Seated,
    pub deals: BTreeMap<Name, (Member, Parcels)>,
}

/// All that is fixed before anyone uploads.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Dealt {
    pub seated: Seated,
    pub cohort: Arc<Cohort>,
    pub places: BTreeMap<Name, u32>,
    /// By place.
    pub parcels: Vec<Parcels>,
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
        let Phase::Deal(Taking { seated, deals }) = &mut self.phase else { return Ok(Outcome::Moot) };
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
        let parcels = Parcels::under(&dealing.terms, deal.parcels, seated).ok_or(Refusal::Malformed)?;
        // Sites refuse a cohort in which a key occurs twice, so a copied key would let one site stall the study.
        let copied = deals.values().any(|(other, _)| other.dealing.body.mask_key == dealing.mask_key);
        require(!copied, Refusal::Duplicate)?;
        if !dealing.owns_mask_key() {
            let (round, offence) = (dealing.round, Offence::UnownedKey(deal.dealing.into()));
            roster.convict(Conviction { round, membership: sender.clone(), offence }, audit);
            return Err(Refusal::Convicted);
        }
        deals.insert(site.clone(), (Member { membership: sender.clone(), dealing: deal.dealing }, parcels));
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
        let Phase::Deal(taking) = &mut self.phase else { return Outcome::Moot };
        // One that has withdrawn already would only cost the recovery of its masks.
        let staying = taking.deals.iter().filter(|(site, _)| !self.withdrawn.contains(*site));
        let members: Vec<_> = staying.map(|(_, (member, _))| member.clone()).collect();
        if members.len() < quorum {
            return Outcome::Moot;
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
        self.places.get(site).map(|&place| &self.cohort.members[place as usize])
    }

    pub fn placement(&self, place: u32) -> Placement {
        let neighbours =
            self.context.ring.neighbours(place).map(|neighbour| self.placed(neighbour)).collect();
        Placement { context: self.context.clone(), own: self.placed(place), neighbours }
    }

    pub fn holding(&self, seat: u32) -> Holding {
        let parcels = (0..self.context.ring.size()).map(|place| self.delivery(place, seat)).collect();
        Holding { context: self.context.clone(), cohort: self.cohort.clone(), parcels }
    }

    pub fn placed(&self, place: u32) -> Placed {
        let tree = self.tree.get_or_init(|| Arc::new(self.cohort.tree()));
        Placed { place, member: self.cohort.members[place as usize].clone(), proof: tree.prove(place.into()) }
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
            places: sites().cloned().zip(0..).collect(),
            parcels: sites()
                .filter_map(|site| taking.deals.remove(site))
                .map(|(_, parcels)| parcels)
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
