//! The cohort: the sites that had dealt their shares when the round's set-up ended. Only they can upload.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use crate::protocol::{Cohort, Context, Event, Exhibit, Graph, Invitation, Member, Placed};
use crate::secagg::encoding::{Calibration, is_lopsided};
use crate::secagg::inquest::Challenge;
use crate::secagg::retry::Rule;
use crate::secagg::{Delivery, HolderIndex, ListIndex, Ring, RingIndex};
use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, Name, Statement};
use wardround_merkle::Tree;

use super::{Phase, Round};
use crate::ledger::audit::Audit;
use crate::ledger::setup::{Holders, Setup};
use crate::ledger::share_files::{SharePlace, StoredShareFiles};
use crate::ledger::{Authority, Outcome, Roster};

/// All that is fixed before anyone uploads.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Dealt {
    pub holders: Holders,
    pub cohort: Arc<Cohort>,
    pub ring_indices: BTreeMap<Name, RingIndex>,
    /// Where each member's encrypted shares are, by ring index.
    pub share_places: Vec<SharePlace>,
    pub share_files: StoredShareFiles,
    pub context: Context,
    pub context_digest: Digest,
    pub challenge: Challenge,
    #[serde(skip)]
    tree: OnceLock<Arc<Tree>>,
}

impl Round {
    /// The weights of those of these sites that are in the cohort, by their enrolment numbers.
    pub(crate) fn weights<'a>(
        &self,
        sites: impl IntoIterator<Item = &'a Name>,
        roster: &Roster,
    ) -> BTreeMap<u32, u32> {
        let weigh =
            |site| Some((roster.get(site)?.number, self.intake()?.dealt.member(site)?.dealing.body.weight));
        sites.into_iter().filter_map(weigh).collect()
    }

    /// The dealers that no sum which may be opened could hold, because they outweigh the others. There are none unless
    /// the others are a quorum, and a set that the retry rule allows.
    pub(crate) fn spare_heavy_dealers(&self, rule: &Rule<&Name>) -> BTreeSet<Name> {
        let (others, heavy) = split_off_heavy_sites(self.staying_dealers());
        let can_spare = others.len() >= self.quorum() && rule.allows(others.iter().map(|it| it.site()));
        if can_spare { heavy.iter().map(|it| it.site().clone()).collect() } else { BTreeSet::new() }
    }

    /// The dealers that have not withdrawn. There are none once the set-up has ended.
    fn staying_dealers(&self) -> impl Iterator<Item = &Member> {
        let setup = if let Phase::Setup(setup) = &self.phase { Some(setup) } else { None };
        setup.into_iter().flat_map(Setup::dealers).filter(|member| !self.withdrawn.contains(member.site()))
    }

    /// Whether the accepted sites are a quorum without those that outweigh the rest.
    pub(crate) fn has_quorum_without_heavy_sites(&self) -> bool {
        self.intake().is_some_and(|intake| {
            let accepted = intake.accepted.keys().filter_map(|site| intake.dealt.member(site));
            split_off_heavy_sites(accepted).0.len() >= self.quorum()
        })
    }

    /// The dealers that are `left_out` get no place in it. No site has a receipt yet, so that voids nothing.
    pub(crate) fn form_cohort(
        &mut self,
        left_out: BTreeSet<Name>,
        graph: Graph,
        calibration: Calibration,
        authority: &Authority,
        audit: &mut Audit,
    ) -> Outcome {
        let quorum = self.quorum();
        let Phase::Setup(setup) = &self.phase else { return Outcome::NoOp };
        let Some(holders) = setup.holders().cloned() else { return Outcome::NoOp };
        // A dealer that has withdrawn already would only cost the recovery of its masks.
        let staying = setup.dealers().filter(|member| !self.withdrawn.contains(member.site()));
        let members: Vec<_> = staying.filter(|member| !left_out.contains(member.site())).cloned().collect();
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
            neighbours: dealt.context.ring.degree(),
        });
        if !left_out.is_empty() {
            let sites = left_out.iter().cloned().collect();
            audit.record(Event::LeftOut { round: self.invitation.round, sites });
        }
        self.phase = Phase::uploading(dealt, left_out);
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
            proof: tree.prove(ring_index.into()),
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
            ring_indices: sites().cloned().zip(RingIndex::all()).collect(),
            share_places: sites().filter_map(|site| setup.shares_of(site)).collect(),
            share_files: setup.files.clone(),
            context_digest: context.digest(),
            challenge: draw_challenge(context.digest(), authority),
            context,
            cohort: Arc::new(cohort),
            tree: Arc::new(tree).into(),
        }
    }
}

/// Returns the most of these members whose weights are not lopsided, which may be none, and then the heavier ones. Every
/// set of the members that has one of those is lopsided.
fn split_off_heavy_sites<'a>(
    members: impl Iterator<Item = &'a Member>,
) -> (Vec<&'a Member>, Vec<&'a Member>) {
    let weight = |member: &&Member| member.dealing.body.weight;
    let (mut others, mut heavy) = (Vec::from_iter(members), Vec::new());
    others.sort_by_key(weight);
    while !others.is_empty() && is_lopsided(others.iter().map(weight)) {
        heavy.extend(others.pop());
    }
    (others, heavy)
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
