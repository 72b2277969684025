//! The cohort: the sites that had dealt their shares when the round's set-up ended. Only they can upload.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use crate::plan::Plan;
use crate::protocol::{
    CapPermit, Cohort, Context, Dealing, Event, Exhibit, Graph, Invitation, Member, Placed,
};
use crate::secagg::{Delivery, HolderIndex, ListIndex, Ring, RingIndex};
use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, Name, Signed};
use wardround_merkle::Tree;

use super::{Phase, Round, draws};
use crate::ledger::alliance::audit::Audit;
use crate::ledger::command::share_files::{LoggedShareFiles, SharePlace, StoredShareFiles};
use crate::ledger::round::setup::{Holders, Setup};
use crate::ledger::{Authority, Outcome, Roster};

/// All that is fixed before anyone uploads.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Dealt {
    pub holders: Holders,
    pub cohort: Arc<Cohort>,
    pub ring_indices: BTreeMap<Name, RingIndex>,
    /// Where each member's encrypted shares are, by ring index.
    pub share_places: Vec<SharePlace>,
    pub share_files: StoredShareFiles,
    pub logged_files: LoggedShareFiles,
    pub context: Context,
    pub context_digest: Digest,
    #[serde(skip)]
    pub tree: OnceLock<Arc<Tree>>,
}

/// What the study puts into a round's `Context`.
pub struct CohortTerms {
    pub graph: Graph,
    pub plan: Plan,
    pub weight_cap: Option<u32>,
    pub cap_permit: Option<Signed<CapPermit>>,
}

impl Round {
    /// The weights of those of these sites that are in the cohort, by their enrolment numbers.
    pub fn weights<'a>(
        &self,
        sites: impl IntoIterator<Item = &'a Name>,
        roster: &Roster,
    ) -> BTreeMap<u32, u32> {
        let weigh = |site| Some((roster.get(site)?.number, self.weight_of(site)?));
        sites.into_iter().filter_map(weigh).collect()
    }

    /// The declared weights of the cohort that would be formed now.
    pub fn dealers_weights(&self) -> BTreeMap<Name, u32> {
        self.staying_dealers().map(|member| (member.site().clone(), member.dealing.body.weight)).collect()
    }

    /// What these sites have dealt. The list is empty once the set-up has ended.
    pub fn dealings_of(&self, sites: &[&Name]) -> Vec<Signed<Dealing>> {
        let members = self.staying_dealers().filter(|member| sites.contains(&member.site()));
        members.map(|member| member.dealing.clone()).collect()
    }

    /// The declared weights of the sites whose uploads stand.
    pub fn accepted_weights(&self) -> BTreeMap<Name, u32> {
        let Some(intake) = self.intake() else { return BTreeMap::new() };
        intake.accepted.keys().map(|site| (site.clone(), intake.dealt.weight_of(site))).collect()
    }

    /// The dealers that have not withdrawn. There are none once the set-up has ended.
    fn staying_dealers(&self) -> impl Iterator<Item = &Member> {
        let setup = if let Phase::Setup(setup) = &self.phase { Some(setup) } else { None };
        setup.into_iter().flat_map(Setup::dealers).filter(|member| !self.withdrawn.contains(member.site()))
    }

    pub fn form_cohort(&mut self, terms: CohortTerms, authority: &Authority, audit: &mut Audit) -> Outcome {
        let quorum = self.quorum();
        let Phase::Setup(setup) = &self.phase else { return Outcome::NoOp };
        let Some(holders) = setup.holders().cloned() else { return Outcome::NoOp };
        // A dealer that has withdrawn already would only cost the recovery of its masks.
        let members: Vec<_> = self.staying_dealers().cloned().collect();
        if members.len() < quorum {
            return Outcome::NoOp;
        }
        let dealt = Dealt::new(Cohort::arrange(members), holders, setup, &self.invitation, terms, authority);
        audit.record(Event::CohortFormed {
            round: self.invitation.round,
            context: dealt.context_digest,
            sites: dealt.context.ring.size(),
            holders: dealt.holders.committee.size(),
            threshold: dealt.holders.threshold,
            neighbours: dealt.context.ring.degree(),
        });
        self.phase = Phase::uploading(dealt);
        Outcome::Done
    }
}

impl Dealt {
    pub fn member(&self, site: &Name) -> Option<&Member> {
        self.ring_indices.get(site).map(|&ring_index| &self.cohort.members[ring_index])
    }

    /// The weight in the site's dealing, or 0 if it is not in the cohort.
    pub fn weight_of(&self, site: &Name) -> u32 {
        self.member(site).map_or(0, |member| member.dealing.body.weight)
    }

    pub fn placed(&self, ring_index: RingIndex) -> Placed {
        let tree = self.tree.get_or_init(|| Arc::new(self.cohort.tree()));
        Placed {
            ring_index,
            member: self.cohort.members[ring_index].clone(),
            path: tree.prove(ring_index.into()),
        }
    }

    pub fn exhibit(&self, ring_index: RingIndex, holder_index: HolderIndex, delivery: Delivery) -> Exhibit {
        Exhibit {
            context: self.context.clone(),
            dealer: self.placed(ring_index),
            holder: self.holders.committee.share_key(holder_index),
            delivery,
        }
    }

    fn new(
        cohort: Cohort,
        holders: Holders,
        setup: &Setup,
        invitation: &Invitation,
        CohortTerms { graph, plan, weight_cap, cap_permit }: CohortTerms,
        authority: &Authority,
    ) -> Self {
        let (size, quorum, charter) =
            (cohort.members.len() as u32, invitation.quorum, &invitation.charter.body);
        let tree = cohort.tree();
        let mut context = Context {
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
            weights: cohort.weights(weight_cap),
            weight_cap,
            cap_permit: cap_permit.map(Box::new),
            plan,
            rotation: None,
            is_scoring: invitation.is_scoring,
        };
        context.rotation = charter.privacy.map(|_| draws::rotation(context.digest(), authority));
        let sites = || cohort.members.iter().map(Member::site);
        Self {
            holders,
            ring_indices: sites().cloned().zip(RingIndex::all()).collect(),
            share_places: sites().filter_map(|site| setup.shares_of(site)).collect(),
            share_files: setup.files.clone(),
            logged_files: setup.logged_files.clone(),
            context_digest: context.digest(),
            context,
            cohort: Arc::new(cohort),
            tree: Arc::new(tree).into(),
        }
    }
}
