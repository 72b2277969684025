//! The cohort: the sites that had dealt their shares when the round's set-up ended. Only they can upload.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, Name};
use wardround_merkle::Tree;
use wardround_plan::Plan;
use wardround_protocol::{
    Cohort, Context, Event, Exhibit, Graph, Holding, Invitation, Member, Placed, Placement,
};
use wardround_secagg::{Delivery, HolderIndex, ListIndex, Ring, RingIndex};

use super::{Phase, Round, draws};
use crate::alliance::audit::Audit;
use crate::command::share_files::{LoggedShareFiles, SharePlace, StoredShareFiles};
use crate::round::setup::{Holders, Setup};
use crate::{Authority, BootId, CohortShares, Outcome, ShareFile};

/// All that is fixed before anyone uploads.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Dealt {
    pub holders: Holders,
    pub cohort: Arc<Cohort>,
    pub ring_indices: BTreeMap<Name, RingIndex>,
    /// Where each member's encrypted shares are, by ring index.
    pub share_places: Vec<SharePlace>,
    pub share_files: StoredShareFiles,
    logged_files: LoggedShareFiles,
    pub context: Context,
    pub context_digest: Digest,
    #[serde(skip)]
    tree: OnceLock<Arc<Tree>>,
}

/// What the study puts into a round's [`Context`].
pub(crate) struct CohortTerms {
    pub graph: Graph,
    pub plan: Plan,
}

impl Round {
    /// The files that hold the round's encrypted shares, each with the nodes that stored it.
    pub fn share_files(&self) -> impl Iterator<Item = (&Digest, &Vec<BootId>)> {
        let files = match &self.phase {
            Phase::Setup(setup) => Some(&setup.files),
            _ => self.intake().map(|intake| &intake.dealt.share_files),
        };
        files.into_iter().flatten()
    }

    /// The cohort's encrypted shares. It is `None` before the cohort is formed, or if one of its files is not `at_hand`.
    pub fn cohort_shares(&self, at_hand: impl Fn(&Digest) -> Option<Arc<ShareFile>>) -> Option<CohortShares> {
        let dealt = &self.intake()?.dealt;
        let at_hand = |hash| dealt.logged_files.get(hash).cloned().or_else(|| at_hand(hash));
        let tables = dealt.share_places.iter().map(|place| at_hand(&place.file)?.table(place.index));
        Some(CohortShares {
            committee: dealt.holders.committee.clone(),
            by_ring_index: tables.collect::<Option<_>>()?,
            side_key: self.sealed().and_then(|sealed| sealed.side_key),
        })
    }

    /// Whether one site would outweigh the rest of the cohort that would be formed now.
    pub(crate) fn has_lopsided_dealers(&self) -> bool {
        self.needs_lower_cap(self.dealers_weights())
    }

    /// The weights of the cohort that would be formed now.
    pub(crate) fn dealers_weights(&self) -> impl Iterator<Item = u32> {
        self.staying_dealers().map(|member| member.dealing.body.weight)
    }

    pub(crate) fn needs_lower_cap(&self, weights: impl Iterator<Item = u32>) -> bool {
        self.invitation.charter.body.needed_cap(weights).is_some()
    }

    /// The weights of the sites whose uploads stand.
    pub(crate) fn accepted_weights(&self) -> impl Iterator<Item = u32> {
        self.intake()
            .into_iter()
            .flat_map(|intake| intake.accepted.keys().map(|site| intake.dealt.weight_of(site)))
    }

    /// The dealers that have not withdrawn, and whose mates are such dealers too. There are none once the set-up has ended.
    fn staying_dealers(&self) -> impl Iterator<Item = &Member> {
        let setup = if let Phase::Setup(setup) = &self.phase { Some(setup) } else { None };
        let dealers = move || setup.into_iter().flat_map(Setup::dealers);
        let whole = self
            .counting()
            .whole_among(dealers().map(Member::site).filter(|it| !self.withdrawn.contains(*it)));
        dealers().filter(move |member| whole.contains(member.site()))
    }

    pub(crate) fn form_cohort(
        &mut self,
        terms: CohortTerms,
        authority: &Authority,
        audit: &mut Audit,
    ) -> Outcome {
        let quorum = self.quorum();
        let Phase::Setup(setup) = &self.phase else { return Outcome::NoOp };
        let Some(holders) = setup.holders().cloned() else { return Outcome::NoOp };
        // A dealer that cannot be counted would only cost the recovery of its masks.
        let members: Vec<_> = self.staying_dealers().cloned().collect();
        if self.counting().count(members.iter().map(Member::site)) < quorum {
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

    pub fn placement(&self, ring_index: RingIndex) -> Placement {
        let neighbours =
            self.context.ring.neighbours(ring_index).map(|neighbour| self.placed(neighbour)).collect();
        Placement { context: self.context.clone(), own: self.placed(ring_index), neighbours }
    }

    /// What every holder is told. [`CohortShares::deliver`] adds the shares that were dealt to it.
    pub fn holding(&self) -> Holding {
        Holding {
            context: self.context.clone(),
            cohort: self.cohort.clone(),
            encrypted_shares: Default::default(),
        }
    }

    pub fn placed(&self, ring_index: RingIndex) -> Placed {
        let tree = self.tree.get_or_init(|| Arc::new(self.cohort.tree()));
        Placed {
            ring_index,
            member: self.cohort.members[ring_index].clone(),
            path: tree.prove(ring_index.into()),
        }
    }

    pub(super) fn exhibit(
        &self,
        ring_index: RingIndex,
        holder_index: HolderIndex,
        delivery: Delivery,
    ) -> Exhibit {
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
        CohortTerms { graph, plan }: CohortTerms,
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
            weights: cohort.weights(),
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
